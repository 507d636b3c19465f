package verdict

import (
	"maps"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
)

// This file takes a batch's later notes (R38). They add findings and doubts, and take none away.

// routeCaveat goes with every report that names a source.
const routeCaveat = "A source is the route by which an entry reached the emitter, and not its author. " +
	"Whoever can write to that file, socket or journal, or to a daemon that does, can put any text there. " +
	"What such a daemon has dropped without sending it leaves no trace."

// A SourceCount says how many of a report's valid entries came by one source.
type SourceCount struct {
	Source  string `json:"source"`
	Entries uint64 `json:"entries"`
}

// An Input is one that the host was configured to read, in what was asked for.
type Input struct {
	Name string `json:"name"`
	// Interrupted says that it was unreadable, or not among the host's inputs, for a part of that.
	Interrupted bool `json:"interrupted,omitzero"`
}

// takeLaterNotes takes those of an accepted batch, before its entries.
func (l *lifeFold) takeLaterNotes(br *proof.Branch, b *proof.Batch) {
	later := &b.Contents.Notes.Later
	isInside := l.edges.mayBeInside(b.MaxTime) && b.NextSeq() >= l.window.From
	haveEnded := b.Index == 1 && later.Uptime == nil && l.uptimes.AreSealed()
	if haveEnded {
		l.uptimes.EndRun()
	}
	if isInside && (haveEnded || later.Malformed) {
		finding := l.findingFrom(Source, b.FirstSeq, sayUnsealed)
		finding.Trouble = SourceUnsealed
		l.outcome.findings.addSource(finding)
	}
	if weak := later.WeaklyStored; isInside && weak.First > 0 {
		finding, isInWindow := l.findingInWindow(WeaklyStored, weak.First, weak.Last+1, sayWeaklyStored)
		if isInWindow {
			l.report(finding)
		}
	}
	l.takeBookmarks(b, isInside)
	l.takeLookGaps(b, isInside)
	if later.Uptime != nil {
		l.takeUptime(later.Uptime, br.Checkpoint.Time, b)
	}

	if later.Inputs != nil || b.Index == 1 {
		l.uncountedInputs = later.Inputs
		l.sealsLookGaps = later.Looks != nil
		l.awaitsSilence = later.Inputs != nil && l.params.timeWindow().MayEndInSilence(b.MaxTime, later.Inputs.Undecided)
	}
	if isInside && l.uncountedInputs != nil {
		l.outcome.routes.addList(l.uncountedInputs)
		l.uncountedInputs = nil
		if !l.sealsLookGaps {
			l.outcome.looking.areUnknown = true
		}
	}
}

func (l *lifeFold) takeUptime(note *recording.Uptime, checkpointTime int64, b *proof.Batch) {
	place := b.FirstSeq
	l.watch.SealsUptimes()
	pause, isFinding := l.uptimes.Note(note, checkpointTime, b.MinTime, place, l.edges.passed)
	l.dateStartByUptime(note.Run)
	if isFinding {
		stop := Finding{Detail: sayPaused, Cause: Paused, Count: pause.Seconds, Since: TimeOf(pause.Since), Until: TimeOf(pause.Until)}
		l.outcome.reportStop(l.window, l.number, place, stop)
	}
	if jumpedAt, mayHavePaused := l.uptimes.TakeJump(); jumpedAt != 0 {
		l.reportJump(jumpedAt, mayHavePaused)
	}
}

func (l *lifeFold) reportJump(place uint64, mayHavePaused bool) {
	f, isInWindow := l.findingInWindow(Clock, place, place, sayPutAhead)
	if mayHavePaused {
		f.Detail, f.Cause = sayPutAheadOrPaused, MaybePaused
	}
	if isInWindow {
		l.report(f)
	}
}

// addUptimeDoubts returns the watch's doubts, and those of the uptimes where it has none of the kind.
func (l *lifeFold) addUptimeDoubts(doubts recording.Doubts) recording.Doubts {
	more := l.uptimes.Doubts()
	if more.Displaced != 0 || more.Early != 0 {
		l.outcome.doubtsClock = true
	}
	if doubts.Displaced == 0 && more.Displaced >= l.window.From {
		doubts.Displaced = more.Displaced
	}
	isEndInDoubt := doubts.Early != 0 || doubts.Unconfirmed != 0
	if !isEndInDoubt {
		doubts.Early = more.Early
	}
	if !isEndInDoubt && more.Early == 0 && doubts.Unwitnessed == 0 {
		doubts.Unwitnessed = more.Unproven
	}
	return doubts
}

// routes sums up, within bounds, the sources of a report's entries and the inputs that the host has listed.
type routes struct {
	entries map[string]uint64 // by source
	unnamed uint64            // entries whose source did not fit

	lists    uint64
	readIn   map[string]uint64 // how many of the lists have an input as being read
	unlisted bool
}

func (r *routes) addEntries(source string, n uint64) {
	if source == "" || n == 0 {
		return
	}
	if r.entries == nil {
		r.entries = map[string]uint64{}
	}
	if len(r.entries) == MaxNames && r.entries[source] == 0 {
		r.unnamed += n
		return
	}
	r.entries[source] += n
}

func (r *routes) addList(inputs *chain.Inputs) {
	if r.readIn == nil {
		r.readIn = map[string]uint64{}
	}
	r.lists++
	r.unlisted = r.unlisted || inputs.Unlisted > 0
	for _, input := range inputs.List {
		count, isKnown := r.readIn[input.Name]
		if !isKnown && len(r.readIn) == MaxNames {
			r.unlisted = true
			continue
		}
		if input.IsRead {
			count++
		}
		r.readIn[input.Name] = count
	}
}

// describeIn completes a report that has its findings and its other caveats.
func (r *routes) describeIn(report *Report) {
	for _, source := range slices.Sorted(maps.Keys(r.entries)) {
		report.Sources = append(report.Sources, SourceCount{Source: source, Entries: r.entries[source]})
	}
	report.OtherSources = r.unnamed
	if report.Sources != nil {
		report.Caveats = append(report.Caveats, routeCaveat)
	}

	unreadable := map[string]bool{}
	for _, f := range report.Findings {
		unreadable[f.Source] = unreadable[f.Source] || f.Trouble == SourceUnreadable
	}
	for _, name := range slices.Sorted(maps.Keys(r.readIn)) {
		report.Inputs = append(report.Inputs, Input{Name: name, Interrupted: r.readIn[name] < r.lists || unreadable[name]})
	}
	report.HasOtherInputs = r.unlisted
}
