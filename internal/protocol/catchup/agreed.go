package catchup

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// This file lets a server compare positions alone in a marked epoch (R24).
//
// A marked record is stored only if it was agreed, and no rival of it can then be saved (R9). So a server that has
// a marked checkpoint and its batches up to some index has all that was saved in that epoch up to that index.
// A peer that has got no further there has nothing to give it, whatever that peer's fingerprints and holes are.
//
// Otherwise every stream of a peer that is behind would be in doubt. With four such peers, each healthy server
// would read its own headers for the whole fleet, to find that it lacks nothing.

// HoldsAgreed reports whether this server is known to hold an epoch of the stream that is being compared, from
// a marked checkpoint through an index, with no hole and nothing beside it. It may say no where it is not sure.
//
// Tip is the peer's fingerprint at that index, or zero if its list shows none. If memory has another there, one
// of the two servers has broken the rules. The answer is then no, so that repair can mend that.
type HoldsAgreed func(epoch, through uint32, tip chain.Hash) bool

// holdsAgreed goes by the files as well, since memory also counts what is on its way to them.
func (own *Holdings) holdsAgreed(epoch, through uint32, tip chain.Hash) bool {
	mine := stretchAt(own.Stretches, epoch)
	isInFiles := mine != nil && mine.Whole && (epoch < mine.Epochs.Last || through <= mine.Index)
	return isInFiles && own.HoldsAgreed != nil && own.HoldsAgreed(epoch, through, tip)
}

// holdsEndOfChain is Holds for the last batch of a peer's whole stretch, whose checkpoint is known to be ours.
func (own *Holdings) holdsEndOfChain(epoch uint32, span *chain.Span) bool {
	isBatch := span.Indexes.Last > 0
	return isBatch && own.holdsAgreed(epoch, span.Indexes.Last, span.Tip) || own.Holds(epoch, span)
}

// withoutAgreed leaves out a peer's epochs with holes that end within what this server holds.
// A stretch shows its highest index only for its last epoch, and only if it has a digest.
func (own *Holdings) withoutAgreed(theirs []chain.Stretch) []chain.Stretch {
	isCovered := func(s chain.Stretch) bool {
		showsItsEnd := s.Epochs.First == s.Epochs.Last && s.Tip != chain.Hash{}
		return !s.Whole && showsItsEnd && own.holdsAgreed(s.Epochs.Last, s.Index, chain.Hash{})
	}
	if !slices.ContainsFunc(theirs, isCovered) {
		return theirs
	}
	return slices.DeleteFunc(slices.Clone(theirs), isCovered)
}
