package verdict

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// A Trouble says what went wrong with the input that a Source finding names.
type Trouble string

// The troubles that a host seals.
const (
	SourceCut        Trouble = "cut"
	SourceLost       Trouble = "lost"
	SourceUnreadable Trouble = "unreadable"
	SourceDropped    Trouble = "dropped"
	SourceSlowed     Trouble = "slowed"
)

// describeTrouble returns a trouble's name and what a finding says of it.
func describeTrouble(trouble chain.SourceTrouble) (Trouble, string) {
	switch trouble {
	case chain.SourceCut:
		return SourceCut, "an input was truncated or rewritten: whatever had been added to it since it was last read, and is in no copy of it, is missing here"
	case chain.SourceLost:
		return SourceLost, "an input was removed or replaced: whatever had been added to it since it was last read is missing here"
	case chain.SourceUnreadable:
		return SourceUnreadable, "an input could not be read, or was held back, at this time: its entries come late, or never"
	case chain.SourceDropped:
		return SourceDropped, "entries of an input were dropped before the host could seal them, or a sender closed its connection in the middle of one"
	}
	return SourceSlowed, "the host was over its allowance, and held an input back: its entries come late, or were refused"
}

// watchDelays tells the watch of the times in which an input was not read promptly.
// It takes every accepted batch, since such a note often comes after the window (R25).
func (l *lifeFold) watchDelays(b *proof.Batch) {
	for _, note := range b.Contents.Notes.Sources {
		switch note.Trouble {
		case chain.SourceUnreadable:
			l.watch.Delay(b.MaxTime, note.Count, b.NextSeq())
		case chain.SourceSlowed:
			l.watch.Delay(b.MaxTime, 0, b.NextSeq()) // its count is of entries
		}
	}
}

// reportNotes turns what an accepted batch says of refused entries and of trouble with
// inputs into findings (R25). They are placed after its entries, which the fold has just passed.
func (l *lifeFold) reportNotes(b *proof.Batch) {
	if !l.edges.mayBeInside(b.MaxTime) || b.NextSeq() < l.window.From {
		return
	}
	notes := &b.Contents.Notes
	if notes.Refused > 0 {
		refused := l.findingFrom(Refused, b.NextSeq(), sayRefused)
		refused.Count = notes.Refused
		l.outcome.findings.add(refused)
	}
	for _, note := range notes.Sources {
		trouble, detail := describeTrouble(note.Trouble)
		finding := l.findingFrom(Source, b.NextSeq(), detail)
		finding.Count = note.Count
		finding.Source = note.Source
		finding.Trouble = trouble
		l.outcome.findings.addSource(finding)
	}
}

// addSource adds a Source finding. Each trouble has a bound of its own: an
// intruder who can only flood a socket causes notes at will, and must not crowd
// the note of a log that was emptied later out of the report.
func (s *findings) addSource(f Finding) {
	if s.troubles[f.Trouble] >= MaxRemarks {
		s.omitted[Source]++
		return
	}
	s.troubles[f.Trouble]++
	s.list = append(s.list, f)
}
