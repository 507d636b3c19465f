package proof

import (
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// An Arena hands out memory that is given back all at once. A rebuild goes
// through gigabytes a second, which the garbage collector would otherwise clear and trace.
type Arena struct {
	bytes      slabs[byte]
	entries    slabs[chain.Entry]
	candidates slabs[candidate]
}

var (
	bytePool      = pool{size: slabBytes}
	entryPool     = pool{size: slabEntries}
	candidatePool = pool{size: slabCandidates}
)

// NewArena returns an empty arena. The zero Arena works too, without reuse.
func NewArena() Arena {
	return Arena{
		bytes:      slabs[byte]{pool: &bytePool},
		entries:    slabs[chain.Entry]{pool: &entryPool},
		candidates: slabs[candidate]{pool: &candidatePool},
	}
}

// Copy returns a copy of b.
func (a *Arena) Copy(b []byte) []byte { return append(a.bytes.take(len(b))[:0], b...) }

// Free gives back everything that came from a. None of it may be used afterwards.
func (a *Arena) Free() {
	a.bytes.free(false)
	a.entries.free(true)
	a.candidates.free(true)
}

type pool struct {
	sync.Pool
	size int
}

type slabs[T any] struct {
	pool *pool
	used []*[]T
	rest []T
}

func (s *slabs[T]) take(n int) []T {
	if n > len(s.rest) {
		if s.pool == nil || n > s.pool.size {
			return make([]T, n)
		}
		slab, ok := s.pool.Get().(*[]T)
		if !ok {
			slab = new(make([]T, s.pool.size))
			if s.pool != &bytePool {
				// These are read before they are written. A fresh page would then fault
				// twice, and the second fault interrupts every core.
				clear(*slab)
			}
		}
		s.used = append(s.used, slab)
		s.rest = *slab
	}
	taken := s.rest[:n:n]
	s.rest = s.rest[n:]
	return taken
}

// free wipes slabs with pointers, which would keep other memory alive.
func (s *slabs[T]) free(wipe bool) {
	for _, slab := range s.used {
		if wipe {
			clear(*slab)
		}
		s.pool.Put(slab)
	}
	s.used = nil
	s.rest = nil
}
