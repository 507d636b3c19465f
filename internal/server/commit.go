package server

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// The committer makes records durable in groups, strictly in order, and only
// then answers. So a duplicate needs no bookkeeping to wait for the first
// copy's fsync (R8): it joins the same group or a later one.
type committer struct {
	intray
	server *Server
	load   loadMeter
	leaves []chain.Hash
	tree   merkle.Tree

	mu       sync.Mutex
	progress sync.Cond // a group was taken or finished, or the committer stopped
	stopped  atomic.Bool
	loans    []loan

	done atomic.Uint64 // the number of the last durable group
}

// A loan is room that the budget has given to a large offer, until a group is durable.
type loan struct {
	group uint64
	bulk  int64
}

func newCommitter(s *Server, watch stopwatch, on machine.Machine) *committer {
	c := &committer{server: s}
	c.stopwatch, c.load.processorTime = watch, on.ProcessorTime
	c.progress.L, c.load.cores = &c.mu, runtime.GOMAXPROCS(0)
	c.init(c.load.cores)
	return c
}

// admit waits until a caller may queue more, and reports whether there is room
// for backfill too. A flood therefore waits in its own socket.
func (c *committer) admit(ctx context.Context, who *budget.Account) (backfill bool, err error) {
	c.await(func() bool {
		hasRoom := who.Queued() < maxQueuedByCaller && c.bytes.Load() < c.server.split.Queued
		return hasRoom || ctx.Err() != nil
	})
	if c.stopped.Load() {
		return false, errClosed
	}
	return c.backfill.Load() < maxQueuedBackfill, ctx.Err()
}

// repayAfter gives room back to the budget once a group is durable.
func (c *committer) repayAfter(group uint64, bulk int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if group <= c.done.Load() {
		c.server.budget.Committed(bulk)
	} else {
		c.loans = append(c.loans, loan{group, bulk})
	}
}

// finish notes that a group is durable.
func (c *committer) finish(group uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.done.Store(group)
	var repaid int64
	c.loans = slices.DeleteFunc(c.loans, func(l loan) bool {
		if l.group <= group {
			repaid += l.bulk
		}
		return l.group <= group
	})
	if repaid > 0 {
		c.server.budget.Committed(repaid)
	}
	c.progress.Broadcast()
}

// wait returns once a group is durable.
func (c *committer) wait(number uint64) error {
	if !c.await(func() bool { return c.done.Load() >= number }) {
		return errClosed
	}
	return nil
}

// await reports whether something came true before the committer stopped.
func (c *committer) await(reached func() bool) bool {
	if reached() {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for !reached() {
		if c.stopped.Load() {
			return false
		}
		c.progress.Wait()
	}
	return true
}

func (c *committer) announce() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.progress.Broadcast()
}

func (c *committer) run() {
	defer c.announce()
	defer c.stopped.Store(true)
	g, timer := new(group), time.NewTimer(0)
	for last := -smallEvery; ; {
		if taken, early := c.take(g, last); !taken {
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
		last = c.uptime()
		c.announce()
		if err := c.commit(g); err != nil {
			if err != errClosed {
				c.server.fail(fmt.Errorf("the disk failed, so nothing more can be acknowledged: %w", err))
			}
			return
		}
	}
}

func (c *committer) commit(g *group) error {
	if err := c.write(&g.records); err != nil {
		return err
	}
	now := c.uptime()
	waited := now - g.began - g.idled
	load := c.load.observe(now, g.count+connectionCost*len(g.tallies), waited)
	c.answer(g.tallies, load, c.server.pacer.KeptDelay(now, g.backfill))
	if g.live > 0 {
		c.server.pacer.Observe(now, g.live, waited, c.load.spare(now))
	}
	c.server.counters.committed(g.sums, now-g.began)
	g.release()
	c.finish(g.number)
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
		c.announce() // so that those who wait notice if they were evicted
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
