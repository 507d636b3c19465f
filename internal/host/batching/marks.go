package batching

import "github.com/shardwitness/shardwitness/internal/protocol/trust"

// LastOfEarlierRuns stands for the last entry that earlier runs have spooled. Every position
// that this run has found is that of this entry, or of an earlier one.
func (h *Host) LastOfEarlierRuns() Mark { return Mark{host: h, seq: h.FirstSeq() - 1} }

// checkMark returns an error unless a mark's number stands for the same entry in h's stream.
// Every life counts from one, and a run uses the numbers again that the last one did not spool.
func (h *Host) checkMark(mark Mark) error {
	switch {
	case mark.host == h:
		return nil
	case mark.host == nil:
		return errNoEntry
	case mark.host.Root() != h.Root():
		return errOtherHost
	case mark.seq >= h.FirstSeq() || !mark.host.hasSpooled(mark.seq):
		return errOtherRun
	}
	return nil
}

func (h *Host) hasSpooled(seq uint64) bool {
	h.e.mu.Lock()
	defer h.e.mu.Unlock()
	return seq < h.FirstSeq()+h.spooledEntries
}

// HasHoleBefore reports whether this run has found that an entry before a saved one can never be saved.
func (h *Host) HasHoleBefore(saved Mark) bool {
	return h.givenUp.Load() > 0 || h.IsAnyWeaklyStored(Mark{}, saved)
}

// Root tells the keys of this life from those of any other.
func (h *Host) Root() trust.Key { return h.identity.Enrollment.Root }

// IsSettled reports, without waiting, whether an entry is saved or never will be.
func (h *Host) IsSettled(mark Mark) bool {
	return max(h.savedThrough.Load(), h.givenUpThrough.Load()) >= mark.seq || h.IsAnyWeaklyStored(mark, mark)
}
