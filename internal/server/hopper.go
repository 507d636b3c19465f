package server

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// maxHoppers is how many connections can add to a group side by side. With one
// lock for all they queue for it, and a server stops at 220,000 records a second
// with a third of its processors idle.
const maxHoppers = 8

// An intray is the group that is still open. Each connection adds to it through
// one hopper, and it is taken with all hoppers locked. So whatever is added after
// something else, through any hopper, is in the same group or a later one.
type intray struct {
	stopwatch
	hoppers []hopper
	dealt   atomic.Uint32
	wake    chan struct{} // the group may have become due

	// These change only while a hopper is locked.
	number          uint64
	bytes, backfill atomic.Int64
	began           atomic.Int64 // uptime
	urgent          atomic.Bool
}

type hopper struct {
	mu          sync.Mutex
	open, spare *part
	_           [104]byte // keeps the next one out of its cache lines
}

// A part is what came through one hopper.
type part struct {
	records store.Group
	tallies []*tally // beyond its length are those of earlier groups, to be used again
	live    int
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

// A group is one commit.
type group struct {
	number         uint64
	began          time.Duration
	idled          time.Duration // of its wait, what it owes to being small
	live, backfill int           // bytes; the rest is repair
	records        store.Group
	tallies        []*tally
	sums
}

func (in *intray) init(cores int) {
	in.hoppers, in.wake, in.number = make([]hopper, min(cores, maxHoppers)), make(chan struct{}, 1), 1
	for i := range in.hoppers {
		in.hoppers[i].open, in.hoppers[i].spare = new(part), new(part)
	}
}

// deal returns the hopper for a new connection.
func (in *intray) deal() int { return int(in.dealt.Add(1) % uint32(len(in.hoppers))) }

// add queues a record, a claim or both, and returns the number of their group.
// It copies the record's data and never blocks.
func (in *intray) add(record *store.Record, claim *claim) uint64 {
	h := &in.hoppers[0]
	if claim != nil {
		h = &in.hoppers[claim.out.hopper]
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	cost, hurry := int64(recordCost), false
	if record != nil {
		h.open.records.Add(record)
		h.open.sums.add(&record.Share)
		cost += int64(len(record.Share.Data))
	}
	if claim != nil {
		h.open.tally(in.number, claim, int(cost))
		// A duplicate is its sender's to pay for, and takes none of the time that all
		// backfill shares.
		if claim.Priority == wire.Backfill && record != nil {
			in.backfill.Add(cost)
		}
		hurry = claim.out.account.AddQueued(cost) >= maxQueuedByCaller/2 || claim.Priority == wire.Urgent
	}
	if in.began.Load() == 0 {
		in.began.Store(int64(in.uptime()))
	}
	bytes := in.bytes.Add(cost)
	first, grown := bytes == cost, bytes >= smallGroup && bytes-cost < smallGroup
	if hurry && !in.urgent.Swap(true) || first || grown {
		select {
		case in.wake <- struct{}{}:
		default:
		}
	}
	return in.number
}

func (p *part) tally(number uint64, claim *claim, cost int) {
	out := claim.out
	if out.group != number || len(out.tally.ids)+len(out.tally.kept) >= chain.MaxCommit {
		n := len(p.tallies)
		if p.tallies = slices.Grow(p.tallies, 1)[:n+1]; p.tallies[n] == nil {
			p.tallies[n] = new(tally)
		}
		out.tally, out.group = p.tallies[n], number
		out.tally.out = out
	}
	t := out.tally
	if t.bytes += cost; claim.Priority == wire.Backfill {
		t.kept = append(t.kept, claim.ID)
	} else {
		t.ids, t.hashes = append(t.ids, claim.ID), append(t.hashes, claim.hash)
		p.live += cost
	}
}

// take moves the open group into g if it is due, given when the last was taken.
// Otherwise it says how early it is, or zero if there is none.
func (in *intray) take(g *group, last time.Duration) (taken bool, early time.Duration) {
	bytes := in.bytes.Load()
	if bytes == 0 {
		return false, 0
	}
	now, due := in.uptime(), last+commitEvery
	if bytes < smallGroup {
		due = last + smallEvery
	}
	if now < due && !in.urgent.Load() {
		return false, due - now
	}
	*g = group{records: g.records, tallies: g.tallies[:0]}
	in.turn(g)
	if bytes < smallGroup {
		g.idled = max(0, min(now, due)-max(g.began, last+commitEvery))
	}
	for i := range in.hoppers {
		p := in.hoppers[i].spare
		g.records.Absorb(&p.records)
		g.tallies, g.live = append(g.tallies, p.tallies...), g.live+p.live
		g.sums = sums{g.count + p.count, g.entries + p.entries, g.data + p.data}
		*p = part{records: p.records, tallies: p.tallies[:0]}
	}
	return true, 0
}

// turn opens the next group, and leaves the parts of this one as the spares.
func (in *intray) turn(g *group) {
	for i := range in.hoppers {
		h := &in.hoppers[i]
		h.mu.Lock()
		h.open, h.spare = h.spare, h.open
	}
	g.number, g.began, g.backfill = in.number, time.Duration(in.began.Swap(0)), int(in.backfill.Swap(0))
	in.number++
	in.bytes.Store(0)
	in.urgent.Store(false)
	for i := range in.hoppers {
		in.hoppers[i].mu.Unlock()
	}
}

// release readies the tallies of a group that has been answered for a later one.
func (g *group) release() {
	for _, t := range g.tallies {
		t.out.account.AddQueued(-int64(t.bytes))
		if *t = (tally{ids: t.ids[:0], hashes: t.hashes[:0]}); cap(t.ids) > keptTally {
			*t = tally{}
		}
	}
}
