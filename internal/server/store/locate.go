package store

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/catalogue"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// An Effort is what has just been read to answer a question, for which the asker pays (R26).
type Effort struct {
	Keys     int // of chapters
	Chapters int // whose rows were looked up
	Rows     int
	Indexes  int
	Pieces   int // that those indexes can have at most
}

// Locate returns what is held of a stream and not hidden, and which of its epochs touch a window (R18).
//
// It gives the answer that the indexes would, and reads as few as it can. A chapter's key bounds its
// rows, and a row bounds its index. Where bounds settle the question, nothing below them is read.
// So it reads rows at the two ends of the life and of the window, and indexes only at the latter.
func (s *Store) Locate(name chain.Stream, w chain.Window, charge func(Effort) error) (chain.Life, error) {
	for {
		l := locator{store: s, name: name, window: w, charge: charge, life: chain.Life{Life: name.Life, Cut: s.Cut(name)}}
		err := l.run()
		if s.Cut(name) == l.life.Cut || err != nil {
			l.life.Touched = joinClosest(l.life.Touched, chain.MaxRanges)
			return l.life, err
		}
	}
}

// A locator is the state of one call of Locate. It goes through the epochs in order.
type locator struct {
	store  *Store
	name   chain.Stream
	window chain.Window
	charge func(Effort) error

	life      chain.Life
	left      chain.Range
	skippedTo uint32          // the end of the last chapter that was passed without knowing what is held of it
	stretches []chain.Stretch // nil until the first key is read
}

func (l *locator) run() error {
	l.left = l.store.Shown(l.name, chain.Everything)
	for {
		err := l.store.walk(l.name, l.left, l.takeChapter)
		if err == nil && l.skippedTo > l.life.Epochs.Last {
			last, err := l.store.Before(l.name, l.skippedTo+1)
			l.life.Epochs.Last = max(l.life.Epochs.Last, last)
			return err
		}
		if err != errChapterRead {
			return err
		}
		if err := l.passSettledChapters(); err != nil {
			return err
		}
	}
}

// A judgement is true of all spans within some bounds.
type judgement struct{ isReached, isTouched bool }

// judge reports whether all spans within some bounds would add the same to the answer.
func (l *locator) judge(bounds *chain.Span) (_ judgement, isSettled bool) {
	// No span within them starts later or ends earlier than this one.
	worst := chain.Span{FirstSeq: bounds.NextSeq, NextSeq: bounds.FirstSeq, MinTime: bounds.MaxTime, MaxTime: bounds.MinTime}
	all := judgement{isReached: l.window.Reached(&worst), isTouched: l.window.Touches(&worst)}
	some := judgement{isReached: l.window.Reached(bounds), isTouched: l.window.Touches(bounds)}
	isStartFound := l.life.Start != 0
	return all, all.isTouched == some.isTouched && (isStartFound || all.isReached == some.isReached)
}

func (l *locator) noteHeld(epochs chain.Range, j judgement) {
	if l.life.Epochs.First == 0 {
		l.life.Epochs.First = epochs.First
	}
	l.life.Epochs.Last = epochs.Last
	note(&l.life, epochs, j.isReached, j.isTouched)
}

// passSettledChapters goes by keys alone for as long as they settle their chapters. It asks for
// ever more at a time, so that few are read in vain.
func (l *locator) passSettledChapters() (err error) {
	for step := uint32(1); ; step *= 8 {
		first, last := segment.ChapterOf(l.left.First), segment.ChapterOf(l.lastEpoch())
		if first >= last {
			return nil
		}
		if l.stretches == nil {
			l.stretches, err = l.store.Stretches(l.name)
			if err != nil {
				return err
			}
		}
		next := chain.Range{First: first, Last: min(first+step, last) - 1}
		chapters, err := l.store.datedChapters(l.name, next, func(catalogue.DatedChapter) bool { return true })
		if err != nil {
			return err
		}
		if err := l.charge(Effort{Keys: len(chapters)}); err != nil {
			return err
		}
		for _, c := range chapters {
			if !l.passChapter(&c) {
				return nil
			}
		}
		if len(chapters) < int(step) {
			return nil
		}
	}
}

func (l *locator) lastEpoch() uint32 { return min(l.left.Last, l.store.lastStored(l.name)) }

// passChapter reports whether a chapter's key was enough. A chapter with holes can only be skipped, if none of
// its epochs would add to the answer. While a disk is lost, every chapter has holes.
func (l *locator) passChapter(c *catalogue.DatedChapter) bool {
	j, isSettled := l.judge(boundsOf(c))
	wouldAdd := j.isTouched || j.isReached && l.life.Start == 0 || l.life.Epochs.First == 0
	epochs := segment.EpochsOf(c.Chapter)
	switch {
	case isSettled && l.isHeldWhole(epochs):
		l.noteHeld(epochs, j)
	case isSettled && !wouldAdd:
		l.skippedTo = epochs.Last
	default:
		return false
	}
	l.left.First = epochs.Last + 1
	return true
}

func boundsOf(c *catalogue.DatedChapter) *chain.Span {
	return &chain.Span{FirstSeq: c.FirstSeq, NextSeq: c.NextSeq, MinTime: c.Times.FirstSealed, MaxTime: c.Times.LastSealed}
}

// isHeldWhole goes by the stretches. A key is never narrowed, so it cannot say what is still held.
func (l *locator) isHeldWhole(epochs chain.Range) bool {
	return slices.ContainsFunc(l.stretches, func(stretch chain.Stretch) bool {
		return stretch.Whole && intersect(stretch.Epochs, epochs) == epochs
	})
}

// takeChapter goes by one chapter's rows, and by indexes from the first to the last epoch that those
// do not settle. It returns errChapterRead if there may be more.
func (l *locator) takeChapter(parts []part, left *chain.Range) error {
	if err := l.charge(Effort{Chapters: 1, Rows: len(parts)}); err != nil {
		return err
	}
	last := segment.EpochsOf(parts[0].Chapter).Last
	parts = withoutMissingObjects(parts)
	epochs := boundsOfEpochs(parts, *left)
	epochs = l.passSettledEpochs(epochs)
	if len(epochs) > 0 {
		end := len(epochs)
		for end > 1 && l.isSettled(&epochs[end-1]) {
			end--
		}
		unread := chain.Range{First: epochs[0].epoch, Last: epochs[end-1].epoch}
		err := l.takeIndexes(parts, &unread)
		left.First = unread.First
		if err != nil {
			return err
		}
		l.passSettledEpochs(epochs[end:])
	}

	if last >= l.lastEpoch() {
		return nil
	}
	l.left.First = last + 1
	return errChapterRead
}

// isSettled is false for an epoch in a damaged file, whose row may promise too much.
func (l *locator) isSettled(e *boundedEpoch) bool {
	_, isSettled := l.judge(e.span())
	return isSettled && !e.isHurt
}

func (l *locator) passSettledEpochs(epochs []boundedEpoch) (rest []boundedEpoch) {
	for len(epochs) > 0 && l.isSettled(&epochs[0]) {
		j, _ := l.judge(epochs[0].span())
		l.noteHeld(chain.Only(epochs[0].epoch), j)
		epochs = epochs[1:]
	}
	return epochs
}

func (l *locator) takeIndexes(parts []part, unread *chain.Range) error {
	if err := l.charge(effortOfIndexes(parts, *unread)); err != nil {
		return err
	}
	return l.store.bySection(l.name, parts, unread, func(pieces []piece) error { // a span that is there twice changes nothing
		for epoch := range byEpoch(pieces) {
			o := outline(epoch)
			for i := range o.Spans {
				l.noteHeld(chain.Only(o.Epoch), judgement{isReached: l.window.Reached(&o.Spans[i]), isTouched: l.window.Touches(&o.Spans[i])})
			}
		}
		return nil
	})
}

// A boundedEpoch has the bounds of all rows that have some of an epoch. One row's would not do,
// since a span can go on in another file, and a window can lie between the two pieces.
type boundedEpoch struct {
	epoch             uint32
	firstSeq, nextSeq uint64
	minTime, maxTime  int64
	isHeld, isHurt    bool
}

func (e *boundedEpoch) span() *chain.Span {
	return &chain.Span{FirstSeq: e.firstSeq, NextSeq: e.nextSeq, MinTime: e.minTime, MaxTime: e.maxTime}
}

// boundsOfEpochs returns, in order, the wanted epochs that some parts of one chapter have.
func boundsOfEpochs(parts []part, wanted chain.Range) []boundedEpoch {
	var all [1 << segment.ChapterBits]boundedEpoch
	for i := range parts {
		p := &parts[i]
		for _, held := range p.Held(wanted) {
			for offset := range held.Last - held.First + 1 { // the last may be the highest number that there is
				epoch := held.First + offset
				e := &all[epoch%uint32(len(all))]
				if !e.isHeld {
					*e = boundedEpoch{epoch: epoch, firstSeq: p.FirstSeq, minTime: p.MinTime, maxTime: p.MaxTime, isHeld: true}
				}
				e.firstSeq, e.nextSeq = min(e.firstSeq, p.FirstSeq), max(e.nextSeq, p.NextSeq)
				e.minTime, e.maxTime = min(e.minTime, p.MinTime), max(e.maxTime, p.MaxTime)
				e.isHurt = e.isHurt || p.file.hurt.Load()
			}
		}
	}
	return slices.Clone(slices.DeleteFunc(all[:], func(e boundedEpoch) bool { return !e.isHeld }))
}

func effortOfIndexes(parts []part, epochs chain.Range) (effort Effort) {
	for i := range parts {
		p := &parts[i]
		switch {
		case !p.Bounds().Overlaps(epochs):
		case p.inLog > 0:
			effort.Pieces += p.inLog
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

// withoutMissingObjects leaves out the parts that are known to hold nothing, without reading their indexes.
func withoutMissingObjects(parts []part) []part {
	return slices.DeleteFunc(slices.Clone(parts), func(p part) bool { return p.file.lacksObject() })
}

// sumUp joins the summaries of one chapter's parts. Those of a damaged file
// promise too much, so there it goes by the pieces that are left.
func (s *Store) sumUp(name chain.Stream, parts []part, epochs chain.Range) (all segment.Summary, err error) {
	parts = withoutMissingObjects(parts)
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
