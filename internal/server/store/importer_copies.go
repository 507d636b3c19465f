package store

import (
	"errors"
	"path/filepath"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// A log or a segment that is still being copied into the data folder looks like a damaged one, or like a short log.
// If it lost its name, the copy would still succeed, and its source may then be deleted.
//
// So a file is removed only if all of it has been read since its last change, and nobody has it open for writing.
// Any other is kept (importer_kept.go), and the server is not ready until the copy has ended and has been taken back.

// mayHaveMore is for a file that has just been read, given how it was before that. The writer is asked
// for first, so that a copy which ends in between shows as a change.
func (i *importer) mayHaveMore(f *file, before durable.Info) bool {
	s := i.store
	if durable.IsBeingWritten(s.fs, s.path(f)) {
		return true
	}
	now := s.look(f)
	return now.Size != before.Size || now.Changed != before.Changed
}

// keepUnfinished is for the files that a rewrite has just read. If none of one was damaged, all of it has been read.
// Of moved segments only the indexes are here, and their objects have those too.
func (i *importer) keepUnfinished(old []*file, before []durable.Info) error {
	for n, f := range old {
		if !f.hurt.Load() || f.isMoved() || f.isKept {
			continue
		}
		hasGrown := before[n].Size > 0 && f.isCutAt(before[n].Size) || f.log == nil && before[n].Size > f.Size
		if !hasGrown && !i.mayHaveMore(f, before[n]) {
			continue
		}
		if err := i.noteKept(f); err != nil {
			return err
		}
		f.isKept = true
		i.awaitCopy(f)
	}
	return nil
}

func (i *importer) noteKept(f *file) error {
	return durable.WriteFile(i.store.fs, i.store.pathOf(f, keptExt), nil)
}

func (i *importer) awaitCopy(f *file) {
	i.hasAwaited.Store(true)
	if _, isKnown := i.awaitedFiles.Swap(i.store.path(f), f); !isKnown {
		i.store.opts.Logger.Info("a file is still being written, and is kept until that has ended", "file", f.stem())
	}
}

// awaitKept is for a start, given the names that it has found. Nothing says why an earlier run has kept a file,
// so each counts until it has been read, or the disk has failed to read it. Those of the bucket depend on more than the disk.
func (i *importer) awaitKept(names []string) {
	for _, name := range names {
		noted, ext := i.store.parseOwnName(name)
		if noted == nil || ext != keptExt || i.store.view.Load().hasID(noted.id) {
			continue
		}
		if f := i.findKept(noted); f != nil && !f.remote {
			i.awaitReading(f)
		}
	}
}

func (i *importer) awaitReading(f *file) {
	i.hasAwaited.Store(true)
	if _, isKnown := i.awaitedFiles.Swap(i.store.path(f), f); !isKnown {
		i.store.opts.Logger.Info("a file may have records that the store lacks, and is read before the server is ready", "file", f.stem())
	}
}

// wasPutBack is for a log or a local segment that a start has found replaced. One that a crash has left
// is older than its replacement, which was made from it. A younger one has been put back, and may have more.
func (i *importer) wasPutBack(f, replacement *file) bool {
	return i.store.look(f).Stamp > i.store.look(replacement).Stamp
}

func (i *importer) awaitIfPutBack(f, replacement *file) {
	if i.wasPutBack(f, replacement) {
		i.awaitReading(f)
	}
}

// checkCopies has the kept files read again once a copy has ended.
func (i *importer) checkCopies() (failure error) {
	for path, f := range i.awaitedFiles.Range {
		if _, err := i.store.fs.Stat(path.(string)); isMissing(err) || isUnreadable(err) {
			i.awaitedFiles.Delete(path)
		} else if !durable.IsBeingWritten(i.store.fs, path.(string)) {
			failure = errors.Join(failure, i.noteIfUnnoted(f.(*file)))
			wake(i.copyEnded)
		}
	}
	return failure
}

// noteIfUnnoted makes up for a note that a start had no room for. A file of the view gets its note at its mend.
func (i *importer) noteIfUnnoted(f *file) error {
	s := i.store
	if f.retired.Load() || s.view.Load().hasID(f.id) || s.IsReadOnly() {
		return nil
	}
	if _, err := s.fs.Stat(s.pathOf(f, keptExt)); !isMissing(err) {
		return err
	}
	return unlessFull(i.noteKept(f))
}

// awaitIfCopied is for a segment that has no end where it was read. It counts from now on, since its mend may be a while.
func (i *importer) awaitIfCopied(f *file, found durable.Info) {
	hasGrown := found.Size > f.Size && f.failedReads.Load() == 0 // one that cannot be opened is listed as empty
	if hasGrown || durable.IsBeingWritten(i.store.fs, i.store.path(f)) {
		i.awaitCopy(f)
	}
}

// awaitsItsIndexes reports whether the indexes of a moved segment are being copied in, or are to be made again.
// A mend would leave them nowhere to arrive.
func (i *importer) awaitsItsIndexes(f *file) bool {
	if !f.isMoved() || !f.hasDamagedIndexes() {
		return false
	}
	i.awaitIfCopied(f, i.store.look(f))
	_, isAwaited := i.awaitedFiles.Load(i.store.path(f))
	return isAwaited || i.hasUnreadObject(f)
}

// takeInEndedCopies is for the segments of the view. Unlike a mend, it needs no room.
func (i *importer) takeInEndedCopies() (failure error) {
	for path, value := range i.awaitedFiles.Range {
		f := value.(*file)
		isDropped := f.gone.Load() && f.retired.Load()
		if f.log == nil && (isDropped || i.store.view.Load().has(f)) && !durable.IsBeingWritten(i.store.fs, path.(string)) {
			failure = errors.Join(failure, i.takeInAgain(f))
		}
	}
	return failure
}

// takeInAgain forgets what is known of f, and lists it anew, as if it had been taken away and put back.
func (i *importer) takeInAgain(f *file) error {
	s := i.store
	s.withClaim([]*file{f}, func() error {
		s.hurt(f, lossOfAnything, "a segment has been changed", func() { f.gone.Store(true) })
		return nil
	})
	s.dropGoneSegments()
	s.unlistDropped()
	if !f.gone.Load() || !f.retired.Load() {
		return nil // other work has claimed it
	}
	again, _ := parseName(filepath.Base(s.path(f)))
	if s.hasPlaceFor(again) {
		i.indexAgainIfOnDisk(f)
	}

	s.adopting.Lock()
	defer s.adopting.Unlock()
	switch {
	case s.view.Load().hasID(f.id):
	case s.hasPlaceFor(again):
		if err := s.takeIn(again); err != nil {
			return err
		}
		if again.isMoved() && again.isBad(segment.UnknownMark) && again.failedReads.Load() == 0 {
			i.cutShort.Store(again, true)
		}
	case !f.isMoved():
		i.awaitReading(again) // another has taken its place, so checkCopies has it kept
	}
	i.awaitedFiles.CompareAndDelete(s.path(f), f)
	i.cutShort.Delete(f)
	return nil
}
