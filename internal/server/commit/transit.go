package commit

import (
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file measures how long offers queue before this server has read them: in the relays'
// sockets, on the link, and in its own sockets. Quick commits and idle processors say nothing
// of that queue. It sets the linger, and holds back repair and resending for a while (see backlog).
//
// A relay writes its own clock into each frame. A flow.Stopwatch turns that into the time in the queue.

// A transit has each relay's latest time in the queue. It is safe for concurrent use.
type transit struct {
	mu      sync.Mutex
	latest  map[trust.Key]timing
	usual   time.Duration
	usualAt time.Duration // the uptime at which that was worked out
}

type timing struct {
	queued time.Duration
	at     time.Duration // uptime
}

func (t *transit) note(relay trust.Key, queued, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.latest == nil {
		t.latest = map[trust.Key]timing{}
	}
	t.latest[relay] = timing{queued: queued, at: now}
}

// usualWait returns the median over the relays that are sending.
//
// A queue in front of this server delays them all. One relay's own trouble, or its lie, moves
// nothing. If most relays lie they can lengthen the linger, and can slow repair a little.
// Rebuilds do not go by this at all.
func (t *transit) usualWait(now time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now-t.usualAt < transitEvery {
		return t.usual
	}
	var waits []time.Duration
	for relay, last := range t.latest {
		if now-last.at > timingLasts {
			delete(t.latest, relay)
			continue
		}
		waits = append(waits, last.queued)
	}
	t.usual = 0
	t.usualAt = now
	if len(waits) > 0 {
		slices.Sort(waits)
		t.usual = waits[(len(waits)-1)/2]
	}
	return t.usual
}

// NoteTransit takes the size of a relay's frame, and the time for which it has queued before it was read.
func (c *Committer) NoteTransit(relay trust.Key, bytes int, queued time.Duration) {
	now := c.config.Uptime()
	c.transit.note(relay, queued, now)
	c.link.flow.note(bytes, queued, now)
}

// TransitWait returns how long offers now usually queue before this server has read them.
func (c *Committer) TransitWait() time.Duration { return c.transit.usualWait(c.config.Uptime()) }
