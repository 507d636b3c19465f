package verdict

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// This file passes on what folds find in one life, for as long as that is written (R55). It judges nothing.
//
// The invariant is that of a Mark: every entry at or before it has been told, or has been named by a finding
// that no later rebuild can take back. A mark only moves to a place that a fold has accepted, and the fold accounts
// for all before a place when it moves there. Two of its accounts can change: numbers that are unavailable, and
// a hole that may still be on its way. At either, the follower stops telling, and its mark stays before the hole.

// A Mark says how much of a life has been told. The zero Mark lies before all of it.
type Mark struct {
	Epoch uint32 `json:"epoch,omitzero"`
	Index uint32 `json:"index,omitzero"`
	Next  uint64 `json:"next,omitzero"` // the first number after that position
	// Beyond has the findings that have been told of what follows.
	Beyond []Finding `json:"beyond,omitempty"`
}

// Position returns that of the last checkpoint or batch that has been told.
func (m *Mark) Position() chain.Position { return chain.Position{Epoch: m.Epoch, Index: m.Index} }

// A Listener is told a life's entries and findings, in order.
type Listener interface {
	Entry(*Entry)
	Finding(Finding)
	// Reached follows all that lies before a mark. Its error ends the reading.
	Reached(Mark) error
}

// A Follower tells each part of one life once, whichever reading brings it. A rebuild that has it among
// its Options tells all that it can. Extend then goes on from there, while the chain is unbroken.
// A follower is for one goroutine at a time, and is of no further use after an error.
type Follower struct {
	To   Listener
	mark Mark

	// tip is a fold that stands at the mark. It is nil unless the last rebuild has ended there, or Anchor has made it.
	tip    *lifeFold
	anchor anchor // of that fold, while it has accepted nothing
	// lost is the damage that a rebuild has proven only after it had been stopped by a hole.
	lost         []Finding
	hasMetBarred bool // see HasMetBarred

	rebuilding
}

// rebuilding is what a follower knows of the rebuild that is under way.
type rebuilding struct {
	began         chain.Position // where the mark was
	hole          []Finding      // all that was found where the telling has stopped; nil until it has
	barred        barredEpochs
	passed        []Finding // of a rebuild that has ended before its window: see passedOnAWrongClock
	hasHole       bool      // see HasHole
	awaitsServers bool      // see AwaitsServers
}

// barredEpochs follow each other, and lie outside the grant (R40).
type barredEpochs struct {
	firstSeq  uint64
	lastEpoch uint32
	areLast   bool // nothing within the grant has been accepted or missed since
}

// NewFollower returns a follower that tells what follows a mark.
func NewFollower(from Mark) *Follower { return &Follower{mark: from} }

// Mark returns how much has been told.
func (f *Follower) Mark() Mark { return f.mark }

func (f *Follower) beginRebuild() {
	f.tip, f.anchor = nil, anchor{}
	f.rebuilding = rebuilding{began: f.mark.Position()}
}

// takeEntry takes the place of Options.Valid. The window begins at the mark, so the entry is new.
func (f *Follower) takeEntry(l *lifeFold, e *Entry) {
	if f.tellFindings(l) {
		f.To.Entry(e)
	}
}

// takePlace follows each checkpoint and each batch that a fold has accepted.
func (f *Follower) takePlace(l *lifeFold) error {
	if f == nil {
		return nil
	}
	f.barred.areLast = false
	if f.hole != nil {
		return nil
	}
	at := l.place.position
	if at.Compare(f.mark.Position()) <= 0 {
		l.takeFindings() // they have been told
		l.shortfalls = nil
		return nil
	}
	beginsLife := at == chain.Position{Epoch: l.record.firstEpoch} && l.record.span.FromStart
	if beginsLife && l.number > 1 && l.edges.entered {
		l.report(Finding{Kind: NewLife, Life: l.number, First: 1, Detail: sayNewLife})
	}
	if f.anchor.epoch != 0 && at.Compare(f.anchor.end) >= 0 {
		l.enterWindow()
	}
	// A mark before the window would have a later reading tell what was not asked for.
	if !f.tellFindings(l) || !l.edges.entered {
		return nil
	}
	f.moveMark(&l.place)
	return f.To.Reached(f.mark)
}

func (f *Follower) moveMark(to *place) {
	f.mark = Mark{Epoch: to.position.Epoch, Index: to.position.Index, Next: max(to.next, f.mark.Next)}
}

// tellFindings tells what the fold has found since the last call, unless that has a hole which may still fill.
func (f *Follower) tellFindings(l *lifeFold) (mayGoOn bool) {
	if f.hole != nil {
		return false
	}
	if len(l.outcome.findings.list) == 0 && len(l.shortfalls) == 0 {
		return true
	}
	found := l.takeFindings()
	for _, s := range l.shortfalls {
		if slices.ContainsFunc(f.lost, s.damage.liesWithin) {
			found = append(found, s.damage)
		} else {
			found = append(found, s.asOpenEnd())
		}
	}
	mayFill := func(finding Finding) bool { return finding.mayFill() && !f.isBarred(l, finding) }
	if slices.ContainsFunc(found, mayFill) {
		f.hole = found
		return false
	}
	l.shortfalls = nil
	for _, finding := range found {
		if f.isBarred(l, finding) {
			finding.Detail = sayBarred
			f.hasMetBarred = true
		}
		f.tell(finding)
	}
	return true
}

func (f *Follower) tell(finding Finding) {
	if !slices.ContainsFunc(f.mark.Beyond, finding.isSameAs) {
		f.To.Finding(finding)
	}
}

// mayMissNotes reports whether a hole has the mark, and ends at a position and a number before any entry that is yet to be told.
// The window then has none of its numbers. But it may have a stop or a note that follows the mark.
func (f *Follower) mayMissNotes(l *lifeFold, proven chain.Position, first uint64) bool {
	if f == nil || first != f.mark.Next {
		return false
	}
	mark := f.mark.Position()
	return l.place.position.Compare(mark) < 0 && mark.Compare(proven) < 0
}

// noteMissed takes an epoch that did not open.
func (f *Follower) noteMissed(br *proof.Branch) {
	if f == nil {
		return
	}
	f.barred.areLast = br.OutsideGrant
	if !br.OutsideGrant {
		return
	}
	c := br.Checkpoint
	if f.barred.lastEpoch == 0 || c.Epoch != f.barred.lastEpoch+1 {
		f.barred.firstSeq = c.FirstSeq
	}
	f.barred.lastEpoch = c.Epoch
}

// isBarred reports whether a finding is about epochs that the grant does not open, and that end at the place.
// To wait for those would let a thief end the following of his host with one backdated checkpoint.
func (f *Follower) isBarred(l *lifeFold, finding Finding) bool {
	endsAtPlace := f.barred.lastEpoch != 0 && l.place.position == chain.Position{Epoch: f.barred.lastEpoch + 1}
	return endsAtPlace && finding.Kind == Unavailable && finding.First >= f.barred.firstSeq
}

// isBarredEnd reports whether a finding is about epochs that the grant does not open, and with which the rebuild has ended.
// Those are not passed, so that a wider grant can go on from the same mark.
func (f *Follower) isBarredEnd(finding Finding) bool {
	return f.barred.areLast && finding.Detail == sayAwaited && finding.First >= f.barred.firstSeq
}

// keepTip comes before a fold is finished. It keeps what the next batches will be judged by.
func (f *Follower) keepTip(l *lifeFold) {
	if f == nil || l == nil || f.hole != nil || l.place.isAtStart() {
		return
	}
	hasMovedOn := l.hole.followsFork() || l.hole.start != 0 || l.standsAtCut()
	if hasMovedOn || len(l.purges) > 0 || l.place.position.Compare(f.mark.Position()) < 0 {
		return
	}
	if passed, isAny := l.passedOnAWrongClock(); isAny {
		f.passed = []Finding{passed}
	}
	params := *l.params
	params.Question.Window = chain.Whole
	tip := newLifeFold(&params, l.options, &outcome{findings: newFindings()}, l.number, l.attested)
	tip.place = l.place
	tip.lastEpoch = l.place.position.Epoch
	tip.version = l.version
	tip.record = l.record
	tip.bookmarks = l.bookmarks
	tip.uptimes = new(*l.uptimes)
	tip.edges.entered = true
	f.tip = tip
}

// Conclude follows a rebuild, and tells what that has found beyond the mark. It returns the verdict of those findings.
//
// A running host always has something on its way. So a hole is told only once it has held up a whole rebuild, or if
// none is to follow. With mustRepeat the hole has turned out to be a loss, and the next rebuild will pass it.
func (f *Follower) Conclude(report *Report, isLast bool) (beyond Verdict, mustRepeat bool, err error) {
	found := report.Findings
	if f.hole != nil {
		wasKnown := f.holeIsLost()
		f.lost = slices.DeleteFunc(slices.Clone(found), func(finding Finding) bool { return finding.Kind.Verdict() != Damaged })
		if !wasKnown && f.holeIsLost() {
			return Intact, true, nil
		}
		found = f.hole
	} else {
		f.lost = nil
	}
	found = slices.DeleteFunc(slices.Clone(found), func(finding Finding) bool { return !finding.isAboutWhatIsMissing() })
	beyond = Intact
	for i, finding := range found {
		// A purge is final. It counts when it is told, and must not hide an outage from every later run.
		if finding.Kind != Purged {
			beyond = beyond.Worse(finding.Kind.Verdict())
		}
		if finding.Life != 0 && finding.LastMissing() == 0 {
			found[i].First = max(finding.First, f.mark.Next) // what has been told is not missing
		}
		if f.isBarredEnd(finding) {
			// With a last number it would be a new finding whenever the host has written more.
			found[i].Detail, found[i].Last = sayBarredEnd, 0
			f.hasMetBarred = true
		} else if finding.Kind == Unavailable {
			f.awaitsServers = true
		}
	}

	if f.tip != nil && f.tip.place.position != f.mark.Position() { // all that was read lies before the window
		if beyond == Incomplete {
			f.tip = nil
		} else {
			for _, finding := range f.passed {
				f.tell(finding)
			}
			f.moveMark(&f.tip.place)
		}
	}
	f.hasHole = slices.ContainsFunc(found, Finding.mayFill)
	if !isLast && f.mark.Position() != f.began {
		found = slices.DeleteFunc(found, Finding.mayFill)
	}
	for _, finding := range found {
		f.tell(finding)
	}
	f.mark.Beyond = found[:min(len(found), maxToldBeyond)]
	return beyond, false, f.To.Reached(f.mark)
}

// HasHole reports whether the last rebuild has left something beyond the mark that a later one may bring.
func (f *Follower) HasHole() bool { return f.hasHole }

// AwaitsServers reports whether the last rebuild has left something that the grant may open, and that servers which are away may have.
func (f *Follower) AwaitsServers() bool { return f.awaitsServers }

// HasMetBarred reports whether any rebuild has passed or ended at epochs that the grant does not open.
func (f *Follower) HasMetBarred() bool { return f.hasMetBarred }

// holeIsLost reports whether all that may fill of the hole is among the proven losses.
func (f *Follower) holeIsLost() bool {
	return !slices.ContainsFunc(f.hole, func(finding Finding) bool {
		return finding.mayFill() && !(finding.MayBeOnItsWay() && slices.ContainsFunc(f.lost, finding.liesWithin))
	})
}

// takeFindings empties the list, so that a fold which never ends keeps nothing, and meets no bound.
func (l *lifeFold) takeFindings() []Finding {
	s := &l.outcome.findings
	taken := s.list
	if len(taken) == 0 {
		return nil
	}
	if start := l.record.restart; start != nil && start.taken == nil {
		start.taken = new(taken[start.finding])
	}
	*s = newFindings()
	return taken
}

// mayFill reports whether a later rebuild may have what f says is missing.
func (f Finding) mayFill() bool { return f.Kind == Unavailable || f.MayBeOnItsWay() }

// isAboutWhatIsMissing is false of remarks, and of the doubts about an end that every running host leaves.
func (f Finding) isAboutWhatIsMissing() bool {
	return f.mayFill() || f.Kind.Verdict() == Damaged || f.Kind == Expired
}

func (f Finding) liesWithin(other Finding) bool {
	return other.First <= f.First && max(f.First, f.LastMissing()) <= max(other.First, other.Last)
}

func (f Finding) isSameAs(other Finding) bool {
	return f.Kind == other.Kind && f.First == other.First && f.Last == other.Last && f.Detail == other.Detail
}
