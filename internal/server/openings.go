package server

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

// An opening is a checked checkpoint, as far as its shares need it.
type opening struct {
	stream     *stream
	epoch      *epoch
	hash       chain.Hash
	firstSeq   uint64
	ticket     chain.TicketKey
	nextPrint  *chain.Hash // where its next fingerprint is likely to go; only to be prefetched
	enrollment *trust.Enrollment
	expires    bool        // the enrollment does
	inForceAt  uint32      // the cluster version under which it was last found unrevoked
	cleared    atomic.Bool // no peer holds a rival to it
}

// openings are those of one connection, by hash. Unlike a map, the table can say
// where a lookup will go, so that many lookups wait for memory together.
type openings struct {
	slots []slot // at most half full; a taken slot sends a lookup on to the next
	used  int
	// scatter keeps a host from choosing checkpoints that crowd one part of the table.
	scatter uint64
}

type slot struct {
	key uint64
	*opening
}

func newOpenings() openings { return openings{slots: make([]slot, 2), scatter: rand.Uint64() | 1} }

// home returns a hash's key, and the slot at which the search for it starts.
func (t *openings) home(hash *chain.Hash) (key uint64, at int) {
	key = binary.LittleEndian.Uint64(hash[:]) * t.scatter
	high, _ := bits.Mul64(key, uint64(len(t.slots)))
	return key, int(high)
}

// slot returns the first slot that is empty or has hash's key and, if exact, hash itself.
func (t *openings) slot(hash *chain.Hash, exact bool) *slot {
	for key, at := t.home(hash); ; at = (at + 1) % len(t.slots) {
		if s := &t.slots[at]; s.opening == nil || s.key == key && (!exact || s.hash == *hash) {
			return s
		}
	}
}

func (t *openings) find(hash *chain.Hash) *opening { return t.slot(hash, true).opening }

// Before find, prefetchSlot and later prefetchOpening start to load what it will read.
func (t *openings) prefetchSlot(hash *chain.Hash) {
	_, at := t.home(hash)
	prefetch.Value(&t.slots[at])
}

func (t *openings) prefetchOpening(hash *chain.Hash) { prefetch.Value(t.slot(hash, false).opening) }

// put adds o, in place of any opening of the same checkpoint.
func (t *openings) put(o *opening) {
	if 2*(t.used+1) > len(t.slots) {
		t.prune()
	}
	s := t.slot(&o.hash, true)
	if s.opening == nil {
		t.used++
	}
	s.key, _ = t.home(&o.hash)
	s.opening = o
}

// prune leaves out the openings of dropped epochs, and makes room for half as many more.
func (t *openings) prune() {
	var kept []*opening
	for _, s := range t.slots {
		if s.opening != nil && !s.epoch.dropped.Load() {
			kept = append(kept, s.opening)
		}
	}
	*t = openings{slots: make([]slot, 3*len(kept)+4), scatter: t.scatter}
	for _, o := range kept {
		t.put(o)
	}
}
