package verdict

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A Reservation is a reason why the proven entries may not be all that happened on
// the host, whatever the verdict. Whoever shows a verdict should show these with it.
type Reservation struct {
	Kind Kind   // of the findings that it sums up
	Text string // a clause, such as "the host refused entries"
}

// Reservations returns r's reservations, those that an intruder can cause first.
func (r *Report) Reservations() []Reservation {
	var all []Reservation
	add := func(kind Kind, format string, args ...any) {
		all = append(all, Reservation{Kind: kind, Text: fmt.Sprintf(format, args...)})
	}
	for _, order := range r.Purges {
		if order.FromEpoch == trust.Suspended {
			add(Purged, "the authority has suspended a purge of life %d", order.Life)
			continue
		}
		add(Purged, "the authority has purged life %d from epoch %d on", order.Life, order.FromEpoch)
	}
	if r.AwaitsItsHost() {
		add(OpenEnd, "the stream has a hole that the host may yet fill")
	}
	if r.NotRecording.Stops+r.NotRecording.Crashes > 0 {
		add(Stopped, "the host was not recording for %s", r.NotRecording)
	}
	if n := r.NotRecording; n.Pauses > 0 {
		add(Stopped, "the host's machine was paused for %s (%s), unless the servers' clocks jumped", spellSeconds(n.PausedSeconds), howOften(n.Pauses))
	}
	if since := r.NotRecording.StoppedSince; !since.IsZero() {
		format := "the host has been stopped since %s"
		isCutsDate := func(cut CutOrder) bool { return cut.Epoch == 0 && cut.Date.Equal(since) }
		if slices.ContainsFunc(r.Cuts, isCutsDate) {
			format = "the host has recorded nothing since some time before %s"
		}
		add(Stopped, format, since.Format(time.RFC3339))
	}
	began, isLate := r.beganInsideWindow()
	if isLate && r.Verdict != Absent {
		add(Stopped, "the host began to record only at %s", began.Format(time.RFC3339))
	}
	if r.Count(Source) > 0 {
		add(Source, "the host had trouble with a source %s", howOften(r.Count(Source)))
	}
	if r.Count(Refused) > 0 {
		add(Refused, "the host refused entries")
	}
	if r.ShowsAWrongClock() {
		add(Clock, "the host's clock looks wrong")
	} else if r.Count(Clock) > 0 {
		add(Clock, "the host's clock was put ahead or its machine was paused")
	}
	if r.Count(Expired) > 0 {
		add(Expired, "entries have expired")
	}
	return all
}

// AwaitsItsHost reports whether r has a hole that may still be on its way (R35). Its verdict
// may be open, like that of any running host, although entries are known to be missing.
func (r *Report) AwaitsItsHost() bool {
	return slices.ContainsFunc(r.Findings, Finding.MayBeOnItsWay)
}

// ShowsAWrongClock reports whether r has a finding about the host's clock that no pause of its machine can explain.
func (r *Report) ShowsAWrongClock() bool {
	isOfAWrongClock := func(f Finding) bool { return f.Kind == Clock && f.Cause != MaybePaused }
	// Beyond this bound, one may have been left out. Whoever abridges a report further keeps one of each cause.
	return r.Count(Clock) > MaxRemarks || slices.ContainsFunc(r.Findings, isOfAWrongClock)
}

// Count returns how many findings of a kind r has, those that did not fit included.
func (r *Report) Count(kind Kind) uint64 {
	n := r.Omitted[kind]
	for _, f := range r.Findings {
		if f.Kind == kind {
			n++
		}
	}
	return n
}

// beganInsideWindow returns when the first life began, and whether every life
// began after the start of the window.
func (r *Report) beganInsideWindow() (began time.Time, isLate bool) {
	if r.Since.IsZero() || len(r.Lives) == 0 {
		return time.Time{}, false
	}
	earliest := slices.MinFunc(r.Lives, func(a, b Life) int { return a.Began.Compare(b.Began) })
	return earliest.Began, earliest.Began.After(r.Since)
}

// String gives the length and the number, as in "2m14s (stopped 2 times, crashed once)".
func (n Interruptions) String() string {
	stops := "stopped " + howOften(n.Stops)
	crashes := "crashed " + howOften(n.Crashes)
	switch {
	case n.Crashes == 0:
		return fmt.Sprintf("%s (%s)", spellSeconds(n.Seconds), stops)
	case n.Stops == 0:
		return fmt.Sprintf("%s (%s)", spellSeconds(n.Seconds), crashes)
	}
	return fmt.Sprintf("%s (%s, %s)", spellSeconds(n.Seconds), stops, crashes)
}

// Length says how long a stop, or the silence after a crash, has lasted.
func (f Finding) Length() string {
	return spellSeconds(f.seconds())
}

// seconds does without time.Time.Sub, which gives up at 292 years: a thief can claim any time.
func (f Finding) seconds() float64 {
	return max(0, float64(f.Until.UnixMicro()-f.Since.UnixMicro())/1e6)
}

// spellSeconds rounds up, so that no stop is shown as taking no time.
func spellSeconds(seconds float64) string {
	const day = 24 * 3600
	if seconds >= 2*day {
		return fmt.Sprintf("%.1f days", seconds/day)
	}
	return (time.Duration(max(1, math.Ceil(seconds))) * time.Second).String()
}

func howOften(n uint64) string {
	if n == 1 {
		return "once"
	}
	return fmt.Sprintf("%d times", n)
}
