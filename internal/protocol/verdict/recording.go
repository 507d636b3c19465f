package verdict

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file tells the rules of package recording what the fold accepts, and turns
// their answers into findings (R25).

// A lifeRecord is what is kept of a finished life, to look at all lives together.
type lifeRecord struct {
	number     uint32
	span       recording.Span
	next       uint64       // the number after its last entry
	absent     uint64       // Absent or else Unwitnessed, of recording.Doubts
	isUnsure   bool         // it is the latter
	isCutWhole bool         // its span ends at the date of the cut, and not at a sealed stop
	ending     trust.Ending // by that cut

	firstEpoch       uint32   // that was accepted
	isStartWitnessed bool     // some checkpoint has had receipts
	restart          *restart // nil unless one is still to be dated

	lacksServers    bool // fewer than seven have accounted for it
	hasMissedOthers bool // than epochs from before the grant and the window
	doubtedEpochs   int  // in a row, up to the last: see auditClock

	retirement *Retirement // nil unless one stands
	existence  existence

	// The receipts of its first checkpoint and of its last.
	firstReceipts, lastReceipts *proof.Receipts

	enrollment *trust.Enrollment // of the last checkpoint that was accepted, or nil
	obeyed     obedience         // as far as its receipts show
	// If it is revoked and has no sealed end: from which version on, and the findings
	// that stand unless the servers had that version before the window.
	revokedSince uint32
	heldBack     []Finding
	hasPassed    bool // they are about a time beyond the window, and not about its end
	isLongSilent bool // see the method of lifeFold
}

// joinOf says how a checkpoint follows the place, which it adjoins or not.
func joinOf(p *place, c *chain.Checkpoint, adjoins bool) recording.Join {
	switch {
	case adjoins && p.end == chain.Stop:
		return recording.AfterStop
	case adjoins && p.end == chain.Turn:
		return recording.AfterTurn
	case p.isAtStart() && c.PrevCheckpoint == chain.Hash{}:
		return recording.AtLifeStart
	}
	return recording.AfterBreak
}

// watchCheckpoint moves the clock to a checkpoint that is about to be accepted.
func (l *lifeFold) watchCheckpoint(br *proof.Branch, join recording.Join) {
	c := recording.Checkpoint{Join: join, Time: br.Checkpoint.Time}
	c.Begun, c.Dated = br.Receipts.UncheckedTime()
	c.IsHostsFirst = join == recording.AtLifeStart && l.number == 1
	if c.Dated && recording.Lead(c.Time, c.Begun) > recording.Step {
		l.outcome.doubtsClock = true
	}
	l.uptimes.Checkpoint(c, join)
	if join == recording.AfterStop {
		l.watchStop(br)
	}
	l.dateEarlierStop(br)
	if !l.record.span.Seen {
		fromStart := br.Checkpoint.PrevCheckpoint == chain.Hash{}
		l.record.span = recording.Span{Seen: true, First: c.Time, Last: c.Time, FromStart: fromStart}
		l.record.firstReceipts = br.Receipts
		l.record.firstEpoch = br.Checkpoint.Epoch
	}
	l.dateLifeByReceipts(br)
	l.record.lastReceipts = br.Receipts

	l.signs.Checkpoint(c)
	if !l.edges.passed {
		l.watch.Begin(c, l.place.next)
	}
	l.seeTime(c.Time, false)
	l.watch.ConfirmByCheckpoint(c)
	if !l.edges.passed {
		l.watch.Open(c)
	}
	if l.watch.NeedsWitness() {
		witnessedAt, saved := br.Receipts.WitnessedTime()
		if saved {
			l.watch.Witnessed(witnessedAt)
		}
	}
}

// An earlierStop is one that the host's times put before the window, and no receipts have dated yet.
type earlierStop struct {
	before  uint64
	run     uint32 // that has ended it
	resumed int64  // the host's claim
	finding Finding
}

// watchStop takes the stop that a checkpoint ends.
func (l *lifeFold) watchStop(br *proof.Branch) {
	stop := Finding{Detail: sayStopped, Since: TimeOf(l.place.time), Until: TimeOf(br.Checkpoint.Time)}
	isInside := l.mayResumeInside(br)
	mayBeMisdated := !l.edges.passed && !l.options.HeadersOnly
	if !isInside && !mayBeMisdated {
		return
	}
	stop.SinceWitnessed = witnessed(l.record.lastReceipts)
	stop.UntilWitnessed = witnessed(br.Receipts)
	if isInside && l.passesOnHostsWord(br) {
		l.passing = &interruption{before: l.place.next, finding: stop, isStop: true}
		return
	}
	if isInside {
		l.outcome.reportStop(l.window, l.number, l.place.next, stop)
		l.noteRestart(br.Checkpoint.Epoch, br.Checkpoint.Time, stop)
		return
	}
	stop.Detail = sayStoppedEarlier
	l.earlierStop = &earlierStop{before: l.place.next, run: br.Checkpoint.Epoch, resumed: br.Checkpoint.Time, finding: stop}
}

// dateEarlierStop lets the first checkpoint with receipts decide whether a stop may have lasted into the window.
func (l *lifeFold) dateEarlierStop(br *proof.Branch) {
	if l.earlierStop == nil {
		return
	}
	witnessedAt, saved := br.Receipts.WitnessedTime()
	if !saved {
		return
	}
	isLate := recording.BeganLate(recording.AfterStop, l.earlierStop.resumed, witnessedAt)
	if isLate && !recording.Anchors(witnessedAt, l.window.Since) {
		stop := l.earlierStop
		lag, _ := l.uptimes.Lags()
		stop.finding.Until = TimeOf(max(stop.resumed, recording.Clamp(witnessedAt)-lag.By))
		l.reportEarlierStop()
		l.noteRestart(stop.run, stop.resumed, stop.finding)
	}
	l.earlierStop = nil
}

func (l *lifeFold) reportEarlierStop() {
	if l.earlierStop != nil {
		l.outcome.reportStop(l.window, l.number, l.earlierStop.before, l.earlierStop.finding)
	}
}

// watchBreak takes a crash or damage that the host's times put outside the window.
// An audit sees no receipts that could confirm that, and leaves it to a rebuild.
func (l *lifeFold) watchBreak(before uint64) {
	switch {
	case l.edges.passed:
	case l.options.HeadersOnly:
		l.signs.Break()
	default:
		l.watch.Break(before)
	}
}

// RebuildFrom is for an audit whose fold has finished. It reports whether the headers give a sign that notes
// or receipts may leave the window open, and from which time on a rebuild has to judge it.
func (f *Fold) RebuildFrom() (since time.Time, isNeeded bool) {
	starts := f.outcome.rebuildFrom
	if len(starts) == 0 {
		return time.Time{}, false
	}
	return TimeOf(slices.Min(starts)), true
}

// IsMisled is for an audit whose fold has finished. It reports whether only a rebuild can judge the window:
// a time that the servers' dates refute has passed it, or only receipts could show that the host began after it.
func (f *Fold) IsMisled() bool { return f.outcome.isMisled }

// DoubtsClock is for a rebuild whose fold has finished. It reports whether the receipts that it has
// read show a clock that is wrong by more than a step, or leave a break before the window undated.
// A longer window that shares an edge with this one may then be open, whatever this one is.
func (f *Fold) DoubtsClock() bool { return f.outcome.doubtsClock }

// watchReceipts compares a batch's time with that of the receipts which it carries.
func (l *lifeFold) watchReceipts(e *proof.SignedEpoch, br *proof.Branch, b *proof.Batch) {
	for seen := range b.ReceiptTimes() {
		if recording.Lag(b.MaxTime, seen) > recording.Step {
			l.outcome.doubtsClock = true
		}
		if l.edges.passed {
			l.watch.ConfirmByReceipts(seen, b.MaxTime)
		} else {
			l.watch.Receipts(seen, b.MaxTime)
		}
		if recording.Lag(b.MaxTime, seen) > recording.Skew {
			l.reportSkew(e, br, sayBehind)
		}
	}
}

// reportSkew says of a whole epoch that the host's clock was wrong in it.
//
// An epoch's first entries are sealed before its receipts, so a range of numbers may end before
// the batch that shows this. Nothing else would speak of its times, since it has no end in time.
func (l *lifeFold) reportSkew(e *proof.SignedEpoch, br *proof.Branch, detail string) {
	span := e.Span()
	beginsByRangesEnd := l.edges.entered && !l.params.timeWindow().HasUntil && br.Checkpoint.FirstSeq <= l.window.To
	if beginsByRangesEnd || l.edges.mayBeInside(span.MaxTime) {
		l.reportRange(Clock, br.Checkpoint.FirstSeq, span.NextSeq, detail)
	}
}

// reportCrash adds the open end before a checkpoint that follows no close. The
// host was not recording in between either, and the finding says for how long.
func (l *lifeFold) reportCrash(br *proof.Branch) {
	finding, isInWindow := l.findingInWindow(OpenEnd, l.place.next, l.place.next, sayCrash)
	if !isInWindow {
		return
	}
	finding.Since = TimeOf(l.place.time)
	finding.Until = TimeOf(br.Checkpoint.Time)
	finding.SinceWitnessed = witnessed(l.record.lastReceipts)
	finding.UntilWitnessed = witnessed(br.Receipts)
	if l.passesOnHostsWord(br) {
		l.passing = &interruption{finding: finding}
		return
	}
	l.outcome.reportCrash(finding)
	l.noteRestart(br.Checkpoint.Epoch, br.Checkpoint.Time, finding)
}

func (o *outcome) reportCrash(crash Finding) {
	o.findings.add(crash)
	o.report.NotRecording.add(crash)
}

// An interruption is a crash or a stop whose finding is held back.
type interruption struct {
	finding Finding
	isStop  bool
	before  uint64 // of a stop
}

// reportPassing reports the interruption that has passed over the window, since nothing has taken that back.
func (l *lifeFold) reportPassing() {
	switch {
	case l.passing == nil:
	case l.passing.isStop:
		l.outcome.reportStop(l.window, l.number, l.passing.before, l.passing.finding)
	default:
		l.outcome.reportCrash(l.passing.finding)
	}
}

// reportStop completes a finding that has the two ends of a stop, and adds it.
func (o *outcome) reportStop(asked chain.Window, life uint32, before uint64, stop Finding) {
	if before < asked.From || before > asked.To {
		return
	}
	stop.Kind = Stopped
	stop.Life = life
	stop.First = before
	stop.Time = stop.Since
	o.findings.add(stop)
	o.report.NotRecording.add(stop)
}

// reportDoubts adds the findings about the window's edges that a finished life
// leaves, and keeps what reportRecording needs of it.
func (l *lifeFold) reportDoubts(stoppedForGood bool) {
	if stoppedForGood {
		l.watch.StopForGood(l.place.next)
		l.record.span.Stopped = true
		l.record.span.StoppedAt = l.place.time
	}
	l.reportEarlierStop()
	l.reportPassing()
	doubts := l.addUptimeDoubts(l.watch.Doubts())
	if doubts.Broken != 0 {
		l.outcome.doubtsClock = true
	}
	if doubts.Broken >= l.window.From && doubts.Broken <= l.window.To {
		l.reportBroken(doubts.Broken)
	}
	l.outcome.reportDoubt(l.window, l.number, OpenEnd, doubts.Displaced, sayDisplaced)
	l.outcome.reportDoubt(l.window, l.number, OpenEnd, doubts.Delayed, sayDelayed)
	l.reportDoubtsOfPassing(doubts)
	if from, isNeeded := l.signs.RebuildFrom(); isNeeded {
		l.outcome.rebuildFrom = append(l.outcome.rebuildFrom, from)
	}
	l.outcome.isMisled = l.outcome.isMisled || l.signs.IsMisled()
	l.record.next = l.place.next
	l.record.absent = doubts.Absent
	if doubts.Absent == 0 && !l.options.HeadersOnly {
		l.record.absent = doubts.Unwitnessed
		l.record.isUnsure = true
	}
}

// reportDoubtsOfPassing reports that the clock may have passed the window's end too soon.
// It holds that back if another life may yet show that this one was revoked before the window.
func (l *lifeFold) reportDoubtsOfPassing(doubts recording.Doubts) {
	if doubts.Early == 0 && doubts.Unconfirmed == 0 {
		return
	}
	if since, mayBe := l.mayHavePassedBeforeRevocation(); mayBe {
		l.record.revokedSince = since
		l.record.hasPassed = true
		l.holdsBack = true
	}
	report := func(kind Kind, before uint64, detail string) {
		if before != 0 {
			l.report(Finding{Kind: kind, Life: l.number, First: max(before, l.window.From), Detail: detail})
		}
	}
	report(OpenEnd, doubts.Early, sayEndsEarly)
	report(Clock, doubts.Early, sayJumpsAhead)
	if !l.options.HeadersOnly {
		report(OpenEnd, doubts.Unconfirmed, sayUnconfirmed)
	}
	l.holdsBack = false
}

// reportBroken reports a break that only the host's word puts before the window. If the
// life's end is held back so is this, since whatever lies before the end is before the window too.
func (l *lifeFold) reportBroken(place uint64) {
	if place == 0 || l.wasRetiredLongBefore() {
		return
	}
	broken := Finding{Kind: OpenEnd, Life: l.number, First: place, Detail: sayBrokenBefore}
	if l.record.revokedSince != 0 {
		l.record.heldBack = append(l.record.heldBack, broken)
		return
	}
	l.outcome.findings.add(broken)
}

// reportDoubt adds a finding about the point before a number, unless that is zero.
func (o *outcome) reportDoubt(asked chain.Window, life uint32, kind Kind, before uint64, detail string) {
	if before != 0 {
		o.findings.add(Finding{Kind: kind, Life: life, First: max(before, asked.From), Detail: detail})
	}
}

// reportRecording looks at all lives together: it reports the stops that end a life,
// and opens a window at whose end no life was recording.
func (o *outcome) reportRecording(params *Parameters, records []lifeRecord, revokedBefore []uint32) {
	slices.SortFunc(records, func(a, b lifeRecord) int { return cmp.Compare(a.number, b.number) })
	records = o.settleRevoked(records, revokedBefore)
	window := params.timeWindow()
	soFar := o.reportAbsence(params, records)
	if soFar == Absent {
		return
	}
	var spans []recording.Span
	for _, record := range records {
		spans = append(spans, record.span)
	}
	for i, record := range records {
		resumedBy, isFinding := recording.StopAfter(window, spansBeside(records, i), i)
		if !isFinding {
			continue
		}
		if resumedBy == recording.Unresumed && record.lacksServers {
			continue // only seven servers can show that nothing follows, and the life is unavailable from there on
		}
		stop := Finding{Since: TimeOf(record.span.StoppedAt), SinceWitnessed: witnessed(record.lastReceipts)}
		if resumedBy == recording.Unresumed {
			stop.Detail = sayStillStopped
			stop.Until = TimeOf(max(params.Now, record.span.StoppedAt))
			stop.Ongoing = true
		} else {
			stop.Detail = sayStoppedBetweenLives
			stop.Until = TimeOf(spans[resumedBy].BeganAfter(record.span))
			stop.UntilWitnessed = witnessed(records[resumedBy].firstReceipts)
		}
		if record.isCutWhole {
			stop.Detail = sayCutWhole
		}
		o.reportStop(params.Question.Window, record.number, record.next, stop)
	}
	o.reportUnknownEnd(params, records)

	mayHaveRecorded := func(record lifeRecord) bool { return record.absent == 0 }
	if len(records) == 0 || soFar == Retired {
		return
	}
	if slices.ContainsFunc(records, mayHaveRecorded) {
		o.reportUncovered(params, records)
		return
	}
	i, hadBegun := recording.LastBegun(window, spans)
	detail := sayNotYetRecording
	if hadBegun {
		detail = sayNotRecording
	}
	if records[i].isUnsure {
		detail = sayUnwitnessed
	}
	o.reportDoubt(params.Question.Window, records[i].number, OpenEnd, records[i].absent, detail)
}

// Interruptions sums up the times in which a host was not recording, within what
// was asked for. It also counts those whose findings did not fit into the report.
type Interruptions struct {
	Stops   uint64 `json:"stops,omitzero"`
	Crashes uint64 `json:"crashes,omitzero"`
	// Seconds is their length, leaving out a stop that goes on.
	Seconds float64 `json:"seconds,omitzero"`
	// Pauses are counted apart, since servers whose clocks jump look the same (R38).
	Pauses        uint64  `json:"pauses,omitzero"`
	PausedSeconds float64 `json:"paused_seconds,omitzero"`
	// StoppedSince is the beginning of a stop that goes on.
	StoppedSince time.Time `json:"stopped_since,omitzero"`
}

func (n *Interruptions) add(f Finding) {
	switch {
	case f.Ongoing:
		n.StoppedSince = f.Since
		return
	case f.Cause == Paused:
		n.Pauses++
		n.PausedSeconds += float64(f.Count)
		return
	case f.Kind == Stopped:
		n.Stops++
	default:
		n.Crashes++
	}
	n.Seconds += f.seconds()
}
