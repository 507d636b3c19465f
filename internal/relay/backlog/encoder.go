package backlog

import (
	"github.com/shardwitness/shardwitness/internal/fanout"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// An Encoder writes the frames of one file, just as its server is sent them. A file binds
// every slot that it uses, so a replay can begin with any file.
type Encoder struct {
	Server int

	slots  map[chain.Hash]uint32 // by checkpoint
	trails []wire.Trail          // by slot
	shares []byte
}

// blockLength returns how many of some batches go into the next block.
//
// A batch adds at most a checkpoint and seven receipts to its share, so even the largest block fits into a portion.
func blockLength(missed []fanout.Missed) (count int) {
	size := 0
	for count < min(len(missed), mostInBlock) && size < blockSize {
		size += wire.MaxShareOverhead + int(missed[count].Batch.Size)/disperse.Needed
		count++
	}
	return count
}

// HasSlotsFor reports whether so many more batches can follow.
func (e *Encoder) HasSlotsFor(count int) bool { return len(e.trails)+count <= wire.MaxReplaySlots }

// AppendBlock appends the checkpoints of some batches that are new to the file, and then one frame with their shares.
func (e *Encoder) AppendBlock(b []byte, missed []fanout.Missed) []byte {
	if e.slots == nil {
		e.slots = map[chain.Hash]uint32{}
	}
	e.shares = e.shares[:0]
	receipts := make([][]quorum.Receipt, len(missed))
	var offered wire.OfferedShare
	for i, m := range missed {
		slot, isBound := e.slots[m.Checkpoint.Hash]
		if !isBound {
			slot = uint32(len(e.trails))
			e.slots[m.Checkpoint.Hash] = slot
			e.trails = append(e.trails, wire.Trail{})
			b = wire.AppendFrame(b, &wire.OfferCheckpoint{Slot: slot, Priority: wire.Backfill, Checkpoint: m.Checkpoint.Encoded})
		}
		offered.Set(m.Batch, e.Server)
		offered.Ticket = seal.Tag{} // the receipts take its place
		e.shares = e.trails[slot].Append(e.shares, slot, &offered)
		receipts[i] = m.Receipts
	}
	return wire.AppendFrame(b, &wire.Replayed{Count: len(missed), Vouchers: quorum.Vouch(receipts), Shares: e.shares})
}
