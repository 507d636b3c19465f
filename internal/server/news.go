package server

import (
	"context"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A newsWatch knows whether the server may have missed a revocation (R28).
//
// That is so at the start, and after every pause: while the process did not run,
// the operator could not reach it, but a revoked investigator could leave a
// question in its socket. Key shares then wait for a round in which the peers are
// asked for their cluster files.
//
// After a pause, only such a question begins a round. A server that is short of processor time seems to
// pause every few seconds, and nine handshakes each time would take most of what it and its peers have.
type newsWatch struct {
	askPeers func(context.Context)
	wanted   chan struct{} // signals that the newest round has yet to begin

	mu      sync.Mutex
	lastRan time.Time
	newest  *newsRound
	isStale bool // there has been a pause since the newest round began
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
			w.beat()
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
	w.noteRunning()
	if w.isStale {
		w.isStale = false
		w.wantRound()
	}
	return w.newest
}

func (w *newsWatch) beat() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.noteRunning()
}

// noteRunning is for a caller who holds w.mu.
func (w *newsWatch) noteRunning() {
	now := time.Now()
	if wasPaused(w.lastRan, now) && w.newest.begun {
		w.isStale = true
	}
	w.lastRan = now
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

// A grantNews is what a server has tried, for one grant, while it was out of touch.
type grantNews struct {
	asking    gate.Lock
	goodUntil time.Time // guarded by asking
}

// hearNews is called for each question for key shares. It returns the cluster files that the
// peers have shown, once those are as recent as the server can get them (R28).
//
// Any six peers include one of any four. So a server that has just heard six lacks no revocation
// that four honest servers had then. Any other server may have been cut off, and the question
// may be the first thing to come over a link that is back. So it calls its peers.
//
// If too few answer it goes on, since any four servers must be able to rebuild. The same grant
// then need not wait again for a while: its holder has shown that he reaches this server while
// the peers do not, and calling them more often would keep nothing from him.
func (s *Server) hearNews(to *admittedConn) []*trust.Cluster {
	files, isInTouch := s.repairer.RecentFiles(inTouchFor)
	if isInTouch {
		return files
	}
	news := to.news
	news.asking.Lock()
	defer news.asking.Unlock()
	began := time.Now()
	if began.Before(news.goodUntil) {
		return files
	}
	if s.askPeersForNews(s.ctx, s.askPeerForNews) >= catchup.Witnesses {
		news.goodUntil = began.Add(inTouchFor)
	} else {
		news.goodUntil = time.Now().Add(newsRestAfterFailure)
	}
	return files
}

// askPeersAfterPause is the round of a newsWatch. The peers may be starting too, so it keeps calling.
func (s *Server) askPeersAfterPause(ctx context.Context) {
	s.askPeersForNews(ctx, func(ctx context.Context, peer int) bool {
		for !s.askPeerForNews(ctx, peer) {
			select {
			case <-ctx.Done():
				return false
			case <-time.After(newsRetry):
			}
		}
		return true
	})
}

// askPeersForNews adopts the newest cluster file that the peers have. It returns how many have
// answered, once all nine calls are over, a moment after six have answered, or when its time is up.
//
// Six are not always enough, since three may lie and others may have been paused
// together with us. The moment lets the rest of the honest ones in, and is all
// that three silent servers can cost.
func (s *Server) askPeersForNews(ctx context.Context, ask func(ctx context.Context, peer int) bool) (heard int) {
	ctx, cancel := context.WithTimeout(ctx, newsPatience)
	defer cancel()
	hasAnswered := func(ctx context.Context, peer int) (bool, error) { return ask(ctx, peer), nil }
	for reply := range census.Replies(ctx, disperse.Everyone.Without(s.index), hasAnswered) {
		if !reply.Answer {
			continue
		}
		heard++
		if heard == catchup.Witnesses {
			limit := time.AfterFunc(newsStragglers, cancel)
			defer limit.Stop()
		}
	}
	return heard
}

// askPeerForNews calls a peer once, and reports whether it has answered in time.
// A peer's Welcome has its file unless we have the same.
//
// One that stalls after its Welcome does not count. A round that it has drawn out would
// otherwise pass for a success whose news is already too old, and the next would begin at once.
func (s *Server) askPeerForNews(ctx context.Context, peer int) bool {
	conn, welcome, err := wire.DialFrom(ctx, s.config.Machine, s.Cluster(), peer, s.credentials)
	if err != nil {
		return false
	}
	defer conn.Close()
	shown, err := s.Known().Parse(welcome.Cluster)
	if err == nil {
		s.orders.Adopt(shown)
	}
	s.askSteadyTime(ctx, peer, conn)
	return ctx.Err() == nil
}
