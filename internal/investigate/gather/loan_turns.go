package gather

import (
	"context"
	"errors"
	"time"
)

// This file keeps jobs whose answers are slow from holding up the others' loans (R26).
//
// A thief can make the fetches of any number of hosts slow. So while others wait, a job's turn with a loan is
// short. One that has overrun it gets all the time that it needs from then on, but such jobs borrow one
// after another. A job thus waits for one of them at most, and each slow host costs the others one short turn in all.

var errTurnIsOver = errors.New("others wait for the loan")

// inTurn runs some work that borrows memory. It runs it again if its turn was cut short.
func (a *account) inTurn(ctx context.Context, work func(isShort bool) (result, error)) (result, error) {
	if a.loan == noLoan && !a.isSlow {
		r, err := work(true)
		if !errors.Is(err, errTurnIsOver) {
			return r, err
		}
		a.isSlow = true
		a.repayIfPossible()
	}
	if a.loan != noLoan {
		return work(false) // it cannot give that back, so it must not wait for those who need it
	}
	select {
	case a.memory.longTurn <- struct{}{}:
		defer func() { <-a.memory.longTurn }()
		return work(false)
	case <-ctx.Done():
		return result{}, context.Cause(ctx)
	}
}

// beginTurn returns the context for one chunk that has a loan.
func (a *account) beginTurn(ctx context.Context, isShort bool) (turn context.Context, end func()) {
	turn, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(shortTurn, func() {
		if isShort && a.memory.awaitingLoans.Load() > 0 {
			cancel(errTurnIsOver)
		}
	})
	return turn, func() {
		timer.Stop()
		cancel(nil)
	}
}
