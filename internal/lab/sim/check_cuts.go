package sim

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A signedCut is a cut that the authority has signed, whether or not any server has it.
type signedCut struct {
	*trust.Cut
}

// firstKept returns the epoch of the stream's highest cut, or zero.
func (s *stream) firstKept() (epoch uint32) {
	for _, cut := range s.cuts {
		epoch = max(epoch, cut.Epoch)
	}
	return epoch
}

// isExpired reports whether a sequence number lies below a cut.
func (s *stream) isExpired(seq uint64) bool {
	return slices.ContainsFunc(s.cuts, func(cut *signedCut) bool { return seq < cut.FirstSeq })
}

// cutsAt counts the cuts that take some epochs, and let the stream go on at a number.
// There can be several, since an epoch need not have entries.
func (s *stream) cutsAt(firstSeq uint64) int {
	epochs := map[uint32]bool{}
	for _, cut := range s.cuts {
		if cut.Epoch > 1 && cut.FirstSeq == firstSeq {
			epochs[cut.Epoch] = true
		}
	}
	return len(epochs)
}

// hasOrdered reports whether each finding of expiry has a cut of its own, and ends where
// that cut does. A finding that names no entries ends where it stands.
func (s *stream) hasOrdered(findings []rebuild.Finding) bool {
	endingAt := map[uint64]int{}
	for _, f := range findings {
		if f.Kind != rebuild.Expired {
			continue
		}
		firstKept := f.First
		if f.Last != 0 {
			firstKept = f.Last + 1
		}
		endingAt[firstKept]++
		if endingAt[firstKept] > s.cutsAt(firstKept) {
			return false
		}
	}
	return true
}

// namesExpiredEntries is false for a finding of expiry that is only about epochs without entries.
func namesExpiredEntries(f rebuild.Finding) bool { return f.Kind == rebuild.Expired && f.Last != 0 }

// isCutOff reports whether the authority has ordered an item to be deleted.
func (it *item) isCutOff() bool { return it.checkpoint.Epoch < it.stream.firstKept() }

// hasSyncedCut reports whether any power cut would leave n with a cut at an epoch or above.
func (n *node) hasSyncedCut(s *stream, epoch uint32) bool {
	return slices.ContainsFunc(s.cuts, func(cut *signedCut) bool {
		return cut.Epoch >= epoch && n.disk.HasSynced(cut.Signature[:])
	})
}

// mayLack reports whether n is free to be without an item: it has synced the order to
// delete it, and so can show why it is gone (R33).
func (n *node) mayLack(it *item) bool { return n.hasSyncedCut(it.stream, it.checkpoint.Epoch+1) }

// accountsFor reports whether n has an item, or the order to delete it.
func (n *node) accountsFor(it *item) bool { return n.mayLack(it) || n.hasSynced(it) }

// checkCuts checks a stream's cuts against all that is saved of it so far.
func (w *world) checkCuts(s *stream) {
	if w.plan.holdsFirstHost && s == w.streams[0] {
		w.violated("R33", "%s is cut, although it is under a legal hold", s.name)
	}
	for _, batch := range w.record.saved {
		if batch.stream == s {
			w.checkCutsSpare(batch)
		}
	}
}

// checkCutsSpare is what R33 promises of a saved batch, be it saved before a cut or after.
func (w *world) checkCutsSpare(batch *item) {
	for _, cut := range batch.stream.cuts {
		w.saw("a save was checked against a cut")
		epoch := batch.checkpoint.Epoch
		isYoung := batch.opening.written.After(cut.Date) || batch.written.After(cut.Date)
		switch {
		case epoch < cut.Epoch && isYoung:
			w.violated("R33", "%v is saved and younger than %v, and lies below the cut at epoch %d", batch, cut.Date, cut.Epoch)
		case epoch == cut.Epoch && batch.opening.hash != cut.Checkpoint:
			w.violated("R33", "%v is saved under a rival of the cut's checkpoint", batch)
		case epoch >= cut.Epoch && batch.header.FirstSeq < cut.FirstSeq:
			w.violated("R33", "%v is saved and kept, and the cut says that its numbers have expired", batch)
		}
	}
}

// checkExpiryIsOrdered holds whatever the servers do: only what is cut is reported as expired.
func (w *world) checkExpiryIsOrdered(o *outcome) {
	if !o.stream.hasOrdered(o.report.Findings) {
		w.violated("R33", "%v, although the authority has signed no such cut", o)
	}
}

// firstCutLacking returns a stream whose published cut n does not have, or nil.
func (n *node) firstCutLacking() *stream {
	for _, s := range n.world.streams {
		if s.published > 0 && !n.hasSyncedCut(s, s.published) {
			return s
		}
	}
	return nil
}
