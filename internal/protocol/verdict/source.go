package verdict

import (
	"cmp"
	"math"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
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
	SourceUnsealed   Trouble = "unsealed" // the later notes are malformed or have ended; it names no input
)

// A Cause says more of a finding than its kind and its trouble do (R38).
type Cause string

// The causes of an unreadable input, and that of a stop.
const (
	NoSender      Cause = "no-sender"
	Silent        Cause = "silent"
	NotConfigured Cause = "not-configured"
	Paused        Cause = "paused"
	MaybePaused   Cause = "maybe-paused" // of a clock that has jumped ahead, as a right one does after a pause
)

// What a host has seen of a file or a journal that is cut or lost.
const (
	Changed        Cause = "changed"
	Copied         Cause = "copied"
	BeganWithNULs  Cause = "began-with-nuls"
	Unchecked      Cause = "unchecked"
	Gone           Cause = "gone"
	Visited        Cause = "visited"
	Overflowed     Cause = "overflowed"
	WrittenUnread  Cause = "written-unread"
	Closed         Cause = "closed"
	PassedOver     Cause = "passed-over"
	BootLacksAnEnd Cause = "boot-lacks-an-end"
	NoPosition     Cause = "no-position"
)

// describeTrouble returns a trouble's name and what a finding says of it. A note without
// a cause does not say what was seen, so only one that counts entries claims a loss.
func describeTrouble(note chain.SourceNote) (Trouble, string) {
	switch note.Trouble {
	case chain.SourceCut:
		return SourceCut, "an input may have been truncated or rewritten: if so, whatever had been added to it since it was last read, and is in no copy of it, is missing here"
	case chain.SourceLost:
		return SourceLost, "an input may have been removed, replaced or left unread: if so, whatever had been added to it since it was last read is missing here"
	case chain.SourceUnreadable:
		return SourceUnreadable, "an input could not be read, or was held back, at this time: its entries come late, or never"
	case chain.SourceDropped:
		if note.Count == 0 {
			return SourceDropped, "entries of an input may be incomplete, repeated or dropped here, in a number that the host could not count: its own log has the cause"
		}
		return SourceDropped, "entries of an input were dropped before the host could seal them"
	}
	return SourceSlowed, "the host was over its allowance, and held an input back: its entries come late, or were refused"
}

// describeCause returns a cause's name and what a finding says of it, which are empty if there is none.
func describeCause(cause chain.Cause) (Cause, string) {
	switch cause {
	case chain.NoSender:
		return NoSender, "an input had no sender, as when the syslog daemon is stopped: what it would have sent comes late, or never"
	case chain.Silent:
		return Silent, "an input was silent for longer than expected: whatever writes to it may have been stopped"
	case chain.NotConfigured:
		return NotConfigured, "an input that the host used to have was not configured, and nobody had said that it was retired: its entries come late, or never"
	case chain.Changed:
		return Changed, "a file was shorter than before, had other text, or had changed without growing: any lines that it had lost unread, and that are in no copy, are missing here, and others may be repeated"
	case chain.Copied:
		return Copied, "a new file was found that may be a copy of a followed one, as copytruncate makes: if the log was then emptied, lines near here may be missing or repeated"
	case chain.BeganWithNULs:
		return BeganWithNULs, "a followed file began with NULs, as after a truncation under its writer, and those were passed over: nothing shows what stood in their place"
	case chain.Unchecked:
		return Unchecked, "what had been read could not be compared with what a file now had, as after a crash of the machine: lines near here may be missing or repeated"
	case chain.Gone:
		return Gone, "a file was removed, replaced or compressed before it was known to have ended: if it had more than could still be read, that is missing here"
	case chain.Visited:
		return Visited, "the kernel reported a file that had a followed name, and that had gone before it could be opened: any lines that it had are missing here"
	case chain.Overflowed:
		return Overflowed, "so many files came and went in a followed folder that the kernel dropped its reports: nothing shows whether all logs among them were read"
	case chain.WrittenUnread:
		return WrittenUnread, "the kernel reported a write to a removed log that the emitter did not have open: what was written is missing here"
	case chain.Closed:
		return Closed, "the emitter closed a rotated or removed file that could still get lines: any that it got are missing from here on"
	case chain.PassedOver:
		return PassedOver, "a file that is named like a rotated log was found and not read, as when it is compressed already: any lines that only it has are missing here"
	case chain.BootLacksAnEnd:
		return BootLacksAnEnd, "a boot's records on the disk lack journald's start or its stop, as after a power cut: any that it had only in memory are missing here"
	case chain.NoPosition:
		return NoPosition, "the last run had another spool or other keys, so this one did not know how far that had read: entries near here may be missing or repeated"
	}
	return "", ""
}

// delayOf reports whether a note says that an input was not read promptly, and for how many seconds before it.
func delayOf(note chain.SourceNote) (seconds uint64, isDelay bool) {
	if note.Trouble == chain.SourceUnreadable {
		return note.Count, true
	}
	return 0, note.Trouble == chain.SourceSlowed // its count is of entries
}

// watchDelays tells the watch of the times in which an input was not read promptly.
// It takes every accepted batch, since such a note often comes after the window (R25).
func (l *lifeFold) watchDelays(b *proof.Batch) {
	for _, note := range b.Contents.Notes.Sources {
		if seconds, isDelay := delayOf(note); isDelay {
			l.watch.Delay(b.MaxTime, seconds, b.NextSeq())
		}
	}
}

// reportNotes turns what an accepted batch says of refused entries and of trouble with
// inputs into findings (R25). They are placed after its entries, which the fold has just passed.
func (l *lifeFold) reportNotes(b *proof.Batch) {
	if b.NextSeq() < l.window.From {
		return
	}
	isInside := l.edges.mayBeInside(b.MaxTime)
	notes := &b.Contents.Notes
	if isInside && notes.RefusedAfterEntries() > 0 {
		refused := l.findingFrom(Refused, b.NextSeq(), sayRefused)
		refused.Count = notes.RefusedAfterEntries()
		l.outcome.findings.add(refused)
	}
	for _, note := range notes.Sources {
		seconds, isDelay := delayOf(note)
		// What earlier releases sealed keeps its findings, so that its evidence still gives the same report.
		isLasting := isDelay && l.uptimes.AreSealed()
		switch {
		case isLasting && (isInside || l.params.timeWindow().EndsInDelay(b.MaxTime, seconds)):
			finding := l.sourceFinding(b, note)
			finding.Since = TimeOf(recording.DelayBegan(b.MaxTime, seconds))
			finding.Until = TimeOf(b.MaxTime)
			l.outcome.findings.addLasting(finding)
		case isInside:
			l.outcome.findings.addSource(l.sourceFinding(b, note))
		}
	}
}

func (l *lifeFold) sourceFinding(b *proof.Batch, note chain.SourceNote) Finding {
	trouble, detail := describeTrouble(note)
	cause, detailOfCause := describeCause(note.Cause)
	finding := l.findingFrom(Source, b.NextSeq(), cmp.Or(detailOfCause, detail))
	finding.Count = note.Count
	finding.Source = note.Source
	finding.Trouble = trouble
	finding.Cause = cause
	return finding
}

// A troubleClass is the Source findings that share a bound.
type troubleClass struct {
	trouble Trouble
	cause   Cause
}

// addSource adds a Source finding, if it fits. Each trouble has a bound of its own: an
// intruder who can only flood a socket causes notes at will, and must not crowd
// the note of a log that was emptied later out of the report.
func (s *findings) addSource(f Finding) (fits bool) {
	class := troubleClass{f.Trouble, f.Cause}
	if s.troubles[class] >= MaxRemarks {
		s.omitted[Source]++
		return false
	}
	s.troubles[class]++
	s.list = append(s.list, f)
	return true
}

// A lastingTrouble is one that is sealed again and again, for as long as it lasts.
type lastingTrouble struct {
	troubleClass
	life   uint32
	source string
}

// addLasting adds the finding for such a note, or extends the last of its trouble if it goes on from that.
func (s *findings) addLasting(f Finding) {
	key := lastingTrouble{troubleClass{f.Trouble, f.Cause}, f.Life, f.Source}
	if i, isKnown := s.lasting[key]; isKnown {
		last := &s.list[i]
		goesOn := f.Since.UnixMicro() <= last.Until.UnixMicro()+recording.NoteReach && !f.Until.Before(last.Until)
		if goesOn {
			last.Since = TimeOf(min(last.Since.UnixMicro(), f.Since.UnixMicro()))
			last.Until = f.Until
			last.Count += min(f.Count, math.MaxUint64-last.Count)
			return
		}
	}
	if s.addSource(f) {
		s.lasting[key] = len(s.list) - 1
	}
}
