// Package budget makes every caller of a server or a relay pay for what it uses (R26, R27).
//
// A caller is an address until its handshake is done, and a key afterwards. Each
// has an [Account], and each life of a host has a [Life]. There are three kinds of
// things to run short of, and one rule for each.
//
//   - Connections and memory are held, by a [Connection]. When there are no more, the
//     greediest account loses the connection that has gone longest without progress.
//     Refusing the newcomer instead would let whoever came first keep all others out.
//   - Processor time is spent, before the work is done. An account has a little of its
//     own. For more it waits in a line with the other callers of its class, one turn
//     each, and the line as a whole gets only a small part of the machine.
//   - Disk is written, by a life. It has an allowance, and as the disk fills, the lives
//     that have written most are held back first.
//
// The package knows nothing of the protocol. Its user says who is calling and what
// a request costs.
package budget

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// Why a caller is turned away, or loses a connection. The text is sent to it.
var (
	ErrNoConnections = errors.New("this server has as many callers as its limit on open files allows: " +
		"try again later, and have its operator raise the limit")
	ErrNoMemory = errors.New("this server has no memory left for this caller: " +
		"try again later, and have its operator raise --memory-limit")
	ErrEvicted = errors.New("the server needed this connection's place for another")
)

// A Class is a kind of caller.
type Class uint8

// The classes.
const (
	Stranger Class = iota // it has not yet shown a key of this cluster
	Host
	Investigator
	Peer
	Relay
	Watcher // its grant opens no entries, and its key is always online
)

func (c Class) hasGrant() bool { return c == Investigator || c == Watcher }

// A Key identifies a caller after the handshake.
type Key = [32]byte

// Limits are what the operator lets the whole process use.
type Limits struct {
	OpenFiles int
	Memory    int64
	Cores     int
}

// A Budget is the accounts of one server. All its methods, and those of its
// accounts and connections, may be called at once.
type Budget struct {
	uptime      func() time.Duration
	split       Split
	pacer       *Pacer
	usualCommit usualCommit
	bulk        *semaphore.Weighted // room in the next commit for those who bring much
	spareReads  map[Class]places    // see BeginRead
	grantReads  grantReads

	widenedBulkRoom atomic.Int64 // see widenBulkRoom

	// mu guards who holds what: the pools, the maps, and those fields of accounts
	// and connections that say so.
	mu sync.Mutex
	// Strangers may use whatever the guests and the relays leave free. Those who are still silent are kept
	// apart from those whose handshake has begun, so that neither kind can crowd out the other.
	silent, speaking pool
	guests           pool // hosts and investigators
	relays           pool // a reserve, and whatever the hosts leave free: see roomOfRelays
	peers            pool // a reserve that nobody else can use
	byOrigin         map[origin]*Account
	// byHolder keeps an account when its last connection ends, so that hanging up
	// clears no debt. The authority has signed each key, which bounds their number.
	byHolder map[Holder]*Account
	arrivals uint64 // connections, since the start

	lastComplaint atomic.Int64 // a second of uptime, counted from 1

	// For Stats.
	evicted    atomic.Uint64
	turnedAway atomic.Uint64
	waits      atomic.Uint64
}

// New returns a budget in which nobody has used anything. uptime is a clock that
// never jumps.
func New(limits Limits, uptime func() time.Duration) *Budget {
	return &Budget{
		uptime: uptime,
		split:  Divide(limits),
		pacer:  newPacer(limits.Cores, uptime),
		bulk:   semaphore.NewWeighted(bulkRoom),
		spareReads: map[Class]places{
			Investigator: make(places, limits.Memory/memoryPerSpareRead),
			Watcher:      make(places, limits.Memory/memoryPerWatchersSpareRead),
		},
		grantReads: grantReads{limit: int(limits.Memory / memoryPerGrantRead)},
		silent:     newPool(),
		speaking:   newPool(),
		guests:     newPool(),
		relays:     newPool(),
		peers:      newPool(),
		byOrigin:   map[origin]*Account{},
		byHolder:   map[Holder]*Account{},
	}
}

// Pacer returns the pacer, for work that the server does for itself.
func (b *Budget) Pacer() *Pacer { return b.pacer }

// Observe takes a commit's live bytes, how long its offers waited for the disk, how long the relays
// say that they queued before that if it is to be heeded, and the cores that are to spare.
func (b *Budget) Observe(now time.Duration, live int, forDisk, backlog time.Duration, spare float64) {
	b.widenBulkRoom(live)
	b.pacer.observe(now, live, b.usualCommit.judge(now, forDisk), spare, backlog > 0)
}

// Stats are a budget's figures, for metrics.
type Stats struct {
	Strangers  int64  // connections
	Admitted   int64  // likewise
	Memory     int64  // bytes that all connections hold
	Evicted    uint64 // connections, since the start
	TurnedAway uint64 // likewise
	Waits      uint64 // requests whose caller had no processor time left
}

// Stats returns the present figures.
func (b *Budget) Stats() Stats {
	b.mu.Lock()
	defer b.mu.Unlock()
	return Stats{
		Strangers:  b.heldByStrangers(connections),
		Admitted:   b.guests.held[connections] + b.relays.held[connections] + b.peers.held[connections],
		Memory:     b.heldByStrangers(memory) + b.guests.held[memory] + b.relays.held[memory] + b.peers.held[memory],
		Evicted:    b.evicted.Load(),
		TurnedAway: b.turnedAway.Load(),
		Waits:      b.waits.Load(),
	}
}

// sleep returns early only if ctx ends. A short wait is skipped, since a timer
// would overshoot it. The line remembers it, so the next caller makes up for it.
func sleep(ctx context.Context, wait time.Duration) error {
	if wait <= shortestWait {
		return context.Cause(ctx)
	}
	timer := time.NewTimer(wait)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// A bucket counts what has been used of something that comes back at a steady
// rate. The zero bucket has nothing used.
type bucket struct {
	used float64
	at   time.Duration
}

// drain gives back what has come due since the last call.
func (b *bucket) drain(now time.Duration, perSecond float64) {
	if now > b.at {
		b.used = max(0, b.used-perSecond*(now-b.at).Seconds())
		b.at = now
	}
}
