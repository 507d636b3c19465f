package tail

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/rebuild"
)

// This file says when one life is due for a reading. Only the mark says what has been told, and nothing here can move it.

// A plannedLife is what the planner knows of one. It may touch the life itself only while that is not busy.
type plannedLife struct {
	*life
	isBusy atomic.Bool

	stage   stage
	foundAt time.Time
	last    reading
	debt    debt
	stall   stall

	// needsRebuild means that one is due even if the servers claim nothing new.
	needsRebuild bool
	isClaimed    bool   // four servers had some of it at the last look
	purgedFrom   uint32 // the lowest epoch of the orders that a rebuild was planned for, or zero
}

// A stage says how far the planner has got with a life. It goes back and forth between the last two.
type stage int

const (
	found    stage = iota
	anchored       // it is ready for its first reading, which may wait for the host's earlier lives
	begun          // a reading is under way, or has yet to be judged
	judged
)

// A reading is a rebuild or an extension.
type reading struct {
	from, to  chain.Position // the mark before it, and the end that it was to reach
	isRebuild bool
}

// A debt is what a life has had to tell since some time. The zero debt is none.
type debt struct {
	since time.Time
	upTo  chain.Position // never beyond what the servers claim now
}

func (d debt) isDueBy(t time.Time) bool { return !d.since.IsZero() && !d.since.After(t) }

// A stall says why a life has stopped short of what the servers claim. The zero stall is none.
type stall struct {
	cause cause
	since time.Time     // the end of the last rebuild, or of the first extension that brought nothing
	pause time.Duration // after that rebuild; it doubles while rebuilds bring nothing
}

type cause int

const (
	noCause        cause = iota
	emptyExtension       // no rebuild has been tried yet
	unprovenClaim        // a rebuild has found neither what the servers claim, nor a hole
	unsavedBatch         // a hole that only the host can fill
	absentServers        // a hole that servers which are away may fill
)

func (s stall) isAtAHole() bool      { return s.cause == unsavedBatch || s.cause == absentServers }
func (s stall) mayLastForEver() bool { return s.cause == unprovenClaim || s.cause == unsavedBatch }

func (s stall) allowsExtension(now time.Time) bool {
	return s.cause == noCause || s.cause == emptyExtension && now.Sub(s.since) < stuckAfter
}

func (l *plannedLife) begin(end chain.Position, isRebuild bool) {
	l.isBusy.Store(true)
	l.stage = begun
	l.last = reading{from: l.position(), to: end, isRebuild: isRebuild}
	if isRebuild {
		l.needsRebuild = false
	}
}

// judgeLastReading notes whether the life has stalled.
func (l *plannedLife) judgeLastReading(now time.Time) {
	if l.stage != begun {
		return
	}
	l.stage = judged
	hasMoved := l.position() != l.last.from
	hasArrived := l.position().Compare(l.last.to) >= 0
	_, canExtend := l.follower.Tip()
	// Without a tip, nothing but a rebuild can fill a hole. With one, the servers' claims say when to look again.
	if l.last.isRebuild && l.follower.HasHole() && !canExtend {
		l.needsRebuild = true
	}
	switch {
	case hasMoved && canExtend, hasArrived && !l.needsRebuild:
		l.stall = stall{}
	case l.last.isRebuild && hasMoved:
		l.stall = stall{cause: l.whyRebuildFellShort(), since: now, pause: firstPause}
	case l.last.isRebuild:
		l.stall = stall{cause: l.whyRebuildFellShort(), since: now, pause: min(max(2*l.stall.pause, firstPause), longestPause)}
	case l.stall.cause == noCause:
		l.stall = stall{cause: emptyExtension, since: now}
	}
}

func (l *plannedLife) whyRebuildFellShort() cause {
	switch {
	case !l.follower.HasHole():
		return unprovenClaim
	case l.beyond == rebuild.Incomplete:
		return absentServers
	}
	return unsavedBatch
}

// noteEnd takes the servers' present claim. A purge, an expiry or liars can lower that.
func (l *plannedLife) noteEnd(end chain.Position, now time.Time) {
	isClaimed := end.Epoch != 0
	if l.isClaimed && !isClaimed {
		l.demandRebuild() // only that can say what has gone
	}
	l.isClaimed = isClaimed

	if end.Compare(l.debt.upTo) < 0 {
		l.debt.upTo = end
	}
	if !l.needsRebuild && l.position().Compare(l.debt.upTo) >= 0 {
		l.debt = debt{}
	}
	if l.debt.since.IsZero() && l.position().Compare(end) < 0 {
		l.debt = debt{since: now, upTo: end}
	}
}

// notePurge takes an order, which need not be new.
func (l *plannedLife) notePurge(fromEpoch uint32) {
	if l.purgedFrom == 0 || fromEpoch < l.purgedFrom {
		l.purgedFrom = fromEpoch
		l.demandRebuild()
	}
}

// demandRebuild is for news that ends whatever the life has waited for.
func (l *plannedLife) demandRebuild() {
	l.needsRebuild = true
	l.stall = stall{}
}

// waitsFor reports whether an earlier life of the host has yet to tell what it had when this one was found.
// One that has stalled twice is not waited for, or a dead life's hole would hide all that follows it.
func (l *plannedLife) waitsFor(earlier []*plannedLife) bool {
	isAwaited := func(e *plannedLife) bool { return e.debt.isDueBy(l.foundAt) && e.stall.pause <= firstPause }
	return l.stage == anchored && slices.ContainsFunc(earlier, isAwaited)
}

func (l *plannedLife) isDueForExtension(end chain.Position, now time.Time) bool {
	tip, canExtend := l.follower.Tip()
	isNear := end.Epoch <= tip.Epoch+epochsExtended
	return canExtend && isNear && l.position().Compare(end) < 0 && l.stall.allowsExtension(now)
}

func (l *plannedLife) isDueForRebuild(end chain.Position, now time.Time) bool {
	isBehind := l.position().Compare(end) < 0
	if !l.needsRebuild && (!isBehind || l.isDueForExtension(end, now)) {
		return false
	}
	pause := l.stall.pause
	if l.stall.cause == absentServers || end.Compare(l.last.to) > 0 {
		pause = min(pause, longestPauseWithNews)
	}
	return now.Sub(l.stall.since) >= pause
}
