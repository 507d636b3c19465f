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
	bytePools      = newPools(slabBytes)
	entryPools     = newPools(slabEntries)
	candidatePools = newPools(slabCandidates)
)

// NewArena returns an empty arena. The zero Arena works too, without reuse.
func NewArena() Arena {
	return Arena{
		bytes:      slabs[byte]{pools: bytePools},
		entries:    slabs[chain.Entry]{pools: entryPools},
		candidates: slabs[candidate]{pools: candidatePools},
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

// A pool keeps slabs of one size.
type pool struct {
	sync.Pool
	size int
}

// newPools returns pools for slabs from a size up, each a quarter larger than the one before.
func newPools(smallest int) []pool {
	pools := make([]pool, slabSizes)
	size := smallest
	for i := range pools {
		pools[i].size = size
		size += size / 4
	}
	return pools
}

// poolFor returns the pool of the smallest slabs that hold n values, or nil if none do.
func poolFor(pools []pool, n int) *pool {
	for i := range pools {
		if n <= pools[i].size {
			return &pools[i]
		}
	}
	return nil
}

type slabs[T any] struct {
	pools []pool
	used  []*[]T
	rest  []T
}

func (s *slabs[T]) take(n int) []T {
	if n <= len(s.rest) {
		taken := s.rest[:n:n]
		s.rest = s.rest[n:]
		return taken
	}
	pool := poolFor(s.pools, n)
	if pool == nil {
		return make([]T, n)
	}
	slab, isReused := pool.Get().(*[]T)
	if !isReused {
		slab = new(make([]T, pool.size))
	}
	s.used = append(s.used, slab)
	if rest := (*slab)[n:]; len(rest) > len(s.rest) {
		s.rest = rest
	}
	return (*slab)[:n:n]
}

// free wipes slabs with pointers, which would keep other memory alive.
func (s *slabs[T]) free(wipe bool) {
	for _, slab := range s.used {
		if wipe {
			clear(*slab)
		}
		poolFor(s.pools, len(*slab)).Put(slab)
	}
	s.used = nil
	s.rest = nil
}
