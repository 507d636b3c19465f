package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A throttle bounds the bytes that repair has asked for and not yet got, by what the link can
// carry. It is safe for concurrent use.
//
// Memory alone would allow more than a narrow link brings in ten seconds, and all else that comes
// by that link would queue behind it. Live writes would be late, and so be repaired too, at four
// times the cost. Pings would run out of time, and the round would end with all its fetches.
//
// The pings show that queue. While they are slow the limit falls in proportion, and while they are
// quick it grows. It goes by the fourth slowest peer, so three liars can neither feign a queue
// nor hide one. One fetch may always be under way, so repair never stops.
//
// Pings tell of a queue only once it is there, and what has been asked for cannot be called back. So
// the limit begins low, and grows only while it holds fetches back. Until a queue has made it fall, each
// fetch that ends adds its own bytes. A wide link then doubles it with each round trip, and a narrow one
// adds only what it carries.
type throttle struct {
	mu      sync.Mutex
	limit   float64
	asked   int
	waiting []*throttled
	pings   [disperse.Servers]pingTimes

	hasFallen bool // the limit has, since repair was last idle
	// wasFlooded says that repair has made a queue which can end a round, and the limit has been low ever since.
	wasFlooded bool
}

// A throttled is a fetch that waits for its turn.
type throttled struct {
	bytes    int
	admitted chan struct{}
}

// pingTimes are zero where there is no such ping.
type pingTimes struct {
	lastTook  time.Duration
	openSince time.Time
	quickest  time.Duration // of those that began while nothing was asked for, which is the peer's distance
}

func newThrottle() *throttle { return &throttle{limit: leastAsked} }

// enter waits until so many more bytes may be asked for. Unless it fails, leave must follow.
func (t *throttle) enter(ctx context.Context, bytes int) error {
	fetch := &throttled{bytes: bytes, admitted: make(chan struct{})}
	t.mu.Lock()
	t.waiting = append(t.waiting, fetch)
	t.admit()
	t.mu.Unlock()

	select {
	case <-fetch.admitted:
		return nil
	case <-ctx.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	place := slices.Index(t.waiting, fetch)
	if place < 0 {
		return nil // it was admitted meanwhile
	}
	t.waiting = slices.Delete(t.waiting, place, place+1)
	t.admit()
	return ctx.Err()
}

func (t *throttle) leave(bytes int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.asked -= bytes
	if !t.hasFallen && len(t.waiting) > 0 && t.queue() <= longestQueue {
		t.limit = min(t.limit+float64(bytes), mostAsked)
	}
	t.admit()
}

// admit lets in the fetches that fit, in order. The mutex is held.
func (t *throttle) admit() {
	for len(t.waiting) > 0 {
		next := t.waiting[0]
		fits := float64(t.asked+next.bytes) <= t.limit
		if !fits && t.asked > 0 {
			return
		}
		t.waiting = t.waiting[1:]
		t.asked += next.bytes
		close(next.admitted)
	}
}

// timePing is called when a peer is pinged, and what it returns when that ping has ended.
func (t *throttle) timePing(peer int) (end func(err error)) {
	began := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pings[peer].openSince = began
	wasIdle := t.asked == 0
	return func(err error) {
		took := time.Since(began)
		t.mu.Lock()
		defer t.mu.Unlock()
		// A peer that is down may fail at once, which says nothing about the link.
		if err != nil && took < longestQueue {
			took = 0
		}
		quickest := t.pings[peer].quickest
		if err == nil && wasIdle && (quickest == 0 || took < quickest) {
			quickest = took
		}
		t.pings[peer] = pingTimes{lastTook: took, quickest: quickest}
	}
}

// run adjusts the limit until ctx ends.
func (t *throttle) run(ctx context.Context) {
	for sleep(ctx, pingEvery) {
		t.adjust()
	}
}

func (t *throttle) adjust() {
	t.mu.Lock()
	defer t.mu.Unlock()
	queue := t.queue()
	isOfRepairsMaking := t.asked > leastAsked
	switch {
	case t.asked == 0:
		t.hasFallen = false
	case queue <= longestQueue/2 && len(t.waiting) > 0: // pings tell of a queue late, so growth ends early
		t.limit = min(t.limit*throttleGrowth, mostAsked)
	case queue > longestQueue && isOfRepairsMaking:
		inProportion := float64(t.asked) * longestQueue.Seconds() / queue.Seconds()
		t.limit = max(min(t.limit, inProportion), leastAsked)
		t.hasFallen = true
		t.wasFlooded = t.wasFlooded || queue > floodedQueue
	}
	if t.limit > largestAnswer {
		t.wasFlooded = false
	}
	t.admit()
}

// largestFetch returns how large one peer's answer should be at most. Since one fetch may always be under way, a large
// epoch could otherwise end each round on a very narrow link, and begin again in the next.
func (t *throttle) largestFetch() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.wasFlooded {
		return largestAnswer
	}
	return int(t.limit) / disperse.Needed
}

// distanceTo returns the quickest ping of the farthest of some peers. Three liars cannot make that longer than an honest peer's.
func (t *throttle) distanceTo(peers disperse.Set) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	var all [disperse.Servers]time.Duration
	var farthest time.Duration
	for peer, ping := range t.pings {
		all[peer] = ping.quickest
		if peers.Has(peer) {
			farthest = max(farthest, ping.quickest)
		}
	}
	slices.Sort(all[:])
	return min(farthest, all[disperse.Servers-1-disperse.Liars])
}

// queue returns how long the fourth slowest peer takes over a ping, beyond its distance. The mutex is held.
func (t *throttle) queue() time.Duration {
	var times []time.Duration
	for _, ping := range t.pings {
		took := ping.lastTook
		if took > 0 && !ping.openSince.IsZero() {
			took = max(took, time.Since(ping.openSince))
		}
		if took > 0 {
			times = append(times, max(took-min(ping.quickest, farthestPeer), 0))
		}
	}
	if len(times) <= disperse.Liars {
		return 0
	}
	slices.Sort(times)
	return times[len(times)-1-disperse.Liars]
}
