package repair

import (
	"context"

	"golang.org/x/sync/semaphore"
)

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
