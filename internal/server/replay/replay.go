// Package replay takes from the relays the shares that this server has missed (R47).
//
// Its invariant is that of repair (R15): it stores only this server's true share of a record that was agreed.
// The server computes each batch's name from the share, its path and its header. So the share belongs to
// the root that the host signed, if the name is the host's. And four servers' receipts for that name show that
// an honest one has stored it (see quorum.CheckVouchers). Nothing that a relay says is believed.
//
// What is replayed gets no vote, no echo and no receipt, and has no bearing on readiness, which stays a
// comparison of streams (R24). So a relay that is dead or lies costs only time, and precedence.go bounds that.
//
//	pull.go         a relay's connection, and the pace of its bytes
//	check.go        which shares of a portion are proven
//	commits.go      the signatures that have passed
//	precedence.go   when repair waits for a replay
package replay

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A Holder is the server that is catching up.
type Holder interface {
	// AwaitCluster returns the cluster file, once the server has those that six peers have just had. A server
	// that has been away could otherwise count the receipts of keys that were retired meanwhile.
	AwaitCluster(context.Context) (*trust.Cluster, error)
	// Holds reports whether the server is known to have a checkpoint with the same hash.
	Holds(*chain.Checkpoint) bool
	// Check is R8 for a checkpoint.
	Check(*chain.Checkpoint) error
	// Store adds proven shares to the store as repair does, and returns how many were new.
	Store([]Proven) (added int, err error)
	// Pay returns when live writes can spare the time for some work (R17).
	Pay(budget.Work)
}

// A Link is the way into the server.
type Link interface {
	// AwaitPiece returns when live writes can spare the link for some of the wanted bytes, and says for how many.
	AwaitPiece(ctx context.Context, wanted int) (int, error)
	// NotePiece is told of bytes that have come.
	NotePiece(bytes int)
}

// Proven is some of this server's shares under one checkpoint, in the order of their indexes.
type Proven struct {
	Checkpoint *chain.Checkpoint
	// IsUnchecked says that the server has had its own copy of that. This one must not be stored, since a hash leaves out the signatures.
	IsUnchecked bool
	Shares      []chain.Share
	SignedAt    int64 // the latest time of their receipts
}

// Date returns when the shares count as received (R33), given the time that a live offer would get.
//
// A late date would make a host that has died since seem alive. An early one takes an honest signer whose clock
// is behind, and could hasten a cut. No honest relay keeps a share for longer than the bound on that.
func (p *Proven) Date(now int64) int64 {
	return min(max(p.SignedAt, now-wire.LongestBacklog.Microseconds()), now)
}

// Config describes a Replayer.
type Config struct {
	Index  int
	Holder Holder
	Link   Link
	Logger *slog.Logger
	// Scale is the part of the usual memory that portions may take. Zero stands for all.
	Scale float64
}

// A Replayer serves the relays that have a backlog for one server. It is safe for concurrent use.
type Replayer struct {
	config     Config
	room       *semaphore.Weighted // bytes of portions
	checking   *semaphore.Weighted // see checkedAtOnce
	commits    commits
	precedence precedence
	unfinished atomic.Int64 // connections whose last portion has left more

	mu     sync.Mutex
	relays map[trust.Key]*relay
}

// A relay is what outlasts its connections, so that it gains nothing by hanging up.
type relay struct {
	turn   chan struct{}      // has an element while one of its connections is served
	hangUp context.CancelFunc // of the newest; guarded by the Replayer's lock

	// These belong to whoever has the turn.
	letDowns  int // see precedence
	restUntil time.Time
}

// New returns a Replayer.
func New(c Config) *Replayer {
	room := int64(allPortions)
	if c.Scale != 0 {
		room = max(int64(c.Scale*allPortions), wire.MaxPortion)
	}
	return &Replayer{config: c, room: semaphore.NewWeighted(room), checking: semaphore.NewWeighted(checkedAtOnce), relays: map[trust.Key]*relay{}}
}

// HasPrecedence reports whether repair and resending should wait, since relays are bringing what they would.
func (r *Replayer) HasPrecedence() bool { return r.precedence.holds(time.Now()) }

// Serve takes a relay's backlog until the connection ends.
func (r *Replayer) Serve(ctx context.Context, key trust.Key, conn *wire.Conn, meter wire.Meter) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	from := r.replace(key, hangUp)
	select {
	case from.turn <- struct{}{}:
		defer func() { <-from.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	p := &puller{replayer: r, relay: from, conn: conn, checker: checker{replayer: r, meter: meter}}
	return p.run(ctx)
}

// replace ends a relay's earlier connection, which may be what a broken network has left behind.
func (r *Replayer) replace(key trust.Key, hangUp context.CancelFunc) *relay {
	r.mu.Lock()
	defer r.mu.Unlock()
	from := r.relays[key]
	if from == nil {
		from = &relay{turn: make(chan struct{}, 1), hangUp: func() {}}
		r.relays[key] = from
	}
	from.hangUp()
	from.hangUp = hangUp
	return from
}
