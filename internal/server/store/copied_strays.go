package store

import (
	"errors"
	"slices"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A stray that is being copied onto a disk counts like a file that is being copied into the data folder (copied.go).

// placeOfStray names one copy of a stray, however that changes.
func placeOfStray(f *file) strayCopy { return strayCopy{id: f.id, disk: f.disk.Load()} }

// awaitCopiedStrays is for a start.
func (s *Store) awaitCopiedStrays() error {
	for _, f := range s.findStrays() {
		s.awaitStrayIfCopied(f)
	}
	return nil
}

// awaitStrayIfCopied reports whether a stray has a writer, and no end yet. It then counts until settleStrays has read it.
func (s *Store) awaitStrayIfCopied(f *file) bool {
	d := f.disk.Load()
	if _, isAwaited := s.copies.strays.Load(placeOfStray(f)); isAwaited {
		return !d.IsAtRest(f.object(), copyOfStray(f).seen) // the last look may not have seen its end
	}
	if d == nil || s.IsReadOnly() || !d.IsBeingWritten(f.object()) {
		return false
	}
	if f.RemoteSize >= durable.Block {
		if object, _ := s.layoutOfObject(f, func(int64) {}); object.ID != 0 {
			return false
		}
	}
	s.opts.Logger.Info("a file is still being written, and is kept until that has ended", "file", f.stem(), "disk", d.Path())
	s.copies.strays.Store(placeOfStray(f), true)
	delete(s.straysTried, copyOfStray(f))
	return true
}

// forgetCopiedStraysBut ends the wait for those that have gone, or have entered the view.
func (s *Store) forgetCopiedStraysBut(strays []*file) {
	for place := range s.copies.strays.Range {
		if !slices.ContainsFunc(strays, func(f *file) bool { return placeOfStray(f) == place }) {
			s.copies.strays.Delete(place)
		}
	}
}

// lacksRoom reports whether records could not be taken in for now, although they can be read.
func lacksRoom(err error) bool {
	return errors.Is(err, ErrFull) || errors.Is(err, errAwaitsMoves) || durable.IsFull(err) || durable.IsShortage(err)
}
