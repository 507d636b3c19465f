// Package recording decides whether a host was recording, and with a right clock,
// at the edges of a time window (R25). It does no I/O and reads no clock.
//
// A whole chain shows that nothing sealed is missing. An investigator who is told
// "intact" concludes more: that the entries are all that the host logged between
// two true times. An intruder can make that false without touching the chain, by
// stopping the emitter or by setting the clock.
//
// The rules rest on two facts about receipts. A checkpoint was sealed before the
// servers saw it, so one that claims a later time shows a clock that is ahead. A
// batch was sealed after the receipts that it carries, so one that claims an
// earlier time shows a clock that is behind. A backlog shows neither, which is why
// an outage raises no alarm, unless the emitter was started or stopped in it: see BeganLate
// and Watch.mayHaveEndedEarly.
//
// verifier/recording.py has the same rules. Times are microseconds since 1970.
package recording

import "math"

// These are part of the specification: a verifier with others gives other verdicts.
const (
	second = int64(1_000_000)

	// Jitter is how far a clock may run backwards without that counting as a step.
	Jitter = second / 1000
	// Step is how much a clock's error may change within one rebuild.
	Step = 10 * second
	// LeastError is how far a clock must be proven wrong for that to be a finding, if the host seals its uptimes.
	LeastError = 15 * second
	// Skew is how far a clock may be steadily wrong.
	Skew = 120 * second
	// LongestEpoch is a minute, and slack for a host whose timer is late. Only an
	// epoch without entries stays open for longer, and only during an outage.
	LongestEpoch = 60*second + Step
	// NoteReach is how far before and after its batch a note of a delay counts. An
	// emitter seals a delay that lasts every ten seconds, and its timer may be late.
	NoteReach = 15 * second

	farthest = int64(1) << 60
)

// Clamp cuts a time to 36,000 years from 1970. A thief can claim any time, and the
// sums and differences of clamped ones cannot overflow.
func Clamp(time int64) int64 {
	return min(max(time, -farthest), farthest)
}

// A Window is the times that a rebuild asks for, and when it asks.
type Window struct {
	Since, Until       int64
	HasSince, HasUntil bool
	Now                int64 // by the investigator's clock
}

// NewWindow returns the window from since to until, both included. The lowest and
// the highest int64 leave a side open.
func NewWindow(since, until, now int64) Window {
	return Window{
		Since:    Clamp(since),
		Until:    Clamp(until),
		HasSince: since != math.MinInt64,
		HasUntil: until != math.MaxInt64,
		Now:      Clamp(now),
	}
}

// endsBefore reports whether w has an explicit end, and time comes after it.
func (w Window) endsBefore(time int64) bool {
	return w.HasUntil && time > w.Until
}

// endsInTheFuture reports whether w ends so far ahead of the investigator's clock
// that no right clock can have passed its end yet.
func (w Window) endsInTheFuture() bool {
	return w.Until > w.Now+Skew
}

// Lead returns how far at least a host's clock was ahead when it sealed a
// checkpoint that the servers saw at the time begun. It is negative for a backlog.
func Lead(claimed, begun int64) int64 {
	return Clamp(claimed) - Clamp(begun)
}

// Lag returns how far at least a host's clock was behind when it sealed a batch
// that carries receipts of the time seen.
func Lag(claimed, seen int64) int64 {
	return Clamp(seen) - Clamp(claimed)
}

// tolerance returns how wrong a clock may be in one direction, if it was wrong by
// usualError in that direction when the rebuild first saw it.
//
// A host that is always half a minute off must not make every window open, or
// investigators would learn to ignore the verdict. A clock that an intruder moves
// by half a minute must.
func tolerance(usualError int64) int64 {
	return min(Skew, max(0, usualError)+Step)
}

// overruns reports whether a time lies beyond the end of an epoch that was opened
// at another. Then the clock jumped, the emitter was frozen, or the epoch is an
// empty one that an idle host kept open through an outage.
func overruns(opened, time int64) bool {
	return time > opened+LongestEpoch
}

// passedTooSoon reports whether a clock with the given lead, which first passed
// the end of w by claiming the time passed, did so before that end had truly come.
func passedTooSoon(w Window, passed, lead int64) bool {
	return passed-lead <= w.Until
}

// steppedAfterwards reports whether a lead, which is measured up to an epoch after
// the clock claimed the time passed, must have arisen in between. Otherwise it would
// date that moment before earliest, when its epoch truly began.
func steppedAfterwards(passed, lead, earliest int64) bool {
	return passed-lead < earliest
}

// mayBeDisplaced reports whether something that claims a time before w may truly
// be inside it, given that the clock is behind and the true time is at least
// notBefore. Each epoch's receipts raise notBefore, so the true time is at most an
// epoch later than it.
func mayBeDisplaced(w Window, claimed, notBefore int64) bool {
	couldBeInside := w.Since <= notBefore+LongestEpoch && notBefore <= w.Until
	return claimed < w.Since && couldBeInside
}

// MayEndInSilence reports whether w ends in a silence that had lasted for so many seconds at the time sealed.
func (w Window) MayEndInSilence(sealed int64, seconds uint32) bool {
	return w.HasUntil && seconds > 0 && DelayBegan(sealed, uint64(seconds)) <= w.Until
}

// DelayBegan returns the time to which a note reaches back by so many seconds.
func DelayBegan(sealed int64, seconds uint64) int64 {
	return Clamp(sealed) - int64(min(seconds, uint64(farthest/second)))*second
}

// EndsInDelay reports whether w ends while an input may not have been read, going by a
// note that claims the time sealed, and that reaches back by so many seconds.
//
// What was logged at such an end is sealed after the window, or never. The note itself
// often comes after the window too, since a full disk has no room for it sooner.
func (w Window) EndsInDelay(sealed int64, seconds uint64) bool {
	began := DelayBegan(sealed, seconds) - NoteReach
	return w.HasUntil && began <= w.Until && w.Until <= Clamp(sealed)+NoteReach
}

// BeganLate reports whether a run of the emitter may have begun only at the time witnessed, when the
// servers first saw one of its checkpoints, and not at the time claimed by its first.
//
// Until then nothing checks the clock. An intruder can start the emitter with an old time and no
// network, and put the clock right before the servers answer. An honest start in an outage looks the same.
// A life's first run is allowed what any steadily wrong clock is, or no window at its start could be proven.
func BeganLate(join Join, claimed, witnessed int64) bool {
	if join == AtLifeStart {
		return Lag(claimed, witnessed) > Skew
	}
	return Lag(claimed, witnessed) > Step
}

// Anchors reports whether a checkpoint, which seven checked receipts date, shows
// that all before it was sealed before a window that starts at since.
//
// Its claimed time cannot show that. A thief who destroys unsaved entries dates the
// next checkpoint as they like, but cannot have honest servers sign for it earlier.
func Anchors(witnessed, since int64) bool {
	return Clamp(witnessed) < Clamp(since)
}
