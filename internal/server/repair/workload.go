package repair

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// A workload counts the goroutines of visits that can go on without an answer from a peer.
// They are running, or waiting for a processor, the disk or their turn after live writes.
//
// While there are many, more parts are on their way, and the server loses little by holding a
// question back for them. So a slow server fills its questions as well as a fast one does.
type workload struct {
	goroutines atomic.Int64
}

func (w *workload) start() { w.goroutines.Add(1) }
func (w *workload) stop()  { w.goroutines.Add(-1) }

func (w *workload) isBusy() bool { return w.goroutines.Load() >= busyGoroutines }

// reserve takes some of a memory. To wait for that is not work, since those who have it may
// be waiting for the very question that would be held back.
func (w *workload) reserve(ctx context.Context, from *semaphore.Weighted, amount int) error {
	w.stop()
	defer w.start()
	return from.Acquire(ctx, int64(amount))
}

// widen waits for the visit's other fetches, which is not work either.
func (w *workload) widen(ctx context.Context, p *place, room int) error {
	w.stop()
	defer w.start()
	return p.widen(ctx, room)
}

// awaitTurn enters a throttle. To wait for that is not work either.
func (w *workload) awaitTurn(ctx context.Context, t *throttle, bytes int) error {
	w.stop()
	defer w.start()
	return t.enter(ctx, bytes)
}
