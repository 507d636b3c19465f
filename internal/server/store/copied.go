package store

import (
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A log or a segment that is still being copied into the data folder looks like a damaged one, or like a short log.
// If it lost its name, the copy would still succeed, and its source may then be deleted.
//
// So a file is removed only if all of it has been read since its last change, and nobody has it open for writing.
// Any other is kept (unread.go), and the server is not ready until the copy has ended and has been taken back.

// unfinishedCopies are the files that may have more than has been read of them.
type unfinishedCopies struct {
	paths  sync.Map // to their files
	strays sync.Map // the places of those on the disks; see copied_strays.go
	ended  chan struct{}
	// wereAny is set before anything is put into either map. Each offer asks, and nearly no server ever has one.
	wereAny atomic.Bool
}

// look returns how f's file is now, which is zero after a failure.
func (s *Store) look(f *file) durable.Info {
	found, _ := s.fs.Stat(s.path(f))
	return found
}

// mayHaveMore is for a file that has just been read, given how it was before that. The writer is asked
// for first, so that a copy which ends in between shows as a change.
func (s *Store) mayHaveMore(f *file, before durable.Info) bool {
	if durable.IsBeingWritten(s.fs, s.path(f)) {
		return true
	}
	now := s.look(f)
	return now.Size != before.Size || now.Changed != before.Changed
}

// keepUnfinished is for the files that a rewrite has just read. If none of one was damaged, all of it has been read.
// Of moved segments only the indexes are here, and their objects have those too.
func (s *Store) keepUnfinished(old []*file, before []durable.Info) error {
	for i, f := range old {
		if !f.hurt.Load() || f.isMoved() || f.isKept {
			continue
		}
		hasGrown := before[i].Size > 0 && f.isCutAt(before[i].Size) || f.log == nil && before[i].Size > f.Size
		if !hasGrown && !s.mayHaveMore(f, before[i]) {
			continue
		}
		if err := s.noteKept(f); err != nil {
			return err
		}
		f.isKept = true
		s.awaitCopy(f)
	}
	return nil
}

func (s *Store) noteKept(f *file) error { return durable.WriteFile(s.fs, s.pathOf(f, keptExt), nil) }

func (s *Store) awaitCopy(f *file) {
	s.copies.wereAny.Store(true)
	if _, isKnown := s.copies.paths.Swap(s.path(f), f); !isKnown {
		s.opts.Logger.Info("a file is still being written, and is kept until that has ended", "file", f.stem())
	}
}

// awaitKept is for a start, given the names that it has found. Nothing says why an earlier run has kept a file,
// so each counts until it has been read, or the disk has failed to read it. Those of the bucket depend on more than the disk.
func (s *Store) awaitKept(names []string) {
	for _, name := range names {
		noted, ext := s.parseOwnName(name)
		if noted == nil || ext != keptExt || s.view.Load().hasID(noted.id) {
			continue
		}
		if f := s.findKept(noted); f != nil && !f.remote {
			s.awaitReading(f)
		}
	}
}

func (s *Store) awaitReading(f *file) {
	s.copies.wereAny.Store(true)
	if _, isKnown := s.copies.paths.Swap(s.path(f), f); !isKnown {
		s.opts.Logger.Info("a file may have records that the store lacks, and is read before the server is ready", "file", f.stem())
	}
}

// awaitIfPutBack is for a log or a local segment that a start has found replaced. One that a crash has left
// is older than its replacement, which was made from it. A younger one has been put back, and may have more.
func (s *Store) awaitIfPutBack(f, replacement *file) {
	if s.look(f).Stamp > s.look(replacement).Stamp {
		s.awaitReading(f)
	}
}

// checkCopies has the kept files read again once a copy has ended.
func (s *Store) checkCopies() (failure error) {
	for path, f := range s.copies.paths.Range {
		if _, err := s.fs.Stat(path.(string)); isMissing(err) || isUnreadable(err) {
			s.copies.paths.Delete(path)
		} else if !durable.IsBeingWritten(s.fs, path.(string)) {
			failure = errors.Join(failure, s.noteIfUnnoted(f.(*file)))
			wake(s.copies.ended)
		}
	}
	return failure
}

// noteIfUnnoted makes up for a note that a start had no room for. A file of the view gets its note at its mend.
func (s *Store) noteIfUnnoted(f *file) error {
	if f.retired.Load() || s.view.Load().hasID(f.id) || s.IsReadOnly() {
		return nil
	}
	if _, err := s.fs.Stat(s.pathOf(f, keptExt)); !isMissing(err) {
		return err
	}
	return unlessFull(s.noteKept(f))
}

// awaitIfCopied is for a segment that has no end where it was read. It counts from now on, since its mend may be a while.
func (s *Store) awaitIfCopied(f *file, found durable.Info) {
	hasGrown := found.Size > f.Size && f.failedReads.Load() == 0 // one that cannot be opened is listed as empty
	if hasGrown || durable.IsBeingWritten(s.fs, s.path(f)) {
		s.awaitCopy(f)
	}
}

// awaitsItsIndexes reports whether the indexes of a moved segment are being copied in. A mend would leave them nowhere to arrive.
func (s *Store) awaitsItsIndexes(f *file) bool {
	if !f.isMoved() || !f.hasDamagedIndexes() {
		return false
	}
	s.awaitIfCopied(f, s.look(f))
	_, isAwaited := s.copies.paths.Load(s.path(f))
	return isAwaited
}

// takeInEndedCopies is for the segments of the view. Unlike a mend, it needs no room.
func (s *Store) takeInEndedCopies() (failure error) {
	for path, value := range s.copies.paths.Range {
		f := value.(*file)
		isDropped := f.gone.Load() && f.retired.Load()
		if f.log == nil && (isDropped || s.view.Load().has(f)) && !durable.IsBeingWritten(s.fs, path.(string)) {
			failure = errors.Join(failure, s.takeInAgain(f))
		}
	}
	return failure
}

// awaitObjectsIndexes is for a file of indexes that has just been found without its end. Its object says what it has lost.
func (s *Store) awaitObjectsIndexes(f *file) {
	if f.onDisk && f.failedReads.Load() == 0 {
		s.awaitReading(f)
	}
	if f.remote && f.failedReads.Load() == 0 && !s.IsReadOnly() {
		s.unreadStrays.cutShort.Store(f, true)
	}
}

// indexAgainIfCutShort makes the indexes of a dropped segment from its object on a disk. If that fails, the mend is left.
func (s *Store) indexAgainIfCutShort(f *file) {
	for _, d := range s.disks.all {
		if !f.onDisk || !d.Has(f.object()) || s.view.Load().overlaps(f) {
			continue
		}
		stray, _ := parseName(filepath.Base(s.path(f)))
		isWhole, err := s.hasTrailer(stray, s.look(f).Size)
		s.handles.drop(stray)
		if isWhole || err != nil || stray.failedReads.Load() > 0 {
			return
		}
		stray.RemoteSize = d.Object(f.object()).Size
		stray.disk.Store(d)
		if err := unlessAway(s.indexStray(stray)); err != nil {
			s.opts.Logger.Warn("cannot make a file of indexes again from its object", "file", f.stem(), "error", err)
		}
	}
}

// takeInAgain forgets what is known of f, and lists it anew, as if it had been taken away and put back.
func (s *Store) takeInAgain(f *file) error {
	s.withClaim([]*file{f}, func() error {
		s.hurt(f, lossOfAnything, "a segment has been changed", func() { f.gone.Store(true) })
		return nil
	})
	s.dropGoneSegments()
	s.unlistDropped()
	if !f.gone.Load() || !f.retired.Load() {
		return nil // other work has claimed it
	}
	s.indexAgainIfCutShort(f)

	s.adopting.Lock()
	defer s.adopting.Unlock()
	again, _ := parseName(filepath.Base(s.path(f)))
	switch v := s.view.Load(); {
	case v.hasID(f.id):
	case !v.overlaps(again):
		if err := s.takeIn(again); err != nil {
			return err
		}
	case !f.isMoved():
		s.awaitReading(again) // another has taken its place, so checkCopies has it kept
	}
	s.copies.paths.CompareAndDelete(s.path(f), f)
	return nil
}

// HasUnfinishedCopies reports whether a file may have records that the store has yet to read. They may be of any stream.
func (s *Store) HasUnfinishedCopies() bool {
	return s.copies.wereAny.Load() && countOf(&s.copies.paths)+countOf(&s.copies.strays) > 0
}

func countOf(m *sync.Map) (count int64) {
	for range m.Range {
		count++
	}
	return count
}

// hasDamagedIndexes reports whether f's object may have records that f does not list.
func (f *file) hasDamagedIndexes() bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for mark := range f.bad {
		if mark < 0 {
			return true
		}
	}
	return false
}
