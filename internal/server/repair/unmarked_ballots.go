package repair

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A ballot is what the peers have said of one bid. It no longer changes once it is closed.
type ballot struct {
	pending  *pendingBid
	turn     *turn
	deadline time.Time

	free, objecting disperse.Set
	isClosed        bool
}

// A turn is the bids of one stream that were opened together.
type turn struct {
	bids      []pendingBid
	undecided atomic.Int32
}

// newBallots returns the ballots for those of a turn's bids that need one.
func newBallots(bids []pendingBid, needed []*pendingBid, deadline time.Time) (ballots []*ballot) {
	t := &turn{bids: bids}
	t.undecided.Store(int32(len(needed)))
	for _, pending := range needed {
		ballots = append(ballots, &ballot{pending: pending, turn: t, deadline: deadline})
	}
	return ballots
}

// hasPassed reports whether six peers hold no rival. A saved rival has four honest holders, and
// only three peers are left. Whatever those three say is of no account, so liars have no veto.
func (b *ballot) hasPassed() bool { return b.free.Len() >= catchup.Witnesses }

// isRefuted reports whether so many peers object that the bid can no longer pass. One of them is honest.
func (b *ballot) isRefuted() bool { return b.objecting.Len() > disperse.Liars }

// A ballotBox has the ballots that are open, oldest first. Each is closed once, by itself, and is
// returned by the call that has closed it.
type ballotBox struct {
	mu   sync.Mutex
	open []*ballot
	wake [disperse.Servers]chan struct{}
}

func newBallotBox() *ballotBox {
	box := new(ballotBox)
	for peer := range box.wake {
		box.wake[peer] = make(chan struct{}, 1)
	}
	return box
}

func (box *ballotBox) add(ballots []*ballot) {
	box.mu.Lock()
	defer box.mu.Unlock()
	box.open = append(box.open, ballots...)
	for _, wake := range box.wake {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
}

// awaitUnanswered waits for open ballots that a peer has not answered, and returns as many as
// one question may have. It returns nil once ctx has ended.
func (box *ballotBox) awaitUnanswered(ctx context.Context, peer int) []*ballot {
	for ctx.Err() == nil {
		unanswered := box.unanswered(peer)
		if len(unanswered) > 0 {
			return unanswered
		}
		select {
		case <-ctx.Done():
		case <-box.wake[peer]:
		}
	}
	return nil
}

func (box *ballotBox) unanswered(peer int) (ballots []*ballot) {
	box.mu.Lock()
	defer box.mu.Unlock()
	for _, b := range box.open {
		if len(ballots) == wire.MaxBids {
			break
		}
		answered := b.free | b.objecting
		if !answered.Has(peer) {
			ballots = append(ballots, b)
		}
	}
	return ballots
}

// count takes a peer's whole answer, and closes the ballots that it decides.
func (box *ballotBox) count(peer int, asked []*ballot, objections []bool) (closed []*ballot) {
	box.mu.Lock()
	defer box.mu.Unlock()
	for i, b := range asked {
		if b.isClosed {
			continue
		}
		if objections[i] {
			b.objecting = b.objecting.With(peer)
		} else {
			b.free = b.free.With(peer)
		}
	}
	return box.closeIf(func(b *ballot) bool { return b.hasPassed() || b.isRefuted() })
}

func (box *ballotBox) closeOverdue(now time.Time) (closed []*ballot) {
	box.mu.Lock()
	defer box.mu.Unlock()
	return box.closeIf(func(b *ballot) bool { return now.After(b.deadline) })
}

// closeIf expects the lock to be held.
func (box *ballotBox) closeIf(isOver func(*ballot) bool) (closed []*ballot) {
	for _, b := range box.open {
		if isOver(b) {
			b.isClosed = true
			closed = append(closed, b)
		}
	}
	box.open = slices.DeleteFunc(box.open, func(b *ballot) bool { return b.isClosed })
	return closed
}
