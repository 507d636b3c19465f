package store

import (
	"errors"
	"slices"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A stray that is being copied onto a disk counts like a file that is being copied into the data folder (copied.go).

// placeOfStray names one copy of a stray, however that changes.
func placeOfStray(f *file) strayCopy { return strayCopy{id: f.id, disk: f.disk.Load()} }

// awaitStrays is for a start. Besides copies, it awaits the strays that go on where an older data folder ends:
// they share log numbers with its files, and no segment covers them. They are few, and cannot be indexed where they lie.
func (s *Store) awaitStrays() {
	v := s.view.Load()
	for _, f := range s.findStrays(nil) {
		if s.awaitStrayIfCopied(f) || s.IsReadOnly() || !v.overlaps(f) {
			continue
		}
		if !slices.ContainsFunc(v.segments, func(g *file) bool { return g.first <= f.first && f.last <= g.last }) {
			s.opts.Logger.Info("a file may have records that the store lacks, and is read before the server is ready", "file", f.stem())
			s.copies.wereAny.Store(true)
			s.copies.strays.Store(placeOfStray(f), true)
		}
	}
}

func (s *Store) isStrayAwaited(f *file) bool {
	_, isAwaited := s.copies.strays.Load(placeOfStray(f))
	return isAwaited
}

// awaitStrayIfCopied reports whether a stray has a writer, and no end yet. It then counts until settleStrays has read it.
func (s *Store) awaitStrayIfCopied(f *file) bool {
	d := f.disk.Load()
	if s.isStrayAwaited(f) {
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
	s.copies.wereAny.Store(true)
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
