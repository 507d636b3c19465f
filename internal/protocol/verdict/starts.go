package verdict

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
)

// This file dates the starts of the emitter (R25).
//
// Until the servers answer, nothing checks a clock, and a machine often boots with an old one. The time that a start
// claims could then shorten the stop before it, or move it out of the window. So the first receipts say until when
// that stop may have lasted. The run's first save says more, since it dates the uptime of the start (R38).

// A restart is the start of a run that its uptimes have yet to date.
type restart struct {
	run     uint32 // its first epoch
	claimed int64
	finding int      // the index of the stop or the crash that it ends
	taken   *Finding // that finding, if a follower has taken it from the list
}

// noteRestart follows the report of a stop or a crash, which the given run has ended.
func (l *lifeFold) noteRestart(run uint32, claimed int64, reported Finding) {
	last := len(l.outcome.findings.list) - 1
	if last < 0 {
		return
	}
	if listed := &l.outcome.findings.list[last]; listed.Since.Equal(reported.Since) && listed.Until.Equal(reported.Until) {
		l.record.restart = &restart{run: run, claimed: claimed, finding: last}
	}
}

// dateLifeByReceipts takes each checkpoint. The first that has receipts says by when the life had begun.
func (l *lifeFold) dateLifeByReceipts(br *proof.Branch) {
	record := &l.record
	if !record.span.FromStart || record.isStartWitnessed {
		return
	}
	witnessedAt, isSaved := br.Receipts.WitnessedTime()
	record.isStartWitnessed = isSaved
	if isSaved && recording.BeganLate(recording.AtLifeStart, record.span.First, witnessedAt) {
		record.span.Unwitnessed = recording.Lag(record.span.First, witnessedAt)
	}
}

// dateStartByUptime follows each note of uptimes.
func (l *lifeFold) dateStartByUptime(run uint32) {
	setBack, isDated := l.uptimes.SetBack()
	if !isDated {
		return
	}
	record := &l.record
	if record.span.FromStart && run == record.firstEpoch {
		record.span.SetBack, record.span.IsDated = setBack, true
	}
	if start := record.restart; start != nil && start.run == run {
		l.moveRestart(start, TimeOf(recording.Clamp(start.claimed)+setBack))
		record.restart = nil
	}
}

// moveRestart changes the end of the stop or the crash before a start. If that has been told, it is told again.
func (l *lifeFold) moveRestart(start *restart, until time.Time) {
	if start.taken == nil {
		l.outcome.report.NotRecording.moveEnd(&l.outcome.findings.list[start.finding], until)
	} else if !start.taken.Until.Equal(until) {
		start.taken.Until = until
		l.outcome.findings.add(*start.taken)
	}
}

// noteLagAtStop is for a life that is read to its end. Uptimes are the host's word, and may not hide that it stopped.
func (l *lifeFold) noteLagAtStop() {
	span := &l.record.span
	_, lag := l.uptimes.Lags()
	if !span.Stopped || lag.By <= recording.Step {
		return
	}
	span.Lag = lag.By
	if witnessedAt, isSaved := l.record.lastReceipts.WitnessedTime(); isSaved {
		span.WitnessedLag = min(lag.By, max(0, recording.Lag(span.StoppedAt, witnessedAt)+recording.LongestEpoch))
	}
}

// moveEnd changes the end of a stop or a crash that n has counted.
func (n *Interruptions) moveEnd(f *Finding, until time.Time) {
	before := f.seconds()
	f.Until = until
	n.Seconds += f.seconds() - before
}

// DateStartsBy is for an audit's report, whose headers have only the host's times. It takes the rebuild
// of a part of its period, and adds the stops, and the later starts, that receipts and uptimes have shown there.
func (r *Report) DateStartsBy(rebuilt *Report) {
	for _, f := range rebuilt.Findings {
		if !f.EndsInRestart() {
			continue
		}
		isSame := func(known Finding) bool {
			return known.Kind == f.Kind && known.Life == f.Life && known.First == f.First && known.Since.Equal(f.Since)
		}
		i := slices.IndexFunc(r.Findings, isSame)
		switch {
		case i < 0 && f.Kind == Stopped:
			r.Findings = append(r.Findings, f)
			r.NotRecording.add(f)
		case i >= 0 && !r.Findings[i].Ongoing && f.Until.After(r.Findings[i].Until):
			r.NotRecording.moveEnd(&r.Findings[i], f.Until)
		}
	}
	for _, life := range rebuilt.Lives {
		i := slices.IndexFunc(r.Lives, func(known Life) bool { return known.Life == life.Life })
		if i >= 0 && life.Began.After(r.Lives[i].Began) {
			r.Lives[i].Began = life.Began
		}
	}
}

// EndsInRestart reports whether f is a stop or a crash after which the emitter was started again.
func (f Finding) EndsInRestart() bool {
	hasBothEnds := !f.Since.IsZero() && !f.Until.IsZero() && !f.Ongoing
	return (f.Kind == Stopped || f.Kind == OpenEnd) && hasBothEnds && f.Cause != Paused
}
