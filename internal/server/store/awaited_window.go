package store

import (
	"cmp"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/catalogue"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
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
		return !p.file.mayBeAwaited() || changesNothing(p.Bounds(), &box)
	}
	search := func(parts []part, left *chain.Range) error {
		if err := charge(Effort{Chapters: 1, Rows: len(parts)}); err != nil {
			return err
		}
		concerned := slices.DeleteFunc(slices.Clone(parts), isOfNoConcern)
		if len(concerned) == 0 {
			return nil
		}
		if err := charge(effortOfIndexes(parts, *left)); err != nil {
			return err
		}
		missing, err := s.piecesOfMissingObjects(concerned, *left, (*file).awaits)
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
	}
	mayPass := func(c catalogue.DatedChapter) bool { return changesNothing(segment.EpochsOf(c.Chapter), boundsOf(&c)) }
	err := s.walkPassing(name, mayPass, charge, search)
	if err == errAwaited {
		return true, nil
	}
	return false, err
}

// walkPassing is walk over a whole stream, without the chapters that their keys allow it to pass.
func (s *Store) walkPassing(name chain.Stream, mayPass func(catalogue.DatedChapter) bool, charge func(Effort) error, visit func([]part, *chain.Range) error) error {
	left := chain.Everything
	for {
		var visited uint32 // a chapter
		err := s.walk(name, left, func(parts []part, wanted *chain.Range) error {
			visited = parts[0].Chapter
			return cmp.Or(visit(parts, wanted), errChapterRead)
		})
		if err != errChapterRead {
			return err
		}
		if last := segment.ChapterOf(s.lastStored(name)); visited+1 < last {
			passed, err := s.datedChapters(name, chain.Range{First: visited + 1, Last: last - 1}, mayPass)
			if err := cmp.Or(err, charge(Effort{Keys: len(passed)})); err != nil {
				return err
			}
			visited += uint32(len(passed))
		}
		if segment.EpochsOf(visited).Last == left.Last {
			return nil
		}
		left.First = segment.EpochsOf(visited).Last + 1
	}
}
