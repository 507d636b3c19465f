package hostile

import (
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A CutLie returns the cut that a liar shows of a stream, given the one that its server
// has. Either may be nil.
type CutLie func(stream chain.Stream, kept *trust.Cut) *trust.Cut

// WithholdCut shows no cut, so that what has expired looks lost.
func WithholdCut(chain.Stream, *trust.Cut) *trust.Cut { return nil }

// ForgeCut returns a cut that is well formed, and that the authority has not signed.
func ForgeCut(stream chain.Stream, epoch uint32, firstSeq uint64) *trust.Cut {
	date := time.Now().UTC().Truncate(time.Second)
	return &trust.Cut{Host: stream.Host, Life: stream.Life, Date: date, Epoch: epoch, FirstSeq: firstSeq}
}

// raiseCut moves a true cut up by one epoch, and leaves its signature as it is.
func raiseCut(_ chain.Stream, kept *trust.Cut) *trust.Cut {
	if kept == nil || kept.Epoch == trust.WholeLife {
		return kept
	}
	raised := *kept
	raised.Epoch++
	return &raised
}

// replayCuts goes on showing the first cut that it has shown of each stream.
func replayCuts() CutLie {
	var first sync.Map
	return func(stream chain.Stream, kept *trust.Cut) *trust.Cut {
		if kept == nil {
			return nil
		}
		oldest, _ := first.LoadOrStore(stream, kept)
		return oldest.(*trust.Cut)
	}
}

// inventCuts makes a statement say that all but the last epoch of each life has expired.
func inventCuts(s *chain.Statement) {
	for i := range s.Lives {
		life := &s.Lives[i]
		if life.Epochs.Last > life.Cut.FirstKept() {
			life.Cut = ForgeCut(chain.Stream{Host: s.Host, Life: life.Life}, life.Epochs.Last, chain.MaxSeq)
		}
	}
}

// cutToShow returns what the story shows in place of the server's own cut.
func (s *Story) cutToShow(stream chain.Stream, kept *trust.Cut) *trust.Cut {
	if s.Cut == nil {
		return kept
	}
	return s.Cut(stream, kept)
}

// tellCut begins an answer about some epochs with the story's cut, if that concerns them.
func (q *inquiry) tellCut(story *Story, stream chain.Stream, epochs chain.Range) error {
	cut := story.cutToShow(stream, q.life(stream, chain.Whole).Cut)
	if cut.FirstKept() <= epochs.First {
		return nil
	}
	return q.out.Queue(&wire.Cut{Cut: *cut})
}
