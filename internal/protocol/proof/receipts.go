package proof

import (
	"iter"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Receipts is the sets of receipts that a host sealed for one checkpoint. Seven
// signatures cost more than all else in a small epoch, so they are only checked
// when someone relies on them. A nil *Receipts has none.
type Receipts struct {
	cluster    *trust.Cluster
	version    uint32 // of the cluster file: keys that were retired by then count for nothing
	checkpoint chain.Hash
	sets       [][]chain.Receipt

	failedSets    int
	saved         bool // by the first set that has not failed
	witnessedTime int64
}

// WitnessedTime returns the fourth earliest of the servers' times (R23), if seven
// servers' receipts cover the checkpoint.
func (r *Receipts) WitnessedTime() (time int64, saved bool) {
	if r == nil {
		return 0, false
	}
	for !r.saved && r.failedSets < len(r.sets) {
		r.witnessedTime, r.saved = chain.Saved(r.cluster, r.version, r.checkpoint, r.sets[r.failedSets])
		if !r.saved {
			r.failedSets++
		}
	}
	return r.witnessedTime, r.saved
}

// Saved reports whether seven servers' receipts cover the checkpoint.
func (r *Receipts) Saved() bool {
	_, saved := r.WitnessedTime()
	return saved
}

// VersionObeyedBefore is chain.VersionObeyedBefore for the set that saves the checkpoint,
// or 0 if none does.
func (r *Receipts) VersionObeyedBefore(time int64) uint32 {
	if !r.Saved() {
		return 0
	}
	return chain.VersionObeyedBefore(time, r.cluster, r.version, r.checkpoint, r.goodSet())
}

// UncheckedTime is WitnessedTime on the host's word alone. That is enough to remark on its
// clock, since a thief who could seal false receipts could also set the clock.
func (r *Receipts) UncheckedTime() (time int64, ok bool) {
	if r == nil {
		return 0, false
	}
	return uncheckedTime(r.sets[0])
}

func uncheckedTime(set []chain.Receipt) (time int64, ok bool) {
	var times []int64
	for _, receipt := range set {
		times = append(times, receipt.Time)
	}
	return chain.WitnessedTime(times)
}

// FromVersion returns the same receipts, to be checked only under the keys that
// servers have had from a version of the cluster file on.
func (r *Receipts) FromVersion(version uint32) *Receipts {
	if r == nil || version <= r.version {
		return r
	}
	return r.underVersion(version)
}

// underVersion returns the same receipts, unchecked, for another version of the cluster file.
func (r *Receipts) underVersion(version uint32) *Receipts {
	return &Receipts{cluster: r.cluster, version: version, checkpoint: r.checkpoint, sets: r.sets}
}

// goodSet returns the set that passed. Saved must have reported true.
func (r *Receipts) goodSet() []chain.Receipt { return r.sets[r.failedSets] }

// withSet adds a set of receipts to r, which may be nil.
func (p *Prover) withSet(r *Receipts, version uint32, checkpoint chain.Hash, set []chain.Receipt) *Receipts {
	if r == nil {
		r = &Receipts{cluster: p.Cluster, version: version, checkpoint: checkpoint}
	}
	r.sets = append(r.sets, set)
	return r
}

// collectReceipts finds the receipts in e's notes: for its own checkpoints, and for
// those that they name as the one before.
func (p *Prover) collectReceipts(e *SignedEpoch) {
	e.cluster = p.Cluster
	for _, br := range e.Branches {
		version := br.Checkpoint.ReceiptVersion()
		var earlier *Receipts
		var ownSets, earlierSets int
		for _, b := range br.Batches {
			for _, note := range b.Contents.Notes.Witnessed {
				switch {
				case note.Checkpoint == br.Hash && ownSets < maxNotes:
					br.Receipts = p.withSet(br.Receipts, version, note.Checkpoint, note.Receipts)
					ownSets++
				case note.Checkpoint == br.Checkpoint.PrevCheckpoint && earlierSets < maxNotes:
					earlier = p.withSet(earlier, version, note.Checkpoint, note.Receipts)
					earlierSets++
				}
			}
		}
		if len(br.borrowed) > 0 && ownSets > 0 {
			br.preferSealedReceipts()
		}
		if earlier != nil {
			e.earlierReceipts = append(e.earlierReceipts, earlier)
		}

		if p.CheckReceipts {
			hasEntries := slices.ContainsFunc(br.Batches, func(b *Batch) bool { return b.Count > 0 })
			if hasEntries {
				br.Receipts.WitnessedTime()
			}
			earlier.WitnessedTime()
		}
	}
}

// preferSealedReceipts puts the borrowed set last, if the checkpoint's own notes save it. No rebuild borrows for such
// a one. But whoever has the keys of seven servers, as the holder of their images does, could sign any times.
func (br *Branch) preferSealedReceipts() {
	sealed := br.Receipts.underVersion(br.Receipts.version)
	sealed.sets = slices.Clone(sealed.sets[1:])
	if sealed.Saved() {
		sealed.sets = append(sealed.sets, br.borrowed)
		br.Receipts = sealed
	}
}

// Borrow gives e's checkpoints the receipts in the next epoch's notes, if they
// have none: a short epoch can end before its own are in.
// It also notes those of the next epoch's checkpoints that something of e runs into.
func (e *SignedEpoch) Borrow(next *SignedEpoch) {
	e.noteNextAgreed(next)
	e.noteContested(next)
	for _, br := range e.Branches {
		for _, offered := range next.earlierReceipts {
			if br.Receipts == nil && offered.checkpoint == br.Hash {
				hasAlternatives := len(offered.sets) > 1 || len(next.earlierReceipts) > 1
				br.borrow(offered, hasAlternatives)
			}
		}
		br.findSuccessor(next)
	}
}

// borrow takes one set of receipts, since only one goes into the evidence. Where there is
// a choice it has to be a good one, or a thief's note could push out the host's own.
func (br *Branch) borrow(offered *Receipts, hasAlternatives bool) {
	if offered.version != br.Checkpoint.ReceiptVersion() {
		offered = offered.underVersion(br.Checkpoint.ReceiptVersion())
	}
	if hasAlternatives {
		if !offered.Saved() {
			return
		}
		offered.sets = [][]chain.Receipt{offered.goodSet()}
		offered.failedSets = 0
	}
	if len(offered.sets[0]) > 0 {
		br.Receipts = offered
		br.borrowed = offered.sets[0]
	}
}

// Saved reports whether receipts cover one of e's checkpoints.
func (e *SignedEpoch) Saved() bool {
	return slices.ContainsFunc(e.Branches, func(br *Branch) bool { return br.Receipts.Saved() })
}

// SealedReceipts yields all the sets of receipts that e carries, unchecked. There is no bound but the
// size of the epoch, since a thief who has a branch's keys could use up any other before the host's set comes.
func (e *SignedEpoch) SealedReceipts() iter.Seq[chain.Witnessed] {
	return func(yield func(chain.Witnessed) bool) {
		for _, br := range e.Branches {
			for _, b := range br.Batches {
				for _, note := range b.Contents.Notes.Witnessed {
					if !yield(note) {
						return
					}
				}
			}
		}
	}
}

// LacksReceipts reports whether e has a checkpoint with a hash, and no seven receipts for it yet.
func (e *SignedEpoch) LacksReceipts(checkpoint chain.Hash) bool {
	return slices.ContainsFunc(e.Branches, func(br *Branch) bool { return br.Hash == checkpoint && !br.Receipts.Saved() })
}

// Lend gives one of e's checkpoints receipts from elsewhere if they cover it,
// and reports whether they do.
func (e *SignedEpoch) Lend(checkpoint chain.Hash, set []chain.Receipt) bool {
	for _, br := range e.Branches {
		if br.Hash != checkpoint {
			continue
		}
		receipts := &Receipts{
			cluster:    e.cluster,
			version:    br.Checkpoint.ReceiptVersion(),
			checkpoint: br.Hash,
			sets:       [][]chain.Receipt{set},
		}
		if receipts.Saved() {
			br.Receipts = receipts
			br.borrowed = set
			return true
		}
	}
	return false
}
