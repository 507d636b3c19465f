package server

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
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
	leaves []chain.Hash
	tree   merkle.Tree

	mu       sync.Mutex
	progress sync.Cond // a group was taken or finished, or the committer stopped
	open     *group
	stopped  bool

	done atomic.Uint64 // the number of the last durable group
}

// A group is one commit in the making.
type group struct {
	number         uint64
	began          time.Duration
	idled          time.Duration // of its wait, what it owes to being small
	urgent         bool
	bytes          int
	live, backfill int // of those bytes; the rest is repair
	records        store.Group
	tallies        []*tally // beyond its length are those of earlier groups, to be used again
	sums
}

// A tally is one connection's part of a group. Its hashes become neighbouring
// leaves, so one proof covers them all.
type tally struct {
	out    *outbox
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
		g.records.Add(record)
		g.sums.add(&record.Share)
		cost += len(record.Share.Data)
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
	out := claim.out
	if out.group != g.number || len(out.tally.ids)+len(out.tally.kept) >= chain.MaxCommit {
		n := len(g.tallies)
		if g.tallies = slices.Grow(g.tallies, 1)[:n+1]; g.tallies[n] == nil {
			g.tallies[n] = new(tally)
		}
		out.tally, out.group = g.tallies[n], g.number
		out.tally.out = out
	}
	t := out.tally
	if claim.Priority == wire.Backfill {
		t.kept, g.backfill = append(t.kept, claim.ID), g.backfill+cost
	} else {
		t.ids, t.hashes = append(t.ids, claim.ID), append(t.hashes, claim.hash)
		g.live += cost
	}
	t.bytes += cost
	out.caller.queued += cost
}

// reset empties a group that has been answered, and keeps its memory.
func (g *group) reset() {
	for _, t := range g.tallies {
		if *t = (tally{ids: t.ids[:0], hashes: t.hashes[:0]}); cap(t.ids) > keptTally {
			*t = tally{}
		}
	}
	*g = group{records: g.records, tallies: g.tallies[:0]}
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
	return c.open.backfill < maxQueuedBackfill && c.server.pacer.backfillAhead() < maxKeptDelay, nil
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
		g.reset()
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
	if err := c.write(&g.records); err != nil {
		return err
	}
	now := uptime()
	waited := now - g.began - g.idled
	load := c.load.observe(now, g.count+connectionCost*len(g.tallies), waited)
	c.answer(g.tallies, load, c.server.pacer.keptDelay(now, g.backfill))
	if g.live > 0 {
		c.server.pacer.observe(now, g.live, waited, c.load.spare(now))
	}
	c.server.counters.committed(g.sums, now-g.began)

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
func (c *committer) write(records *store.Group) error {
	for c.server.ctx.Err() == nil {
		if records.Len() == 0 {
			return nil
		}
		if err := c.server.store.Commit(records); !errors.Is(err, store.ErrFull) {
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
		s, tree := c.server, &c.tree
		ack := wire.Ack{Commit: chain.Commit{Server: uint8(s.index), Time: s.now(), Size: uint32(len(leaves))}, Load: load}
		if len(leaves) > 0 {
			tree.Rebuild(leaves)
			ack.Commit.Sign(s.Cluster().ID(), tree.Root(), s.key)
		}
		outs := make([]*outbox, 0, n)
		for _, t := range tallies[:n] {
			if len(t.ids) > 0 {
				ack.IDs, ack.Proof = t.ids, tree.AppendProof(ack.Proof[:0], int(ack.First), int(ack.First)+len(t.ids))
				t.out.queue(&ack)
				outs = append(outs, t.out)
				ack.First += uint32(len(t.ids))
			}
			if out, kept := t.out, t.kept; len(kept) > 0 {
				time.AfterFunc(keptDelay, func() { out.post(&wire.Kept{IDs: kept}) })
			}
		}
		flushAll(outs)
		tallies = tallies[n:]
	}
}
