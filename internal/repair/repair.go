// Package repair keeps one server level with its peers, moving only ciphertext
// and checkpoints.
//
// At every start it first learns how far each stream has got (learn.go), and
// until it has caught up it checks with the peers before an old position is
// acknowledged (vet.go). It follows each peer's list of changes, from a mark that
// is stored beside the data and so is lost or rolled back with it (follow.go),
// and rebuilds its own share of whatever it lacks from four others (fill.go).
package repair

import (
	"context"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/store"
	"github.com/shardwitness/shardwitness/internal/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Witnesses is how many peers must be heard. With this server they make a
// quorum, so they include an honest holder of everything that was saved.
const Witnesses = disperse.Quorum - 1

const (
	heartbeat = 250 * time.Millisecond
	// A process that has not run for this long was paused, and has missed writes.
	stallAfter = 2 * time.Second
	// A peer that has said nothing for this long no longer vouches for us.
	silentAfter = 5 * time.Second
)

// A Holder is the server that is being repaired.
type Holder interface {
	// Lacks compares a peer's outline with what is held. Unless it must be exact,
	// it compares all spans but the last by position alone.
	Lacks(claim *wire.Listed, exact bool) (Lack, error)
	// Check verifies a checkpoint, and that this server's key share opens.
	Check(*chain.Checkpoint) error
	// Keep makes a checked checkpoint and shares durable, and counts the entries
	// that were new. A received time of zero means now.
	Keep(c *chain.Checkpoint, shares []chain.Share, received int64) (entries uint64, err error)

	// Sync returns once all that Lacks has counted as held is durable.
	Sync() error
	// Worked returns when live writes can spare so much time for comparing.
	Worked(time.Duration)
	// TakeTurn is the same before a fetch. It also waits while emitters are resending.
	TakeTurn()

	Damaged() []store.Damage
	// Forget stops the holder from believing that it has what was damaged.
	Forget(store.Damage) error
	Healed(store.Damage)

	Adopt(*trust.Cluster)
}

// Config describes a Repairer.
type Config struct {
	Index    int
	Client   *wire.Client
	Holder   Holder
	FS       durable.FS
	Progress string // the file that keeps the marks
	Now      func() time.Time
	Logger   *slog.Logger
}

// A Repairer catches up, and stays caught up.
type Repairer struct {
	Config
	peers    disperse.Set
	learned  chan struct{}
	frontier atomic.Pointer[frontier] // nil before it is learned and once caught up
	bids     chan pendingBid
	decoding chan struct{}
	roomy    sync.Mutex // held by the one worker that may fetch an epoch with all its rivals
	entries  atomic.Uint64

	saving    gate.Lock
	snapshots []snapshot

	mu        sync.Mutex
	followers [disperse.Servers]follower
	doubted   time.Time // only passes begun after this count
	assured   time.Time // when it was last level with six peers that were ready themselves
	beat      time.Time
	mending   bool
	untried   map[epochKey][disperse.Servers]*hole
	busy      map[epochKey]bool
	rate      float64
}

type epochKey struct {
	stream chain.Stream
	epoch  uint32
}

// New returns a Repairer in the state Starting.
func New(c Config) *Repairer {
	r := &Repairer{
		Config: c, peers: disperse.Everyone &^ disperse.Set(0).With(c.Index),
		learned: make(chan struct{}), bids: make(chan pendingBid, maxPendingBids),
		decoding: make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/4)),
		doubted:  time.Now(), beat: time.Now(), busy: map[epochKey]bool{}, untried: map[epochKey][disperse.Servers]*hole{},
		mending: len(c.Holder.Damaged()) > 0,
	}
	for i := range r.followers {
		r.followers[i].retries = map[*hole]bool{}
	}
	r.loadMarks()
	return r
}

// Run works until ctx ends.
func (r *Repairer) Run(ctx context.Context) {
	defer r.Client.Close()
	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() { r.watch(ctx) })
	if !r.learn(ctx) {
		return
	}
	for range vetters {
		all.Go(func() { r.vetAll(ctx) })
	}
	for peer := range r.peers.All() {
		all.Go(func() { r.follow(ctx, peer) })
		all.Go(func() { r.retry(ctx, &r.followers[peer]) })
	}
	all.Go(func() { r.mend(ctx) })
}

// Adopt switches to a newer cluster file.
func (r *Repairer) Adopt(c *trust.Cluster) { r.Client.Adopt(c) }

// State says how far the server has caught up.
func (r *Repairer) State() chain.State { return r.Status().State }

// Status fills in the parts of a status that are about catching up. Three liars
// can neither hold the state back nor inflate the figures.
func (r *Repairer) Status() wire.Status {
	select {
	case <-r.learned:
	default:
		return wire.Status{State: chain.Starting}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noticeStall()
	var level, ready int
	var behind, unrepaired []uint64
	for peer := range r.peers.All() {
		f := &r.followers[peer]
		owed, listed := f.owed()
		if f.level.After(r.doubted) && f.holes == 0 && owed == 0 && time.Since(f.heard) < silentAfter {
			if level++; f.state == chain.Ready {
				ready++
			}
		}
		behind, unrepaired = append(behind, f.behind), append(unrepaired, listed)
	}
	if ready >= Witnesses {
		r.assured = time.Now()
	}
	s := wire.Status{State: chain.CatchingUp, BehindEntries: believed(behind), Unrepaired: believed(unrepaired), RepairRate: uint64(r.rate)}
	if level >= Witnesses && !r.mending {
		s.State = chain.Ready
	}
	return s
}

// believed returns the highest figure that an honest peer reaches.
func believed(figures []uint64) uint64 {
	slices.Sort(figures)
	return figures[len(figures)-disperse.Needed]
}

// noticeStall is called by whoever runs first after a pause, so that a server
// never says "ready" on what it knew before.
func (r *Repairer) noticeStall() {
	now := time.Now()
	if now.Sub(r.beat) > stallAfter || now.Round(0).Sub(r.beat.Round(0)) > stallAfter {
		r.doubted = now // the wall clock also sees a suspended machine
	}
	r.beat = now
}

// watch logs changes of state, measures the rate and saves the marks.
func (r *Repairer) watch(ctx context.Context) {
	state, entries, saved, unready := chain.Starting, uint64(0), time.Now(), time.Now()
	for sleep(ctx, heartbeat) {
		status := r.Status()
		if status.State != state {
			state = status.State
			r.Logger.Info("state changed", "state", state.String(), "behind_entries", status.BehindEntries)
		}
		if state != chain.Ready || status.Unrepaired > 0 {
			unready = time.Now()
		} else if time.Since(unready) > silentAfter {
			r.frontier.Store(nil) // all that was saved with this server's help is back
		}
		now := r.entries.Load()
		r.mu.Lock()
		r.noticeStall()
		r.rate += (float64(now-entries)/heartbeat.Seconds() - r.rate) / 8
		r.mu.Unlock()
		entries = now
		r.Holder.Adopt(r.Client.Cluster())
		if time.Since(saved) > saveEvery {
			r.saveMarks()
			saved = time.Now()
		}
	}
}

// sleep reports whether ctx is still alive after d.
func sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-ctx.Done():
		return false
	case <-timer.C:
		return true
	}
}
