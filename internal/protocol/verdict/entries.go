package verdict

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

// This file has the only two ways by which an entry leaves a fold: passOn and exportApart.

// takeEntries goes through the entries of a batch that holds its position. Package proof
// has made every check of R19. An entry whose own tag failed costs its neighbours nothing.
func (l *lifeFold) takeEntries(br *proof.Branch, b *proof.Batch) error {
	l.takeLaterNotes(br, b)
	var out Entry
	if b.Count > 0 { // an idle host's receipts need no checking
		out = l.entryTemplate(br)
	} else {
		l.seeTime(b.MinTime, false)
	}

	rest := b.Contents.Entries
	among := notesAmongEntries{b.Contents.Notes.Later.Refusals, b.Contents.Notes.Later.Drops}
	for origin, n := range b.Contents.Notes.Later.Origins.Runs(len(rest)) {
		out.Source, out.Sender = origin.Name, origin.Sender
		validBefore := l.entries
		if err := l.takeRun(br, b, rest[:n], &among, &out); err != nil {
			return err
		}
		l.outcome.routes.addEntries(origin.Name, l.entries-validBefore)
		rest = rest[n:]
	}
	l.watchDelays(b)
	l.reportNotes(b)
	return nil
}

// reportRefusals is for entries that were turned away just before the one with the given number.
func (l *lifeFold) reportRefusals(b *proof.Batch, seq, count uint64) {
	finding, isInWindow := l.findingInWindow(Refused, seq, seq, sayRefused)
	if isInWindow && l.edges.mayBeInside(b.MaxTime) {
		finding.Count = count
		l.outcome.findings.add(finding)
	}
}

// reportDrop is for what an input may have dropped just before the entry with the given number, or of it.
func (l *lifeFold) reportDrop(b *proof.Batch, seq uint64, source string) {
	if seq >= l.window.From && l.edges.mayBeInside(b.MaxTime) {
		finding := l.sourceFinding(b, chain.SourceNote{Trouble: chain.SourceDropped, Source: source})
		finding.First = seq
		l.outcome.findings.addSource(finding)
	}
}

// notesAmongEntries has those of a batch whose place the fold has yet to reach.
type notesAmongEntries struct {
	refusals []chain.Refusals
	drops    []chain.Drop
}

// takeRun takes some entries of a batch that have one source. Out is their template.
// It reports the notes among them, and takes those off the lists.
func (l *lifeFold) takeRun(br *proof.Branch, b *proof.Batch, entries []chain.Entry, among *notesAmongEntries, out *Entry) error {
	for i := range entries {
		e := &entries[i]
		if places := among.refusals; len(places) > 0 && b.FirstSeq+uint64(places[0].Before) == e.Seq {
			l.reportRefusals(b, e.Seq, places[0].Count)
			among.refusals = places[1:]
		}
		for len(among.drops) > 0 && b.FirstSeq+uint64(among.drops[0].Before) == e.Seq {
			l.reportDrop(b, e.Seq, among.drops[0].Source)
			among.drops = among.drops[1:]
		}
		if e.Valid {
			if err := l.takeEntry(e, out, br.Receipts); err != nil {
				return err
			}
		} else if l.edges.mayBeInside(b.MaxTime) {
			// Its own time is not proven, so only its header's says where it may lie.
			l.reportRange(Altered, e.Seq, e.Seq+1, sayTag)
		} else {
			l.watchBreak(e.Seq)
		}
		l.advanceTo(e.Seq + 1)
	}
	return nil
}

// takeEntry takes an entry whose tag has passed. Out is its template.
func (l *lifeFold) takeEntry(e *chain.Entry, out *Entry, receipts *proof.Receipts) error {
	l.seeTime(e.Time, true)
	if !l.isAskedFor(e) {
		return nil
	}
	out.fill(e)
	if !l.edges.passed && l.isUncheckable {
		l.withholdUncheckable(out)
		return nil
	}
	if !l.edges.passed && l.isUnheard {
		l.withholdUnheard(out)
		return nil
	}
	if !l.edges.passed {
		return l.passOn(out, receipts)
	}

	// It is a stray (R23). A thief could have written it long after the window, or could have
	// put the clock forward to cut the window short. Nothing shows which.
	l.reopen(e.Seq)
	l.reportRange(Clock, e.Seq, e.Seq+1, sayStray)
	l.exportApart(*out, sayStray)
	l.outcome.report.Withheld++
	return nil
}

// entryTemplate returns what all entries of a branch have in common.
func (l *lifeFold) entryTemplate(br *proof.Branch) Entry {
	template := Entry{Host: l.params.Question.Host, Life: l.number}
	if l.options.SkipWitnessed {
		template.unchecked = br.Receipts
	} else {
		template.Witnessed = witnessed(br.Receipts)
	}
	return template
}

func (e *Entry) fill(from *chain.Entry) {
	e.Seq = from.Seq
	e.Time = TimeOf(from.Time)
	e.Data = from.Data
}

// passOn gives the caller a valid entry.
func (l *lifeFold) passOn(e *Entry, receipts *proof.Receipts) error {
	l.edges.isFinal = true
	l.proven.add(e, receipts)
	l.entries++
	l.outcome.report.Entries++
	l.outcome.report.Bytes += uint64(len(e.Data))
	if follower := l.options.Follower; follower != nil {
		follower.takeEntry(l, e)
		return nil
	}
	return l.options.Valid(*e)
}

// exportApart gives the caller an entry that the host's keys signed, and that is not valid.
func (l *lifeFold) exportApart(e Entry, why string) {
	l.outcome.report.Apart++
	if l.options.Apart != nil {
		l.options.Apart(e, why)
	}
}

// takeHeader is takeEntries for an audit, which knows only a batch's header.
func (l *lifeFold) takeHeader(b *proof.Batch) {
	hasEntries := b.Count > 0
	l.signs.Time(b.MinTime, hasEntries)
	l.signs.Time(b.MaxTime, hasEntries)
	if b.Troubled {
		l.signs.Note(b.MaxTime)
	}

	l.seeTime(b.MinTime, hasEntries)
	if touchesWindow(&l.window, b) {
		if l.edges.passed {
			l.reopen(max(b.FirstSeq, l.window.From))
			l.reportRange(Clock, b.FirstSeq, b.NextSeq(), sayStray)
		} else {
			l.entries += uint64(b.Count)
			l.outcome.report.Entries += uint64(b.Count)
		}
	}
	l.place.next = b.NextSeq()
	l.seeTime(b.MaxTime, hasEntries)
	if b.Troubled && l.edges.mayBeInside(b.MaxTime) {
		finding := l.findingFrom(Source, l.place.next, sayTroubled)
		finding.Since, finding.Until = TimeOf(b.MaxTime), TimeOf(b.MaxTime)
		l.outcome.findings.addLasting(finding)
	}
}

// touchesWindow reports whether a batch may have entries of a window, by its header.
func touchesWindow(w *chain.Window, b *proof.Batch) bool {
	span := b.Span()
	return b.Count > 0 && w.Touches(&span)
}

// prefetchBatches has the next small batches loaded, each a step further than the one
// after it. Other cores wrote them, and the fold is one goroutine that all wait for.
// It changes no result.
func prefetchBatches(batches []*proof.Batch) {
	if len(batches) < 4 {
		return
	}
	prefetch.Value(batches[3])
	entries := batches[2].Contents.Entries
	prefetch.ToRead(entries[:min(len(entries), prefetchEntries)])
	entries = batches[1].Contents.Entries
	for _, e := range entries[:min(len(entries), prefetchEntries)] {
		prefetch.ToRead(e.Data[:min(len(e.Data), prefetchBytes)])
	}
}
