package gather

import (
	"context"
	"time"
)

// An entrance lets jobs begin in groups, so that their first questions are full.
//
// It stays shut while a whole group stands in line for memory. A job that has begun has
// goroutines and statements, and thousands of those would keep the garbage collector busy for nothing.
type entrance struct {
	inLine func() int // how many jobs are waiting for memory

	turn     chan struct{} // holds a token while a job is the next to enter, and guards the rest
	tickets  int           // that are left of this group
	lookedAt time.Time
}

func newEntrance(inLine func() int) *entrance {
	return &entrance{inLine: inLine, turn: make(chan struct{}, 1), tickets: jobsInGroup, lookedAt: time.Now()}
}

// enter waits until a job may begin.
func (e *entrance) enter(ctx context.Context) error {
	select {
	case e.turn <- struct{}{}:
		defer func() { <-e.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for e.tickets == 0 {
		// The last group needs time to reach the line. But if nobody stands there, cores may be idle.
		gap := groupEvery
		if e.inLine() == 0 {
			gap = hurriedGroupEvery
		}
		if timeLeft := gap - time.Since(e.lookedAt); timeLeft > 0 {
			if err := sleep(ctx, timeLeft); err != nil {
				return err
			}
		}
		e.lookedAt = time.Now()
		if e.inLine() < jobsInGroup {
			e.tickets = jobsInGroup
		}
	}
	e.tickets--
	return nil
}
