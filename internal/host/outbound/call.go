package outbound

import (
	"math/bits"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file is R45: a host judges its relays by what the servers do for it without them.
//
// Until it calls the servers, a host cannot tell hostile relays from an outage, or from its own slow link.
// The servers can take one call from each host in a round. So, whatever the relays do:
//
//   - A host whose relays save nothing calls in every round.
//   - A host whose relays save too little calls in its turn, unless it has done no better without them since it last
//     had no backlog. Neither relays nor three liars can make a call fail, so they cannot earn that excuse.
//   - Excuse or not, it calls before its oldest item's wait has grown by longestRound (overdue.go).
//   - A call that is saved has it go direct, unless that promises too little: see promisesNothing and hasHadItsShare.
//
// The excuse is for the end of an outage. Servers that are working off a fleet's backlog answer any one
// host's own call sooner than its relays do, but could not answer those of all.

// calls is what a host remembers of its calls to the servers.
type calls struct {
	lastAt time.Time
	// These two are since the host last had no backlog.
	hasExcuse  bool // a call or a spell has been in vain
	unanswered uint // calls that saved nothing in their time

	isInOutage bool // the last was unanswered, and nothing has been saved since
	foundRoom  bool // the last save was a call's, by servers that signed for less than a full load

	foundOverload bool // four signers of the last save by the direct route have said so

	roundBegan time.Time // with a relay's last save, or the end of the last call

	judgedFrom  time.Time // the end of the last call, or when the host last had no backlog
	settledThen uint64    // items
}

// fleetSpread returns over how long a time the fleet's calls to the servers have to be spread.
// The number of relays says how large the fleet is.
func (o *Outbox) fleetSpread() time.Duration {
	return min(time.Duration(len(o.choice.relays))*fallBackSpread, longestSpread)
}

// round returns the time between two calls. Each host of a fleet has one turn in it. It is no shorter in a small fleet
// than busy servers may need to get to each host of a relay. Only a fleet that the servers could take directly does
// without that time, if the last call has found them away, or with room.
func (o *Outbox) round() time.Duration {
	oneTurnEach := stalledAfter + furtherRelayTrial + o.fleetSpread()
	if len(o.choice.relays) <= relaysOfASmallFleet && (o.calls.isInOutage || o.calls.foundRoom) {
		return oneTurnEach
	}
	return max(oneTurnEach, longestTrial)
}

// turnToCallServers returns when the host opens the direct route, unless it makes progress.
//
// An honest relay welcomes a host whatever the servers do. If none does, the relays are the cause,
// and waiting for them gains little.
func (o *Outbox) turnToCallServers() time.Time {
	spread := o.fleetSpread()
	if !o.progress.relaysAnswer {
		spread = min(spread, spreadWithoutRelays)
	}
	return o.stallsAt().Add(furtherRelayTrial + time.Duration(o.progress.turn*float64(spread)))
}

// areRelaysExcused reports whether the host lets its turn pass, since it did no better without its relays.
func (o *Outbox) areRelaysExcused(now time.Time) bool {
	return o.calls.hasExcuse && o.reachesARelay() && !o.hasCome(o.calls.roundBegan.Add(o.round()), now)
}

func (o *Outbox) reachesARelay() bool {
	for r := range o.routes() {
		if r.isConnected && !r.IsDirect() {
			return true
		}
	}
	return false
}

// reviewTurn calls the servers if that is due.
func (o *Outbox) reviewTurn(now time.Time) {
	if !o.canCall() {
		return
	}
	isItsTurn := o.hasCome(o.turnToCallServers(), now) && !o.areRelaysExcused(now)
	if isItsTurn || o.isOverdue(now) {
		o.callServers(now)
		o.standby.isOverdue = !isItsTurn
	}
}

// A standby is the direct route during a call. It has no place in the comparison of
// the relays. It carries one offer, to show whether the servers are up.
type standby struct {
	route           *Route // nil if the direct route is not being tried
	relaysHaveCome  bool   // since it was opened, a relay has brought receipts for the oldest item
	hasReachedSeven bool
	beganInOutage   bool
	isOverdue       bool // see Outbox.isOverdue
	isLastResort    bool // see FallBack
}

// IsTryingServers reports whether the direct route is a standby.
func (o *Outbox) IsTryingServers() bool { return o.standby.route != nil }

// FallBack is for a host that is about to give up. It calls the servers without waiting for
// its turn, and stays with that call.
func (o *Outbox) FallBack(now time.Time) {
	o.callServers(now)
	o.standby.isLastResort = o.IsTryingServers()
	o.standby.isOverdue = false
}

func (o *Outbox) canCall() bool {
	return len(o.choice.relays) > 0 && o.hosts[0].released > 0 && !o.isInUse(trust.Relay{})
}

// callServers opens the direct route as a standby, unless it is in use, or nothing is waiting.
func (o *Outbox) callServers(now time.Time) {
	if !o.canCall() {
		return
	}
	r := o.openRoute(trust.Relay{}, now)
	r.isFallBack = true
	r.DialSpread = o.fleetSpread()
	o.standby = standby{route: r, beganInOutage: o.calls.isInOutage}
	o.calls.lastAt = now
	o.choice.relaysQueue = 0
	o.offerOldest(r, now)
}

// reviewStandby gives the direct route up if the relays make progress again or are not at fault, and
// otherwise makes it the main route.
//
// A short outage may have ended just before the call. So the relays get a moment to save the oldest
// item, and then some seconds to gain on the backlog.
func (o *Outbox) reviewStandby(now time.Time) {
	r := o.standby.route
	if r == nil {
		return
	}
	hasRelays := len(o.choice.relays) > 0
	relaysMayKeepIt := o.standby.relaysHaveCome && !o.standby.isOverdue
	hasProgressed := !o.progress.since.Before(o.calls.lastAt)
	grace := relaysGrace
	if relaysMayKeepIt {
		grace = stalledAfter
	}
	switch {
	case !hasRelays:
		o.closeRoute(r, now)
	case o.hasSeenAnOutageEnd(now):
		// All the calls that were open end together. The next ones are to be as far apart as these began.
		o.endVainCall(now)
		o.calls.roundBegan = now.Add(now.Sub(o.calls.lastAt) % o.fleetSpread())
	case relaysMayKeepIt && hasProgressed:
		o.closeRoute(r, now)
	case r.savedAt.IsZero() && o.hasHadItsTime(now):
		o.endVainCall(now)
		o.calls.unanswered++
		o.calls.isInOutage = true
	case r.savedAt.IsZero():
		o.offerOldest(r, now)
	case o.standby.isOverdue && o.promisesNothing(r.lastTook, now), o.hasHadItsShare(now):
		o.endVainCall(now)
	case o.hasCome(r.savedAt.Add(grace), now):
		o.goDirect(now)
	}
}

// mayHangUp reports whether a call can end in an excuse. It cannot if the relays do not even
// answer, or if the host is about to give up.
func (o *Outbox) mayHangUp() bool {
	relaysAnswer := o.progress.relaysAnswer || o.standby.relaysHaveCome
	return relaysAnswer && !o.standby.isLastResort
}

// hasHadItsTime reports whether the standby, which has saved nothing, has had its time to reach seven
// servers, or then to save. Some calls get longer, so that a host with hostile relays gets through to slow
// servers too. Most stay short, or in a long outage most of the fleet would be connected at once.
func (o *Outbox) hasHadItsTime(now time.Time) bool {
	if !o.mayHangUp() || o.hosts[0].released == 0 {
		return false
	}
	first := stalledAfter
	if o.standby.hasReachedSeven {
		first = longestTrial + o.timeToSend(slowestLink)
	}
	patience := first << bits.TrailingZeros(1+o.calls.unanswered) // 1, 2, 1, 4, 1, 2, 1, 8 times, and so on
	return o.hasCome(o.calls.lastAt.Add(patience), now)
}

// hasSeenAnOutageEnd reports whether something has been saved during a call that followed a vain one, or late
// in a first call. That says nothing yet of the relays.
func (o *Outbox) hasSeenAnOutageEnd(now time.Time) bool {
	s := &o.standby
	hasSaved := s.relaysHaveCome || !s.route.savedAt.IsZero()
	took := now.Sub(o.calls.lastAt)
	if !s.route.savedAt.IsZero() {
		took = s.route.savedAt.Sub(o.calls.lastAt)
	}
	isLateFirstCall := !o.calls.hasExcuse && took > stalledAfter
	return hasSaved && (s.beganInOutage || isLateFirstCall) && o.mayHangUp()
}

// promisesNothing reports whether a call whose save took so long shows that going direct would not help. Either the
// servers are slow enough to explain the host's wait, or all is as it was when going direct made things worse.
func (o *Outbox) promisesNothing(took time.Duration, now time.Time) bool {
	h := &o.hosts[0]
	if h.oldestWait(now) <= savesToGatherPace*took {
		return true
	}
	last := &o.spell
	isAsLate := took > goodTime && !isClearlyQuicker(took, last.callTook)
	return last.wasSlower && isAsLate && last.pace < h.paceSince(last.began, now)
}

// hasHadItsShare reports whether the call has found the servers overloaded, and the relays have done their part of what
// such servers allow. One record passes any backlog, but overloaded servers let a direct host go on only one record at a time.
//
// So the relays may have taken longerThanDirect times as long for each item as the call has. That counts only from
// the last call, so they can bank nothing. And the receipts come straight from the servers, so they are of no earlier overload.
func (o *Outbox) hasHadItsShare(now time.Time) bool {
	if !o.calls.foundOverload || o.standby.isLastResort || !o.reachesARelay() {
		return false
	}
	h := &o.hosts[0]
	byDirect := time.Duration(h.settled-o.calls.settledThen) * o.standby.route.lastTook
	byRelays := min(now.Sub(o.calls.judgedFrom), h.oldestWait(now))
	return byRelays <= longerThanDirect*byDirect
}

// judgeFrom begins the time for which the relays answer at the next call.
func (c *calls) judgeFrom(h *hostQueue, now time.Time) {
	c.judgedFrom = now
	c.settledThen = h.settled
}

func (o *Outbox) endVainCall(now time.Time) {
	o.hangUp(o.standby.route, now)
	o.calls.hasExcuse = true
}

// hangUp closes the direct route when it has done what it can. The relays answer for the wait from here on.
func (o *Outbox) hangUp(r *Route, now time.Time) {
	o.closeRoute(r, now)
	o.calls.roundBegan = now
	o.calls.judgeFrom(&o.hosts[0], now)
	o.pardon.grant(&o.hosts[0], now)
}

// noteServersSave takes an item for which any route has brought receipts.
func (o *Outbox) noteServersSave(it *Item, now time.Time) {
	h := &o.hosts[it.Host]
	isOldest := it.serial == h.settled
	if isOldest && now.Sub(it.Made) < stalledAfter {
		o.calls.hasExcuse = false
		o.calls.unanswered = 0
		o.calls.judgeFrom(h, now)
		o.pardon = pardon{}
	}
	// A silence that ends before the host's turn may have been an outage too. Relays get that benefit of the doubt once.
	endsFirstSilence := o.pardon.at.IsZero() && o.progress.settledBytes == 0 && o.hasStalled(now)
	if o.calls.isInOutage || endsFirstSilence {
		o.calls.isInOutage = false
		o.pardon.grant(h, now)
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
