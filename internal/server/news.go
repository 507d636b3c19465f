package server

import (
	"context"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A newsWatch knows whether the server may have missed a revocation (R28).
//
// That is so at the start, and after every pause: while the process did not run,
// the operator could not reach it, but a revoked investigator could leave a
// question in its socket. The watch then has the peers asked for their cluster
// files, and key shares wait for that round to end.
type newsWatch struct {
	askPeers func(context.Context)
	wanted   chan struct{} // signals that the newest round has yet to begin

	mu      sync.Mutex
	lastRan time.Time
	newest  *newsRound
}

// A newsRound is one attempt to hear from the peers.
type newsRound struct {
	begun bool // guarded by newsWatch.mu
	ended chan struct{}
}

func newNewsWatch(askPeers func(context.Context)) *newsWatch {
	w := &newsWatch{askPeers: askPeers, wanted: make(chan struct{}, 1), lastRan: time.Now()}
	w.wantRound()
	return w
}

// run begins each round that is wanted, and shows that the process is running.
func (w *newsWatch) run(ctx context.Context) {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	heartbeat := time.NewTicker(newsHeartbeat)
	defer heartbeat.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-heartbeat.C:
			w.currentRound()
		case <-w.wanted:
			round := w.beginRound()
			rounds.Go(func() {
				defer close(round.ended)
				w.askPeers(ctx)
			})
		}
	}
}

// await returns once a round that began after the last pause has ended.
//
// A round that a pause has interrupted does not count: its answers may be old,
// and its time runs out at the moment of waking. But a starved machine seems to
// pause all the time, and any four servers must be able to rebuild (R16). So
// await gives up after a few rounds.
func (w *newsWatch) await(ctx context.Context) error {
	round := w.currentRound()
	for range maxNewsRounds {
		select {
		case <-round.ended:
		case <-ctx.Done():
			return ctx.Err()
		}
		awaited := round
		round = w.currentRound()
		if round == awaited {
			break
		}
	}
	return ctx.Err()
}

// currentRound returns the round that covers the last pause. Whoever runs first
// after a pause notices it here, so a question cannot overtake the heartbeat.
func (w *newsWatch) currentRound() *newsRound {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	if wasPaused(w.lastRan, now) && w.newest.begun {
		w.wantRound()
	}
	w.lastRan = now
	return w.newest
}

// wantRound never blocks, since run has taken the signal of every round that has begun.
func (w *newsWatch) wantRound() {
	w.newest = &newsRound{ended: make(chan struct{})}
	w.wanted <- struct{}{}
}

func (w *newsWatch) beginRound() *newsRound {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.newest.begun = true
	return w.newest
}

// wasPaused reports whether too much time has passed between two heartbeats. The
// monotonic clock stands still while a machine is suspended, and the wall clock
// can be set back, so either is enough.
func wasPaused(lastRan, now time.Time) bool {
	byMonotonicClock := now.Sub(lastRan)
	byWallClock := now.Round(0).Sub(lastRan.Round(0))
	return max(byMonotonicClock, byWallClock) > longestHeartbeat
}

// askPeersForNews adopts the newest cluster file that the peers have. It returns
// when all nine have answered, a moment after six have, or when its time is up.
//
// Six are not always enough, since three may lie and others may have been paused
// together with us. The moment lets the rest of the honest ones in, and is all
// that three silent servers can cost.
func (s *Server) askPeersForNews(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, newsPatience)
	defer cancel()

	answered := make(chan struct{}, disperse.Servers)
	for peer := range disperse.Servers {
		if peer == s.index {
			continue
		}
		asking.Go(func() {
			if s.askPeerForNews(ctx, peer) {
				answered <- struct{}{}
			}
		})
	}

	var stragglersAreLate <-chan time.Time
	for heard := 0; heard < disperse.Servers-1; heard++ {
		if heard == disperse.Quorum-1 {
			stragglersAreLate = time.After(newsStragglers)
		}
		select {
		case <-answered:
		case <-stragglersAreLate:
			return
		case <-ctx.Done():
			return
		}
	}
}

// askPeerForNews tries until the peer answers or ctx ends, and reports which.
// Connecting is all that it takes: a peer's Welcome has its file unless we have the same.
func (s *Server) askPeerForNews(ctx context.Context, peer int) bool {
	for {
		conn, welcome, err := wire.DialFrom(ctx, s.config.Machine, s.Cluster(), peer, s.credentials)
		if err == nil {
			conn.Close()
			shown, err := s.Known().Parse(welcome.Cluster)
			if err == nil {
				s.adopt(shown)
			}
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-time.After(newsRetry):
		}
	}
}
