package catchup

import (
	"cmp"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// HoldsSpan reports whether this server is known to hold all of a span of one
// epoch of the stream that is being compared. It may say no where it is not sure.
type HoldsSpan func(epoch uint32, span *chain.Span) bool

// Doubts returns the epochs of which a peer may hold something that this server
// lacks. An epoch that is not among them is one of which it certainly lacks
// nothing that the peer's stretches show.
//
// The cost is a lookup or two for each of the peer's stretches, however many epochs
// they cover. That is why comparing does not get dearer with the days that are kept.
func Doubts(own, theirs []chain.Stretch, holds HoldsSpan) Ranges {
	var doubts []chain.Range
	for i := range theirs {
		doubts = appendDoubts(doubts, own, &theirs[i], holds)
	}
	if len(doubts) == 0 {
		return nil
	}
	return RangesOf(doubts...)
}

func appendDoubts(doubts []chain.Range, own []chain.Stretch, theirs *chain.Stretch, holds HoldsSpan) []chain.Range {
	last := theirs.Epochs.Last
	mine := stretchAt(own, last)
	if mine == nil {
		return append(doubts, theirs.Epochs)
	}

	if !theirs.Whole || !mine.Whole {
		if sameDigest(mine, theirs) {
			return doubts
		}
		return append(doubts, theirs.Epochs)
	}

	// Both sides hold an unbroken chain through the peer's last epoch. A checkpoint
	// commits to everything before it, so if the two chains have the same checkpoint
	// there, they are the same as far back as both reach.
	if !hasCheckpointOf(mine, theirs, holds) {
		return append(doubts, theirs.Epochs)
	}
	if theirs.Epochs.First < mine.Epochs.First {
		doubts = append(doubts, chain.Range{First: theirs.Epochs.First, Last: mine.Epochs.First - 1})
	}
	if !hasTipOf(mine, theirs, holds) {
		doubts = append(doubts, chain.Only(last))
	}
	return doubts
}

// sameDigest reports whether two stretches with holes or rivals hold the same.
func sameDigest(mine, theirs *chain.Stretch) bool {
	if mine.Whole || theirs.Whole {
		return false
	}
	known := mine.Tip != chain.Hash{}
	return known && mine.Tip == theirs.Tip && mine.Epochs == theirs.Epochs
}

// hasCheckpointOf reports whether our whole stretch has the checkpoint of the last
// epoch of the peer's whole stretch.
func hasCheckpointOf(mine, theirs *chain.Stretch, holds HoldsSpan) bool {
	if mine.Epochs.Last == theirs.Epochs.Last {
		return mine.Checkpoint == theirs.Checkpoint
	}
	return holds(theirs.Epochs.Last, &chain.Span{Checkpoint: theirs.Checkpoint, Tip: theirs.Checkpoint})
}

// hasTipOf reports whether our whole stretch has the last batch of the peer's.
func hasTipOf(mine, theirs *chain.Stretch, holds HoldsSpan) bool {
	endsInSameEpoch := mine.Epochs.Last == theirs.Epochs.Last
	if endsInSameEpoch && mine.Index <= theirs.Index {
		return mine.Index == theirs.Index && mine.Tip == theirs.Tip
	}
	return holds(theirs.Epochs.Last, lastSpan(theirs))
}

// lastSpan returns what a whole stretch has of its last epoch.
func lastSpan(s *chain.Stretch) *chain.Span {
	return &chain.Span{Checkpoint: s.Checkpoint, Indexes: chain.Range{Last: s.Index}, Tip: s.Tip}
}

// stretchAt returns the stretch that has an epoch, or nil.
func stretchAt(stretches []chain.Stretch, epoch uint32) *chain.Stretch {
	i := firstReaching(stretches, epoch)
	if i == len(stretches) || !stretches[i].Epochs.Has(epoch) {
		return nil
	}
	return &stretches[i]
}

// firstReaching returns the place of the first stretch that ends at epoch or later.
func firstReaching(stretches []chain.Stretch, epoch uint32) int {
	i, _ := slices.BinarySearchFunc(stretches, epoch, func(s chain.Stretch, epoch uint32) int {
		return cmp.Compare(s.Epochs.Last, epoch)
	})
	return i
}

// HoldsHash reports whether this server holds the checkpoint or batch with this
// hash, at an index under a checkpoint of the epoch that is being compared.
type HoldsHash func(checkpoint chain.Hash, index uint32, hash chain.Hash) (bool, error)

// A Lack is what a peer's outline of one epoch shows, and this server is not known to hold.
type Lack struct {
	// Possible has every index at which the peer may hold something that this server does
	// not. Nothing else may decide that an index is held, or that fetching it is of no use.
	Possible Ranges
	// Vacant is the part of Possible at which this server has nothing under the peer's
	// checkpoint. It only says what is best fetched first.
	Vacant Ranges
}

// Lacking compares a peer's outline of one epoch with this server's own.
//
// A peer's span counts as held only if our chain leads from its last fingerprint back to its
// start. Otherwise all of it is possibly lacking, even the indexes at which we have something:
// below a hole, nothing shows whether that is the peer's batch or a thief's rival of it.
func Lacking(own, theirs *chain.Outline, holds HoldsHash) (Lack, error) {
	var possible, vacant []chain.Range
	var unused Ranges // the indexes at which we have nothing under the span's checkpoint
	for i := range theirs.Spans {
		span := &theirs.Spans[i]
		if i == 0 || span.Checkpoint != theirs.Spans[i-1].Checkpoint {
			unused = indexesUnder(own, span.Checkpoint).complement()
		}
		holes := unused.Within(Ranges{span.Indexes})
		if len(holes) == 0 {
			isHeld, err := holdsChain(own, span, holds)
			if err != nil {
				return Lack{}, err
			}
			if isHeld {
				continue
			}
		}
		possible = append(possible, span.Indexes)
		vacant = append(vacant, holes...)
	}
	return Lack{Possible: RangesOf(possible...), Vacant: RangesOf(vacant...)}, nil
}

// indexesUnder returns the indexes at which an outline has something under a checkpoint.
func indexesUnder(o *chain.Outline, checkpoint chain.Hash) Ranges {
	var held []chain.Range
	for i := range o.Spans {
		if o.Spans[i].Checkpoint == checkpoint {
			held = append(held, o.Spans[i].Indexes)
		}
	}
	return RangesOf(held...)
}

// holdsChain reports whether we hold a span's last batch and the whole chain that
// leads back from there to the span's start. Within one of our own spans each batch
// follows the one before, so the chain can break only where one of those begins.
func holdsChain(own *chain.Outline, span *chain.Span, holds HoldsHash) (bool, error) {
	held, err := holds(span.Checkpoint, span.Indexes.Last, span.Tip)
	if !held || err != nil {
		return false, err
	}
	for i := range own.Spans {
		mine := &own.Spans[i]
		first := mine.Indexes.First
		beginsInside := span.Indexes.First < first && first <= span.Indexes.Last
		if mine.Checkpoint != span.Checkpoint || !beginsInside {
			continue
		}
		held, err := holds(mine.Checkpoint, first-1, mine.Prev)
		if !held || err != nil {
			return false, err
		}
	}
	return true, nil
}
