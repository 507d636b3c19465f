package server

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/conflict"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// An acceptedCheckpoint is what a connection keeps of a checkpoint that has passed its
// checks: as much as the shares under it need. It belongs to that connection's intake.
type acceptedCheckpoint struct {
	stream    *ledger.StreamState
	epoch     *ledger.EpochState
	hash      chain.Hash
	firstSeq  uint64
	ticketKey chain.TicketKey
	nextSlot  *chain.Hash // only to be prefetched

	enrollment       *trust.Enrollment
	epochNumber      uint32
	inForceAt        uint32 // the cluster version under which the enrollment was last found unrevoked
	enrollmentMayEnd bool

	// cleared means that no peer has shown another checkpoint for this epoch, or that none
	// had to be asked. The goroutine of the peer check sets it too.
	cleared atomic.Bool
}

// checkInForce fails if the host has been revoked since the checkpoint came, or its
// enrollment has ended.
func (c *acceptedCheckpoint) checkInForce(cluster *trust.Cluster, now time.Time) error {
	if c.inForceAt == cluster.Version && !c.enrollmentMayEnd {
		return nil
	}
	if err := c.enrollment.InForce(cluster, now); err != nil {
		return err
	}
	c.inForceAt = cluster.Version
	return nil
}

// bidFor returns the checkpoint, or a batch under it, as the peers are asked about it.
func (c *acceptedCheckpoint) bidFor(part *conflict.Part) wire.Bid {
	return wire.Bid{
		Stream:     chain.Stream{Host: c.enrollment.Host, Life: c.enrollment.Life},
		Position:   part.Position,
		Checkpoint: part.Checkpoint,
		Hash:       part.Hash,
		Seq:        part.NextSeq,
	}
}

func (c *acceptedCheckpoint) isUnloaded() bool { return c.epoch.IsUnloaded() }

// A checkpointTable has one connection's checkpoints, by hash. Unlike a map, it can say
// where a lookup will go, so that many lookups wait for memory together.
type checkpointTable struct {
	slots []checkpointSlot // at most half full; a taken slot sends a lookup on to the next
	count int
	// multiplier is secret, so that a host cannot choose checkpoints that crowd one part of the table.
	multiplier uint64
	// isObsolete says which checkpoints may be left out when the table is full.
	isObsolete func(*acceptedCheckpoint) bool
}

type checkpointSlot struct {
	key        uint64
	checkpoint *acceptedCheckpoint // nil if the slot is free
}

func newCheckpointTable(isObsolete func(*acceptedCheckpoint) bool) checkpointTable {
	return checkpointTable{
		slots:      make([]checkpointSlot, 2),
		multiplier: rand.Uint64() | 1,
		isObsolete: isObsolete,
	}
}

func (t *checkpointTable) keyOf(hash *chain.Hash) uint64 {
	return binary.LittleEndian.Uint64(hash[:]) * t.multiplier
}

// firstSlot returns where the search for a key starts.
func (t *checkpointTable) firstSlot(key uint64) int {
	high, _ := bits.Mul64(key, uint64(len(t.slots)))
	return int(high)
}

// nextWithKey returns the first slot, from one on, that has a key or is free.
// It reads no checkpoint, so it does not wait for one's memory.
func (t *checkpointTable) nextWithKey(key uint64, at int) int {
	for t.slots[at].checkpoint != nil && t.slots[at].key != key {
		at = (at + 1) % len(t.slots)
	}
	return at
}

// slotFor returns the slot that has a checkpoint, or else the free one where it belongs.
func (t *checkpointTable) slotFor(hash *chain.Hash) *checkpointSlot {
	key := t.keyOf(hash)
	at := t.firstSlot(key)
	for {
		at = t.nextWithKey(key, at)
		slot := &t.slots[at]
		if slot.checkpoint == nil || slot.checkpoint.hash == *hash {
			return slot
		}
		at = (at + 1) % len(t.slots)
	}
}

// find returns nil if the table does not have the checkpoint.
func (t *checkpointTable) find(hash *chain.Hash) *acceptedCheckpoint {
	return t.slotFor(hash).checkpoint
}

// prefetchSlot, and later prefetchCheckpoint, start to load what find will read.
func (t *checkpointTable) prefetchSlot(hash *chain.Hash) {
	prefetch.Value(&t.slots[t.firstSlot(t.keyOf(hash))])
}

func (t *checkpointTable) prefetchCheckpoint(hash *chain.Hash) {
	key := t.keyOf(hash)
	at := t.nextWithKey(key, t.firstSlot(key))
	prefetch.Value(t.slots[at].checkpoint)
}

// put adds a checkpoint, in place of any earlier copy of it.
func (t *checkpointTable) put(c *acceptedCheckpoint) {
	if 2*(t.count+1) > len(t.slots) {
		t.rebuild()
	}
	slot := t.slotFor(&c.hash)
	if slot.checkpoint == nil {
		t.count++
	}
	*slot = checkpointSlot{key: t.keyOf(&c.hash), checkpoint: c}
}

// rebuild leaves out the obsolete checkpoints, and makes room for half as many more as remain.
func (t *checkpointTable) rebuild() {
	var kept []*acceptedCheckpoint
	for _, slot := range t.slots {
		if slot.checkpoint != nil && !t.isObsolete(slot.checkpoint) {
			kept = append(kept, slot.checkpoint)
		}
	}
	t.slots = make([]checkpointSlot, 3*len(kept)+4)
	t.count = 0
	for _, c := range kept {
		t.put(c)
	}
}
