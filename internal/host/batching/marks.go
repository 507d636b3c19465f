package batching

import "github.com/shardwitness/shardwitness/internal/protocol/trust"

// LastOfEarlierRuns stands for the last entry that earlier runs have spooled. Every position
// that this run has found is that of this entry, or of an earlier one.
func (h *Host) LastOfEarlierRuns() Mark { return Mark{h.FirstSeq() - 1} }

// Root tells the keys of this life from those of any other.
func (h *Host) Root() trust.Key { return h.identity.Enrollment.Root }

// IsSettled reports, without waiting, whether an entry is saved or was given up.
func (h *Host) IsSettled(mark Mark) bool {
	return max(h.savedThrough.Load(), h.givenUpThrough.Load()) >= mark.seq
}
