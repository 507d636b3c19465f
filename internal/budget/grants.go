package budget

import (
	"context"
	"slices"
	"sync"
	"time"
)

// grantReads bounds the reads of all grants together, since any number of them may be stolen.
//
// A bound alone would let stolen grants keep an honest rebuild from reading at all. So a place
// that comes free goes to the grant that has fewest. And a grant that has hardly any may have the
// greediest one lose a connection, since a thief need never let his reads end.
type grantReads struct {
	limit int

	mu      sync.Mutex
	running []*grantRead // the oldest first
	waiting []*grantRead // likewise; empty unless all places are taken
}

// A grantRead is one read that has a place, or waits for one.
type grantRead struct {
	connection *Connection
	account    *Account
	mayBegin   chan struct{} // closed once it has a place

	// Guarded by grantReads.mu.
	began     time.Time
	isEvicted bool // it keeps its place until it has ended, since its memory is in use until then
}

// begin waits for a place. Unless it fails, the function that it returns must be called once the read is over.
func (g *grantReads) begin(ctx context.Context, c *Connection) (end func(), err error) {
	// A grant waits in the line once, however many connections it has.
	if err := c.account.beginningRead.take(ctx); err != nil {
		return nil, err
	}
	defer c.account.beginningRead.end()

	read := &grantRead{connection: c, account: c.account, mayBegin: make(chan struct{})}
	g.join(read)
	for {
		select {
		case <-read.mayBegin:
			return func() { g.leave(read) }, nil
		case <-ctx.Done():
			g.leave(read)
			return nil, context.Cause(ctx)
		case <-time.After(evictReadEvery):
			if victim := g.chooseVictim(read); victim != nil {
				victim.connection.evict()
			}
		}
	}
}

func (g *grantReads) join(read *grantRead) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waiting = append(g.waiting, read)
	g.fillPlace()
}

func (g *grantReads) leave(read *grantRead) {
	g.mu.Lock()
	defer g.mu.Unlock()
	isThisRead := func(other *grantRead) bool { return other == read }
	g.running = slices.DeleteFunc(g.running, isThisRead)
	g.waiting = slices.DeleteFunc(g.waiting, isThisRead)
	g.fillPlace()
}

// fillPlace gives a free place, if there is one, to the first of the waiting grants that have fewest.
// The caller holds g.mu.
func (g *grantReads) fillPlace() {
	if len(g.waiting) == 0 || len(g.running) == g.limit {
		return
	}
	next := 0
	if len(g.waiting) > 1 {
		held := g.heldByGrant()
		for i, read := range g.waiting {
			if held[read.account] < held[g.waiting[next].account] {
				next = i
			}
		}
	}
	read := g.waiting[next]
	g.waiting = slices.Delete(g.waiting, next, next+1)
	g.running = append(g.running, read)
	read.began = time.Now()
	close(read.mayBegin)
}

// heldByGrant counts the reads that are not about to end. The caller holds g.mu.
func (g *grantReads) heldByGrant() map[*Account]int {
	held := map[*Account]int{}
	for _, read := range g.running {
		if !read.isEvicted {
			held[read.account]++
		}
	}
	return held
}

// chooseVictim returns the read that has to make way for a waiting one, or nil. It is the oldest
// of the greediest grants. If that has not had its time, no other takes its turn: thieves who keep
// their reads brief could otherwise have every slow read of a modest grant ended.
func (g *grantReads) chooseVictim(waiter *grantRead) *grantRead {
	g.mu.Lock()
	defer g.mu.Unlock()
	held := g.heldByGrant()
	var victim *grantRead
	for _, read := range g.running {
		if !read.isEvicted && (victim == nil || held[read.account] > held[victim.account]) {
			victim = read
		}
	}
	if victim == nil || time.Since(victim.began) < shortestEvictedRead {
		return nil
	}
	if !slices.Contains(g.waiting, waiter) || !mayDisplace(held[waiter.account], held[victim.account]) {
		return nil
	}
	victim.isEvicted = true
	return victim
}

// mayDisplace reports whether a grant with so many reads under way may end one of another's.
//
// One that has a few already waits its turn, so that honest rebuilds which fill the server do not
// hang up on each other. Nor does it if the two would only swap their numbers, unless it has none:
// there may be more stolen grants than places.
func mayDisplace(own, others int) bool {
	return own == 0 || own < maxReadsByCaller && own+1 < others
}
