package spare

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/flow"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A peer is another server, as a source.
type peer struct {
	received atomic.Int64               // bytes of its answers, since the last look
	grant    atomic.Pointer[wire.Allow] // the latest
	pingNow  chan struct{}
	isUp     chan struct{} // takes the place of that after a failure

	mu     sync.Mutex
	timing timing
}

// A timing is what the pings have shown of the way from a peer. The zero timing has seen none.
type timing struct {
	isKnown   bool
	wayBack   flow.Stopwatch
	bothWays  flow.Stopwatch
	queued    [2]time.Duration // by the last two answers
	distance  time.Duration    // a round trip that meets no queue
	openSince time.Duration    // zero unless a ping is under way
}

// note takes the times of a ping: two by our clock, and the one between them by the peer's.
func (t *timing) note(askedAt, sentAt, readAt time.Duration) {
	roundTrip := readAt - askedAt
	queued := t.wayBack.Queued(sentAt, readAt)
	if queued > roundTrip { // the peer has started again, with another clock
		t.wayBack = flow.Stopwatch{}
		queued = t.wayBack.Queued(sentAt, readAt)
	}
	t.queued = [2]time.Duration{queued, t.queued[0]}
	t.distance = min(roundTrip-t.bothWays.Queued(askedAt, readAt), farthestPeer)
	t.openSince = 0
	t.isKnown = true
}

// queue returns how long the peer's messages wait. One slow answer shows no queue, since live
// writes come in bunches. One that is long overdue does, since it may be standing in it.
func (t *timing) queue(now time.Duration) time.Duration {
	queue := min(t.queued[0], t.queued[1])
	if t.openSince > 0 {
		queue = max(queue, now-t.openSince-t.distance-busyLookEvery)
	}
	return queue
}

func (p *peer) update(change func(*timing)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change(&p.timing)
}

func (p *peer) lastTiming() timing {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.timing
}

// NoteUp is told whenever a peer has answered. One that has just started has to be timed
// before it is asked for much, or the queue that this makes would be taken for its distance.
func (l *Link) NoteUp(peer int) {
	select {
	case l.peers[peer].isUp <- struct{}{}:
	default:
	}
}

// keepPinging gives a peer its grants, and times its answers, until ctx ends.
func (l *Link) keepPinging(ctx context.Context, index int) {
	p := &l.peers[index]
	for ctx.Err() == nil {
		err := l.ping(ctx, index)
		pingNow := p.pingNow
		if err != nil {
			pingNow = p.isUp
		}
		select {
		case <-ctx.Done():
		case <-pingNow:
		case <-time.After(idlePingEvery):
		}
	}
}

func (l *Link) ping(ctx context.Context, index int) error {
	ctx, cancel := context.WithTimeout(ctx, pingPatience)
	defer cancel()
	p := &l.peers[index]
	askedAt := l.uptime()
	p.update(func(t *timing) { t.openSince = askedAt })
	allowed := wire.Allowed{SentAt: askedAt}
	if err := l.client.AskOne(ctx, index, p.grant.Load(), &allowed); err != nil {
		p.update(func(t *timing) { t.isKnown = false })
		return err
	}
	readAt := l.uptime()
	p.update(func(t *timing) { t.note(askedAt, allowed.SentAt, readAt) })
	return nil
}
