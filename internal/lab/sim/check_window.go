package sim

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

// A window is the part of a stream that a rebuild asks for. The zero value is all of it.
type window struct {
	from, to     uint64
	since, until time.Time
	// times has the sealed time of each entry that a whole rebuild has just proven, for a window of time.
	times map[uint64]time.Time
}

func (v *window) isByTime() bool { return v.times != nil }

func (v *window) isWhole() bool { return v.from == 0 && !v.isByTime() }

// admits reports whether an entry with this number and this time belongs in the window.
func (v *window) admits(seq uint64, sealed time.Time) bool {
	if v.isByTime() {
		return !sealed.Before(v.since) && !sealed.After(v.until)
	}
	return v.isWhole() || v.from <= seq && seq <= v.to
}

// has reports whether the entry with a number is known to belong in the window.
func (v *window) has(seq uint64) bool { return v.admits(seq, v.times[seq]) }

func (v *window) String() string {
	switch {
	case v.isByTime():
		return fmt.Sprintf(" from %s to %s", v.since.Format(time.RFC3339Nano), v.until.Format(time.RFC3339Nano))
	case v.isWhole():
		return ""
	}
	return fmt.Sprintf(" from entry %d to %d", v.from, v.to)
}

// drawWindow returns a window by number or by time, whose edges lie on or just beside entries
// of the stream that has been rebuilt. It reports false if there are none.
func (w *world) drawWindow(whole *outcome) (window, bool) {
	d := w.windowDice
	if len(whole.valid) == 0 || whole.savedThrough == 0 {
		return window{}, false
	}
	if d.oneIn(2) {
		one, other := 1+uint64(d.below(int(whole.savedThrough))), 1+uint64(d.below(int(whole.savedThrough)))
		return window{from: min(one, other), to: max(one, other)}, true
	}
	proven := slices.Sorted(maps.Keys(whole.times))
	edges := make([]time.Time, 2)
	for i := range edges {
		edges[i] = whole.times[pick(d, proven...)].Add(pick(d, -time.Microsecond, 0, 0, time.Microsecond))
	}
	slices.SortFunc(edges, time.Time.Compare)
	// With a thief, what is valid under a number need not be what is saved under it.
	times := maps.Clone(whole.times)
	maps.DeleteFunc(times, func(seq uint64, _ time.Time) bool { return whole.valid[seq] != whole.stream.saved[seq] })
	return window{since: edges[0], until: edges[1], times: times}, true
}

// checkWindow rebuilds a part of a stream that has just been rebuilt whole.
//
// Whatever the servers do, a window has nothing false and nothing from outside it, and is not intact
// without its saved entries. It must have those wherever the whole stream must have its own.
func (w *world) checkWindow(investigator *rebuild.Investigator, whole *outcome) {
	asked, ok := w.drawWindow(whole)
	if !ok {
		return
	}
	o := w.rebuild(investigator, whole.stream, whole.occasion, asked)
	if o == nil {
		return
	}
	w.tell("%v", o)
	w.saw("a window was " + string(o.report.Verdict))
	w.checkNothingFalse(o)
	for _, seq := range slices.Sorted(maps.Keys(o.valid)) {
		if !asked.admits(seq, o.times[seq]) {
			w.violated("P2", "%v: it returns entry %d of %v, which lies outside", o, seq, o.times[seq])
		}
	}
	if w.isOverrun() {
		w.judgeOverrunWindow(o)
		return
	}

	w.checkNoFalseAlarm(o)
	mayTryAgain := o.occasion == amidFaults && o.asksToTryAgain()
	// An entry that comes after the host's clock had passed the window is listed apart (R23).
	mayHaveStrays := asked.isByTime() && o.stream.clockJumped && o.report.Verdict != rebuild.Intact
	if lost := o.firstLost(); lost != 0 && !mayTryAgain && !mayHaveStrays {
		w.violated("P1", "%v: the saved entry %d is missing", o, lost)
	}
	isPartOfIntact := o.occasion == afterHealing && whole.report.Verdict == rebuild.Intact && !asked.isByTime()
	if isPartOfIntact && !o.stream.stolen && o.report.Verdict != rebuild.Intact {
		w.violated("P2", "%v, although the whole stream is intact", o)
	}
}

// judgeOverrunWindow allows many liars to hide what came after a clean stop, as judgeOverrun does.
func (w *world) judgeOverrunWindow(o *outcome) {
	lost := o.firstLost()
	if lost != 0 && o.report.Verdict == rebuild.Intact && !w.record.hasStopBefore(o.stream, lost) {
		w.violated("P2", "%v: the saved entry %d is missing", o, lost)
	}
}

// checkEvidence repeats a rebuild from its evidence alone, which must give the same entries,
// the same verdict and the same findings.
func (w *world) checkEvidence(o *outcome, evidence *bytes.Buffer) {
	w.saw("evidence was verified")
	again := w.newOutcome(o.stream, o.occasion, o.window)
	var err error
	w.unlocked(func() {
		again.report, err = rebuild.VerifyOn(context.Background(), w.office, clusterFile, evidence, again.takeValid, again.takeApart)
	})
	if err != nil {
		w.violated("evidence", "%v, and its evidence does not pass: %v", o, err)
		return
	}
	isSameFinding := func(a, b rebuild.Finding) bool { return a.Kind == b.Kind && a.First == b.First && a.Last == b.Last }
	hasSameReport := again.report.Verdict == o.report.Verdict && slices.EqualFunc(again.report.Findings, o.report.Findings, isSameFinding)
	if !hasSameReport || !maps.Equal(again.valid, o.valid) || !maps.Equal(again.apart, o.apart) {
		w.violated("evidence", "%v, and by its evidence %v (with %d and %d entries apart)", o, again, len(o.apart), len(again.apart))
	}
}
