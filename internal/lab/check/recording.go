package check

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// This file checks that no answer misleads about when a host was recording (R25). The
// records know the true times, which a rebuild can only infer from receipts.

const (
	// Windows are asked of this many hosts, those with faults first.
	hostsWithWindows = 48
	// windowLength keeps the windows that follow a step of the clock short.
	windowLength = time.Second
	// A stop carries no receipts that come this long after it (R25).
	lateReceipts = 5 * time.Second
)

// judgeStops demands a finding for each clean stop that something saved follows,
// with ends that fit what the records say.
func (s *stream) judgeStops(report *answer) {
	if !s.mustRebuild() || report.Abridged {
		return
	}
	for i, r := range s.runs[:len(s.runs)-1] {
		next := s.runs[i+1]
		if !r.stopped() || !next.stopped() && len(next.saves[s.host]) == 0 {
			continue
		}
		// The stop was sealed while the run closed, and the next checkpoint before the next run began.
		fits := func(f finding) bool {
			stopFits := !f.Since.Before(r.at(r.until)) && !f.Since.After(r.end.Time)
			startFits := !f.Until.Before(r.end.Time) && !f.Until.After(next.at(next.begin.From))
			return f.Kind == "stopped" && f.First == r.limit && (s.faults.Has(workload.Clock) || stopFits && startFits)
		}
		if !slices.ContainsFunc(report.Findings, fits) {
			s.violate(Misleading, "it was stopped before entry %d from %v to %v, and the report has %+v", r.limit, r.end.Time, next.begin.Opened, report.Findings)
		}
	}
}

// explainsStop reports whether the host may have stopped cleanly before a number. A
// run that was killed, or gave up saving, may have sealed its stop all the same.
func (s *stream) explainsStop(place uint64) bool {
	endsThere := func(r run) bool { return r.limit == place && (r.end != nil || s.faults.Has(workload.Stop)) }
	return slices.ContainsFunc(s.runs, endsThere) || s.mayHaveDiedStarting() && place == s.last+1
}

// explainsLateEpoch reports whether a finding fits the epoch that carries receipts which came too
// late for the host's last stop. It follows that stop as a new start would, before the process ends.
func (s *stream) explainsLateEpoch(f finding) bool {
	last := s.runs[len(s.runs)-1]
	if last.end == nil || f.First != s.last+1 {
		return false
	}
	closingBegan := last.at(last.until)
	lateFrom := closingBegan.Add(lateReceipts)
	if s.faults.Has(workload.Clock) {
		return last.end.Time.After(lateFrom)
	}
	stopFits := !f.Since.Before(closingBegan) && f.Since.Before(f.Until)
	startFits := f.Until.After(lateFrom) && !f.Until.After(last.end.Time)
	return stopFits && startFits
}

// mayHaveDiedStarting reports whether a start after a clean stop may have sealed a
// checkpoint, and been killed before it could record anything.
func (h *history) mayHaveDiedStarting() bool {
	return h.faults.Has(workload.Stop) && h.faults.Has(workload.Kill)
}

// judgeClock demands a finding if an entry came back that a wrong clock had dated. A
// host that is killed may not live to seal the receipts that show it.
func (s *stream) judgeClock(report *answer) {
	if !s.faults.Has(workload.Clock) || s.faults.Has(workload.Kill) || s.dead() || s.WrongClocks || !s.mustRebuild() {
		return
	}
	if slices.ContainsFunc(report.Findings, func(f finding) bool { return f.Kind == "clock" }) {
		return
	}
	start := s.runs[0].begin.Start
	for _, e := range s.sealings(s.history) {
		if s.faults.ClockIsWrongThroughout(e.due.Sub(start), e.saved.Sub(start)) {
			s.violate(Misleading, "entry %d was sealed under a wrong clock, and no finding says so", e.seq)
			return
		}
	}
}

// A sealing is a saved entry, which was truly sealed between two times.
type sealing struct {
	seq        uint64
	run        int
	due, saved time.Time
}

// sealings returns the entries of a host that the run which sealed them also saved.
func (c *checker) sealings(h *history) []sealing {
	var all []sealing
	for w := h.walk(c.plan); w.next(); {
		r := h.runs[w.run]
		saves := r.saves[h.host]
		i, _ := slices.BinarySearchFunc(saves, w.seq, func(s save, seq uint64) int {
			if s.next <= seq {
				return -1
			}
			return 1
		})
		if w.seq != 0 && i < len(saves) && saves[i].first <= w.seq {
			all = append(all, sealing{seq: w.seq, run: w.run, due: r.at(w.At), saved: time.UnixMicro(saves[i].time)})
		}
	}
	return all
}

// A window is two true times, and what the records say of the host at the second.
type window struct {
	since, until time.Time
	end          windowEnd
}

type windowEnd int

const (
	endUnknown windowEnd = iota
	endRecorded
	endUnrecorded
	endAfterRefusal // an entry in the window found no room
)

// windows returns the windows to ask of a host: in the midst of each run, into each
// pause between runs and inside it, before the first and after the last, and around
// each step of its clock.
func (h *history) windows(sealings []sealing) []window {
	first, last := h.runs[0], h.runs[len(h.runs)-1]
	var all []window
	if first.firstSeq == 1 && first.begin.From == 0 {
		all = append(all, window{first.begin.Opened.Add(-time.Hour), first.begin.Opened.Add(-time.Microsecond), endUnrecorded})
	}
	for i, r := range h.runs {
		ofRun := slices.DeleteFunc(slices.Clone(sealings), func(e sealing) bool { return e.run != i })
		if len(ofRun) > 0 && ofRun[len(ofRun)/2].saved.Before(ofRun[len(ofRun)-1].due) {
			until := ofRun[len(ofRun)/2].saved
			all = append(all, window{until.Add(-windowLength), until, endRecorded})
		}
		if i+1 < len(h.runs) {
			until := h.runs[i+1].begin.Opened.Truncate(time.Microsecond).Add(-time.Microsecond)
			all = append(all, window{r.at(r.until).Add(-windowLength), until, endUnrecorded}, window{until, until, endUnrecorded})
		}
	}
	if last.end != nil {
		all = append(all, window{last.end.Time.Add(-windowLength), last.end.Time.Add(time.Millisecond), endUnrecorded})
	}
	for _, f := range h.faults {
		if f.Do == workload.Clock {
			step, middle := first.at(f.At.Duration()), first.at((f.At + f.For/2).Duration())
			back := first.at(f.End().Duration())
			all = append(all,
				window{step.Add(-windowLength), middle, endUnknown},
				window{middle, back.Add(windowLength), endUnknown},
				window{step.Add(-windowLength), back.Add(windowLength), endUnknown},
				window{step.Add(time.Millisecond), back.Add(time.Millisecond), endUnknown})
		}
	}
	return all
}

// checkWindows rebuilds windows of some hosts, once all have been rebuilt whole.
func (c *checker) checkWindows(ctx context.Context, rebuilder Rebuilder, hosts []*history, parallel int) error {
	if !c.mustRebuild() {
		return nil
	}
	chosen := slices.DeleteFunc(slices.Clone(hosts), func(h *history) bool { return len(h.faults) == 0 })
	chosen = chosen[:min(len(chosen), hostsWithWindows)]
	refusing := slices.IndexFunc(hosts, func(h *history) bool { return len(h.faults) == 0 && h.counts.Refused > 0 })
	if refusing >= 0 && refusing < len(hosts)-1 {
		chosen = append(chosen, hosts[refusing]) // the busiest of those
	}
	if len(hosts) > 0 && len(hosts[len(hosts)-1].faults) == 0 {
		chosen = append(chosen, hosts[len(hosts)-1]) // the quietest
	}
	// Without seven honest servers, liars can hold up each window for a minute. So
	// only one round of hosts is asked, each for one window that has saved entries.
	isSlow := !c.canTestify()
	if isSlow {
		chosen = chosen[:min(len(chosen), parallel)]
	}
	return forEach(ctx, chosen, parallel, func(_ int, h *history) error {
		sealings := c.sealings(h)
		windows := append(h.windows(sealings), c.windowsOfRefusals(h)...)
		if isSlow {
			windows = slices.DeleteFunc(windows, func(w window) bool { return w.end != endRecorded })
			windows = windows[:min(len(windows), 1)]
		}
		for _, w := range windows {
			if len(sealings) > 0 && ctx.Err() == nil {
				c.checkWindow(ctx, rebuilder, h, w, sealings)
			}
		}
		return ctx.Err()
	})
}

func (c *checker) checkWindow(ctx context.Context, rebuilder Rebuilder, h *history, w window, sealings []sealing) {
	violate := func(promise, format string, args ...any) {
		start := h.runs[0].begin.Start
		c.result.Violate(promise, "%s, from %v to %v: "+format, append([]any{h.name, w.since.Sub(start), w.until.Sub(start)}, args...)...)
	}
	limited, cancel := context.WithTimeout(ctx, rebuildPatience)
	defer cancel()
	returned := map[uint64]bool{}
	report, err := rebuilder.askWindow(limited, h.name, w.since, w.until, func(e entry) { returned[e.Seq] = true })
	if err != nil {
		violate(Progress, "the rebuild failed: %v", err)
		return
	}
	c.result.update(func() { c.result.WindowVerdicts[report.Verdict]++ })

	hasWrongClock := h.faults.Has(workload.Clock)
	if hasWrongClock && c.WrongClocks {
		return // servers whose clocks are wrong in the same way bear the host's out
	}
	isIntact := report.Verdict == "intact"
	if isIntact && w.end == endUnrecorded {
		violate(Misleading, "it is intact, although the host was not recording at its end")
	}
	for _, e := range sealings {
		isInside := !e.due.Before(w.since) && !e.saved.After(w.until)
		if isInside && !returned[e.seq] && (isIntact || !hasWrongClock) {
			violate(Misleading, "entry %d was sealed in it and did not come back; the verdict is %s, with %s", e.seq, report.Verdict, describe(report))
			break
		}
	}
	everDied := slices.ContainsFunc(h.runs, func(r run) bool { return !r.stopped() }) || h.mayHaveDiedStarting()
	hasNoExcuse := !everDied && !hasWrongClock && !c.WrongClocks && c.canTestify()
	if w.end == endAfterRefusal && hasNoExcuse && !admitsRefusal(report) {
		violate(Misleading, "an entry found no room in it, and it is intact, with %s", describe(report))
	}
	if w.end == endRecorded && hasNoExcuse && !isIntact && !c.isOpenForALateRefusal(h, w, report, sealings) {
		violate(FalseAlarm, "the host was recording with a right clock, and the verdict is %s, with %s", report.Verdict, describe(report))
	}
}
