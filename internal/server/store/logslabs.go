package store

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// The index of one of the fleet's logs takes 25 MB, and lives for seconds. So its memory goes on to a later log.
//
// The invariant: nobody looks at a part of a log that has been recycled. Readers come only by way of readParts, which
// then fails, and keep nothing of a part that they have not copied. The rewriter and whoever saves the index are done by then.

const (
	partsOfSlab   = 128
	extentsOfSlab = 4096
)

// logSlabs is the memory of one log's index.
type logSlabs struct {
	parts   slabs[logPart]
	extents slabs[frame.Extent]
}

// slabs hands out memory from a few large lists. It does not clear what an earlier log has left there.
type slabs[T any] struct {
	all  [][]T
	used int // of those
	rest []T // of the last that is used
}

// take returns room for some values, which are at most a slab.
func (s *slabs[T]) take(n, slab int) []T {
	if len(s.rest) < n {
		if s.used == len(s.all) {
			s.all = append(s.all, make([]T, slab))
		}
		s.rest = s.all[s.used]
		s.used++
	}
	taken := s.rest[:n:n]
	s.rest = s.rest[n:]
	return taken
}

// again returns the slabs that were used, for another use. So their number falls with the load.
func (s *slabs[T]) again() slabs[T] { return slabs[T]{all: slices.Clone(s.all[:s.used])} }

// readParts shows read a stream's parts of a log, by chapter. It returns errRetired if the log has been replaced.
func (f *file) readParts(st *stream, read func(*logPart)) error {
	f.log.mu.RLock()
	defer f.log.mu.RUnlock()
	if f.log.isRecycled {
		return errRetired
	}
	for _, p := range f.log.partsOf(st) {
		read(p)
	}
	return nil
}

// ownExtents has some pieces of a log that were just copied keep nothing of its index.
func ownExtents(pieces []piece) {
	count := 0
	for i := range pieces {
		count += len(pieces[i].Extents)
	}
	all := make([]frame.Extent, 0, count)
	for i := range pieces {
		start := len(all)
		all = append(all, pieces[i].Extents...)
		pieces[i].Extents = slices.Clip(all[start:])
	}
}

// recycleIndex is for a log that has left the view, and will not be read again. The caller holds its lock for saving.
func (s *Store) recycleIndex(f *file) {
	f.log.mu.Lock()
	defer f.log.mu.Unlock()
	select {
	case s.spareSlabs <- logSlabs{parts: f.log.slabs.parts.again(), extents: f.log.slabs.extents.again()}:
	default:
	}
	f.log.logParts = logParts{}
	f.log.isRecycled = true
}
