package emitter

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A lane is a class of offers. An earlier lane is always served first (R17).
type lane int

const (
	live     lane = iota // unsaved
	bulk                 // unsaved, of a host that has a backlog
	backfill             // saved without this server
	lanes
)

// windows bounds the bytes of each lane that a server has not answered, which is
// also the most that a later lane can put in the way of an earlier one.
var windows = [lanes]int{live: 8 << 20, bulk: 3 << 20, backfill: 512 << 10}

const (
	bulkAfter    = 1 << 20 // unsaved bytes of one host
	offerSize    = 350     // of a share's offer, without the share
	roundSize    = 128 << 10
	stallAfter   = 200 * time.Millisecond // without an answer, the windows shrink
	stalledTo    = 256 << 10
	retryAfter   = 100 * time.Millisecond // for offers that were refused
	retrySize    = 1 << 20
	backfillRest = 3    // times the work that a round of backfill took
	backfillScan = 4096 // items looked at in a round
)

func (h *Host) lane() lane {
	if h.unsavedBytes.Load() > bulkAfter {
		return bulk
	}
	return live
}

// A conn is one connection of a link.
type conn struct {
	*link
	wire   *wire.Conn
	serial uint32
	peer   trust.Server // as the cluster file had it when it was dialled
	hangUp context.CancelCauseFunc
	wake   signal
	heard  atomic.Bool

	// Only for the goroutine that receives.
	firstVersion uint32 // of the cluster file, when it was dialled
	filesShown   uint32

	// Guarded by Emitter.mu.
	queues     [backfill][]*item
	purgeAt    int
	refused    []*item
	heldBack   map[*Host][]*item // refused as over the allowance, oldest first
	retryAt    time.Time
	offered    [][lanes]uint32 // for each host, the checkpoint last sent in each lane
	unanswered [lanes]int
	answered   time.Time
	checks     int    // of signatures, that the server may have without waiting
	missed     bool   // some saved item may be neither held nor on its way
	cursor     cursor // of the search for those
	restUntil  time.Time

	pinged, owesPing  bool
	silent, sincePing int

	flights sync.Mutex
	flying  []flight // by the offer's ID, which is used again once it is answered
	vacant  []uint64
}

// A flight is an offer that has not been answered.
type flight struct {
	id      uint64
	item    *item
	batch   *chain.Batch // until it is sent; nil if it must be read back
	lane    lane
	size    int
	preface bool // it is not the item, but the checkpoint that the server needs first
}

func (f *flight) hash() chain.Hash {
	if f.preface {
		return f.item.head.hash
	}
	return f.item.header.Fingerprint
}

// A cursor is a place in the spool's files. The zero cursor is at rest.
type cursor struct {
	file uint64
	slot int
}

// push queues an item. A server that reads nothing cannot make the queue grow:
// what the others have saved meanwhile is left to backfill.
func (c *conn) push(lane lane, it *item) {
	if len(c.queues[live])+len(c.queues[bulk]) > c.purgeAt {
		done := func(it *item) bool {
			c.missed = c.missed || it.done
			return it.done
		}
		c.queues[live], c.queues[bulk] = slices.DeleteFunc(c.queues[live], done), slices.DeleteFunc(c.queues[bulk], done)
		c.refused = slices.DeleteFunc(c.refused, done)
		c.purgeAt = 2*(len(c.queues[live])+len(c.queues[bulk])) + 1024
	}
	c.queues[lane] = append(c.queues[lane], it)
}

// send writes offers until the connection ends.
func (c *conn) send(ctx context.Context) error {
	var round []flight
	var offer wire.OfferShare
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		now := time.Now()
		c.e.mu.Lock()
		var again time.Time
		round, again = c.pick(round[:0], now)
		ping := c.owesPing
		c.owesPing = false
		c.e.mu.Unlock()
		if ping {
			if err := c.wire.Send(&wire.Ping{}); err != nil {
				return err
			}
		}
		if len(round) > 0 {
			if err := c.write(round, &offer, now); err != nil {
				return err
			}
			clear(round)
			continue
		}
		if !again.IsZero() {
			timer.Reset(again.Sub(now))
		}
		select {
		case <-c.wake:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return nil
}

// pick chooses the next offers. If there are none, it may say when to look
// again. The caller holds e.mu.
func (c *conn) pick(round []flight, now time.Time) (_ []flight, again time.Time) {
	if len(c.refused)+len(c.heldBack) > 0 && !now.Before(c.retryAt) {
		c.offerHeldBack()
		n := 0
		for size := 0; n < len(c.refused) && size < retrySize; n++ {
			size += c.refused[n].offerSize()
		}
		c.queues[bulk] = slices.Concat(c.refused[:n], c.queues[bulk])
		c.refused, c.retryAt = slices.Delete(c.refused, 0, n), now.Add(retryAfter)
	}
	if len(c.refused)+len(c.heldBack) > 0 {
		again = c.retryAt
	}
	if c.unanswered == [lanes]int{} {
		c.answered = now
	}
	for lane := range backfill {
		q, n := c.queues[lane], 0
		for limit := c.limit(lane, now); n < len(q) && c.unanswered[lane] < limit; n++ {
			if it := q[n]; it.done {
				c.missed = c.missed || !it.held.Has(c.server)
			} else if c.isBehindHeldBack(it) {
				c.holdBack(it)
			} else if !it.tally.HasReceiptFrom(c.server) {
				round = c.board(round, lane, it)
			}
		}
		if clear(q[:n]); n == len(q) {
			c.queues[lane] = q[:0]
		} else {
			c.queues[lane] = q[n:]
		}
		if len(round) > 0 {
			c.checks = min(c.checks+checksPerRound, maxChecks)
			return round, again
		}
	}
	if !c.missed && c.cursor == (cursor{}) || c.unanswered[backfill] >= c.limit(backfill, now) {
		return round, again
	}
	if len(c.queues[live]) > 0 || c.e.cached > c.e.room.cache*3/4 { // live offers are behind
		c.rest(retryAfter)
	}
	if !now.Before(c.restUntil) {
		round = c.pickBackfill(round, now)
	}
	if again.IsZero() || c.restUntil.Before(again) {
		again = c.restUntil
	}
	return round, again
}

// limit returns how far a lane's unanswered bytes may go in this round.
func (c *conn) limit(lane lane, now time.Time) int {
	window := windows[lane]
	if now.Sub(c.answered) > stallAfter {
		window = stalledTo
	}
	return min(window, c.unanswered[lane]+roundSize)
}

// pickBackfill goes on through the spool, for saved items that the server lacks.
func (c *conn) pickBackfill(round []flight, now time.Time) []flight {
	if c.cursor == (cursor{}) {
		c.missed = false
	}
	limit, budget := c.limit(backfill, now), backfillScan
	for _, f := range c.e.files {
		if f.number < c.cursor.file || f.lacking[c.server] == 0 {
			continue
		} else if f.number > c.cursor.file {
			c.cursor = cursor{f.number, 0}
		}
		for ; c.cursor.slot < len(f.items); c.cursor.slot++ {
			if budget--; budget < 0 || c.unanswered[backfill] >= limit {
				return round
			}
			if it := f.items[c.cursor.slot]; it != nil && it.tally.Saved() && !it.held.Has(c.server) && it.sentOn[c.server] != c.serial {
				round = c.board(round, backfill, it)
			}
		}
	}
	c.cursor, c.restUntil = cursor{}, now.Add(retryAfter)
	return round
}

// board adds an item to the round, after its checkpoint if the connection has
// not carried that.
func (c *conn) board(round []flight, lane lane, it *item) []flight {
	if offered := &c.offered[it.host.index]; it.isCheckpoint() {
		offered[lane] = it.head.epoch
	} else if !slices.Contains(offered[:], it.head.epoch) {
		offered[lane] = it.head.epoch
		round = append(round, flight{item: it, lane: lane, size: len(it.head.encoded), preface: true})
		c.unanswered[lane] += len(it.head.encoded)
	}
	it.sentOn[c.server] = c.serial
	c.unanswered[lane] += it.offerSize()
	return append(round, flight{item: it, batch: it.batch, lane: lane, size: it.offerSize()})
}

func (it *item) offerSize() int {
	if it.isCheckpoint() {
		return len(it.head.encoded)
	}
	return offerSize + int(it.header.Size)/disperse.Needed
}

// write sends a round, which is all of one lane.
func (c *conn) write(round []flight, share *wire.OfferShare, began time.Time) error {
	c.launch(round)
	scratch := c.e.scratches.Get().(*scratch)
	defer c.e.scratches.Put(scratch)
	for _, f := range round {
		o := wire.Offer{ID: f.id, Priority: wire.Live}
		if f.lane == backfill {
			o.Priority = wire.Backfill
		} else if f.item.urgent {
			o.Priority = wire.Urgent
		}
		var m wire.Message = share
		if f.preface || f.item.isCheckpoint() {
			m = &wire.OfferCheckpoint{Offer: o, Checkpoint: f.item.head.encoded}
		} else if f.batch != nil {
			share.Set(o, f.batch, c.server)
		} else if batch := c.e.readBack(f.item, scratch); batch != nil {
			share.Set(o, batch, c.server)
		} else {
			c.withdraw(o.ID)
			continue
		}
		if err := c.wire.Queue(m); err != nil {
			return err
		}
	}
	share.Share.Data = nil
	if round[0].lane == backfill {
		c.e.mu.Lock()
		c.rest(min(backfillRest*time.Since(began), retryAfter))
		c.e.mu.Unlock()
	}
	return c.wire.Flush()
}

// launch gives each offer of a round its ID.
func (c *conn) launch(round []flight) {
	c.flights.Lock()
	defer c.flights.Unlock()
	for i := range round {
		if len(c.vacant) == 0 {
			c.vacant, c.flying = append(c.vacant, uint64(len(c.flying))), append(c.flying, flight{})
		}
		f, last := &round[i], len(c.vacant)-1
		f.id, c.vacant = c.vacant[last], c.vacant[:last]
		c.flying[f.id] = *f
		c.flying[f.id].batch = nil
	}
}

// rest holds backfill back. The caller holds e.mu.
func (c *conn) rest(d time.Duration) {
	if until := time.Now().Add(d); until.After(c.restUntil) {
		c.restUntil = until
	}
}

// withdraw forgets an offer that could not be sent after all.
func (c *conn) withdraw(id uint64) {
	if flights, err := c.land(nil, id); err == nil {
		c.e.mu.Lock()
		defer c.e.mu.Unlock()
		c.answer(&flights[0], true)
	}
}

// scratch is the memory in which one round's batches are read back, one by one.
type scratch struct{ record, shares []byte }

// readBack makes a spooled batch's shares again. If that fails for one that is
// saved, repair will supply it. For one that is not, its host cannot go on.
func (e *Emitter) readBack(it *item, s *scratch) *chain.Batch {
	s.record, s.shares = slices.Grow(s.record, int(it.place.Size)), slices.Grow(s.shares, int(it.expanded()))
	r, err := e.spool.Read(s.record, it.place)
	if err == nil && r.Header.Fingerprint == it.header.Fingerprint {
		return &chain.Batch{SignedHeader: r.Header, Tickets: r.Tickets, Codeword: disperse.Restore(s.shares, r.Ciphertext, &r.Leaves)}
	}
	e.mu.Lock()
	done := it.done
	e.mu.Unlock()
	if !done {
		it.host.stop(fmt.Errorf("batch %d of epoch %d of %s cannot be read from the spool: %w", it.header.Index, it.head.epoch, it.host.Name(), cmp.Or(err, spool.ErrDamaged)))
	}
	return nil
}
