package rebuild

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/judge"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
)

// This file tells the rules of package recording what the fold accepts, and turns
// their answers into findings (R25).

// A lifeRecord is what is kept of a finished life, to judge all lives together.
type lifeRecord struct {
	number uint32
	span   recording.Span
	next   uint64 // the number after its last entry
	absent uint64 // as in recording.Doubts

	// The receipts of its first checkpoint and of its last.
	firstWitness, lastWitness *judge.Witness
}

func (f *fold) timeWindow() recording.Window {
	return recording.NewWindow(f.question.Window.Since, f.question.Window.Until, f.now)
}

// joinOf says how a checkpoint follows the fold's place, which it adjoins or not.
func (l *life) joinOf(c *chain.Checkpoint, adjoins bool) recording.Join {
	switch {
	case adjoins && l.end == chain.Stop:
		return recording.AfterStop
	case adjoins && l.end == chain.Turn:
		return recording.AfterTurn
	case l.position.Epoch == 0 && c.PrevCheckpoint == chain.Hash{}:
		return recording.AtLifeStart
	}
	return recording.AfterBreak
}

// watchCheckpoint moves the clock to a checkpoint that is about to be accepted.
func (l *life) watchCheckpoint(br *judge.Branch, join recording.Join) {
	c := recording.Checkpoint{Join: join, Time: br.Checkpoint.Time}
	c.Begun, c.Dated = br.Witness.Claim()
	if join == recording.AfterStop && l.inside(c.Time) {
		l.reportStop(l.number, l.next, Finding{
			Detail:         sayStopped,
			Since:          timeOf(l.clock),
			Until:          timeOf(c.Time),
			SinceWitnessed: witnessed(l.record.lastWitness),
			UntilWitnessed: witnessed(br.Witness),
		})
	}
	if !l.record.span.Seen {
		fromStart := br.Checkpoint.PrevCheckpoint == chain.Hash{}
		l.record.span = recording.Span{Seen: true, First: c.Time, Last: c.Time, FromStart: fromStart}
		l.record.firstWitness = br.Witness
	}
	l.record.lastWitness = br.Witness

	if !l.passed {
		l.watch.Begin(c, l.next)
	}
	l.see(c.Time, false)
	l.watch.ConfirmByCheckpoint(c)
	if !l.passed {
		l.watch.Open(c)
	}
	if l.watch.IsBroken() {
		witnessedAt, saved := br.Witness.Time()
		if saved {
			l.watch.Witnessed(witnessedAt)
		}
	}
}

// watchBreak takes a crash or damage that the host's times put outside the window.
// An audit sees no receipts that could confirm that, so it takes the host's word.
func (l *life) watchBreak(place uint64) {
	if !l.passed && !l.sealed {
		l.watch.Break(place)
	}
}

// watchReceipts compares a batch's time with that of the receipts which it carries.
func (l *life) watchReceipts(d *judge.Dossier, br *judge.Branch, b *judge.Batch) {
	for seen := range b.ReceiptTimes() {
		if l.passed {
			l.watch.ConfirmByReceipts(seen, b.MaxTime)
			continue
		}
		l.watch.Receipts(seen, b.MaxTime, l.next)
		if recording.Lag(b.MaxTime, seen) > recording.Skew {
			l.reportSkew(d, br, sayBehind)
		}
	}
}

// reportSkew says of a whole epoch that the host's clock was wrong in it.
func (l *life) reportSkew(d *judge.Dossier, br *judge.Branch, detail string) {
	span := d.Span()
	if l.inside(span.MaxTime) {
		l.note(Clock, br.Checkpoint.FirstSeq, span.NextSeq, detail)
	}
}

// reportCrash adds the open end before a checkpoint that follows no close. The
// host was not recording in between either, and the finding says for how long.
func (l *life) reportCrash(br *judge.Branch) {
	finding, isInWindow := l.clip(l.next, l.next)
	if !isInWindow {
		return
	}
	finding.Kind = OpenEnd
	finding.Detail = sayCrash
	finding.Since = timeOf(l.clock)
	finding.Until = timeOf(br.Checkpoint.Time)
	finding.SinceWitnessed = witnessed(l.record.lastWitness)
	finding.UntilWitnessed = witnessed(br.Witness)
	l.findings.add(finding)
	l.report.NotRecording.add(finding)
}

// reportStop completes a finding that has the two ends of a stop, and adds it.
func (f *fold) reportStop(life uint32, place uint64, stop Finding) {
	if place < f.question.Window.From || place > f.question.Window.To {
		return
	}
	stop.Kind = Stopped
	stop.Life = life
	stop.First = place
	stop.Time = stop.Since
	f.findings.add(stop)
	f.report.NotRecording.add(stop)
}

// reportDoubts adds the findings about the window's edges that a finished life
// leaves, and keeps what reportRecording needs of it.
func (l *life) reportDoubts(stoppedForGood bool) {
	if stoppedForGood {
		l.watch.StopForGood(l.next)
		l.record.span.Stopped = true
		l.record.span.StoppedAt = l.clock
	}
	doubts := l.watch.Doubts()
	if doubts.Broken >= l.window.From && doubts.Broken <= l.window.To {
		l.reportDoubt(l.number, OpenEnd, doubts.Broken, sayBrokenBefore)
	}
	l.reportDoubt(l.number, OpenEnd, doubts.Displaced, sayDisplaced)
	l.reportDoubt(l.number, OpenEnd, doubts.Early, sayEndsEarly)
	l.reportDoubt(l.number, Clock, doubts.Early, sayJumpsAhead)
	if !l.sealed {
		l.reportDoubt(l.number, OpenEnd, doubts.Unconfirmed, sayUnconfirmed)
	}
	l.record.next = l.next
	l.record.absent = doubts.Absent
	l.records = append(l.records, l.record)
}

// reportDoubt adds a finding about a place, unless that is zero.
func (f *fold) reportDoubt(life uint32, kind Kind, place uint64, detail string) {
	if place != 0 {
		f.findings.add(Finding{Kind: kind, Life: life, First: max(place, f.question.Window.From), Detail: detail})
	}
}

// reportRecording judges all lives together: it reports the stops that end a life,
// and opens a window at whose end no life was recording.
func (f *fold) reportRecording() {
	slices.SortFunc(f.records, func(a, b lifeRecord) int { return cmp.Compare(a.number, b.number) })
	window := f.timeWindow()
	var spans []recording.Span
	for _, record := range f.records {
		spans = append(spans, record.span)
	}
	for i, record := range f.records {
		resumedBy, isFinding := recording.StopAfter(window, spans, i)
		if !isFinding {
			continue
		}
		stop := Finding{Since: timeOf(record.span.StoppedAt), SinceWitnessed: witnessed(record.lastWitness)}
		if resumedBy == recording.Unresumed {
			stop.Detail = sayStillStopped
			stop.Until = timeOf(max(f.now, record.span.StoppedAt))
			stop.Ongoing = true
		} else {
			stop.Detail = sayStoppedBetweenLives
			stop.Until = timeOf(spans[resumedBy].First)
			stop.UntilWitnessed = witnessed(f.records[resumedBy].firstWitness)
		}
		f.reportStop(record.number, record.next, stop)
	}

	mayHaveRecorded := func(record lifeRecord) bool { return record.absent == 0 }
	if len(f.records) == 0 || slices.ContainsFunc(f.records, mayHaveRecorded) {
		return
	}
	i, hadBegun := recording.LastBegun(window, spans)
	detail := sayNotYetRecording
	if hadBegun {
		detail = sayNotRecording
	}
	f.reportDoubt(f.records[i].number, OpenEnd, f.records[i].absent, detail)
}

// Interruptions sums up the times in which a host was not recording, within what
// was asked for. It also counts those whose findings did not fit into the report.
type Interruptions struct {
	Stops   uint64 `json:"stops,omitzero"`
	Crashes uint64 `json:"crashes,omitzero"`
	// Seconds is their length by the host's clock, leaving out a stop that goes on.
	Seconds float64 `json:"seconds,omitzero"`
	// StoppedSince is the beginning of a stop that goes on.
	StoppedSince time.Time `json:"stopped_since,omitzero"`
}

func (n *Interruptions) add(f Finding) {
	switch {
	case f.Ongoing:
		n.StoppedSince = f.Since
		return
	case f.Kind == Stopped:
		n.Stops++
	default:
		n.Crashes++
	}
	n.Seconds += f.seconds()
}
