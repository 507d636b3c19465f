package batching

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A signal wakes one goroutine. Raising it twice is the same as once.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// A broadcast wakes everyone who waits, and is nearly free while no one does.
type broadcast struct{ next atomic.Pointer[chan struct{}] }

// wait returns a channel that the next raise closes. Call it before looking at
// the condition.
func (b *broadcast) wait() <-chan struct{} {
	for {
		if c := b.next.Load(); c != nil {
			return *c
		}
		c := make(chan struct{})
		b.next.CompareAndSwap(nil, &c)
	}
}

func (b *broadcast) raise() {
	c := b.next.Swap(nil)
	if c != nil {
		close(*c)
	}
}

// A queue hands values to one goroutine, in groups. It never blocks: what it
// can hold is bounded by the room that its values have reserved.
type queue[T any] struct {
	mu     sync.Mutex
	values []T
	ready  signal
}

func (q *queue[T]) put(v T) {
	q.mu.Lock()
	q.values = append(q.values, v)
	q.mu.Unlock()
	q.ready.raise()
}

// wait reports whether there are values, once there are or ctx has ended.
func (q *queue[T]) wait(ctx context.Context) bool {
	for {
		q.mu.Lock()
		some := len(q.values) > 0
		q.mu.Unlock()
		if some || ctx.Err() != nil {
			return some
		}
		select {
		case <-q.ready:
		case <-ctx.Done():
		}
	}
}

func (q *queue[T]) isEmpty() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.values) == 0
}

func (q *queue[T]) first() (value T, exists bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.values) == 0 {
		return value, false
	}
	return q.values[0], true
}

// take returns all values. It reuses done, which it returned the time before.
func (q *queue[T]) take(done []T) []T {
	clear(done)
	q.mu.Lock()
	defer q.mu.Unlock()
	taken := q.values
	q.values = done[:0]
	return taken
}

// shareOut calls f for each host, on as many goroutines as given and at least the
// caller's own. It returns when all calls have.
func shareOut(hosts []*Host, workers int, f func(*Host)) {
	var taken atomic.Int64
	work := func() {
		for {
			index := int(taken.Add(1)) - 1
			if index >= len(hosts) {
				return
			}
			f(hosts[index])
		}
	}
	var others sync.WaitGroup
	for range min(workers, len(hosts)) - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// rarely spaces out a warning about a state that can last or keep coming back.
type rarely struct{ last time.Time }

// due reports whether to give the warning now.
func (r *rarely) due() bool {
	if time.Since(r.last) < time.Minute {
		return false
	}
	r.last = time.Now()
	return true
}
