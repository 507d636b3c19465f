// Package offers speaks a carrier's side of the wire to a server, and reads it as a server
// does. It is for tests and attacks, which say by hand what a fanout works out for itself.
//
// Each message stands by itself: its first share follows none. So it can be encoded once,
// and sent again and again.
package offers

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Checkpoint returns the offer of a checkpoint in a slot.
func Checkpoint(slot uint32, priority wire.Priority, c *chain.Checkpoint) *wire.OfferCheckpoint {
	return &wire.OfferCheckpoint{Slot: slot, Priority: priority, Checkpoint: c.Append(nil)}
}

// Batches returns the offer of one server's shares of some batches, all in one slot.
func Batches(slot uint32, priority wire.Priority, server int, batches ...*chain.Batch) *wire.OfferShares {
	m := &wire.OfferShares{Priority: priority}
	var trail wire.Trail
	var share wire.OfferedShare
	for _, batch := range batches {
		share.Set(batch, server)
		m.Shares = trail.Append(m.Shares, slot, &share)
	}
	return m
}

// Share returns the offer of one share, which may have been tampered with.
func Share(slot uint32, priority wire.Priority, share *wire.OfferedShare) *wire.OfferShares {
	return &wire.OfferShares{Priority: priority, Shares: new(wire.Trail).Append(nil, slot, share)}
}

// Slots gives each checkpoint of one connection a slot of its own. The zero Slots has given none.
type Slots struct{ byCheckpoint map[chain.Hash]uint32 }

// Of returns the slot of the checkpoint with this hash, whether or not that has been offered.
func (s *Slots) Of(checkpoint chain.Hash) uint32 {
	if s.byCheckpoint == nil {
		s.byCheckpoint = map[chain.Hash]uint32{}
	}
	slot, isKnown := s.byCheckpoint[checkpoint]
	if !isKnown {
		slot = uint32(len(s.byCheckpoint))
		s.byCheckpoint[checkpoint] = slot
	}
	return slot
}
