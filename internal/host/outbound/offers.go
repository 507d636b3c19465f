package outbound

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A lane is a class of offers. An earlier lane is always served first (R17).
type lane int

const (
	live     lane = iota // unsaved
	bulk                 // unsaved, of a host that has a backlog
	backfill             // saved without this server
	laneCount
)

// An Offer is one message for a server.
type Offer struct {
	ID   uint64
	Item *Item
	// Shares is nil for a checkpoint, and for a batch that has to be read back from the spool.
	Shares *chain.Batch

	lane    lane
	preface bool // it is not the item that is offered, but the checkpoint that the server needs first
}

// IsCheckpoint reports whether what is to be sent is Item.Checkpoint, and not a share.
func (f *Offer) IsCheckpoint() bool { return f.preface || f.Item.IsCheckpoint() }

// Priority returns how the server should treat the offer.
func (f *Offer) Priority() wire.Priority {
	switch {
	case f.lane == backfill:
		return wire.Backfill
	case f.Item.Urgent:
		return wire.Urgent
	}
	return wire.Live
}

// hash returns what a receipt for the offer has to be signed over.
func (f *Offer) hash() chain.Hash {
	if f.preface {
		return f.Item.Checkpoint.Hash
	}
	return f.Item.Header.Fingerprint
}

func (f *Offer) size() int {
	if f.preface {
		return len(f.Item.Checkpoint.Encoded)
	}
	return f.Item.offerSize()
}

// A Round is what to write to a server next.
type Round struct {
	Ping   bool
	Offers []Offer // all of one lane
	// AskAgainAt, unless it is zero, is when there may be offers although no event has
	// asked for a wake. It matters only if there are none now.
	AskAgainAt time.Time
}

// NextOffers chooses what to send a connected server now. It reuses the memory of
// offers. Each offer is open from here on, until it is answered or withdrawn.
func (o *Outbox) NextOffers(server int, offers []Offer, now time.Time) Round {
	r := &o.routes[server]
	c := r.connection
	round := Round{Ping: c.liveness.takeOwedPing(), Offers: offers[:0]}

	if c.hasRetries() && !now.Before(c.retryAt) {
		o.requeueHeldBack(c)
		c.requeueRefused()
		c.retryAt = now.Add(retryAfter)
	}
	if c.hasRetries() {
		round.AskAgainAt = c.retryAt
	}
	if !c.awaitsAnswers() {
		c.lastAnswer = now // a server that was asked nothing has not stalled
	}

	for _, lane := range [...]lane{live, bulk} {
		round.Offers = r.offerQueued(round.Offers, lane, now)
		if len(round.Offers) > 0 {
			c.paidChecks = min(c.paidChecks+checksPerRound, maxChecks)
			return round
		}
	}
	o.addBackfill(r, &round, now)
	return round
}

// offerQueued offers the items at the front of a lane's queue, as far as its window allows.
func (r *route) offerQueued(offers []Offer, lane lane, now time.Time) []Offer {
	c := r.connection
	queue := c.queues[lane]
	limit := c.roundLimit(lane, now)
	taken := 0
	for ; taken < len(queue) && c.unanswered[lane] < limit; taken++ {
		it := queue[taken]
		switch {
		case it.finished:
			// The others were enough. If this server lacks it, it gets it as backfill.
			if !it.holders.Has(r.server) {
				c.search.wanted = true
			}
		case c.isBehindHeldBack(it):
			c.holdBack(it)
		case !it.tally.HasReceiptFrom(r.server):
			offers = r.offer(offers, lane, it)
		}
	}
	clear(queue[:taken])
	if taken == len(queue) {
		c.queues[lane] = queue[:0] // its memory is used again
	} else {
		c.queues[lane] = queue[taken:]
	}
	return offers
}

// roundLimit returns how far a lane's unanswered bytes may go in this round. A server
// that has stalled gets a small window, so that it does not wake to megabytes of offers
// that the others have saved long since.
func (c *connection) roundLimit(lane lane, now time.Time) int {
	window := windows[lane]
	if now.Sub(c.lastAnswer) > stalledAfter {
		window = stalledWindow
	}
	return min(window, c.unanswered[lane]+RoundSize)
}

// offer adds an item to a round. A server takes a share only after its checkpoint, so
// that goes first if this connection has not lately carried it.
func (r *route) offer(offers []Offer, lane lane, it *Item) []Offer {
	c := r.connection
	lastEpoch := &c.lastEpoch[it.Host]
	epoch := it.Checkpoint.Epoch
	if it.IsCheckpoint() {
		lastEpoch[lane] = epoch
	} else if !slices.Contains(lastEpoch[:], epoch) {
		lastEpoch[lane] = epoch
		offers = append(offers, c.openOffer(Offer{Item: it, lane: lane, preface: true}))
	}
	it.openOn[r.server] = c.number
	offer := c.openOffer(Offer{Item: it, lane: lane})
	// Only the round has the shares. If the open offer did, a server could keep them
	// in memory by never answering.
	offer.Shares = it.shares
	return append(offers, offer)
}

// openOffer gives an offer its ID, and counts it against its lane's window.
func (c *connection) openOffer(offer Offer) Offer {
	c.unanswered[offer.lane] += offer.size()
	return c.open.add(offer)
}

// Withdrawn closes an offer whose batch could not be read back. It is not tried again
// on this route: if the batch is saved, the server's own repair will fetch it.
func (o *Outbox) Withdrawn(server int, id uint64) {
	r := &o.routes[server]
	offer, err := r.connection.open.take(id)
	if err != nil {
		return // a liar has answered it before it was sent
	}
	o.closeOffer(r, &offer)
	offer.markHeldBy(server)
}

// closeOffer gives an answered offer's bytes back to its lane's window.
func (o *Outbox) closeOffer(r *route, offer *Offer) {
	c := r.connection
	c.unanswered[offer.lane] -= offer.size()
	if offer.lane == backfill || len(c.queues[offer.lane]) > 0 {
		o.wake(r.server)
	}
	if !offer.preface {
		offer.Item.openOn[r.server] = 0
	}
}

// markHeldBy is Item.markHeldBy, unless only the item's checkpoint was offered.
func (f *Offer) markHeldBy(server int) {
	if !f.preface {
		f.Item.markHeldBy(server)
	}
}

// openOffers has the offers that a server has not answered. An offer's ID is its
// index, and is used again once the offer is closed.
type openOffers struct {
	byID   []Offer // without an Item where none is open
	vacant []uint64
}

func (t *openOffers) add(offer Offer) Offer {
	if len(t.vacant) == 0 {
		t.vacant = append(t.vacant, uint64(len(t.byID)))
		t.byID = append(t.byID, Offer{})
	}
	last := len(t.vacant) - 1
	offer.ID = t.vacant[last]
	t.vacant = t.vacant[:last]
	t.byID[offer.ID] = offer
	return offer
}

func (t *openOffers) get(id uint64) (Offer, error) {
	if id >= uint64(len(t.byID)) || t.byID[id].Item == nil {
		return Offer{}, fmt.Errorf("%w: it answers an offer that is not open", ErrProtocol)
	}
	return t.byID[id], nil
}

// take removes an offer, so that each can be answered only once. That bounds the work
// which a liar can cause by what it was sent.
func (t *openOffers) take(id uint64) (Offer, error) {
	offer, err := t.get(id)
	if err != nil {
		return Offer{}, err
	}
	t.byID[id] = Offer{}
	t.vacant = append(t.vacant, id)
	return offer, nil
}
