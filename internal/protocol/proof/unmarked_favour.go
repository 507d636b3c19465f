package proof

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A Favour names the batches of a swollen epoch that are the likeliest to have been saved.
//
// They are one chain, or one checkpoint's. If they are the host's they fit into a bound of
// their own, whatever a copy has written beside them. A wrong guess makes nothing valid that
// would not be otherwise, since a batch that is shut still competes for its position.
type Favour struct {
	Epoch   uint32
	batches map[chain.Hash]bool // by fingerprint

	// receipts has those that the first reading has found, by checkpoint. The second may leave shut the batches that carry them.
	receipts        map[chain.Hash][]chain.Receipt
	receiptsAwaited bool // as in the first reading

	// RemainderFrom, unless it is zero, is the lowest index among the batches, and nothing else is wanted of the epoch.
	RemainderFrom uint32
}

// FavourRemainder returns the favour for some batches that were left shut, given with their indexes.
func FavourRemainder(epoch uint32, shut map[chain.Hash]uint32) *Favour {
	f := &Favour{Epoch: epoch, batches: map[chain.Hash]bool{}, RemainderFrom: chain.MaxEpochBatches}
	for fingerprint, index := range shut {
		f.batches[fingerprint] = true
		f.RemainderFrom = min(f.RemainderFrom, index)
	}
	return f
}

// KeepOnly leaves no batch of e open or shut but the favoured ones.
func (f *Favour) KeepOnly(e *SignedEpoch) {
	for _, br := range e.Branches {
		for i, b := range br.Batches {
			if !f.batches[b.Fingerprint] && (b.Lack == None || b.Shut) {
				br.Batches[i] = &Batch{SignedHeader: b.SignedHeader, Lack: Spoiled}
			}
		}
	}
}

// HasShut reports whether a batch of e was left shut for want of room.
func (e *SignedEpoch) HasShut() bool {
	return slices.ContainsFunc(e.Branches, func(br *Branch) bool {
		return slices.ContainsFunc(br.Batches, func(b *Batch) bool { return b.Shut })
	})
}

// ShutBatches returns, by fingerprint, the indexes of those batches.
func (e *SignedEpoch) ShutBatches() map[chain.Hash]uint32 {
	shut := map[chain.Hash]uint32{}
	for _, br := range e.Branches {
		for _, b := range br.Batches {
			if b.Shut {
				shut[b.Fingerprint] = b.Index
			}
		}
	}
	return shut
}

// Favour returns what a second reading of e has to make room for, or nil if the first has opened all of that.
// It goes by the host's receipts file, and by the next epoch, which may be nil.
func (e *SignedEpoch) Favour(lastSaved []*chain.LastSaved, next *SignedEpoch) *Favour {
	batches := e.likeliestSaved(lastSaved, next)
	if !slices.ContainsFunc(batches, func(b *Batch) bool { return b.Shut }) {
		return nil
	}
	f := &Favour{Epoch: e.Epoch, batches: map[chain.Hash]bool{}, receipts: map[chain.Hash][]chain.Receipt{}}
	f.receiptsAwaited = e.ReceiptsAwaited
	for _, br := range e.Branches {
		if br.Receipts.Saved() {
			f.receipts[br.Hash] = br.Receipts.goodSet()
		}
	}
	for _, b := range batches {
		f.batches[b.Fingerprint] = true
	}
	return f
}

// Restore gives the second reading of an epoch the receipts that were found for the first.
func (f *Favour) Restore(second *SignedEpoch) {
	second.ReceiptsAwaited = f.receiptsAwaited
	for checkpoint, set := range f.receipts {
		if second.LacksReceipts(checkpoint) {
			second.Lend(checkpoint, set)
		}
	}
}

// likeliestSaved follows the order in which the verdict decides between rivals (R21). The receipts
// file names a chain. Sealed receipts name only a checkpoint, so among its batches the next epoch's
// choice is followed: the verdict is a fork there, and these entries are at least exported apart.
func (e *SignedEpoch) likeliestSaved(lastSaved []*chain.LastSaved, next *SignedEpoch) []*Batch {
	for _, br := range e.Branches {
		var last *chain.SignedHeader
		for _, saved := range lastSaved {
			if saved.Header.Checkpoint == br.Hash && (last == nil || saved.Header.Index > last.Index) {
				last = &saved.Header
			}
		}
		if last != nil {
			return br.chainThrough(last.Fingerprint, last.Prev)
		}
	}

	br := e.savedOrOnlyBranch()
	if br == nil {
		return nil
	}
	later := next.savedOrOnlyBranch()
	if later != nil && later.Checkpoint.PrevCheckpoint == br.Hash {
		return br.chainThrough(later.Checkpoint.PrevBatch, later.Checkpoint.PrevBatch)
	}
	if len(e.Branches) == 1 {
		return nil // nothing tells its batches apart
	}
	return br.Batches
}

// savedOrOnlyBranch returns nil if e is nil, or has rival checkpoints and no receipts for any.
func (e *SignedEpoch) savedOrOnlyBranch() *Branch {
	if e == nil {
		return nil
	}
	for _, br := range e.Branches {
		if len(e.Branches) == 1 || br.Receipts.Saved() {
			return br
		}
	}
	return nil
}

// chainThrough returns the batch with a fingerprint, those that it descends from, and those that
// descend from it. Its parent is given too, for the case that no server has shown the batch itself.
func (br *Branch) chainThrough(fingerprint, parent chain.Hash) (batches []*Batch) {
	earlier := map[chain.Hash]bool{fingerprint: true, parent: true}
	for _, b := range slices.Backward(br.Batches) {
		if earlier[b.Fingerprint] {
			earlier[b.Prev] = true
			batches = append(batches, b)
		}
	}
	later := map[chain.Hash]bool{fingerprint: true}
	for _, b := range br.Batches {
		if later[b.Prev] {
			later[b.Fingerprint] = true
			batches = append(batches, b)
		}
	}
	return batches
}
