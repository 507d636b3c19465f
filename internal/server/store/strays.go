package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// This file settles the two ways in which indexes and objects can disagree, on a disk or in the bucket (R43).
//
// Indexes without their object stay until all that they list is held elsewhere. An object without
// indexes is a stray. It comes of a crash, of a disk that was away, or of a data folder that was lost or
// put back from a backup. It is a whole segment, and so says itself what it has.
//
// The invariant is that a stray is removed only once the store holds, verified, all that is wanted of it.
// So forgetting a missing object loses nothing even if that was the last copy, and a cut or a purge reaches a
// disk that was away without any note of it.

// settleObjects runs when the objects have changed, and now and then.
func (s *Store) settleObjects() error {
	return errors.Join(s.forgetRepaired(), s.settleStrays(), s.rereadDamagedObjects())
}

// forgetRepaired puts an empty segment in the place of each whose object is missing, once nothing of it is awaited.
func (s *Store) forgetRepaired() (failure error) {
	for _, f := range s.view.Load().segments {
		if !f.lacksObject() || f.gone.Load() {
			continue
		}
		err := s.withClaim([]*file{f}, func() error {
			isAwaited, err := s.isAnyAwaited(f)
			if isAwaited || err != nil || !f.lacksObject() {
				return err
			}
			return s.forget(f)
		})
		failure = cmp.Or(failure, err)
	}
	return failure
}

// isAnyAwaited begins where it has last found something, since that usually still is.
func (s *Store) isAnyAwaited(f *file) (bool, error) {
	last := f.lastAwaited
	awaited, err := s.FirstAwaitedIn(last.Stream, chain.Only(last.Epoch))
	if awaited != nil || err != nil {
		return true, err
	}
	failedReads := f.failedReads.Load()
	_, err = s.eachIndex(f, s.behindCommits(), func(x *segment.Index, _ frame.Extent) error {
		awaited, err := s.FirstAwaitedIn(x.Stream, new(x.Summary()).Bounds())
		if awaited != nil {
			f.lastAwaited = EpochName{x.Stream, awaited.Epoch}
			return errAwaited
		}
		return cmp.Or(err, s.sleep(0))
	})
	if err == errAwaited {
		return true, nil
	}
	return f.failedReads.Load() > failedReads, err
}

// forget leaves the object alone, wherever that is. The caller has claimed f.
func (s *Store) forget(f *file) error {
	f.isForgotten = true
	err := s.replace(s.newFile(f.first, f.last, f.generation+1), []*file{f}, s.behindCommits())
	f.isForgotten = f.retired.Load()
	return err
}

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
func (s *Store) settleStrays() (failure error) {
	listing := s.newListing.Swap(nil)
	strays := s.findAndReviewStrays(listing)
	defer s.reviewStrays(strays, listing)
	if err := s.skipLogsPast(strays); err != nil {
		return err
	}
	// The bucket's strays are found only after each listing, so they are remembered in between.
	maps.DeleteFunc(s.straysTried, func(_ strayCopy, at time.Duration) bool { return s.elapsed() > at+forgetStraysAfter })
	s.forgetCopiedStraysBut(strays)
	for _, f := range strays {
		seen := copyOfStray(f)
		if s.awaitStrayIfCopied(f) {
			continue
		}
		isAwaited := s.isStrayAwaited(f) || !s.unreadStrays.read[seen]
		triedAt, isUnchanged := s.straysTried[seen]
		if isUnchanged && !isAwaited && s.elapsed() < triedAt+retryKeptEvery && !s.opts.manual {
			continue
		}
		if s.view.Load().hasID(f.id) {
			continue // another copy of it has just been taken in
		}
		fitsIntoGap := !s.view.Load().overlaps(f)
		isEarly := !fitsIntoGap && !s.vouchesForAll()
		if isEarly && !isAwaited {
			continue
		}
		s.straysTried[seen] = s.elapsed()
		var err error
		if fitsIntoGap {
			err = s.indexStray(f)
		}
		if !fitsIntoGap || errors.Is(err, frame.ErrDamaged) {
			err = s.absorbStray(f, seen, isUnchanged)
			s.unreadStrays.noteAttempt(seen, err)
		} else if errors.Is(err, errNoObject) {
			s.unreadStrays.noteAttempt(seen, err)
		}
		if !lacksRoom(err) {
			s.copies.strays.Delete(placeOfStray(f))
		}
		if isEarly || s.view.Load().hasID(f.id) { // an early attempt does not put off the one that removes it
			delete(s.straysTried, seen)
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
func (s *Store) skipLogsPast(strays []*file) error {
	var highest uint64
	for _, f := range strays {
		highest = max(highest, f.last)
	}
	logs := s.view.Load().logs
	if highest < logs[len(logs)-1].first {
		return nil
	}
	return s.turnPast(highest)
}

// findStrays returns a file before all that it replaces.
//
// A move ends after its segment has entered the view, and an object leaves the listing after its segment has
// left the view. So by looking in this order, it never takes the object of a move for a stray.
func (s *Store) findStrays(listing *bucketListing) (strays []*file) {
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
		if !s.isSeenTo(f) {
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
func (s *Store) isSeenTo(f *file) bool {
	_, err := s.fs.Stat(s.path(f))
	return !isMissing(err) || s.unwanted.has(f)
}

// indexStray writes the indexes of an object that fits into a gap, and takes them in like a file that was put back.
func (s *Store) indexStray(f *file) error {
	tmp := s.path(f) + tmpExt
	out, err := s.fs.Open(tmp, durable.Create|durable.Direct)
	if err != nil {
		return err
	}
	w := segment.NewWriter(f.id, out, ioChunk, s.behindRewriting())
	d, err := s.eachIndexOfObject(f, w.AddIndex)
	if err == nil {
		err = w.Finish(d.Since, f.RemoteSize)
	}
	if err := errors.Join(err, w.Close()); err != nil {
		return errors.Join(err, s.remove(tmp))
	}
	if err := s.fs.Rename(tmp, s.path(f)); err != nil {
		return err
	}
	s.mayHaveStrays.Store(true) // in case that the next step fails
	return s.adopt(f)
}

// absorbStray appends what the store lacks of an object, and then removes that.
// As in a rewrite, bytes that are wrong for the first time are read again.
//
// A damaged object looks like one that is still being copied. So it goes only if it has no writer, and is unchanged since
// an earlier attempt. That it has been replaced shows nothing: the replacement has only what could be read then.
func (s *Store) absorbStray(f *file, seen strayCopy, isUnchanged bool) error {
	for {
		marks, losses, purges := f.marks(), s.Losses(), s.purges.Load()
		isDamaged, err := s.eachSoundIndexOfObject(f, func(x *segment.Index) error { return s.takeBack(f, x) })
		if f.failedReads.Load() > 0 {
			return errUnreadable
		}
		if err != nil && err != errNoIndex {
			return err
		}
		if isDamaged {
			s.report(f, segment.UnknownMark, lossOfAnything)
		}
		if f.marks() > marks {
			continue
		}
		isReplaced := s.view.Load().hasReplaced(f)
		if f.marks() > 0 && !isUnchanged {
			if isDamaged && !isReplaced {
				s.counts.damaged.Add(1)
				s.opts.Logger.Warn("an object's own indexes are damaged: what is lost will be repaired", "file", f.stem())
			}
			return nil
		}
		if err == errNoIndex && !isReplaced {
			return err
		}
		isAllHeld := s.Losses() == losses && !s.isAnyLifted(purges)
		if isAllHeld {
			break
		}
	}
	if !s.vouchesForAll() {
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
func (s *Store) vouchesForAll() bool { return s.unverifiedBesideStrays() == 0 && s.Unread() == 0 }

func unlessAway(err error) error {
	if errors.Is(err, errNoObject) {
		return nil
	}
	return err
}

// highestOnDisks returns the highest log number that an object has. A new run must begin above it,
// or the objects of a lost data folder would not fit in.
func (s *Store) highestOnDisks() (highest uint64) {
	for _, d := range s.disks.all {
		for _, name := range d.Names() {
			if f, _ := s.parseOwnName(name); f != nil {
				highest = max(highest, f.last)
			}
		}
	}
	return highest
}
