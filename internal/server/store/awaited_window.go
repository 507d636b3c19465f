package store

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// AwaitsFor reports whether something is awaited that Locate's answer for a window would have to show.
//
// If nothing is, the statement has the life's true ends, and every epoch with a record that touches the window. A rebuild
// has to allow for a loss after a statement anyway, so it hears of any other when it asks about those epochs (R24).
func (s *Store) AwaitsFor(name chain.Stream, life *chain.Life, w chain.Window, charge func(Effort) error) (bool, error) {
	if !s.LacksObjects() {
		return false, nil
	}
	changesNothing := func(epochs chain.Range, span *chain.Span) bool {
		isInside := life.Epochs.First <= epochs.First && epochs.Last < life.Epochs.Last
		isEarlierStart := w.Reached(span) && (life.Start == 0 || epochs.First < life.Start)
		return isInside && !isEarlierStart && !w.Touches(span)
	}
	isOfNoConcern := func(p part) bool {
		box := chain.Span{FirstSeq: p.FirstSeq, NextSeq: p.NextSeq, MinTime: p.MinTime, MaxTime: p.MaxTime}
		return !p.file.lacksSomeOfObject() || changesNothing(p.Bounds(), &box)
	}
	err := s.walk(name, chain.Everything, func(parts []part, left *chain.Range) error {
		if err := charge(Effort{Rows: len(parts)}); err != nil {
			return err
		}
		concerned := slices.DeleteFunc(slices.Clone(parts), isOfNoConcern)
		if len(concerned) == 0 {
			return nil
		}
		if err := charge(effortOfIndexes(parts, *left)); err != nil {
			return err
		}
		missing, err := s.piecesOfMissingObjects(concerned, *left)
		if err != nil {
			return err
		}
		held, err := s.untidyPieces(name, parts, *left)
		if err != nil {
			return err
		}
		for i := range missing {
			if !changesNothing(chain.Only(missing[i].Epoch), &missing[i].Span) && awaitedAmong(missing[i:i+1], held) != nil {
				return errAwaited
			}
		}
		return nil
	})
	if err == errAwaited {
		return true, nil
	}
	return false, err
}
