package repair

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// A gathering bounds the bytes that a maker has asked its peers for, and not yet got. It is safe for concurrent use.
//
// A server that is behind may fill its own link, since seven others can save without it. But makers are those
// seven, and live writes queue behind all that they ask for (R17). So the limit is what the link has been
// seen to bring in gatheringQueue. A slow disk or a busy processor only makes a link seem narrower than
// it is, so the best time counts, until the server has made nothing for a while.
type gathering struct {
	queue waitingLine

	mu      sync.Mutex
	limit   int
	asked   int
	usedAt  time.Time
	tooSlow int // answers in a row that have not raised the least limit
}

func newGathering() *gathering { return &gathering{queue: newWaitingLine()} }

// A gathered is one request's part of the limit.
type gathered struct {
	bytes    int
	together int // with those that were under way before it
}

// enter waits until some of the wanted bytes may be asked for. Unless it fails, leave must follow.
func (g *gathering) enter(ctx context.Context, wanted int) (part gathered, err error) {
	err = g.queue.await(ctx, func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		if time.Since(g.usedAt) > gatheringRemembered {
			g.limit = leastGathered
		}
		g.usedAt = time.Now()
		part.bytes = min(wanted, g.limit)
		part.together = g.asked + part.bytes
		if part.together > g.limit {
			return false
		}
		g.asked = part.together
		return true
	})
	return part, err
}

// leave is told how much longer than a ping the answers have taken. It reports false if the link, or the
// peers' disks, have long been too slow even for the least. The taker then does better by itself.
func (g *gathering) leave(part gathered, took time.Duration) (isWorthwhile bool) {
	defer g.queue.wake()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.asked -= part.bytes
	growth := float64(gatheringQueue) / float64(max(took, gatheringQueue/2))
	g.limit = max(g.limit, int(growth*float64(part.together)))
	g.tooSlow++
	if g.limit > leastGathered {
		g.tooSlow = 0
	}
	return g.tooSlow < mostTooSlow
}

// A waitingLine lets goroutines wait for room in the order in which they came.
type waitingLine struct {
	head  *semaphore.Weighted
	woken chan struct{}
}

func newWaitingLine() waitingLine {
	return waitingLine{head: semaphore.NewWeighted(1), woken: make(chan struct{}, 1)}
}

// await returns once the caller is the first, and tryToEnter has reported true.
func (l waitingLine) await(ctx context.Context, tryToEnter func() bool) error {
	if err := l.head.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.head.Release(1)
	for !tryToEnter() {
		select {
		case <-l.woken:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// wake has the first try again.
func (l waitingLine) wake() {
	select {
	case l.woken <- struct{}{}:
	default:
	}
}
