package outbound

import "time"

// When a server's link is full, or a needed server stalls, all hosts hedge at once. Their copies lengthen the
// very queue that they wait in. One host cannot tell that from a slow relay, but its spare can (R32).
//
// So a hedge says how long a queue would explain the main route's delay, and a spare that sees a longer one
// declines it. A hostile spare gains nothing by that, since it could as well drop the hedge.

// longestQueueFor returns Request.LongestQueue for an offer.
//
// What goes by both routes at once may never be declined. Nor may anything that the main route cannot be counted on for.
func (o *Outbox) longestQueueFor(r *Route, it *Item, now time.Time) time.Duration {
	if r != o.spare || it.serial < o.hosts[0].byBothBelow {
		return 0
	}
	if o.mainHasFailed(now) || o.main.givenUp != nil || o.IsDirect() || o.hasStalled(now) {
		return 0
	}
	overdue := o.main.longestWait(now) - HedgeAfter
	return max(overdue/queuesBeforeAHedge, usualQueue)
}

// Declined says that a route has not passed an offer on, since the way to the servers has so long
// a queue. It reports whether the request was open.
func (o *Outbox) Declined(r *Route, id uint64, queue time.Duration, now time.Time) (wasOpen bool) {
	what, isOpen := o.Requested(r, id)
	if !isOpen || what.LongestQueue == 0 {
		return o.Failed(r, id, now)
	}
	o.answered(r, id, Offer)
	if what.Item.needsReceipts() {
		r.feeds[0].offerAgain(what.Item)
	}
	untilWorthIt := HedgeAfter + queuesBeforeAHedge*queue - o.mainWait(now)
	r.declinedUntil = now.Add(min(max(untilWorthIt, clearMargin), longestRest))
	r.claimedQueue = queue
	if queue < stalledAfter { // a relay that reaches too few servers names a longer one
		r.lastDecline = decline{at: now, queue: queue}
	}
	r.paidFrom = 0               // that copy has cost the servers nothing
	o.feedMain(&o.hosts[0], now) // the route may have become the main one
	return true
}

// awaitsAShorterQueue reports whether the spare has lately declined a hedge, and would decline this one.
// Until it saves again it gets one at a time, since a whole fleet is sending them.
func (o *Outbox) awaitsAShorterQueue(it *Item, now time.Time) bool {
	r := o.spare
	if r.declinedUntil.IsZero() || o.longestQueueFor(r, it, now) == 0 {
		return false
	}
	// A hedge that is declined has still cost the host and the spare all its bytes. So that word stands for later batches too.
	worthItAt := now.Add(HedgeAfter + queuesBeforeAHedge*r.lastDecline.queue - o.mainWait(now))
	return r.offers.Len() > 0 || !o.hasCome(r.declinedUntil, now) || !o.hasCome(earlier(worthItAt, r.lastDecline.at.Add(declineStands)), now)
}

// A decline is a spare's word on the queue at some time.
type decline struct {
	at    time.Time
	queue time.Duration
}

// explains reports whether the queue that a spare has lately seen may be why the main relay took so long.
// The host then keeps that relay.
func (d decline) explains(mainTook time.Duration, now time.Time) bool {
	longest := HedgeAfter + queuesBeforeAChangeover*d.queue
	return mainTook < longest && now.Sub(d.at) < longestRest+min(longest, stalledAfter)
}
