package batching

import (
	"math"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A count of refusals and a source note have no time but that of the batch which carries
// them. When entries find no room those find none either, so they can be sealed long after a
// window in which everything was turned away. That window would pass for a quiet one.
//
// So whatever had to wait, the very next batch says since when, in a note that an input was
// unreadable for so long (R25). That note never waits: every batch has a place for it, and
// room on the disk. The first batch after a window therefore speaks for all of the window.

// arrears is the oldest trouble that no batch has told of yet.
type arrears struct {
	since  time.Time // zero if there is none
	source string
	waited bool // it has found no room for a batch
}

// add takes a trouble of an input that began at the given time.
func (a *arrears) add(source string, began time.Time) {
	if a.since.IsZero() || began.Before(a.since) {
		a.since = began
		a.source = source
	}
}

// areLate reports whether a batch that is sealed now has to say how far back they reach.
func (a *arrears) areLate(now time.Time) bool {
	return !a.since.IsZero() && (a.waited || now.Sub(a.since) >= lateAfter)
}

// putOffSourceNotes records that the notes which are queued have found no room. The caller holds h.mu.
func (h *Host) putOffSourceNotes(now time.Time) {
	for _, note := range h.sourceNotes {
		h.open.arrears.add(note.Source, now.Add(-reachOf(note)))
		h.open.arrears.waited = true
	}
}

// putOffRefusals records that the open batch's count of refusals, whose linger is over, has
// found no room. The caller holds h.mu.
func (h *Host) putOffRefusals(now time.Time) {
	if h.open.refused == 0 {
		return
	}
	if h.open.arrears.since.IsZero() {
		h.open.arrears.add("", now.Add(-h.e.linger()))
	}
	h.open.arrears.waited = true
	h.tallyRefusals()
}

// reachOf returns how long before it was made the trouble of a note began.
func reachOf(note chain.SourceNote) time.Duration {
	if note.Trouble != chain.SourceUnreadable {
		return 0
	}
	return time.Duration(min(note.Count, math.MaxInt32)) * time.Second
}

// notesAt returns the source notes of a batch that is sealed now.
func (b *openBatch) notesAt(now time.Time) []chain.SourceNote {
	if !b.arrears.areLate(now) {
		return b.sourceNotes
	}
	late := chain.SourceNote{
		Trouble: chain.SourceUnreadable,
		Source:  b.arrears.source,
		Count:   uint64(max(math.Ceil(now.Sub(b.arrears.since).Seconds()), 1)),
	}
	same := slices.IndexFunc(b.sourceNotes, func(n chain.SourceNote) bool { return n.Trouble == late.Trouble && n.Source == late.Source })
	if same < 0 {
		return append(b.sourceNotes, late)
	}
	b.sourceNotes[same].Count = max(b.sourceNotes[same].Count, late.Count)
	return b.sourceNotes
}

// A holdUp measures one time in which an input's entries wait for room.
//
// A fast writer waits most of the time, and that is no alarm. So waiting counts only while
// little gets through. It must not take a single long wait, or an intruder would give a full
// disk one block back every few seconds.
type holdUp struct {
	began     time.Time // zero before the first wait
	reported  uint64    // how many of its seconds
	lastWait  time.Time
	movedOn   bool      // an entry has been accepted since lastWait
	flowSince time.Time // the beginning of the second in which flowed is counted
	flowed    int64
}

// accept takes an entry of the given cost that has found room.
func (u *holdUp) accept(cost int64) {
	u.movedOn = true
	u.flowed += cost
}

// wait takes a moment at which an entry has no room, and returns how many more seconds are
// to be reported. The first report includes those in which the wait was still too short.
func (u *holdUp) wait(now time.Time) (seconds uint64) {
	hadEnded := u.movedOn && now.Sub(u.lastWait) > 2*waitLooksEvery
	if u.began.IsZero() || hadEnded || u.flowed >= flowingBytes {
		*u = holdUp{began: now, flowSince: now}
	}
	u.lastWait = now
	u.movedOn = false
	if now.Sub(u.flowSince) >= waitLooksEvery {
		u.flowSince = now
		u.flowed = 0
	}
	lasted := now.Sub(u.began)
	if lasted < heldBackAfter {
		return 0
	}
	seconds = uint64(lasted/time.Second) - u.reported
	u.reported += seconds
	return seconds
}

// LeaveWaitsToCaller is for a caller that reports the times in which in is held back, because
// it knows of more reasons than waiting for room. Those times would otherwise count twice.
func (in *Input) LeaveWaitsToCaller() {
	in.host.mu.Lock()
	defer in.host.mu.Unlock()
	in.callerReportsWaits = true
}

// reportWaiting is called at least every waitLooksEvery while an entry waits for room.
func (in *Input) reportWaiting() {
	h := in.host
	h.mu.Lock()
	defer h.mu.Unlock()
	if in.callerReportsWaits {
		return
	}
	seconds := in.holdUp.wait(time.Now())
	if seconds > 0 {
		in.report(chain.SourceUnreadable, seconds)
	}
}
