package offers

import (
	"math/rand/v2"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// An Item is one place of a parcel (R46).
type Item struct {
	Slot  uint32
	Batch *chain.Batch
	// IsBare leaves the share out, so that the batch's name only goes into the root.
	IsBare bool
}

// Filler returns a bare item with a name that is nobody's. Each one gives its parcel another root.
func Filler(random *rand.Rand) Item {
	batch := new(chain.Batch)
	for i := range batch.Fingerprint {
		batch.Fingerprint[i] = byte(random.Uint32())
	}
	return Item{Batch: batch, IsBare: true}
}

// Parcel returns one server's column of a parcel. It takes a request's number for each item, and at least one must not be bare.
func Parcel(server int, items ...Item) *wire.Parcel {
	m := new(wire.Parcel)
	var names []chain.Hash
	var carried parcel.Set
	var share wire.OfferedShare
	for place, item := range items {
		names = append(names, item.Batch.Name())
		if !item.IsBare {
			carried = carried.With(place)
			share.Set(item.Batch, server)
			m.Shares = new(wire.Trail).Append(m.Shares, item.Slot, &share)
		}
	}
	m.Column.Set(names, carried)
	return m
}

// Receipts are what an Ack or a ParcelAck says.
type Receipts struct {
	Commit chain.Commit
	IDs    []uint64
	// First is where in the commit its leaves begin, and Proof is for those.
	First int
	Proof []chain.Hash

	parts *wire.ParcelAck // nil for an Ack
}

// ReceiptsIn returns nil unless a frame is an Ack or a ParcelAck.
func ReceiptsIn(frame wire.Frame) *Receipts {
	if ack := new(wire.Ack); frame.Kind == wire.KindAck && frame.Decode(ack) == nil {
		return &Receipts{Commit: ack.Commit, IDs: ack.IDs, First: int(ack.First), Proof: ack.Proof}
	}
	if ack := new(wire.ParcelAck); frame.Kind == wire.KindParcelAck && frame.Decode(ack) == nil {
		return &Receipts{Commit: ack.Commit, IDs: ack.AppendIDs(nil), First: ack.FirstLeaf(), Proof: ack.Proof, parts: ack}
	}
	return nil
}

// Leaves returns the leaves from First on, given a hash for each of IDs.
func (r *Receipts) Leaves(hashes []chain.Hash) []chain.Hash {
	if r.parts == nil {
		return hashes
	}
	return r.parts.Leaves(hashes)
}
