package server

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/merkle"
	"github.com/shardwitness/shardwitness/internal/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// The committer makes records durable in groups, strictly in order, and only
// then answers. So a duplicate needs no bookkeeping to wait for the first
// copy's fsync (R8): it joins the same group or a later one.
type committer struct {
	server *Server
	wake   chan struct{}
	load   loadMeter
	pace   backfillPace
	leaves []chain.Hash

	mu       sync.Mutex
	progress sync.Cond // a group was taken or finished, or the committer stopped
	open     *group
	stopped  bool

	done      atomic.Uint64 // the number of the last durable group
	slowUntil atomic.Int64  // uptime until which live writes are taken to be suffering
	yielding  sync.Mutex
}

// A group is one commit in the making.
type group struct {
	number         uint64
	began          time.Duration
	idled          time.Duration // of its wait, what it owes to being small
	urgent         bool
	bytes          int
	live, backfill int // of those bytes; the rest is repair
	records        []store.Record
	data           []byte
	tallies        []*tally
}

// A tally is one connection's part of a group. Its hashes become neighbouring
// leaves, so one proof covers them all.
type tally struct {
	out    *outbox
	group  uint64
	bytes  int
	ids    []uint64
	hashes []chain.Hash
	kept   []uint64
}

// A claim asks for an answer to an offer once everything before it is durable.
type claim struct {
	out *outbox
	wire.Offer
	hash chain.Hash
}

func newCommitter(s *Server) *committer {
	c := &committer{server: s, wake: make(chan struct{}, 1), open: &group{number: 1}}
	c.progress.L, c.load.cores = &c.mu, runtime.GOMAXPROCS(0)
	return c
}

// add queues a record, a claim or both, and returns the number of their group.
// It copies the record's data and never blocks.
func (c *committer) add(record *store.Record, claim *claim) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	g, cost := c.open, recordCost
	first := g.bytes == 0
	if first {
		g.began = uptime()
	}
	if record != nil {
		at := len(g.data)
		g.data = append(g.data, record.Share.Data...)
		g.records = append(g.records, *record)
		g.records[len(g.records)-1].Share.Data = g.data[at:len(g.data):len(g.data)]
		cost += len(g.data) - at
	}
	grown := g.bytes < smallGroup && g.bytes+cost >= smallGroup
	g.bytes += cost
	hurry := false
	if claim != nil {
		g.tally(claim, cost)
		hurry = claim.Priority == wire.Urgent || claim.out.caller.queued >= maxQueuedByCaller/2
	}
	if first || grown || hurry && !g.urgent {
		g.urgent = g.urgent || hurry
		select {
		case c.wake <- struct{}{}:
		default:
		}
	}
	return g.number
}

func (g *group) tally(claim *claim, cost int) {
	t := claim.out.tally
	if t == nil || t.group != g.number || len(t.ids)+len(t.kept) >= chain.MaxCommit {
		next := &tally{out: claim.out, group: g.number}
		if t != nil { // it will be about as large as the last
			next.ids, next.hashes = make([]uint64, 0, len(t.ids)*5/4), make([]chain.Hash, 0, len(t.ids)*5/4)
		}
		t = next
		claim.out.tally, g.tallies = t, append(g.tallies, t)
	}
	if claim.Priority == wire.Backfill {
		t.kept, g.backfill = append(t.kept, claim.ID), g.backfill+cost
	} else {
		t.ids, t.hashes = append(t.ids, claim.ID), append(t.hashes, claim.hash)
		g.live += cost
	}
	t.bytes += cost
	claim.out.caller.queued += cost
}

// admit waits until a caller may queue more, and reports whether there is room
// for backfill too. A flood therefore waits in its own socket.
func (c *committer) admit(who *caller) (backfill bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for !c.stopped && (who.queued >= maxQueuedByCaller || c.open.bytes >= maxQueued) {
		c.progress.Wait()
	}
	if c.stopped {
		return false, errClosed
	}
	return c.open.bytes < maxQueuedBackfill && !c.slow(), nil
}

// wait returns once a group is durable.
func (c *committer) wait(number uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.done.Load() < number {
		if c.stopped {
			return errClosed
		}
		c.progress.Wait()
	}
	return nil
}

func (c *committer) slow() bool { return uptime() < time.Duration(c.slowUntil.Load()) }

// yield makes all other work take turns, slowly, while commits are slow (R17).
// It never stops that work, or a server at full load could not catch up.
func (c *committer) yield() {
	if c.slow() {
		c.yielding.Lock()
		defer c.yielding.Unlock()
		time.Sleep(commitEvery)
	}
}

func (c *committer) run() {
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.stopped = true
		c.progress.Broadcast()
	}()
	spare, timer := new(group), time.NewTimer(0)
	for last := -smallEvery; ; {
		g, early := c.take(spare, last)
		if g == nil {
			var due <-chan time.Time
			if early > 0 {
				timer.Reset(early)
				due = timer.C
			}
			select {
			case <-c.wake:
			case <-due:
			case <-c.server.ctx.Done():
				return
			}
			continue
		}
		last = uptime()
		if err := c.commit(g); err != nil {
			if err != errClosed {
				c.server.fail(fmt.Errorf("the disk failed, so nothing more can be acknowledged: %w", err))
			}
			return
		}
		clear(g.records)
		clear(g.tallies)
		*g = group{records: g.records[:0], data: g.data[:0], tallies: g.tallies[:0]}
		spare = g
	}
}

// take returns the open group if it is due, and otherwise how early it is.
func (c *committer) take(spare *group, last time.Duration) (*group, time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	g := c.open
	if g.bytes == 0 {
		return nil, 0
	}
	now, due := uptime(), last+commitEvery
	if g.bytes < smallGroup {
		due = last + smallEvery
	}
	if now < due && !g.urgent {
		return nil, due - now
	} else if g.bytes < smallGroup {
		g.idled = max(0, min(now, due)-max(g.began, last+commitEvery))
	}
	spare.number, c.open = g.number+1, spare
	c.progress.Broadcast()
	return g, 0
}

func (c *committer) commit(g *group) error {
	if err := c.write(g.records); err != nil {
		return err
	}
	now := uptime()
	waited := now - g.began - g.idled
	load := c.load.observe(now, len(g.records)+connectionCost*len(g.tallies), waited)
	c.answer(g.tallies, load, c.pace.delay(now, g.live, g.backfill))
	if waited > slowCommit || len(g.tallies) > 0 && c.load.strained(now) {
		c.slowUntil.Store(int64(uptime() + 4*slowCommit))
	}
	c.server.counters.committed(g, now-g.began)

	c.mu.Lock()
	defer c.mu.Unlock()
	for _, t := range g.tallies {
		t.out.caller.queued -= t.bytes
	}
	c.done.Store(g.number)
	c.progress.Broadcast()
	return nil
}

// write outlasts a full disk: the ledger has already given these records their
// positions, and new offers are refused meanwhile.
func (c *committer) write(records []store.Record) error {
	for c.server.ctx.Err() == nil {
		if len(records) == 0 {
			return nil
		}
		if err := c.server.store.Append(records); !errors.Is(err, store.ErrFull) {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
	return errClosed
}

// answer signs one tree for as many tallies as it can hold (R10).
func (c *committer) answer(tallies []*tally, load uint8, keptDelay time.Duration) {
	for len(tallies) > 0 {
		leaves, n := c.leaves[:0], 0
		for ; n < len(tallies) && len(leaves)+len(tallies[n].hashes) <= chain.MaxCommit; n++ {
			leaves = append(leaves, tallies[n].hashes...)
		}
		c.leaves = leaves
		s, tree := c.server, (*merkle.Tree)(nil)
		ack := wire.Ack{Commit: chain.Commit{Server: uint8(s.index), Time: s.now(), Size: uint32(len(leaves))}, Load: load}
		if len(leaves) > 0 {
			tree = merkle.Build(leaves)
			ack.Commit.Sign(s.Cluster().ID(), tree.Root(), s.key)
		}
		for _, t := range tallies[:n] {
			if len(t.ids) > 0 {
				ack.IDs, ack.Proof = t.ids, tree.AppendProof(ack.Proof[:0], int(ack.First), int(ack.First)+len(t.ids))
				t.out.post(&ack)
				ack.First += uint32(len(t.ids))
			}
			if len(t.kept) > 0 {
				time.AfterFunc(keptDelay, func() { t.out.post(&wire.Kept{IDs: t.kept}) })
			}
		}
		tallies = tallies[n:]
	}
}

// An outbox sends to one emitter without ever making the sender wait. It has a
// goroutine only while it has something to write.
type outbox struct {
	conn   *wire.Conn
	caller *caller
	tally  *tally // guarded by committer.mu

	mu            sync.Mutex
	queued, spare []byte
	writing       bool
}

func (o *outbox) post(m wire.Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.queued) > maxUnsent {
		o.conn.Close()
		return
	}
	o.queued = wire.AppendFrame(o.queued, m)
	if !o.writing {
		o.writing = true
		go o.drain()
	}
}

func (o *outbox) drain() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.queued) > 0 {
		frames := o.queued
		o.queued = o.spare[:0]
		o.mu.Unlock()
		if _, err := o.conn.Write(frames); err != nil {
			o.conn.Close()
		}
		o.mu.Lock()
		o.spare = frames
	}
	o.writing = false
}
