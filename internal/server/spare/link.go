// Package spare keeps repair and resending to the part of a server's link that live writes leave free (R17).
//
// Nobody sends a server such bytes faster than it has granted. A [Link] is the receiver's side. It pings each
// peer with its grant, and sees from the answers whether messages queue on their way in. Package flow turns
// that into new grants. A [Valve] is the sender's side. A host sends more only once it is answered, so
// the receiver has the valve for all resending itself.
//
// The queue is the fourth shortest of those that the peers' answers have met. So three liars can neither
// hide one nor feign one. The relays' word adds to that only for a while.
package spare

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/flow"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A Link is the way into one server. It is safe for concurrent use.
type Link struct {
	index  int
	client *wire.Client
	began  time.Time

	// peers has the sources. The server's own place stands for all that hosts resend and relays replay.
	peers   [disperse.Servers]peer
	resends *Valve
	live    atomic.Int64 // bytes, since the last look
	backlog atomic.Int64
	state   atomic.Pointer[State]
}

// A State is what the last look at a link has found.
type State struct {
	Queue      time.Duration
	RoundTrip  time.Duration // to a distant peer
	Granted    float64       // in bytes a second, to all sources together
	HasBacklog bool          // of live offers

	canMakeRoom bool
}

// Window returns how many bytes it is worth having asked for at a time.
func (s State) Window() int {
	return int(s.Granted * (askedAhead + 2*s.RoundTrip).Seconds())
}

// New returns the link of server number index, which has yet to be run. Nobody else may use
// the client, or a ping would often have to wait for a handshake.
func New(index int, client *wire.Client) *Link {
	l := &Link{index: index, client: client, began: time.Now(), resends: NewValve()}
	for i := range l.peers {
		l.peers[i].pingNow = make(chan struct{}, 1)
		l.peers[i].isUp = make(chan struct{}, 1)
	}
	l.state.Store(new(State))
	return l
}

// uptime is never zero.
func (l *Link) uptime() time.Duration { return time.Since(l.began) + 1 }

// Adopt switches to a newer cluster file.
func (l *Link) Adopt(c *trust.Cluster) { l.client.Adopt(c) }

// State returns what the last look has found.
func (l *Link) State() State { return *l.state.Load() }

// NoteLive is told of the bytes of live writes, and of how long they queue if that is long.
func (l *Link) NoteLive(bytes int, backlog time.Duration) {
	l.live.Add(int64(bytes))
	l.backlog.Store(int64(backlog))
}

// CanMakeRoom reports whether the sources have much of the link, and will give way if there is a queue.
func (l *Link) CanMakeRoom() bool { return l.state.Load().canMakeRoom }

// Counting returns a context under which the answer to a question counts as the use of a peer's grant.
// The server counts for itself, since a liar's word could make it take a link for wider than it is.
func (l *Link) Counting(ctx context.Context, peer int) context.Context {
	return wire.CountReceived(ctx, &l.peers[peer].received)
}

// AwaitResent returns when a carrier may be told that so many resent bytes are kept, which came at some time.
func (l *Link) AwaitResent(bytes int, cameAt time.Time) {
	ctx, cancel := context.WithDeadline(context.Background(), cameAt.Add(longestKeptBack))
	defer cancel()
	for ; bytes > 0 && ctx.Err() == nil; bytes -= resentTurn {
		turn := min(bytes, resentTurn)
		if l.resends.Take(ctx, turn) == nil {
			l.peers[l.index].received.Add(int64(turn))
		}
	}
}

// OutlastBacklog waits while there is one, since the server may be the seventh that every save waits for.
func (l *Link) OutlastBacklog(ctx context.Context) error {
	for l.State().HasBacklog {
		select {
		case <-time.After(idleLookEvery):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// AwaitPiece returns when a relay may be asked for some of the wanted bytes of a replay, and says for how many.
func (l *Link) AwaitPiece(ctx context.Context, wanted int) (int, error) {
	if err := l.OutlastBacklog(ctx); err != nil {
		return 0, err
	}
	return l.resends.TakePiece(ctx, wanted)
}

// NotePiece is told of such bytes when they have come.
func (l *Link) NotePiece(bytes int) { l.peers[l.index].received.Add(int64(bytes)) }

// Run grants until ctx ends.
func (l *Link) Run(ctx context.Context) {
	defer l.client.Close()
	var pingers sync.WaitGroup
	defer pingers.Wait()
	defer l.resends.Grant(wire.MaxAllowedRate, longestKeptBack) // so that nobody waits for a server that has stopped

	w := &watcher{link: l, busyAt: -busyLasts, liveAt: -liveLull}
	rest := w.look(0)
	for index := range disperse.Everyone.Without(l.index).All() {
		pingers.Go(func() { l.keepPinging(ctx, index) })
	}
	for {
		dueAt := l.uptime() + rest
		select {
		case <-ctx.Done():
			return
		case <-time.After(rest):
		}
		rest = w.look(l.uptime() - dueAt)
	}
}

// A watcher is the state of Run.
type watcher struct {
	link   *Link
	inflow flow.Inflow
	lastAt time.Duration
	busyAt time.Duration // when a source last used much of its grant
	liveAt time.Duration

	queueShowsUntil time.Duration

	live     float64                   // in bytes a second
	used     [disperse.Servers]float64 // likewise
	lateness [16]time.Duration         // of the last looks
}

// look renews the grants, and returns the time until the next look. It is told how late it is itself.
func (w *watcher) look(lateness time.Duration) (rest time.Duration) {
	l := w.link
	now := l.uptime()
	w.takeCounts(now)
	copy(w.lateness[1:], w.lateness[:])
	w.lateness[0] = lateness

	look, roundTrip := w.survey(now)
	if look.Queue > look.Tolerated() {
		w.queueShowsUntil = now + busyLasts
	}
	grants := w.inflow.Grant(look, now)
	l.state.Store(&State{Queue: look.Queue, RoundTrip: roundTrip, Granted: w.inflow.Total(), HasBacklog: w.backlog() > 0, canMakeRoom: w.inflow.CanMakeRoom(&look, now)})
	for i, grant := range grants {
		if 4*w.used[i] >= grant {
			w.busyAt = now
		}
	}

	isBusy := now-w.busyAt < busyLasts
	rest, lasts := idleLookEvery, idlePingEvery+roundTrip+grantSlack
	if isBusy {
		rest, lasts = w.busyRest(), roundTrip+w.busyRest()+look.Tolerated()+grantSlack
	}
	l.resends.Grant(grants[l.index], idlePingEvery)
	for i, grant := range grants {
		p := &l.peers[i]
		p.grant.Store(&wire.Allow{BytesPerSecond: uint64(min(grant, wire.MaxAllowedRate)), For: lasts})
		if isBusy && len(p.pingNow) == 0 {
			p.pingNow <- struct{}{}
		}
	}
	return rest
}

// busyRest returns the time between two looks while the grants are used. It has
// to be short only for a heavy load, or while the grants grow quickly. Pings would add to a narrow link's queue.
func (w *watcher) busyRest() time.Duration {
	if w.live < flow.HeavyLoad && (w.inflow.HasMetQueue() || w.lastAt < w.queueShowsUntil) {
		return idleLookEvery
	}
	return busyLookEvery
}

// takeCounts brings the rates up to date.
func (w *watcher) takeCounts(now time.Duration) {
	passed := max(now-w.lastAt, time.Millisecond)
	w.lastAt = now
	blend := func(rate float64, bytes int64, memory time.Duration) float64 {
		past := math.Exp(-passed.Seconds() / memory.Seconds())
		return past*rate + (1-past)*float64(bytes)/passed.Seconds()
	}
	for i := range w.used {
		w.used[i] = blend(w.used[i], w.link.peers[i].received.Swap(0), usedMemory)
	}
	liveBytes := w.link.live.Swap(0)
	w.live = blend(w.live, liveBytes, liveMemory)
	if liveBytes > 0 {
		w.liveAt = now
	}
	if now-w.liveAt >= liveLull {
		w.live = 0
	}
}

// backlog returns how long live offers queue. Those of a light load do so only on a busy machine, which is the pacer's matter.
func (w *watcher) backlog() time.Duration {
	if w.live < flow.HeavyLoad {
		return 0
	}
	return time.Duration(w.link.backlog.Load())
}

// survey sums up what is known of the link.
//
// A server that is short of processors reads every answer late. That is no queue in the
// link, and the budget's pacer sees to it. So the lateness of its own timers is taken off.
func (w *watcher) survey(now time.Duration) (look flow.Look, roundTrip time.Duration) {
	look = flow.Look{Live: w.live, Sources: make([]flow.Source, disperse.Servers)}
	ownDelay := slices.Max(w.lateness[:])
	var queues, distances []time.Duration
	for i := range look.Sources {
		source := &look.Sources[i]
		source.Used = w.used[i]
		timing := w.link.peers[i].lastTiming()
		if timing.isKnown {
			source.Queue = max(timing.queue(now)-ownDelay, 0)
			queues = append(queues, source.Queue)
			distances = append(distances, timing.distance)
		}
	}
	if len(queues) > disperse.Liars {
		slices.Sort(queues)
		slices.Sort(distances)
		look.Queue = queues[disperse.Liars]
		roundTrip = distances[len(distances)-1-disperse.Liars]
	}
	look.Queue = max(look.Queue, w.backlog())
	look.Lag = roundTrip + 2*max(roundTrip, w.busyRest()) // a queue has to show in two pings
	return look, roundTrip
}
