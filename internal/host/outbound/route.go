package outbound

import (
	"container/list"
	"iter"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A Route is one connection to a relay, or one spell of going direct. A route that has
// been closed is never used again, and the Outbox ignores its late events.
type Route struct {
	// Relay is zero for the direct route. It never changes, so any goroutine may read it.
	Relay trust.Relay
	// DialSpread is set if the route is the direct one, and is used because the relays fail.
	// It is about the longest wait before a server is called again.
	DialSpread time.Duration

	rank        int  // the relay's place in the host's order of preference
	isFallBack  bool // it is direct because the relays saved nothing
	isFurther   bool // it was called because the host had stalled
	isConnected bool
	isClosed    bool
	givenUp     *Item // an offer that it has given up, and has not saved since

	// Of a relay, while the host goes direct: see canAffordARelay.
	triedSince    time.Time
	settledBefore uint64

	feeds []feed // for each host

	// Requests are open from when they are decided on, and not from when they are written.
	// So a relay that reads nothing is as late as one that answers nothing.
	open      map[uint64]*request
	lastID    uint64
	offers    list.List // the open offers, oldest first
	openBytes int64     // of those

	// What is still to be written.
	unwritten    []*request // all but resendings
	resendings   [disperse.Servers]resendQueue
	lastResentTo int
	stoppedHosts []int

	lastTook time.Duration // from an offer to its seven receipts
	savedAt  time.Time     // when those came

	// Of use while it is the spare.
	wasSlow   bool      // with its last answer
	slowSince time.Time // when the first of the slow answers in a row came
	restUntil time.Time
	paidFrom  int64 // the settled bytes by which the host has paid for its last copy

	// These are zero unless it has declined a hedge since its last save.
	declinedUntil time.Time
	claimedQueue  time.Duration

	lastDecline decline
}

// IsDirect reports whether the route goes to the servers without a relay.
func (r *Route) IsDirect() bool { return r.Relay == trust.Relay{} }

// A resendQueue has the resendings for one server. Thousands of hosts may have one at once,
// so only some are read back into memory at a time.
type resendQueue struct {
	waiting      []*request
	writtenBytes int64
}

// A Kind says what a request is for.
type Kind uint8

// The kinds of request.
const (
	Offer    Kind = iota // seven receipts for an item
	Question             // some servers' words on what they hold of an epoch
	Resend               // one server's shares of some saved batches of an epoch
)

// A request is a Request that has not been answered.
type request struct {
	Request
	route       *Route
	since       time.Time
	size        int64
	isWritten   bool
	isClosed    bool
	place       *list.Element // of an offer, in Route.offers
	queued      int64         // of an offer: the bytes that its host had open on the route, with its own
	queuedSince time.Time     // of an offer: when the route's oldest open one was made
}

func (q *request) isOpen() bool { return !q.isClosed && q.route.open != nil }

// routes yields the routes that are in use.
func (o *Outbox) routes() iter.Seq[*Route] {
	return func(yield func(*Route) bool) {
		for _, r := range [...]*Route{o.main, o.spare, o.standby.route} {
			if r != nil && !yield(r) {
				return
			}
		}
	}
}

func (o *Outbox) wake(r *Route) {
	if !slices.Contains(o.effects.Wake, r) {
		o.effects.Wake = append(o.effects.Wake, r)
	}
}

// openRequest gives a request its ID, and queues it to be written.
func (o *Outbox) openRequest(r *Route, what Request, size int64, now time.Time) *request {
	r.lastID++
	what.ID = r.lastID
	q := &request{Request: what, route: r, since: now, size: size}
	r.open[q.ID] = q
	if q.Kind == Offer {
		q.place = r.offers.PushBack(q)
		r.openBytes += size
		r.feeds[q.Host].openBytes += size
		r.feeds[q.Host].openOffers++
		q.queued = r.feeds[q.Host].openBytes
		q.queuedSince = r.oldestOffer().since
	}
	if q.Kind == Resend {
		queue := &r.resendings[q.Server]
		queue.waiting = append(queue.waiting, q)
	} else {
		r.unwritten = append(r.unwritten, q)
	}
	o.wake(r)
	return q
}

// closeRequest gives a request's bytes back to their window. The request may be closed already.
func (o *Outbox) closeRequest(q *request) {
	if !q.isOpen() {
		return
	}
	r := q.route
	delete(r.open, q.ID)
	q.isClosed = true
	if q.Kind == Offer {
		r.offers.Remove(q.place)
		r.openBytes -= q.size
		r.feeds[q.Host].openBytes -= q.size
		r.feeds[q.Host].openOffers--
	}
	if q.Kind == Resend && q.isWritten {
		r.resendings[q.Server].writtenBytes -= q.size
		o.wake(r)
	}
}

// answered closes the request that an answer names. It returns nil if no such request has been
// written and is still open. So each can be answered once, which bounds the work that a relay
// can cause by what it was sent.
func (o *Outbox) answered(r *Route, id uint64, kind Kind) *request {
	q := r.open[id]
	if q == nil || q.Kind != kind || !q.isWritten {
		return nil
	}
	o.closeRequest(q)
	return q
}

// Requested returns a route's open request, so that an answer can be verified before it is
// made an event.
func (o *Outbox) Requested(r *Route, id uint64) (what Request, isOpen bool) {
	q := r.open[id]
	if q == nil || !q.isWritten {
		return Request{}, false
	}
	return q.Request, true
}

// dropRequestsOf closes the offers of a host that has stopped, and has the route told.
func (o *Outbox) dropRequestsOf(r *Route, host int) {
	for _, q := range r.open {
		if q.Host == host {
			o.closeRequest(q)
		}
	}
	r.feeds[host] = feed{}
	r.stoppedHosts = append(r.stoppedHosts, host)
	o.wake(r)
}

// oldestOffer returns the offer that has been open longest, or nil.
func (r *Route) oldestOffer() *request {
	front := r.offers.Front()
	if front == nil {
		return nil
	}
	return front.Value.(*request)
}

// longestWait returns how long the route has kept its oldest open offer.
func (r *Route) longestWait(now time.Time) time.Duration {
	oldest := r.oldestOffer()
	if oldest == nil {
		return 0
	}
	return now.Sub(oldest.since)
}

// delay returns the least that a save by the route now takes. An offer that later ones have overtaken does not show that.
func (r *Route) delay(now time.Time) time.Duration {
	lastAnsweredWasMade := r.savedAt.Add(-r.lastTook)
	return max(r.lastTook, min(r.longestWait(now), now.Sub(lastAnsweredWasMade)))
}

// streamOpenAfter returns how much later than an item the one in the route's newest offer was made.
func (r *Route) streamOpenAfter(it *Item) time.Duration {
	newest := r.offers.Back()
	if newest == nil {
		return 0
	}
	return newest.Value.(*request).Item.Made.Sub(it.Made)
}
