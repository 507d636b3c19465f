package outbound

import "time"

// This file has a host's spell without its relays (R32). It ends once the backlog that they left is saved and
// a relay saves an item in good time, or sooner if the direct route saves more slowly than the relays did.
//
// The direct route is never kept for being quicker. On a full link a connection of one's own
// always is, so a whole fleet would end up on the servers.

// A spell is what a host has noted when it last went direct.
type spell struct {
	strandedBelow uint64  // the serial after the backlog that the relays left
	relaysPace    float64 // in bytes a second
	began         milestone
	judgedFrom    time.Time
	callTook      time.Duration

	wasSlower bool    // than the relays, and was ended for that
	pace      float64 // if so
}

// A milestone is how many bytes a host had settled at some time.
type milestone struct {
	at      time.Time
	settled int64
}

func (h *hostQueue) milestone(now time.Time) milestone {
	return milestone{at: now, settled: h.settledBytes}
}

// paceSince returns how many bytes a second the host has settled.
func (h *hostQueue) paceSince(from milestone, now time.Time) float64 {
	return float64(h.settledBytes-from.settled) / max(now.Sub(from.at), time.Second).Seconds()
}

// paceOfBacklog returns the host's pace while its oldest item has waited.
func (h *hostQueue) paceOfBacklog(now time.Time) float64 {
	if len(h.unsettled) == 0 {
		return 0
	}
	oldest := h.unsettled[0]
	return h.paceSince(milestone{at: oldest.Made, settled: oldest.settledBefore}, now)
}

// isSlowerThanRelays reports whether going direct has made things worse. It does if the host's own link
// is the limit, since ten shares take two and a half times the bytes of a batch.
//
// Relays can bring that about only by having saved more than the host can save without them.
func (o *Outbox) isSlowerThanRelays(now time.Time) bool {
	s := &o.spell
	return o.isStranded() && !now.Before(s.judgedFrom) && o.hosts[0].paceSince(s.began, now) < s.relaysPace*clearlySlower
}

// reviewSpell ends one that has made things worse.
//
// While the servers are overloaded, no relay is ever in good time. Each host that had once gone direct would stay
// there, and cost them more than it does by a relay. So the relays are then tried again after a while.
func (o *Outbox) reviewSpell(now time.Time) {
	switch {
	case !o.HasFallenBack() || !o.reachesARelay():
	case o.isSlowerThanRelays(now):
		o.returnToRelays(now)
		o.calls.hasExcuse = true
		o.spell.wasSlower = true
		o.spell.pace = o.hosts[0].paceSince(o.spell.began, now)
	case o.calls.foundOverload && now.Sub(o.spell.began.at) >= longestTrial:
		o.returnToRelays(now)
		o.calls.hasExcuse = true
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
	o.spell = spell{
		strandedBelow: h.nextToRelease(),
		relaysPace:    h.paceOfBacklog(now),
		callTook:      o.main.lastTook,
		began:         h.milestone(now),
		judgedFrom:    now.Add(max(stalledAfter, savesToGatherPace*o.main.lastTook)),
	}
	o.progress.restart(h, now)
	if o.spare != nil {
		o.beginTrial(o.spare, now)
		o.spare.settledBefore = h.nextToRelease() // the backlog pays for nothing
	}
}

func (o *Outbox) isStranded() bool { return o.hosts[0].settled < o.spell.strandedBelow }

// wantsARelay reports whether a host that goes direct is ready to return. It first saves the backlog
// that its relays have left. Otherwise they could win it back with one save, and let that grow for ever.
func (o *Outbox) wantsARelay(now time.Time) bool {
	return !o.isStranded() || o.hasStalled(now)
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
	if isNoBetter && o.isStranded() {
		return
	}
	o.returnToRelays(now)
}

func (o *Outbox) returnToRelays(now time.Time) {
	o.hangUp(o.main, now)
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
