package outbound

import "time"

// This file keeps a fleet on its relays through an outage of the servers (R32).
//
// A host whose own call to the servers saves nothing has learnt that its relays are not at fault. It hangs
// up, and excuses them for as long as the outage has lasted. When that ends it excuses them for twice as long,
// which is what servers that are two thirds full need for the backlog. Meanwhile they would answer any
// one host's own call sooner than its relays do, but could not answer those of all.
//
// Only a call in vain earns an excuse, and neither relays nor three liars can make a call fail.

// An outage is what a host's own calls have shown of the servers.
type outage struct {
	since        time.Time // zero unless a call has been in vain, and nothing has been saved since
	vainCalls    int       // since the host last had no backlog
	excusedUntil time.Time
}

// excuseFor returns how long the next call is put off after trouble that began at some time. The
// lower bound spaces a fleet's calls.
func (o *Outbox) excuseFor(began, now time.Time) time.Duration {
	return min(max(now.Sub(began), o.fleetSpread()), longestExcuse)
}

// isCallInVain reports whether the standby, which has saved nothing, has had its time to reach seven
// servers, or then to save. Each call gets longer than the last, so that a host with hostile relays gets
// through to slow servers too.
//
// A host does not hang up if its relays do not even answer, or if it is about to give up.
func (o *Outbox) isCallInVain(now time.Time) bool {
	if !o.progress.relaysAnswer || o.standby.isLastResort || o.hosts[0].released == 0 {
		return false
	}
	first := stalledAfter
	if o.standby.hasReachedSeven {
		first = longestTrial + o.timeToSend(slowestLink)
	}
	patience := time.Duration(1+o.outage.vainCalls) * first
	return o.hasCome(o.choice.calledServersAt.Add(patience), now)
}

func (o *Outbox) endVainCall(now time.Time) {
	o.closeRoute(o.standby.route, now)
	o.outage.vainCalls++
	if o.outage.since.IsZero() {
		o.outage.since = o.progress.since
	}
	o.outage.excusedUntil = now.Add(o.excuseFor(o.outage.since, now))
}

// noteServersSave takes an item for which any route has brought receipts.
func (o *Outbox) noteServersSave(it *Item, now time.Time) {
	isOldest := it.serial == o.hosts[it.Host].settled
	if isOldest && now.Sub(it.Made) < stalledAfter {
		o.outage.vainCalls = 0
	}
	if !o.outage.since.IsZero() {
		o.outage.excusedUntil = now.Add(2 * o.excuseFor(o.outage.since, now))
		o.outage.since = time.Time{}
	}
}

// excusedUntil returns until when the relays may be slow without losing the host. It has to reach one for that.
func (o *Outbox) excusedUntil() time.Time {
	for r := range o.routes() {
		if r.isConnected && !r.IsDirect() {
			return o.outage.excusedUntil
		}
	}
	return time.Time{}
}
