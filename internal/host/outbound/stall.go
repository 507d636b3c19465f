package outbound

import "time"

// This file is the second half of R32: what a host does when its saves have stalled. It matters
// only with relays, and so to an emitter of one host.
//
//  1. A host has stalled if it has fallen five seconds further behind, or for long has gained nothing.
//  2. It then tries other relays.
//  3. When its turn comes it calls the servers (call.go), and may go direct for a while (direct.go).

// A progress tells whether the routes in use are good enough.
//
// Hostile relays could save at any fixed rate, and let the backlog grow for ever. So the clock restarts
// only when all that was waiting at its start is settled, or the backlog is smaller than it was then.
type progress struct {
	since        time.Time
	awaitedBelow uint64    // the serial after the last item that was released by then
	backlog      int64     // the bytes that were waiting then
	settledBytes int64     // since then
	oldestMade   time.Time // of the item that was the oldest then

	nextTrialAt  time.Time // zero until the first: see tryAnotherRelay
	hasSwapped   bool      // the last trial was of the spare as the main route
	relaysAnswer bool      // during the stall one has saved something, or has been called and has welcomed the host

	turn float64 // the host's place among those that call the servers, from 0 to 1
}

func (p *progress) restart(h *hostQueue, now time.Time) {
	*p = progress{since: now, awaitedBelow: h.nextToRelease(), backlog: h.unsettledBytes, turn: p.turn}
	p.oldestMade = now
	if len(h.unsettled) > 0 {
		p.oldestMade = h.unsettled[0].Made
	}
}

// noteSettled counts items that have just been settled.
func (o *Outbox) noteSettled(h *hostQueue, cost int64, now time.Time) {
	p := &o.progress
	p.settledBytes += cost
	allowed := h.pace.AllowedRate
	fairGain := max(min(p.backlog/fairPart, fairProgress, allowed), 1)
	hasGained := p.backlog-h.unsettledBytes >= fairGain

	// A flood fills whatever room is made, and is owed no more than its allowance.
	elapsed := max(now.Sub(p.since), time.Second)
	hadItsAllowance := allowed > 0 && float64(p.settledBytes) >= float64(allowed)*elapsed.Seconds()

	o.pardon.follow(h, now)
	if hadItsAllowance {
		o.pardon.grant(h, now)
	}
	if h.settled >= p.awaitedBelow || hasGained || hadItsAllowance {
		p.restart(h, now)
	}
}

// noteRelaysSave takes an offer for which a relay has brought receipts, before those are counted.
func (o *Outbox) noteRelaysSave(q *request, now time.Time) {
	o.progress.relaysAnswer = o.progress.relaysAnswer || o.hasStalled(now)
	// Relays that save only once the servers are called earn no patience by that.
	if q.since.After(o.calls.lastAt) {
		o.choice.relaysQueue = now.Sub(q.since)
	}
	o.calls.roundBegan = now
	isOldest := q.Item.serial <= o.hosts[0].settled
	if isOldest && o.standby.route != nil {
		o.standby.relaysHaveCome = true
	}
}

// timeToSend returns how long the host's oldest item takes on a link of so many bytes a second,
// in whole seconds. Something must be waiting.
func (o *Outbox) timeToSend(rate int64) time.Duration {
	return time.Duration(o.Oldest(0).offerSize()/rate) * time.Second
}

// stallsAt returns when the host has stalled, unless it saves more. Something must be waiting.
//
// Each second of its stream that is saved puts that off by a second, so a host that keeps pace with a
// backlog stays where it is while the fleet works off an outage. That has a bound, or relays could let
// it fall behind slowly. A large batch gets longer too, since further routes would only share the
// host's own link with the one that is carrying it.
func (o *Outbox) stallsAt() time.Time {
	p := &o.progress
	// The first second was open when the clock restarted, and may have come in that same burst.
	streamSaved := o.Oldest(0).Made.Sub(p.oldestMade) - leastReach
	putOff := min(max(streamSaved, 0)+o.queueAtRelays(), o.fleetSpread())
	stallsAt := p.since.Add(stalledAfter + putOff + o.timeToSend(slowLink))
	if until := o.hosts[0].overloadedUntil; until.After(stallsAt) && !o.IsDirect() {
		return until
	}
	return stallsAt
}

// queueAtRelays returns how long the last save by a relay took, if that was not in good time. A quiet
// host saves too seldom to show that it keeps pace, and this is all that it sees of a fleet's backlog.
func (o *Outbox) queueAtRelays() time.Duration {
	if o.IsDirect() || o.choice.relaysQueue <= goodTime {
		return 0
	}
	return o.choice.relaysQueue
}

func (o *Outbox) hasStalled(now time.Time) bool {
	return o.hosts[0].released > 0 && !now.Before(o.stallsAt())
}

// reviewProgress tries other relays while the host has stalled.
func (o *Outbox) reviewProgress(now time.Time) {
	if o.hosts[0].released == 0 || !o.hasCome(o.stallsAt(), now) {
		return
	}
	if o.IsDirect() && !o.hasCome(o.spell.judgedFrom, now) {
		return // the host may yet return to the relay that it has left
	}
	p := &o.progress
	if o.hasCome(p.nextTrialAt, now) {
		// Each relay is given longer than the last, until that is enough for the slowest link.
		trial := min(now.Sub(p.since), longestTrial+o.timeToSend(slowestLink))
		p.nextTrialAt = now.Add(trial)
		o.hasCome(p.nextTrialAt, now)
		o.tryAnotherRelay(now)
	}
}

// tryAnotherRelay makes the spare the main route if it has saved an item in good time during the
// stall, and otherwise replaces it. So the main relay cannot keep its place by anything but progress.
// And it is not hung up on while it may be working, which would send all that it has open again.
func (o *Outbox) tryAnotherRelay(now time.Time) {
	p := &o.progress
	isOnRelays := o.main != nil && !o.IsDirect()
	spareSaves := o.spare != nil && o.spare.savedAt.After(p.since) && o.spare.lastTook <= goodTime
	p.hasSwapped = isOnRelays && spareSaves && !p.hasSwapped
	switch {
	case p.hasSwapped:
		o.choice.distrust(o.main, now)
		o.changeOver(now)
	case o.spare != nil:
		o.Ended(o.spare, now)
	case isOnRelays && !o.main.savedAt.After(p.since):
		o.Ended(o.main, now)
	}
}
