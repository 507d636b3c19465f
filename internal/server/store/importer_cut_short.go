package store

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// A file of indexes that has lost its end may list less than its object has. The object has those indexes too,
// so the file is made again from it. Until then the store denies nothing, unless the object is missing.

// awaitObjectsIndexes is for a file of indexes that has just been found without its end.
// One of a disk is quick to make again, so writes wait for the first attempt: it may list a rival.
func (i *importer) awaitObjectsIndexes(f *file) {
	if !f.isMoved() || f.failedReads.Load() > 0 {
		return
	}
	i.cutShort.Store(f, true)
	if f.onDisk {
		i.awaitReading(f)
	}
	wake(i.store.objectsChanged)
}

// hasUnreadObject reports whether f is such a file, and its object may be there.
func (i *importer) hasUnreadObject(f *file) bool {
	isUnread, _ := i.cutShort.Load(f)
	return isUnread == true
}

func (i *importer) hasUnreadObjects() bool {
	for _, isUnread := range i.cutShort.Range {
		if isUnread == true {
			return true
		}
	}
	return false
}

func (i *importer) indexCutShort() (failure error) {
	for key := range i.cutShort.Range {
		f := key.(*file)
		if err := i.readObjectOf(f); err != nil {
			failure = errors.Join(failure, fmt.Errorf("the object %s: %w", f.object(), err))
		}
	}
	return failure
}

// readObjectOf makes f again. If the object's own indexes are damaged too, each may have some that the other
// has lost. It then takes back what the store lacks of the object, and leaves f to be mended.
func (i *importer) readObjectOf(f *file) error {
	s := i.store
	if _, isAwaited := i.awaitedFiles.Load(s.path(f)); isAwaited {
		return nil // takeInEndedCopies sees to it first
	}
	if !s.view.Load().has(f) {
		i.cutShort.Delete(f)
		return nil
	}
	object, err := i.findObjectOf(f)
	if err != nil {
		return err
	}
	if object == nil {
		i.cutShort.Store(f, false)
		return nil
	}
	i.cutShort.Store(f, true)

	isMade := false
	err = s.withClaim([]*file{f}, func() error {
		if durable.IsBeingWritten(s.fs, s.path(f)) {
			i.awaitCopy(f)
			return nil
		}
		err := i.writeIndexes(object, s.eachIndexOfObject)
		isMade = err == nil
		return err
	})
	if isMade {
		i.awaitReading(f) // so that tidying finishes what this leaves
		return i.takeInAgain(f)
	}
	if !errors.Is(err, frame.ErrDamaged) {
		return unlessAway(err)
	}
	_, err = i.drain(object, func(visit func(*segment.Index) error) error {
		_, err := s.eachSoundIndexOfObject(object, visit)
		return err
	})
	if err != nil && err != errNoIndex && err != errUnreadable {
		return unlessAway(err)
	}
	i.cutShort.Delete(f)
	return nil
}

// findObjectOf describes the object of a moved segment as if that were a stray. It returns nil if the object is missing.
func (i *importer) findObjectOf(f *file) (*file, error) {
	s := i.store
	object, _ := parseName(filepath.Base(s.path(f)))
	if f.remote {
		found, err := s.bucket.stat(s.ctx, f.object(), f.RemoteSize)
		if err != nil || found.size == 0 {
			return nil, err
		}
		object.RemoteSize = found.size
		return object, nil
	}
	for _, d := range s.disks.all {
		if d.Has(f.object()) {
			object.RemoteSize = d.Object(f.object()).Size
			object.disk.Store(d)
			return object, nil
		}
	}
	return nil, nil
}

// indexAgainIfOnDisk is the first attempt, for a segment that has been dropped to be listed anew. A copy may have brought its end.
func (i *importer) indexAgainIfOnDisk(f *file) {
	s := i.store
	if !f.onDisk {
		return
	}
	object, _ := i.findObjectOf(f) // only the remote store can fail
	if object == nil {
		return
	}
	isWhole, err := s.hasTrailer(object, s.look(f).Size)
	s.handles.drop(object)
	if isWhole || err != nil || object.failedReads.Load() > 0 {
		return
	}
	if err := unlessAway(i.writeIndexes(object, s.eachIndexOfObject)); err != nil {
		s.opts.Logger.Warn("cannot make a file of indexes again from its object", "file", f.stem(), "error", err)
	}
}
