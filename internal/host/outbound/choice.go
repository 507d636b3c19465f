package outbound

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Rank returns the relays that a host may use, in its order of preference. Those of its own site
// come first.
//
// The order within a site is that of a hash of the two keys. So a fleet spreads evenly with nobody
// to assign it, a lost relay's hosts spread over all the others, and a new relay takes only its share.
func Rank(relays []trust.Relay, host trust.Key, site string) []trust.Relay {
	weights := map[trust.Key][]byte{}
	var ranked []trust.Relay
	for _, relay := range relays {
		if relay.Drained {
			continue
		}
		distance := byte(1)
		if strings.EqualFold(relay.Site, site) {
			distance = 0
		}
		hash := sha256.Sum256(slices.Concat([]byte("shardwitness/2 relay choice\x00"), host[:], relay.Key[:]))
		weights[relay.Key] = append([]byte{distance}, hash[:]...)
		ranked = append(ranked, relay)
	}
	slices.SortFunc(ranked, func(a, b trust.Relay) int { return bytes.Compare(weights[a.Key], weights[b.Key]) })
	return ranked
}

// A choice has what decides which relay is dialled next, and when.
type choice struct {
	isMade     bool          // RelaysListed has been called
	relays     []trust.Relay // ranked
	troubledAt map[trust.Key]time.Time

	lastEnd   time.Time // of a route
	dialPause time.Duration
	dialAt    time.Time
	improveAt time.Time

	relaysQueue time.Duration // how long the last save by a relay took, if it was offered since
}

// distrust sends a route's relay to the back of the order for some minutes.
func (c *choice) distrust(r *Route, now time.Time) {
	if !r.IsDirect() {
		c.troubledAt[r.Relay.Key] = now
	}
}

func (c *choice) isTroubled(relay trust.Relay, now time.Time) bool {
	return now.Sub(c.troubledAt[relay.Key]) < troubleLasts
}

// RelaysListed gives the relays that Rank has returned, at the start and for each new cluster file.
// With none, the emitter goes direct. An emitter of several hosts must be given none, because a
// relay carries one host on a connection.
func (o *Outbox) RelaysListed(ranked []trust.Relay, now time.Time) {
	c := &o.choice
	if !c.isMade {
		c.isMade = true
		c.troubledAt = map[trust.Key]time.Time{}
		o.progress.restart(&o.hosts[0], now)
	}
	c.relays = ranked
	c.dialAt = now
	c.improveAt = now
	for r := range o.routes() {
		if r.IsDirect() {
			continue
		}
		r.rank = slices.Index(ranked, r.Relay)
		if r.rank < 0 {
			o.closeRoute(r, now) // it is drained or revoked, or has moved
		}
	}
}

// Connected says that a relay has welcomed the host, or on the direct route that seven servers have.
func (o *Outbox) Connected(r *Route) {
	if r == o.standby.route {
		o.standby.hasReachedSeven = true
	}
	if r.IsDirect() {
		return
	}
	r.isConnected = true
	o.progress.relaysAnswer = o.progress.relaysAnswer || r.isFurther
}

// Ended says that a relay cannot be reached, has hung up, is leaving or has lied.
func (o *Outbox) Ended(r *Route, now time.Time) {
	if r.isClosed {
		return
	}
	c := &o.choice
	c.distrust(r, now)
	o.closeRoute(r, now)

	// A whole fleet may be dialling. A host that still has a route is in no hurry.
	longest := redialWithoutRoute
	for other := range o.routes() {
		if other.isConnected {
			longest = redialWithRoute
		}
	}
	if now.Sub(c.lastEnd) > redialForgotten {
		c.dialPause = 0
	}
	c.lastEnd = now
	c.dialPause = min(2*c.dialPause+redialSoon, longest)
	c.dialAt = now.Add(o.about(c.dialPause))
}

func (o *Outbox) openRoute(relay trust.Relay, now time.Time) *Route {
	r := &Route{
		Relay: relay,
		rank:  slices.Index(o.choice.relays, relay),
		feeds: make([]feed, len(o.hosts)),
		open:  map[uint64]*request{},
	}
	r.isConnected = r.IsDirect() // it keeps its own connections

	// If overloaded servers are why saves have stalled, a whole fleet is trying further relays, and
	// must not send its backlog by each. So such a relay gets one offer until it has shown itself quick.
	// The same goes for a host whose saves are late, or that has gone direct and tries one relay after another.
	o.beginTrial(r, now)
	r.isFurther = o.hasStalled(now)
	r.wasSlow = r.isFurther || o.IsDirect() || o.main != nil && o.main.lastTook > goodTime
	o.effects.Opened = append(o.effects.Opened, r)
	return r
}

// closeRoute gives a route up, with all its requests. What is unsaved goes by another.
func (o *Outbox) closeRoute(r *Route, now time.Time) {
	// Items may go on pointing to the route, so it lets go of what it has.
	r.isClosed = true
	r.open = nil
	r.offers.Init()
	r.unwritten = nil
	clear(r.resendings[:])

	o.effects.Closed = append(o.effects.Closed, r)
	o.reviewAllHostsAt(now) // a survey may have been waiting for it

	switch r {
	case o.main:
		o.main = nil
		o.race.spareWins = 0
	case o.spare:
		o.spare = nil
		o.race.spareWins = 0
	default:
		o.standby = standby{}
	}
}

// changeOver swaps the routes. What the old main route has open stays with it, and the new one
// is given the backlog only as fast as it saves.
func (o *Outbox) changeOver(now time.Time) {
	o.main, o.spare = o.spare, o.main
	o.race.spareWins = 0
	o.stats.Changeovers++
	o.main.feeds[0].narrow()
	o.hosts[0].useHeadStart(&o.main.feeds[0])
	o.feedMain(&o.hosts[0], now)
}

// reviewRoutes keeps a main route and a spare, or just the first if there is no other.
func (o *Outbox) reviewRoutes(now time.Time) {
	if !o.choice.isMade {
		return
	}
	hasRelays := len(o.choice.relays) > 0
	if hasRelays {
		o.reviewSpell(now)
		o.endDroppingRoutes(now)
		o.reviewProgress(now)
		o.improveSpare(now)
		o.tryAThirdRelay(now)
	}
	o.reviewStandby(now)
	o.reviewTurn(now)

	if o.main == nil && o.spare != nil {
		o.changeOver(now)
	}
	if o.main == nil {
		o.main = o.openNext(now)
		for i := range o.hosts {
			o.feedMain(&o.hosts[i], now)
		}
	}
	if o.spare == nil && hasRelays {
		o.spare = o.openNext(now)
	}
}

// openNext opens the best route that is not in use. It returns nil if there is none yet.
func (o *Outbox) openNext(now time.Time) *Route {
	if len(o.choice.relays) == 0 {
		return o.openRoute(trust.Relay{}, now)
	}
	relay, found := o.bestOfAnotherSite(now)
	if !found {
		relay, found = o.bestUnused(now)
	}
	if !found || !o.hasCome(o.choice.dialAt, now) {
		return nil
	}
	return o.openRoute(relay, now)
}

// bestOfAnotherSite returns a relay outside the main route's site, if saves have stalled. What has
// stopped two relays may have stopped all of their site, and to try those in turn takes minutes.
func (o *Outbox) bestOfAnotherSite(now time.Time) (best trust.Relay, found bool) {
	if !o.hasStalled(now) || o.main == nil || o.main.IsDirect() {
		return trust.Relay{}, false
	}
	for _, relay := range o.choice.relays {
		if !strings.EqualFold(relay.Site, o.main.Relay.Site) && !o.choice.isTroubled(relay, now) {
			return relay, true
		}
	}
	return trust.Relay{}, false
}

// bestUnused returns the first relay in the host's order that has given no trouble lately. If all
// have, it returns the one whose trouble is longest ago, so that each gets its turn.
func (o *Outbox) bestUnused(now time.Time) (best trust.Relay, found bool) {
	c := &o.choice
	for _, relay := range c.relays {
		if o.isInUse(relay) {
			continue
		}
		if !c.isTroubled(relay, now) {
			return relay, true
		}
		if !found || c.troubledAt[relay.Key].Before(c.troubledAt[best.Key]) {
			best = relay
			found = true
		}
	}
	return best, found
}

func (o *Outbox) isInUse(relay trust.Relay) bool {
	for r := range o.routes() {
		if r.Relay == relay {
			return true
		}
	}
	return false
}

// prefersSpare reports whether the host would rather have the spare than its main relay.
func (o *Outbox) prefersSpare(now time.Time) bool {
	if o.main == nil {
		return true
	}
	if o.hosts[0].oldestWait(now) > overloadedFrom {
		return false // a changeover would send all that is open again
	}
	return o.spare.rank < o.main.rank && !o.choice.isTroubled(o.spare.Relay, now)
}

// improveSpare now and then makes way for a better spare: a new relay, or one whose trouble is
// forgotten. From there it can become the main route, so the fleet drifts back to an even spread.
func (o *Outbox) improveSpare(now time.Time) {
	c := &o.choice
	if !o.hasCome(c.improveAt, now) {
		return
	}
	c.improveAt = now.Add(o.about(improveEvery))
	if o.main == nil || o.spare == nil {
		return
	}
	best, found := o.bestUnused(now)
	if !found || c.isTroubled(best, now) {
		return
	}
	isPreferred := slices.Index(c.relays, best) < o.spare.rank
	spareIsPoor := o.spare.wasSlow && c.isTroubled(o.spare.Relay, now)
	if isPreferred || spareIsPoor {
		o.closeRoute(o.spare, now)
	}
}

// tryAThirdRelay replaces the spare once both relays have been late for long. Two hostile ones could
// otherwise hold every batch for seconds, and still keep pace. If the servers are the cause, this costs
// them a checkpoint as often as a stalled host's trials do.
func (o *Outbox) tryAThirdRelay(now time.Time) {
	if o.main == nil || o.spare == nil || o.IsDirect() {
		return
	}
	bothAreLate := min(o.main.lastTook, o.spare.lastTook) > goodTime
	if !bothAreLate || o.spare.savedAt.Sub(o.spare.slowSince) < longestTrial {
		return
	}
	if third, found := o.bestUnused(now); found && !o.choice.isTroubled(third, now) {
		o.Ended(o.spare, now)
	}
}

// endDroppingRoutes gives up a relay that still owes an item which the other route saved long
// ago. It drops offers or gives them up, or its connection has died in silence.
func (o *Outbox) endDroppingRoutes(now time.Time) {
	for r := range o.routes() {
		owed := r.givenUp
		if oldest := r.oldestOffer(); owed == nil && oldest != nil {
			owed = oldest.Item
		}
		if r.IsDirect() || owed == nil || !owed.isSaved() {
			continue
		}
		// Where each save takes many seconds, honest routes differ by more.
		timeToFollow := min(max(stalledAfter, atFaultAfter(owed.saveTook)-owed.saveTook), longestTrial)
		isOverdue := o.hasCome(owed.savedAt.Add(timeToFollow), now)
		if isOverdue && (!o.IsDirect() || o.canAffordARelay(now)) {
			o.Ended(r, now)
		}
	}
}

// IsDirect reports whether the main route is the direct one.
func (o *Outbox) IsDirect() bool { return o.main != nil && o.main.IsDirect() }

// HasFallenBack reports whether the host goes direct because its relays saved nothing. The
// whole fleet may be doing so, and should then send the servers few and large batches.
func (o *Outbox) HasFallenBack() bool {
	return o.IsDirect() && o.main.isFallBack && len(o.choice.relays) > 0
}
