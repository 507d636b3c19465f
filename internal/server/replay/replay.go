// Package replay takes from the relays the shares that this server has missed (R47).
//
// Its invariant is that of repair (R15): it stores only this server's true share of a record that was agreed.
// The server computes each batch's name from the share, its path and its header. So the share belongs to
// the root that the host signed, if the name is the host's. And four servers' receipts for that name show that
// an honest one has stored it (see quorum.CheckVouchers). Nothing that a relay says is believed.
//
// What is replayed gets no vote, no echo and no receipt, and has no bearing on readiness, which stays a
// comparison of streams (R24). Repair and resending never wait for a replay, so a relay
// that is dead, slow or lying costs no more than having none.
//
// After the loss of a site, a replayed share may be one of the last four. So the relay is told that a portion is
// stored only once every share of it is synced here, or has been cut or purged. Otherwise it offers that again.
//
//	pull.go      a relay's connection, and the pace of its bytes
//	check.go     which shares of a portion are proven
//	commits.go   the signatures that have passed
package replay

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A Holder is the server that is catching up.
type Holder interface {
	// AwaitTerms returns what a share has to meet just now, once the server hears enough peers to say.
	AwaitTerms(context.Context) (Terms, error)
	// Holds reports whether the server is known to have a checkpoint with the same hash.
	Holds(*chain.Checkpoint) bool
	// Check is R8 for a checkpoint.
	Check(*chain.Checkpoint) error
	// Lacks reports whether the server could still want a share: it is not on its disk, and is neither cut nor purged.
	Lacks(*chain.Checkpoint, *chain.Share) bool
	// Store adds proven shares to the store as repair does, and returns once they are synced.
	// It says how many were new, and whether it has passed over none that it could still want.
	Store([]Proven) (added int, isAll bool, err error)
	// Pay returns when live writes can spare the time for some work (R17).
	Pay(budget.Work)
}

// Terms are what a replayed share has to meet. A server that has been away may have missed a re-keying or a cut.
type Terms struct {
	Cluster *trust.Cluster
	Signers int // whose keys are current in that file
	// Since is the earliest time that its receipts and its checkpoint may have.
	Since int64
}

// TermsWithSix are those of a server that has six peers' cluster files and orders, and so has missed neither (R16).
func TermsWithSix(cluster *trust.Cluster) Terms {
	return Terms{Cluster: cluster, Signers: disperse.Needed, Since: math.MinInt64}
}

// TermsWithFive are those of a server that has only five peers' files, as after the loss of a site of four.
//
// Package quorum says why seven receipts then do. It can obey no cut until it hears six. But a cut takes only what is
// a retention old (R33), so it stores what is far younger, by an honest signer's clock and by the host's.
func TermsWithFive(cluster *trust.Cluster, now int64) Terms {
	return Terms{Cluster: cluster, Signers: disperse.Quorum, Since: now - cluster.Retention().Microseconds()/2}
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
	SignedAt    int64 // the latest of their times: see quorum.Vouched
}

// Date returns when the shares count as received (R33), given the time that a live offer would get.
//
// A late date would make a host that has died since seem alive. An early one takes an honest signer whose clock is
// behind, and could hasten a cut. So one that is long ago is believed only as far as the host's own time bears it out.
func (p *Proven) Date(now int64) int64 {
	earliest := min(p.Checkpoint.Time, now-believedAge.Microseconds())
	return min(max(p.SignedAt, earliest), now)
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
	config   Config
	room     *semaphore.Weighted // bytes of portions
	checking *semaphore.Weighted // see checkedAtOnce
	commits  commits

	mu     sync.Mutex
	relays map[trust.Key]*relay
}

// A relay is what outlasts its connections, so that it gains nothing by hanging up.
type relay struct {
	turn   chan struct{}      // has an element while one of its connections is served
	hangUp context.CancelFunc // of the newest; guarded by the Replayer's lock

	restUntil time.Time // belongs to whoever has the turn
}

// New returns a Replayer.
func New(c Config) *Replayer {
	room := int64(allPortions)
	if c.Scale != 0 {
		room = max(int64(c.Scale*allPortions), wire.MaxPortion)
	}
	return &Replayer{config: c, room: semaphore.NewWeighted(room), checking: semaphore.NewWeighted(checkedAtOnce), relays: map[trust.Key]*relay{}}
}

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
