package verdict

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
)

// This file finds the edges of a window in a life (R22, R23).
//
// A host's times are claims, and need not rise. So an edge is not a time but a point in
// the chain: the first proven thing that reaches the window's start, or goes beyond its end.

// edges is which of a window's edges the place has crossed. Neither is crossed
// back, unless a later checkpoint refutes the time that crossed them: see takeBackEdges and dropLooseEdge.
type edges struct {
	window   chain.Window
	entered  bool // a proven time has reached the window's start
	passed   bool // a proven time or number has gone beyond its end
	reopened bool // something after that claims a time inside
	isFinal  bool // the window has an entry, or the servers saw a checkpoint after its start

	// looseAt is the number before which a batch without entries has passed the end, until a checkpoint is accepted. Otherwise it is zero.
	looseAt uint64
}

func (e *edges) seeTime(time int64) {
	if time >= e.window.Since {
		e.entered = true
	}
	if time > e.window.Until {
		e.passed = true
	}
}

// seeNumber takes the first number that is not accounted for yet.
func (e *edges) seeNumber(next uint64) {
	if next > e.window.To {
		e.passed = true
	}
}

// mayBeInside reports whether what lies between the place and something of the given
// time may be inside the window. Damage there is then the investigator's concern.
func (e *edges) mayBeInside(until int64) bool {
	if e.passed {
		return false
	}
	return e.entered || until >= e.window.Since
}

// claimsWindow reports whether an entry's number and time are both in a window.
func claimsWindow(w *chain.Window, e *chain.Entry) bool {
	byNumber := w.From <= e.Seq && e.Seq <= w.To
	byTime := w.Since <= e.Time && e.Time <= w.Until
	return byNumber && byTime
}

// runsBackwards reports whether a clock has gone back by more than a working one may.
// The difference is unsigned, because a thief can claim times that would overflow it.
func runsBackwards(before, now int64) bool {
	return now < before && uint64(before-now) > uint64(recording.Jitter)
}

// seeTime moves the place to a proven time, which may prove an edge of the window.
func (l *lifeFold) seeTime(now int64, isEntry bool) {
	if l.edges.passed {
		l.watch.ConfirmByTime(now)
	} else {
		if l.edges.entered && runsBackwards(l.place.time, now) {
			l.reportPoint(Clock, l.place.next, sayBackwards)
		}
		l.watch.Time(now, isEntry, l.place.next)
		if now > l.window.Until && l.watch.IsRunning() {
			l.uptimes.Pass(l.place.next)
		}
		l.record.span.Last = max(l.record.span.Last, now)
	}
	if now >= l.window.Since {
		l.enterWindow()
	}
	l.place.time = now
	l.edges.seeTime(now)
}

// advanceTo notes that all numbers below next are accounted for.
func (l *lifeFold) advanceTo(next uint64) {
	l.place.next = next
	l.edges.seeNumber(next)
}

// mayTakeBackEdges reports whether a later checkpoint could still refute the passing of the window's end.
// That takes receipts, which an audit does not have.
func (l *lifeFold) mayTakeBackEdges() bool {
	passedByTime := l.edges.passed && l.place.next <= l.window.To
	return passedByTime && !l.edges.isFinal && l.params.timeWindow().HasSince && !l.options.HeadersOnly
}

// takeBackEdges takes a checkpoint that is about to be accepted. If both the host and the checked receipts
// of seven servers put it before the window, then all before it was sealed before the window began. A time
// there that passed the window's end was false, and the window is still to come (R23).
//
// This lets no thief into an old window. Honest servers do not date a checkpoint before a window that
// has begun. Nor is a window that a fast clock has already put entries into ever entered again.
func (l *lifeFold) takeBackEdges(br *proof.Branch) {
	if l.wasSeenInWindow(br) {
		l.edges.isFinal = true
	}
	if !l.refutesPassing(br) {
		return
	}
	claimed := br.Checkpoint.Time
	l.edges.entered = false
	l.edges.passed = false
	l.passing = nil
	l.watch = recording.NewWatch(l.params.timeWindow(), l.window.From)
	l.uptimes.TakeBack()
	l.record.span.First = min(l.record.span.First, claimed)
	l.record.span.Last = claimed
}

// wasSeenInWindow reports whether the servers saw a checkpoint only after the window's start.
func (l *lifeFold) wasSeenInWindow(br *proof.Branch) bool {
	begun, dated := br.Receipts.UncheckedTime()
	return dated && begun >= l.window.Since
}

// refutesPassing is the condition of takeBackEdges.
func (l *lifeFold) refutesPassing(br *proof.Branch) bool {
	if !l.mayTakeBackEdges() || l.wasSeenInWindow(br) || br.Checkpoint.Time >= l.window.Since {
		return false
	}
	witnessedAt, saved := br.Receipts.WitnessedTime()
	return saved && recording.Anchors(witnessedAt, l.window.Since)
}

// hasLooseEdge reports whether the window's end was passed by a batch without entries, which no entry and no checkpoint follows yet.
func (l *lifeFold) hasLooseEdge() bool {
	return l.edges.looseAt == l.place.next && !l.hole.followsFork() && !l.hasExpired(l.place.position.Epoch)
}

// dropLooseEdge takes the checkpoint that holds an epoch. The window goes on if that does
// not descend from the batches that passed its end, and does not pass it either (R23).
//
// A copy of the host can add such batches to an epoch that ended in a crash. They take no numbers, so they
// are no rivals, and servers agree on them. They must not make strays of what the host has saved since.
// The checkpoint may be the thief's instead. So the broken link stays inside the window, which is never intact.
func (l *lifeFold) dropLooseEdge(br *proof.Branch) {
	c := br.Checkpoint
	if !l.hasLooseEdge() || l.place.isParentOfCheckpoint(c) || c.Time > l.window.Until {
		return
	}
	liesBeforeWindow := br.Lack == proof.None && l.refutesPassing(br)
	if !liesBeforeWindow {
		l.edges.passed = false
		l.edges.looseAt = 0
	}
}

// mayResumeInside reports whether a crash or a stop, which a checkpoint ends, may reach into the window.
// It does not if that checkpoint's time is plainly false, and its receipts put it before the window (R23).
func (l *lifeFold) mayResumeInside(br *proof.Branch) bool {
	claimed := br.Checkpoint.Time
	if l.edges.passed || l.edges.entered || claimed <= l.window.Until {
		return l.edges.mayBeInside(claimed)
	}
	witnessedAt, saved := br.Receipts.WitnessedTime()
	wasBefore := saved && recording.Anchors(witnessedAt, l.window.Since)
	return !wasBefore || recording.Lead(claimed, witnessedAt) <= recording.Skew
}

// passesOnHostsWord reports whether a checkpoint without receipts takes the clock from before the window to beyond
// it. The crash or the stop that it ends is then reported only if takeBackEdges does not show that it came before the window.
func (l *lifeFold) passesOnHostsWord(br *proof.Branch) bool {
	return !l.edges.entered && br.Checkpoint.Time > l.window.Until && !br.Receipts.Saved()
}

// reopen takes back the proof of the window's right edge, since the entry first comes
// after it and claims a time inside. Without it the output would pass for all there is.
func (l *lifeFold) reopen(first uint64) {
	if !l.edges.reopened {
		l.edges.reopened = l.reportPoint(OpenEnd, first, sayReopened)
	}
}

// isPastWindow reports whether the window's right edge is proven. That takes one
// checkpoint beyond it, whose receipts show whether the host's clock was ahead. An
// audit reads as far, for the signs in the headers, but does not wait for the receipts
// of a clock that has jumped: that is a sign already.
//
// Either reads on while a later header may show that something missing had been saved (R35).
func (l *lifeFold) isPastWindow() bool {
	if len(l.shortfalls) > 0 || !l.edges.passed {
		return false
	}
	if _, hasSign := l.signs.RebuildFrom(); hasSign && l.options.HeadersOnly {
		return true
	}
	awaitsReceipts := l.watch.AwaitsReceipts() && !l.options.HeadersOnly // an audit would never see any
	awaitsLaterNotes := l.uptimes.Awaits() || l.awaitsSilence
	return !l.watch.AwaitsConfirmation() && !awaitsReceipts && !awaitsLaterNotes
}
