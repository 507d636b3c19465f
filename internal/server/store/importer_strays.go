package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// An object without indexes is a stray, on a disk or in the bucket (R43). It comes of a crash, of a disk that was away, or of
// a data folder that was lost or put back from a backup. It is a whole segment, and so says itself what it has.
//
// A stray is removed only once the store holds, verified, all that is wanted of it. So forgetting a missing object
// loses nothing even if that was the last copy, and a cut or a purge reaches a disk that was away without any note of it.

// A bucketListing is what one listing has shown besides the objects of some segments.
type bucketListing struct {
	segments []*file
	unknown  map[string]int64 // the sizes of the objects that may be strays
}

// A strayCopy is one copy of a stray, as it was seen.
type strayCopy struct {
	id   uint64
	disk *dataDisk // nil in the bucket
	seen durable.Info
}

func copyOfStray(f *file) strayCopy {
	if d := f.disk.Load(); d != nil {
		return strayCopy{id: f.id, disk: d, seen: d.Object(f.object())}
	}
	return strayCopy{id: f.id, seen: durable.Info{Size: f.RemoteSize}}
}

// settleStrays leaves a stray that it could not settle alone for some time, or until that changes.
func (i *importer) settleStrays() (failure error) {
	s := i.store
	listing := s.newListing.Swap(nil)
	strays := i.findStrays(listing)
	i.reviewStrays(strays, listing)
	defer i.reviewStrays(strays, listing)
	if err := i.skipLogsPast(strays); err != nil {
		return err
	}
	// The bucket's strays are found only after each listing, so they are remembered in between.
	maps.DeleteFunc(i.straysTried, func(_ strayCopy, at time.Duration) bool { return s.elapsed() > at+forgetStraysAfter })
	i.forgetCopiedStraysBut(strays)
	for _, f := range strays {
		seen := copyOfStray(f)
		if i.awaitStrayIfCopied(f) {
			continue
		}
		isAwaited := i.isStrayAwaited(f) || !i.unreadStrays.read[seen]
		triedAt, isUnchanged := i.straysTried[seen]
		if isUnchanged && !isAwaited && s.elapsed() < triedAt+retryKeptEvery && !s.opts.manual {
			continue
		}
		if s.view.Load().hasID(f.id) {
			continue // another copy of it has just been taken in
		}
		fitsIntoGap := s.hasPlaceFor(f)
		isEarly := !fitsIntoGap && !i.vouchesForAll()
		if isEarly && !isAwaited {
			continue
		}
		i.straysTried[seen] = s.elapsed()
		var err error
		if fitsIntoGap {
			err = i.indexStray(f)
		}
		if !fitsIntoGap || errors.Is(err, frame.ErrDamaged) {
			err = i.absorbStray(f, seen, isUnchanged)
			i.unreadStrays.noteAttempt(seen, err)
		} else if errors.Is(err, errNoObject) || errors.Is(err, errNoIndex) {
			i.unreadStrays.noteAttempt(seen, err)
		}
		if !lacksRoom(err) {
			i.awaitedStrays.Delete(placeOfStray(f))
		}
		if isEarly || s.view.Load().hasID(f.id) { // an early attempt does not put off the one that removes it
			delete(i.straysTried, seen)
		}
		if err = unlessAway(err); err != nil && failure == nil {
			failure = fmt.Errorf("the object %s: %w", f.object(), err)
		}
		if err := s.sleep(0); err != nil {
			return err
		}
	}
	return failure
}

// skipLogsPast begins a log whose number is above those of all strays, so that they fit into a gap and are indexed
// where they lie. A start with a new data folder cannot do that for a bucket, or for a disk that is mounted later.
func (i *importer) skipLogsPast(strays []*file) error {
	var highest uint64
	for _, f := range strays {
		highest = max(highest, f.last)
	}
	logs := i.store.view.Load().logs
	if highest < logs[len(logs)-1].first || i.store.IsReadOnly() {
		return nil
	}
	return i.store.turnPast(highest)
}

// findStrays returns a file before all that it replaces.
//
// A move ends after its segment has entered the view, and an object leaves the listing after its segment has
// left the view. So by looking in this order, it never takes the object of a move for a stray.
func (i *importer) findStrays(listing *bucketListing) (strays []*file) {
	s := i.store
	consider := func(name string, size int64, d *dataDisk) {
		f, ext := s.parseOwnName(name)
		if f == nil || ext != segmentExt {
			return
		}
		if _, isMoving := s.moving.Load(f.id); isMoving || s.view.Load().hasID(f.id) {
			return
		}
		f.remote, f.onDisk, f.RemoteSize = d == nil, d != nil, size
		f.disk.Store(d)
		if !i.isSeenTo(f) {
			strays = append(strays, f)
		}
	}
	for _, d := range s.disksWithUnusedFiles() {
		for _, name := range d.Names() {
			consider(name, d.Object(name).Size, d)
		}
	}
	if listing != nil {
		for _, name := range slices.Sorted(maps.Keys(listing.unknown)) {
			consider(name, listing.unknown[name], nil)
		}
	}
	slices.SortStableFunc(strays, compareFiles)
	return strays
}

// isSeenTo reports whether other work will see to an object: the data folder has its indexes, or it is about to be removed.
func (i *importer) isSeenTo(f *file) bool {
	s := i.store
	_, err := s.fs.Stat(s.path(f))
	return !isMissing(err) || s.unwanted.has(f)
}

// indexStray writes the indexes of an object that fits into a gap, and takes them in like a file that was put back.
// A read-only store cannot absorb a damaged one, and so takes the indexes that are sound.
func (i *importer) indexStray(f *file) error {
	s := i.store
	err := i.writeIndexes(f, s.eachIndexOfObject)
	if errors.Is(err, frame.ErrDamaged) && s.IsReadOnly() {
		err = i.writeIndexes(f, func(f *file, visit func(*segment.Index) error) (segment.Directory, error) {
			_, err := s.eachSoundIndexOfObject(f, visit)
			return segment.Directory{}, err
		})
	}
	if err != nil {
		return err
	}
	s.mayHaveReturned.Store(true) // in case that the next step fails
	return s.adopt(f)
}

// writeIndexes makes the file of an object's indexes, given a way to read them.
func (i *importer) writeIndexes(f *file, eachIndex func(*file, func(*segment.Index) error) (segment.Directory, error)) error {
	s := i.store
	tmp := s.path(f) + tmpExt
	out, err := s.fs.Open(tmp, durable.Create|durable.Direct)
	if err != nil {
		return err
	}
	w := segment.NewWriter(f.id, out, ioChunk, s.behindRewriting())
	d, err := eachIndex(f, w.AddIndex)
	if err == nil {
		err = w.Finish(d.Since, f.RemoteSize)
	}
	if err := errors.Join(err, w.Close()); err != nil {
		return errors.Join(err, s.remove(tmp))
	}
	return s.fs.Rename(tmp, s.path(f))
}

// absorbStray appends what the store lacks of an object, and then removes that.
//
// A damaged object looks like one that is still being copied. So it goes only if it has no writer, and is unchanged since
// an earlier attempt. That it has been replaced shows nothing: the replacement has only what could be read then.
func (i *importer) absorbStray(f *file, seen strayCopy, isUnchanged bool) error {
	s := i.store
	var isDamaged, hasNoIndex bool
	isAllHeld, err := i.drain(f, func(visit func(*segment.Index) error) (err error) {
		isDamaged, err = s.eachSoundIndexOfObject(f, func(x *segment.Index) error {
			dates := x.Summary()
			f.Join(segment.Info{Pieces: uint64(len(x.Pieces)), Oldest: dates.Oldest, Newest: dates.Newest}) // see hasExpiredRecords
			return visit(x)
		})
		hasNoIndex = err == errNoIndex
		if err != nil && !hasNoIndex {
			return err
		}
		if isDamaged && f.failedReads.Load() == 0 {
			s.report(f, segment.UnknownMark, lossOfAnything)
		}
		return nil
	})
	if err != nil {
		return err
	}
	isReplaced := s.view.Load().hasReplaced(f)
	if f.marks() > 0 && !isUnchanged {
		if isDamaged && !isReplaced {
			s.counts.damaged.Add(1)
			s.opts.Logger.Warn("an object's own indexes are damaged: what is lost will be repaired", "file", f.stem())
		}
		return nil
	}
	if hasNoIndex && !isReplaced {
		return errNoIndex
	}
	if !isAllHeld || !i.vouchesForAll() {
		return nil
	}
	if err := s.syncCuts(); err != nil { // what they hide was not taken back
		return err
	}
	if seen.disk != nil && (seen.seen.Size != f.RemoteSize || !seen.disk.IsAtRest(f.object(), seen.seen)) {
		return nil
	}
	return s.removeSegment(f)
}

// vouchesForAll reports whether the store has read all that it holds, so that no stray may be the only sound copy of that.
func (i *importer) vouchesForAll() bool {
	return i.store.unverifiedBesideStrays() == 0 && i.store.Unread() == 0
}

func unlessAway(err error) error {
	if errors.Is(err, errNoObject) {
		return nil
	}
	return err
}

// highestOnDisks returns the highest log number that an object has. A new run must begin above it,
// or the objects of a lost data folder would not fit in.
func (i *importer) highestOnDisks() (highest uint64) {
	for _, d := range i.store.disks.all {
		for _, name := range d.Names() {
			if f, _ := i.store.parseOwnName(name); f != nil {
				highest = max(highest, f.last)
			}
		}
	}
	return highest
}
