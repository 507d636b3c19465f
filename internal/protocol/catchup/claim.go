package catchup

import (
	"crypto/sha256"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A Claim is what one peer has listed of a stream, if that left some epochs in doubt.
// Nothing in it has been proven. Once made, it is not changed.
type Claim struct {
	Stretches []chain.Stretch
	Doubts    Ranges
	// Rechecks is those of the doubts that were cleared before, and are only looked at again
	// to be sure. They cause a visit, and do not make the stream behind unless that fails.
	Rechecks Ranges
	Entries  uint64 // an estimate of how many this server lacks

	term Term // of its list, which the tracker fills in
}

// Holdings is this server's side of the comparison of one stream.
type Holdings struct {
	Stretches []chain.Stretch
	// Keepable is the epochs that have not been cut or purged.
	Keepable chain.Range
	Holds    HoldsSpan
	// HoldsAgreed may be nil.
	HoldsAgreed HoldsAgreed
	// Tallies counts what is held. It is called at most once, and only if the stream has a hole.
	Tallies func() []chain.Tally

	held []chain.Tally // see tallies
}

// Claim returns a peer's claim, or nil if its stretches leave nothing in doubt.
func (own *Holdings) Claim(theirs []chain.Stretch) *Claim {
	doubts := own.doubts(theirs)
	if len(doubts) == 0 {
		return nil
	}
	// The tracker's work goes by the range, and a liar chooses how many there are.
	// To doubt more is always safe: a pass finds out what is held.
	return &Claim{Stretches: condense(theirs), Doubts: doubts.coveredBy(maxClaimDoubts), Entries: own.entriesBehind(theirs, doubts)}
}

// WithHiddenEpochs returns the stretches of a peer that has obeyed a cut which this server does not.
//
// That peer's silence below the cut says nothing of what was saved there (R16). So it is taken to hold
// something in each of those epochs, with a zero tip, which no comparison can clear. For them it then
// counts just like a peer that is not heard, and for all other epochs and streams like any other.
func WithHiddenEpochs(listed []chain.Stretch, cut *trust.Cut) []chain.Stretch {
	hidden := chain.Stretch{Epochs: chain.Range{First: 1, Last: cut.Epoch - 1}, FirstSeq: 1, NextSeq: max(cut.FirstSeq, 1)}
	if cut.Epoch <= hidden.Epochs.First {
		return listed
	}
	// The list may be from just before the peer took the cut.
	for len(listed) > 0 && listed[0].Epochs.First <= hidden.Epochs.Last {
		hidden.Epochs.Last = max(hidden.Epochs.Last, listed[0].Epochs.Last)
		hidden.NextSeq = max(hidden.NextSeq, listed[0].NextSeq)
		listed = listed[1:]
	}
	return slices.Concat([]chain.Stretch{hidden}, listed)
}

func (own *Holdings) doubts(theirs []chain.Stretch) Ranges {
	return Doubts(own.Stretches, own.withoutAgreed(theirs), own.holdsEndOfChain).Within(Ranges{own.Keepable})
}

// condense shortens the stretches that a claim has to keep in memory. Stolen hosts
// can break their streams into many, and must not crowd out the claims on others.
//
// The oldest and the newest stay as they are. Those between become one stretch that
// promises nothing, so a pass will look at each of its epochs that is in doubt.
func condense(stretches []chain.Stretch) []chain.Stretch {
	if len(stretches) <= maxClaimStretches {
		return stretches
	}
	const oldest = maxClaimStretches / 2
	const newest = maxClaimStretches - oldest - 1
	middle := stretches[oldest : len(stretches)-newest]
	first, last := &middle[0], &middle[len(middle)-1]
	between := chain.Stretch{
		Epochs:   chain.Range{First: first.Epochs.First, Last: last.Epochs.Last},
		Index:    last.Index,
		Tip:      digestOf(middle),
		FirstSeq: first.FirstSeq,
	}
	for i := range middle {
		between.NextSeq = max(between.NextSeq, middle[i].NextSeq)
	}
	return slices.Concat(stretches[:oldest], []chain.Stretch{between}, stretches[len(stretches)-newest:])
}

// digestOf commits to all that some stretches hold. It is zero if any of their tips is.
func digestOf(stretches []chain.Stretch) chain.Hash {
	for i := range stretches {
		if stretches[i].Tip == (chain.Hash{}) {
			return chain.Hash{}
		}
	}
	return sha256.Sum256(chain.AppendStretches(nil, stretches))
}

// without returns c without some of its doubts, and so many of its entries.
func (c *Claim) without(cleared Ranges, entries uint64) *Claim {
	rest := &Claim{Stretches: c.Stretches, Doubts: c.Doubts.Without(cleared), Rechecks: c.Rechecks, term: c.term}
	if len(rest.Doubts) > 0 {
		rest.Entries = max(c.Entries-min(c.Entries, entries), 1)
	}
	return rest
}

// following returns c as it stands after an earlier claim of the same peer. What was cleared
// of that stays cleared where the peer holds no more, or else is due to be checked again.
func (c *Claim) following(earlier *Claim, isRecheckDue bool) *Claim {
	unchanged := c.unchangedSince(earlier)
	var cleared Ranges
	if !isRecheckDue {
		cleared = unchanged.Without(earlier.Doubts)
	}
	next := c.without(cleared, 0)
	next.Rechecks = unchanged.Without(earlier.firmDoubts())
	return next
}

// unchangedSince returns the epochs for which the peer's answers about an earlier claim hold for c
// too. In a new term there are none, since the peer may have given those answers as a fault.
func (c *Claim) unchangedSince(earlier *Claim) Ranges {
	if c.term != earlier.term {
		return nil
	}
	return unchangedEpochs(earlier.Stretches, c.Stretches)
}

// isOfSameListAs reports whether two claims stem from one reading of a peer's list.
func (c *Claim) isOfSameListAs(other *Claim) bool { return &c.Stretches[0] == &other.Stretches[0] }

// firmDoubts returns the doubts that nothing has cleared so far.
func (c *Claim) firmDoubts() Ranges { return c.Doubts.Without(c.Rechecks) }

// unchangedEpochs returns the epochs of which a peer holds no more in a later list than it
// did in an earlier one. What was cleared of those stays cleared, for that peer alone.
//
// Stretches show that two servers differ, but not which of them has more. So a server that
// holds more of a thief's fragments than its peers finds the same doubts in every list. It
// would ask about them for ever, and never say that it is behind in nothing.
//
// A stretch's tip commits to all of it, so one that is listed again is unchanged. A whole
// stretch that has only grown is unchanged before what was its last epoch: one more record
// there would have broken the chain.
func unchangedEpochs(earlier, later []chain.Stretch) Ranges {
	var unchanged []chain.Range
	for i := range earlier {
		before := &earlier[i]
		after := stretchAt(later, before.Epochs.Last)
		switch {
		case after == nil:
		case *after == *before && before.Tip != chain.Hash{}:
			unchanged = append(unchanged, before.Epochs)
		case after.Whole && before.Whole:
			first := max(before.Epochs.First, after.Epochs.First)
			unchanged = append(unchanged, chain.Range{First: first, Last: before.Epochs.Last - 1})
		}
	}
	return RangesOf(unchanged...)
}
