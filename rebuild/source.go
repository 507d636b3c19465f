package rebuild

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/judge"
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
		return SourceCut, "an input was truncated or rewritten: whatever had been added to it since it was last read is missing here"
	case chain.SourceLost:
		return SourceLost, "an input was removed or replaced: whatever had been added to it since it was last read is missing here"
	case chain.SourceUnreadable:
		return SourceUnreadable, "an input could not be read at this time"
	case chain.SourceDropped:
		return SourceDropped, "entries of an input were dropped before the host could seal them"
	}
	return SourceSlowed, "the host was over its allowance, and held an input back: its entries come late, or were refused"
}

// reportSources turns the source notes of an accepted batch into findings (R25).
// They are placed after the batch's entries, which the fold has just passed.
func (l *life) reportSources(b *judge.Batch) {
	if !l.inside(b.MaxTime) || b.NextSeq() < l.window.From {
		return
	}
	for _, note := range b.Contents.Notes.Sources {
		trouble, detail := describeTrouble(note.Trouble)
		l.findings.addSource(Finding{
			Kind:    Source,
			Life:    l.number,
			First:   b.NextSeq(),
			Detail:  detail,
			Count:   note.Count,
			Source:  note.Source,
			Trouble: trouble,
			Time:    l.lastTime(),
		})
	}
}

// addSource adds a Source finding. Each trouble has a bound of its own: an
// intruder who can only flood a socket causes notes at will, and must not crowd
// the note of a log that was emptied later out of the report.
func (s *findings) addSource(f Finding) {
	if s.troubles[f.Trouble] >= maxRemarks {
		s.omitted[Source]++
		return
	}
	s.troubles[f.Trouble]++
	s.list = append(s.list, f)
}
