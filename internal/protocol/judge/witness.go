package judge

import (
	"iter"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// maxNotes bounds the sets of receipts that are kept for one checkpoint. An
// honest host seals one.
const maxNotes = 8

// A Witness is the receipts that a host sealed for one checkpoint. Their seven
// signatures cost more than all else in a small epoch, so they are only checked
// when someone relies on them. A nil Witness has none.
type Witness struct {
	cluster *trust.Cluster
	version uint32
	hash    chain.Hash
	sets    [][]chain.Receipt

	checked int // sets that failed
	saved   bool
	time    int64
}

// Time returns the witnessed time, if seven servers' receipts cover the checkpoint.
func (w *Witness) Time() (time int64, saved bool) {
	if w == nil {
		return 0, false
	}
	for !w.saved && w.checked < len(w.sets) {
		if w.time, w.saved = chain.Saved(w.cluster, w.version, w.hash, w.sets[w.checked]); !w.saved {
			w.checked++
		}
	}
	return w.time, w.saved
}

// FromVersion returns the same receipts, to be judged only under the keys that
// servers have had from a version of the cluster file on.
func (w *Witness) FromVersion(version uint32) *Witness {
	if w == nil || version <= w.version {
		return w
	}
	return &Witness{cluster: w.cluster, version: version, hash: w.hash, sets: w.sets}
}

// Claim is Time on the host's word alone. That is enough to remark on its clock,
// since whoever could forge the receipts could also set the clock.
func (w *Witness) Claim() (time int64, ok bool) {
	if w == nil {
		return 0, false
	}
	var times []int64
	for _, r := range w.sets[0] {
		times = append(times, r.Time)
	}
	return chain.WitnessedTime(times)
}

// note adds a set of receipts to a witness, which may be nil.
func (c *Court) note(w *Witness, version uint32, hash chain.Hash, receipts []chain.Receipt) *Witness {
	if w == nil {
		w = &Witness{cluster: c.Cluster, version: version, hash: hash}
	}
	w.sets = append(w.sets, receipts)
	return w
}

// witness collects the receipts in d's notes: for its own checkpoints, and for
// those that they name as the one before.
func (c *Court) witness(d *Dossier) {
	d.cluster = c.Cluster
	for _, br := range d.Branches {
		var earlier *Witness
		checkpoint, own, others := br.Checkpoint, 0, 0
		for _, b := range br.Batches {
			for _, n := range b.Contents.Notes.Witnessed {
				if n.Checkpoint == br.Hash && own < maxNotes {
					br.Witness, own = c.note(br.Witness, checkpoint.ClusterVersion, br.Hash, n.Receipts), own+1
				} else if n.Checkpoint == checkpoint.PrevCheckpoint && others < maxNotes {
					earlier, others = c.note(earlier, checkpoint.ClusterVersion, n.Checkpoint, n.Receipts), others+1
				}
			}
		}
		if earlier != nil {
			d.earlier = append(d.earlier, earlier)
		}
		if c.Eager {
			if slices.ContainsFunc(br.Batches, func(b *Batch) bool { return b.Count > 0 }) {
				br.Witness.Time()
			}
			earlier.Time()
		}
	}
}

// Borrow gives d's checkpoints the receipts in the next epoch's notes, if they
// have none: a short epoch can end before its own are in.
// It also gives them their successors, where those matter.
func (d *Dossier) Borrow(next *Dossier) {
	for _, br := range d.Branches {
		for _, w := range next.earlier {
			if br.Witness != nil || w.hash != br.Hash {
				continue
			}
			if version := br.Checkpoint.ClusterVersion; w.version != version {
				w = &Witness{cluster: w.cluster, version: version, hash: w.hash, sets: w.sets}
			}
			// Only one set goes into the evidence. Where there is a choice, it has to be a good one.
			if len(w.sets) > 1 || len(next.earlier) > 1 {
				if _, saved := w.Time(); !saved {
					continue
				}
				w.sets, w.checked = slices.Clone(w.sets[w.checked:][:1]), 0
			}
			if len(w.sets[0]) > 0 {
				br.Witness, br.borrowed = w, w.sets[0]
			}
		}
		br.findSuccessor(next)
	}
}

// Saved reports whether receipts cover one of d's checkpoints.
func (d *Dossier) Saved() bool {
	return slices.ContainsFunc(d.Branches, func(br *Branch) bool {
		_, saved := br.Witness.Time()
		return saved
	})
}

// LateNotes yields the receipts, unchecked, that d carries for earlier epochs
// from a given one on. Each branch has its own bound, so a thief's crowds out no other's.
func (d *Dossier) LateNotes(from uint32) iter.Seq[chain.Witnessed] {
	return func(yield func(chain.Witnessed) bool) {
		for _, br := range d.Branches {
			seen := map[chain.Hash]int{}
			for _, b := range br.Batches {
				for _, n := range b.Contents.Notes.Witnessed {
					if n.Epoch < from || n.Epoch >= d.Epoch {
						continue
					}
					if seen[n.Checkpoint]++; seen[n.Checkpoint] <= maxNotes && !yield(n) {
						return
					}
				}
			}
		}
	}
}

// Lend gives one of d's checkpoints receipts from elsewhere if they cover it,
// and reports whether they do.
func (d *Dossier) Lend(checkpoint chain.Hash, receipts []chain.Receipt) bool {
	for _, br := range d.Branches {
		if br.Hash != checkpoint {
			continue
		}
		w := &Witness{cluster: d.cluster, version: br.Checkpoint.ClusterVersion, hash: br.Hash, sets: [][]chain.Receipt{receipts}}
		if _, saved := w.Time(); saved {
			br.Witness, br.borrowed = w, receipts
			return true
		}
	}
	return false
}
