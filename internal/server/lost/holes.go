package lost

import (
	"errors"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

// A gap is a run of sequence numbers that lies between two records of the store.
type gap struct {
	first, last uint64
	after       chain.Position // of the record before it
	tip         chain.Hash     // likewise
	before      chain.Position // of the record after it
}

// provenHoles returns the gaps of a stream that its own records prove saved, and whether it has others.
func (s *Search) provenHoles(stream chain.Stream, stretches []chain.Stretch, cut *trust.Cut) (holes []Hole, hasOthers bool, err error) {
	gaps, err := s.gapsIn(stream, stretches, cut)
	if err != nil || len(gaps) == 0 {
		return nil, false, err
	}
	saved, err := s.savedThrough(stream, stretches[len(stretches)-1].Epochs.Last)
	if err != nil {
		return nil, false, err
	}
	for _, g := range gaps {
		if saved.Compare(g.after) <= 0 {
			return holes, true, nil
		}
		isSkip, err := s.isSkip(stream, g)
		if err != nil {
			return nil, false, err
		}
		if !isSkip && !s.mayBePurged(stream, g) {
			holes = append(holes, Hole{Stream: stream, First: g.first, Last: g.last})
		}
	}
	return holes, false, nil
}

// mayBePurged is for a purge that a hold has suspended. The peers may have erased just some of its epochs by then.
// A quiet hold leaves the order as it is. Any other takes its epoch out, so that it may have erased any.
func (s *Search) mayBePurged(stream chain.Stream, g gap) bool {
	return slices.ContainsFunc(s.config.Cluster().Purges, func(order trust.Purge) bool {
		isOfLife := order.Host == stream.Host && order.Life == stream.Life
		return isOfLife && order.MayHaveErased(min(g.after.Epoch+1, g.before.Epoch))
	})
}

// gapsIn reads only the ends of a whole stretch, so its cost does not grow with the days that are kept.
func (s *Search) gapsIn(stream chain.Stream, stretches []chain.Stretch, cut *trust.Cut) ([]gap, error) {
	w := walkFrom(cut)
	epochsRead := 0
	read := func(epochs chain.Range, isChained bool) error {
		return s.config.Store.Outlines(stream, epochs, func(outline chain.Outline) error {
			if len(w.gaps) >= maxHoles || epochsRead == maxEpochsRead {
				return errTooBroken
			}
			epochsRead++
			s.config.PayForLookUp(stream)
			w.passOver(&outline, isChained)
			return nil
		})
	}
	for _, stretch := range stretches {
		epochs := stretch.Epochs
		if stretch.Whole {
			epochs = chain.Only(epochs.First)
		}
		err := read(epochs, false)
		if err == nil && epochs != stretch.Epochs {
			err = read(chain.Only(stretch.Epochs.Last), true)
		}
		if errors.Is(err, errTooBroken) {
			w.giveUpBefore(stretches[len(stretches)-1])
			break
		}
		if err != nil {
			return nil, err
		}
	}
	return w.gaps, nil
}

var errTooBroken = errors.New("the stream is too broken to be read to its end")

// A walk collects the gaps between a stream's outlines.
type walk struct {
	at      chain.Position
	tip     chain.Hash
	nextSeq uint64
	gaps    []gap
}

func walkFrom(cut *trust.Cut) *walk {
	if cut.FirstKept() <= 1 {
		return &walk{nextSeq: 1}
	}
	return &walk{at: chain.Position{Epoch: cut.FirstKept() - 1, Index: chain.MaxEpochBatches}, nextSeq: cut.FirstSeq}
}

// passOver is told whether an unbroken chain leads to the epoch. Batches without their checkpoint cannot
// be opened, so they do not count as held.
func (w *walk) passOver(outline *chain.Outline, isChained bool) {
	if len(outline.Spans) == 0 || outline.Spans[0].Indexes.First != 0 {
		return
	}
	for _, span := range outline.Spans {
		if span.FirstSeq > w.nextSeq && !isChained {
			before := chain.Position{Epoch: outline.Epoch, Index: span.Indexes.First}
			w.add(gap{first: w.nextSeq, last: span.FirstSeq - 1, after: w.at, tip: w.tip, before: before})
		}
		if span.NextSeq >= w.nextSeq {
			w.at = chain.Position{Epoch: outline.Epoch, Index: span.Indexes.Last}
			w.tip, w.nextSeq = span.Tip, span.NextSeq
		}
	}
}

// giveUpBefore takes all that is left for one gap, apart from the stream's last stretch if that is whole.
func (w *walk) giveUpBefore(last chain.Stretch) {
	end := last.NextSeq
	if last.Whole {
		end = last.FirstSeq
	}
	if end > w.nextSeq {
		w.add(gap{first: w.nextSeq, last: end - 1, after: w.at})
	}
}

func (w *walk) add(g gap) {
	if len(w.gaps) < maxHoles {
		w.gaps = append(w.gaps, g)
		return
	}
	last := &w.gaps[maxHoles-1]
	last.last, last.before = g.last, g.before
}

// isSkip reports whether the host has passed over a gap's numbers, so that no record is missing.
func (s *Search) isSkip(stream chain.Stream, g gap) (bool, error) {
	if g.before != (chain.Position{Epoch: g.after.Epoch + 1}) {
		return false, nil
	}
	s.config.PayForLookUp(stream)
	found, err := s.config.Store.Checkpoints([]store.EpochName{{Stream: stream, Epoch: g.before.Epoch}})
	if err != nil {
		return false, err
	}
	return found[0] != nil && found[0].PrevBatch == g.tip, nil
}

// savedThrough returns the last position that a stream's newest records prove saved.
func (s *Search) savedThrough(stream chain.Stream, lastEpoch uint32) (chain.Position, error) {
	saved := chain.SavedWhenSent(chain.Position{Epoch: lastEpoch}, chain.More)
	var ends []chain.Position
	err := s.config.Store.Outlines(stream, chain.Range{First: saved.Epoch, Last: lastEpoch}, func(outline chain.Outline) error {
		for _, span := range outline.Spans {
			ends = append(ends, chain.Position{Epoch: outline.Epoch, Index: span.Indexes.Last})
		}
		return nil
	})
	if err != nil {
		return saved, err
	}
	for _, end := range slices.Backward(ends) {
		if end.Index == 0 || end.Compare(saved) <= 0 {
			continue // a header speaks only of what lies before it
		}
		s.config.PayForLookUp(stream)
		err := s.config.Store.Read(stream, chain.Only(end.Epoch), chain.Only(end.Index), false, func(block store.Block) error {
			if block.Checkpoint {
				return nil
			}
			shares, err := chain.ParseRun(nil, block.Bytes)
			for i := range shares {
				saved = saved.Later(savedBy(end.Epoch, &shares[i].Header))
			}
			return err
		})
		if err != nil {
			return saved, err
		}
	}
	return saved, nil
}

// savedBy returns the last position that a header proves saved.
func savedBy(epoch uint32, h *chain.Header) chain.Position {
	at := chain.Position{Epoch: epoch, Index: h.Index}
	return chain.SavedWhenSealed(epoch, h).Later(chain.SavedWhenSent(at, h.End))
}
