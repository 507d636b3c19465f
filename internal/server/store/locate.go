package store

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// An Effort is what has just been read to answer a question, for which the asker pays (R26).
type Effort struct {
	Keys, Rows int // of chapters, and of what one file holds of a chapter
	Indexes    int
	Pieces     int // that those indexes can have at most
}

// Locate returns what is held of a stream, and which of its epochs touch a
// window. It reads indexes only for the chapters at the window's edges.
func (s *Store) Locate(name chain.Stream, w chain.Window, charge func(Effort) error) (chain.Life, error) {
	for {
		life, err := s.locate(name, w, charge)
		if s.Cut(name) == life.Cut || err != nil {
			return life, err
		}
	}
}

func (s *Store) locate(name chain.Stream, w chain.Window, charge func(Effort) error) (chain.Life, error) {
	life := chain.Life{Life: name.Life, Cut: s.Cut(name)}
	err := s.walk(name, chain.Everything, func(parts []part, left *chain.Range) error {
		if err := charge(Effort{Rows: len(parts)}); err != nil {
			return err
		}
		all, err := s.sumUp(name, parts, *left)
		held := all.Held(*left)
		if err != nil || len(held) == 0 {
			return err
		}
		box := chain.Span{FirstSeq: all.FirstSeq, NextSeq: all.NextSeq, MinTime: all.MinTime, MaxTime: all.MaxTime}
		// No span starts later or ends earlier than this one.
		worst := chain.Span{FirstSeq: all.NextSeq, NextSeq: all.FirstSeq, MinTime: all.MaxTime, MaxTime: all.MinTime}
		if w.Touches(&worst) {
			for _, g := range held {
				note(&life, g, true, true)
			}
		} else if w.Touches(&box) || life.Start == 0 && w.Reached(&box) {
			if err := charge(effortOfIndexes(parts, *left)); err != nil {
				return err
			}
			if err := s.locateExactly(&life, name, parts, *left, w); err != nil {
				return err
			}
		}
		if life.Epochs.First == 0 {
			life.Epochs.First = held[0].First
		}
		life.Epochs.Last = held[len(held)-1].Last
		return nil
	})
	life.Touched = joinClosest(life.Touched, chain.MaxRanges)
	return life, err
}

func (s *Store) locateExactly(life *chain.Life, name chain.Stream, parts []part, epochs chain.Range, w chain.Window) error {
	return s.bySection(name, parts, &epochs, func(pieces []piece) error { // a span that is there twice changes nothing
		for epoch := range byEpoch(pieces) {
			o := outline(epoch)
			for i := range o.Spans {
				note(life, chain.Only(o.Epoch), w.Reached(&o.Spans[i]), w.Touches(&o.Spans[i]))
			}
		}
		return nil
	})
}

func effortOfIndexes(parts []part, epochs chain.Range) (effort Effort) {
	for i := range parts {
		p := &parts[i]
		switch {
		case !p.Bounds().Overlaps(epochs):
		case p.inLog != nil:
			p.file.log.mu.RLock()
			effort.Pieces += len(p.inLog.pieces)
			p.file.log.mu.RUnlock()
		default:
			effort.Indexes++
			effort.Pieces += int(p.index.Length / segment.LeastPieceSize)
		}
	}
	return effort
}

func note(life *chain.Life, epochs chain.Range, reached, touched bool) {
	if reached && life.Start == 0 {
		life.Start = epochs.First
	}
	if touched {
		life.Touched = segment.AddRange(life.Touched, epochs)
	}
}

// sumUp joins the summaries of one chapter's parts. Those of a damaged file
// promise too much, so there it goes by the pieces that are left.
func (s *Store) sumUp(name chain.Stream, parts []part, epochs chain.Range) (all segment.Summary, err error) {
	if slices.ContainsFunc(parts, func(p part) bool { return p.file.hurt.Load() }) {
		pieces, err := s.untidyPieces(name, parts, epochs) // a span that is there twice changes nothing
		return summarize(pieces, 0), err
	}
	for i := range parts {
		all.Join(&parts[i].Summary)
	}
	return all, nil
}

// Before returns the highest epoch held below epoch, or 0.
func (s *Store) Before(name chain.Stream, epoch uint32) (found uint32, err error) {
	if epoch == 0 {
		return 0, nil
	}
	// It is nearly always the one just before, so look back in growing steps.
	last, firstKept := min(epoch-1, s.lastStored(name)), s.unexpired(name).First
	for step := uint64(1); found == 0 && err == nil; step *= 256 {
		first := uint32(max(int64(last)-int64(step)+1, int64(firstKept)))
		err = s.walk(name, chain.Range{First: first, Last: last}, func(parts []part, left *chain.Range) error {
			all, err := s.sumUp(name, parts, *left)
			if held := all.Held(*left); len(held) > 0 {
				found = held[len(held)-1].Last
			}
			return err
		})
		if first <= firstKept {
			break
		}
		last = first - 1
	}
	return found, err
}
