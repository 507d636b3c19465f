package store

import (
	"errors"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/server/store/catalogue"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// These end the store's walk through the rows.
var (
	errWalkOver    = errors.New("the walk has met an epoch that must be kept")
	errChapterRead = errors.New("one chapter has been read, and there may be more")
)

// Ages gives a walk what is held of some epochs, in order, until the walk stops (R33).
// It calls charge with the number of catalogue keys and of indexes that it has read.
//
// A week of one host is ten thousand epochs, in thousands of files. So it reads a chapter's rows
// only where the chapter's key leaves a doubt, and indexes only where the rows do. Ordinarily
// that is at the date itself.
//
// What is damaged is left out. The caller must therefore make sure that nothing was lost meanwhile.
func (s *Store) Ages(name chain.Stream, epochs chain.Range, walk *expiry.Walk, charge func(rows, indexes int) error) error {
	stretches, err := s.Stretches(name)
	if err != nil {
		return err
	}
	a := ageReader{store: s, name: name, first: max(1, epochs.First), stretches: stretches, walk: walk, charge: charge}
	left := intersect(chain.Range{First: a.first, Last: epochs.Last}, s.unexpired(name))
	for {
		err := a.giveOldChapters(&left)
		if err == nil {
			err = a.readNextChapter(&left)
		}
		if err == errWalkOver {
			return nil
		}
		if err != errChapterRead {
			return err
		}
	}
}

// An ageReader is the state of one call of Ages.
type ageReader struct {
	store       *Store
	name        chain.Stream
	first       uint32 // the epoch at which the walk begins
	stretches   []chain.Stretch
	walk        *expiry.Walk
	charge      func(rows, indexes int) error
	indexesRead int
}

// giveOldChapters gives the walk the next chapters, each as one, for as long as their keys
// show that they are old. It leaves the chapter of the last epoch that is wanted.
//
// They have no entry numbers. The walk goes on to the epoch after them, which has higher ones.
func (a *ageReader) giveOldChapters(left *chain.Range) error {
	if segment.ChapterOf(left.First) >= segment.ChapterOf(left.Last) {
		return nil
	}
	wanted := *left
	isOld := func(c catalogue.DatedChapter) bool {
		return a.walk.IsPlainlyOld(c.Times) && a.isInsideWholeStretch(intersect(wanted, segment.EpochsOf(c.Chapter)))
	}
	chapters := chain.Range{First: segment.ChapterOf(wanted.First), Last: segment.ChapterOf(wanted.Last) - 1}
	old, err := a.store.datedChapters(a.name, chapters, isOld)
	if err != nil {
		return err
	}
	for _, c := range old {
		epochs := intersect(wanted, segment.EpochsOf(c.Chapter))
		if err := a.give(expiry.Held{Times: c.Times, Epochs: epochs}, left); err != nil {
			return err
		}
	}
	return a.charge(len(old)+1, 0)
}

// readNextChapter reads the rows of the first chapter that is held of what is left. It returns
// errChapterRead if there may be more after that.
func (a *ageReader) readNextChapter(left *chain.Range) error {
	return a.store.walk(a.name, *left, func(parts []part, unread *chain.Range) error {
		a.indexesRead = 0
		failure := a.readChapter(parts, unread)
		if err := a.charge(len(parts), a.indexesRead); err != nil {
			return err
		}
		last := segment.EpochsOf(parts[0].Chapter).Last
		if failure != nil || last >= left.Last {
			return failure
		}
		left.First = last + 1
		return errChapterRead
	})
}

// readChapter takes a chapter in three steps: what comes before the first part that is in
// doubt, the epochs of that part, and the rest. The walk seldom needs the third.
func (a *ageReader) readChapter(parts []part, left *chain.Range) error {
	chapter := segment.EpochsOf(parts[0].Chapter)
	var old segment.Summary
	inDoubt := chain.Only(chapter.Last + 1)
	for i := range parts {
		p := &parts[i]
		if a.walk.IsPlainlyOld(p.Times()) {
			old.Join(&p.Summary)
		} else if bounds := p.Bounds(); bounds.First < inDoubt.First {
			inDoubt = bounds
		}
	}

	if inDoubt.First > 0 {
		beforeDoubt := chain.Range{First: left.First, Last: min(left.Last, inDoubt.First-1)}
		if err := a.giveSummary(&old, beforeDoubt, left); err != nil {
			return err
		}
	}
	if err := a.giveEach(parts, min(inDoubt.Last, chapter.Last), left); err != nil {
		return err
	}
	return a.giveEach(parts, chapter.Last, left)
}

// giveSummary gives the walk some old epochs as one, if they lie inside a whole stretch.
func (a *ageReader) giveSummary(old *segment.Summary, epochs chain.Range, left *chain.Range) error {
	held := old.Held(epochs)
	if len(held) != 1 || !a.isInsideWholeStretch(held[0]) {
		return nil
	}
	return a.give(expiry.Held{Times: old.Times(), Epochs: held[0], NextSeq: old.NextSeq}, left)
}

// isInsideWholeStretch reports whether some epochs and their neighbours are in one whole stretch.
// A summary does not say whether each checkpoint follows the epoch before, and such a stretch does.
func (a *ageReader) isInsideWholeStretch(epochs chain.Range) bool {
	withNeighbours := chain.Range{First: max(a.first, epochs.First-1), Last: epochs.Last + 1}
	return slices.ContainsFunc(a.stretches, func(stretch chain.Stretch) bool {
		return stretch.Whole && intersect(stretch.Epochs, withNeighbours) == withNeighbours
	})
}

// giveEach gives the walk, one by one, the epochs that are left up to last.
func (a *ageReader) giveEach(parts []part, last uint32, left *chain.Range) error {
	epochs := intersect(*left, chain.Range{Last: last})
	if epochs.First > epochs.Last {
		return nil
	}
	for i := range parts {
		if parts[i].Bounds().Overlaps(epochs) {
			a.indexesRead++
		}
	}
	pieces, err := a.store.untidyPieces(a.name, parts, epochs) // a piece that is there twice changes nothing
	if err != nil {
		return err
	}
	for epoch := range byEpoch(pieces) {
		all := summarize(epoch, 0)
		held := expiry.Held{Times: all.Times(), Epochs: chain.Only(epoch[0].Epoch), NextSeq: all.NextSeq}
		for i := range epoch {
			held.Spans = append(held.Spans, epoch[i].Span)
		}
		if err := a.give(held, left); err != nil {
			return err
		}
	}
	return nil
}

func (a *ageReader) give(held expiry.Held, left *chain.Range) error {
	left.First = held.Epochs.Last + 1
	if !a.walk.Step(held) {
		return errWalkOver
	}
	return nil
}
