package outbound

import (
	"math"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// A route is a way by which offers reach a server. There is one for each server.
// It has what must outlast a connection, so that a liar gains nothing by hanging up.
type route struct {
	server      int
	connection  *connection // nil while there is none
	connections uint32      // how many there have been

	dialledWhileClosing bool // the attempt that is under way began after Closing
	gone                bool // such an attempt has failed, so Close need not wait for the server

	waste      waste
	complained time.Time
	extraTicks int // for an echo; see Tick
}

// A connection has what is forgotten when a route's connection ends.
type connection struct {
	number uint32 // among its route's, from 1

	// Items that wait to be offered.
	queues   [backfill][]*Item // for each lane of unsaved items
	purgeAt  int               // see enqueue
	refused  []*Item           // to be offered again from retryAt on
	heldBack map[int][]*Item   // the same for each host that is over its allowance, oldest first
	retryAt  time.Time
	search   backfillSearch

	// Offers that were made.
	open        openOffers
	unanswered  [laneCount]int // bytes
	lastAnswer  time.Time
	lastEpoch   [][laneCount]uint32 // for each host and lane, that of the last checkpoint sent
	paidChecks  int                 // signature checks that the server may have without waiting
	beingClosed []Offer             // those that the answer in hand names

	liveness liveness
}

// Dialling says that an attempt to connect to a server begins.
func (o *Outbox) Dialling(server int) {
	o.routes[server].dialledWhileClosing = o.closing
}

// Connected starts a connection with all that is unsaved. The server may have missed
// anything else too, so a search for backfill follows.
func (o *Outbox) Connected(server int, now time.Time) {
	r := &o.routes[server]
	r.connections++
	r.gone = false
	r.connection = &connection{
		number:     r.connections,
		search:     backfillSearch{wanted: true},
		lastAnswer: now,
		lastEpoch:  make([][laneCount]uint32, len(o.hosts)),
	}
	for i := range o.hosts {
		h := &o.hosts[i]
		for _, it := range h.unsettled[:h.released] {
			r.connection.enqueue(h.lane(), it)
		}
	}
	o.setLoad(server, 0)
	o.wake(server)
}

// Disconnected says that a connection has ended, or that an attempt has failed. There
// must be no further event for that connection.
func (o *Outbox) Disconnected(server int) {
	r := &o.routes[server]
	r.connection = nil
	r.gone = r.dialledWhileClosing
	o.setLoad(server, math.MaxUint8) // it is as little help as the busiest
	o.effects.Progressed = true
}

// ConnectedServers returns how many servers there is a connection to.
func (o *Outbox) ConnectedServers() int {
	connected := 0
	for server := range o.routes {
		if o.routes[server].connection != nil {
			connected++
		}
	}
	return connected
}

// IsNeeded reports whether a server without a connection should be dialled again
// without the usual pause.
func (o *Outbox) IsNeeded(server int, now time.Time) bool {
	// Before the emitter closes, each server is tried once more. It may be back, and
	// lack what only this emitter has at hand.
	if o.closing && !o.routes[server].gone {
		return true
	}
	tooFew := o.ConnectedServers() < disperse.Quorum
	stalled := now.Sub(o.lastSettle) > savesStalledAfter
	return o.released > 0 && (tooFew || stalled)
}

// Closing says that the emitter has begun to close.
func (o *Outbox) Closing() { o.closing = true }

// SentLargeFrame says that a server's connection has ended for a frame above the limit.
func (o *Outbox) SentLargeFrame(server int, now time.Time) {
	o.largeFrames[server] = now.Add(largeFrameLasts)
}

// AllowsLargeFrames reports whether frames above the usual size should be taken in (R26).
//
// A cluster file can have 4 MiB. Three liars that keep sending so much would double
// an emitter's memory, before any signature could be checked. So an unusual size is
// allowed only once four servers, and thus an honest one, have lately needed it.
func (o *Outbox) AllowsLargeFrames(now time.Time) bool {
	return now.Before(quorum.BelievedUntil(o.largeFrames))
}

// enqueue adds an unsaved item to a lane.
//
// A server that reads nothing must not make the queues grow. So whenever they have
// doubled, what the other servers have saved meanwhile is left to backfill.
func (c *connection) enqueue(lane lane, it *Item) {
	if c.queued() > c.purgeAt {
		before := c.queued() + len(c.refused)
		c.queues[live] = slices.DeleteFunc(c.queues[live], isFinished)
		c.queues[bulk] = slices.DeleteFunc(c.queues[bulk], isFinished)
		c.refused = slices.DeleteFunc(c.refused, isFinished)
		if c.queued()+len(c.refused) < before {
			c.search.wanted = true
		}
		c.purgeAt = 2*c.queued() + queueSlack
	}
	c.queues[lane] = append(c.queues[lane], it)
}

func (c *connection) queued() int { return len(c.queues[live]) + len(c.queues[bulk]) }

func (c *connection) awaitsAnswers() bool { return c.unanswered != [laneCount]int{} }
