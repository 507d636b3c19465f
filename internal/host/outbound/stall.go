package outbound

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file is the second half of R32: what a host does when its saves have stalled. It matters
// only with relays, and so to an emitter of one host.
//
//  1. A host has stalled if it has fallen five seconds further behind, or for long has gained nothing.
//  2. It then tries other relays, and calls the servers when its turn comes.
//  3. It goes direct if the servers save an item and the relays still make no progress. After an
//     outage they get more time: see outage.go.
//  4. It returns once that backlog is saved and a relay saves an item in good time.
//
// The direct route is never preferred for being quicker. On a full link a connection of one's own
// always is, so a whole fleet would end up on the servers.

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

// add counts items that have just been settled.
func (p *progress) add(h *hostQueue, cost int64, now time.Time) {
	p.settledBytes += cost
	allowed := h.pace.AllowedRate
	fairGain := max(min(p.backlog/fairPart, fairProgress, allowed), 1)
	hasGained := p.backlog-h.unsettledBytes >= fairGain

	// A flood fills whatever room is made, and is owed no more than its allowance.
	elapsed := max(now.Sub(p.since), time.Second)
	hadItsAllowance := allowed > 0 && float64(p.settledBytes) >= float64(allowed)*elapsed.Seconds()

	if h.settled >= p.awaitedBelow || hasGained || hadItsAllowance {
		p.restart(h, now)
	}
}

// noteRelaysSave takes an offer for which a relay has brought receipts, before those are counted.
func (o *Outbox) noteRelaysSave(q *request, now time.Time) {
	o.progress.relaysAnswer = o.progress.relaysAnswer || o.hasStalled(now)
	// Relays that save only once the servers are called earn no patience by that.
	if q.since.After(o.choice.calledServersAt) {
		o.choice.relaysQueue = now.Sub(q.since)
	}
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
	return p.since.Add(stalledAfter + putOff + o.timeToSend(slowLink))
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

// reviewProgress tries other relays while the host has stalled, and then the direct route.
func (o *Outbox) reviewProgress(now time.Time) {
	if o.hosts[0].released == 0 || !o.hasCome(o.stallsAt(), now) {
		return
	}
	p := &o.progress
	if o.hasCome(p.nextTrialAt, now) {
		// Each relay is given longer than the last, until that is enough for the slowest link.
		trial := min(now.Sub(p.since), longestTrial+o.timeToSend(slowestLink))
		p.nextTrialAt = now.Add(trial)
		o.hasCome(p.nextTrialAt, now)
		o.tryAnotherRelay(now)
	}
	if o.hasCome(o.turnToCallServers(), now) {
		o.callServers(now)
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

// turnToCallServers returns when a host that has stalled opens the direct route.
//
// A host cannot tell hostile relays from an outage of the servers, and the servers cannot take a
// whole fleet's connections at once. The number of relays says how large the fleet is, and so over
// how long a time its hosts have to spread. But an honest relay welcomes a host whatever the
// servers do. If none does, the relays are the cause, and waiting for them gains little.
func (o *Outbox) turnToCallServers() time.Time {
	spread := o.fleetSpread()
	if !o.progress.relaysAnswer {
		spread = min(spread, spreadWithoutRelays)
	}
	from := o.stallsAt()
	if o.excusedUntil().After(from) {
		from = o.excusedUntil()
	}
	return from.Add(furtherRelayTrial + time.Duration(o.progress.turn*float64(spread)))
}

// fleetSpread returns over how long a time the fleet's calls to the servers have to be spread.
func (o *Outbox) fleetSpread() time.Duration {
	return min(time.Duration(len(o.choice.relays))*fallBackSpread, longestSpread)
}

// A standby is the direct route while it is being tried. It has no place in the comparison of
// the relays. It carries one offer, to show whether the servers are up, and challenges (R36).
type standby struct {
	route           *Route // nil if the direct route is not being tried
	relaysHaveCome  bool   // since it was opened, a relay has brought receipts for the oldest item
	hasReachedSeven bool
	isLastResort    bool // see FallBack
}

// IsTryingServers reports whether the direct route is a standby.
func (o *Outbox) IsTryingServers() bool { return o.standby.route != nil }

// FallBack is for a host that is about to give up. It calls the servers without waiting for
// its turn, and stays with that call.
func (o *Outbox) FallBack(now time.Time) {
	o.callServers(now)
	o.standby.isLastResort = o.IsTryingServers()
}

// callServers opens the direct route as a standby, unless it is in use, or nothing is waiting.
func (o *Outbox) callServers(now time.Time) {
	if len(o.choice.relays) == 0 || o.hosts[0].released == 0 || o.isInUse(trust.Relay{}) {
		return
	}
	r := o.openRoute(trust.Relay{}, now)
	r.isFallBack = true
	r.DialSpread = o.fleetSpread()
	o.standby = standby{route: r}
	o.choice.calledServersAt = now
	o.choice.relaysQueue = 0
}

// reviewStandby gives the direct route up if the relays make progress again, and makes it the
// main route if they do not although the servers are up.
//
// After an outage the servers answer both at about the same time, and the fleet has to stay on its
// relays. So those get a moment to save the oldest item, and then some seconds to gain on the backlog.
func (o *Outbox) reviewStandby(now time.Time) {
	r := o.standby.route
	if r == nil {
		return
	}
	hasRelays := len(o.choice.relays) > 0
	hasProgressed := !o.progress.since.Before(o.choice.calledServersAt)
	grace := relaysGrace
	if o.standby.relaysHaveCome {
		grace = stalledAfter
	}
	switch {
	case !hasRelays || o.standby.relaysHaveCome && hasProgressed:
		o.closeRoute(r, now)
	case r.savedAt.IsZero() && o.isCallInVain(now):
		o.endVainCall(now)
		o.hasCome(o.turnToCallServers(), now)
	case r.savedAt.IsZero():
		o.offerOldest(r, now)
	case now.Before(o.excusedUntil()) && !o.standby.isLastResort:
		o.closeRoute(r, now)
		o.hasCome(o.excusedUntil(), now)
	case o.hasCome(r.savedAt.Add(grace), now):
		o.goDirect(now)
	}
}

// offerOldest offers by a route the first item that needs receipts, unless it has one open.
func (o *Outbox) offerOldest(r *Route, now time.Time) {
	f := &r.feeds[0]
	it := f.peek(&o.hosts[0])
	if it != nil && f.openOffers == 0 && o.hasCome(f.restUntil, now) {
		o.offer(r, it, now)
	}
}

// goDirect makes the standby the main route. The main relay becomes the spare.
func (o *Outbox) goDirect(now time.Time) {
	h := &o.hosts[0]
	if o.spare != nil {
		o.closeRoute(o.spare, now)
	}
	o.spare = o.standby.route
	o.standby = standby{}
	o.changeOver(now)
	o.main.strandedBelow = h.nextToRelease()
	o.progress.restart(h, now)
	if o.spare != nil {
		o.beginTrial(o.spare, now)
		o.spare.settledBefore = h.nextToRelease() // the backlog pays for nothing
	}
}

// wantsARelay reports whether a host that goes direct is ready to return. It first saves the backlog
// that its relays have left. Otherwise they could win it back with one save, and let that grow for ever.
func (o *Outbox) wantsARelay(now time.Time) bool {
	return o.hosts[0].settled >= o.main.strandedBelow || o.hasStalled(now)
}

// returnIfInGoodTime takes a relay's save while the host goes direct. The relay need not be as
// quick as the direct route. If it is late, and the servers are not, it is tried again, or the next one is.
func (o *Outbox) returnIfInGoodTime(took time.Duration, now time.Time) {
	if !o.wantsARelay(now) {
		return
	}
	byDirect := max(o.main.lastTook, o.main.longestWait(now))
	isLate := took > goodTime && isClearlyQuicker(byDirect, took)
	if isLate {
		o.spare.restUntil = earlier(o.spare.restUntil, now.Add(stalledAfter))
		if o.canAffordARelay(now) {
			o.Ended(o.spare, now)
		}
		return
	}
	// A new main route begins with a few offers. If all saves are late, a host that left each
	// route as soon as it had stalled there would never earn the room to gain on its backlog.
	isNoBetter := took > goodTime && !isClearlyQuicker(took, max(byDirect, o.mainWait(now)))
	if isNoBetter && o.hosts[0].settled < o.main.strandedBelow {
		return
	}
	o.closeRoute(o.main, now)
	o.changeOver(now)
	o.progress.restart(&o.hosts[0], now)
}

// canAffordARelay reports whether a host that goes direct may give up a late relay for the next.
//
// Each new route has to bring the servers a checkpoint, which is as large as ten batches of a quiet host.
// On a full link all relays are late, and a fleet that went from one to the next would keep it full.
// So the host first saves enough to pay for that, or waits. Meanwhile it tries the same relay again.
func (o *Outbox) canAffordARelay(now time.Time) bool {
	r := o.spare
	hasPaid := o.hosts[0].settled >= r.settledBefore+itemsForARelay
	return hasPaid || o.hasCome(r.triedSince.Add(improveEvery), now)
}

// beginTrial notes from when on a relay is being tried.
func (o *Outbox) beginTrial(r *Route, now time.Time) {
	r.triedSince = now
	r.settledBefore = o.hosts[0].settled
}
