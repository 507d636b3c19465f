package spare

import (
	"context"
	"sync"
	"time"
)

// A Valve lets bytes through evenly, at the rate that was last granted. Those who wait take turns.
// It is safe for concurrent use.
//
// Unlike a token bucket with reservations, it promises no time in advance. So a new rate holds at once for all who wait.
type Valve struct {
	turn    chan struct{} // has an element while somebody has the turn
	changed chan struct{}

	mu     sync.Mutex
	rate   float64 // in bytes a second
	until  time.Time
	saved  float64 // bytes
	lastAt time.Time
}

// NewValve returns a valve that holds nothing back until it is given a grant.
func NewValve() *Valve {
	return &Valve{turn: make(chan struct{}, 1), changed: make(chan struct{}, 1)}
}

// Grant sets the rate for some time. After that only a trickle passes, so a receiver
// whose link is too full for its next grant to be sent is not flooded further.
func (v *Valve) Grant(bytesPerSecond float64, lasts time.Duration) {
	v.mu.Lock()
	v.rate = max(bytesPerSecond, trickle)
	v.until = time.Now().Add(lasts)
	v.mu.Unlock()
	select {
	case v.changed <- struct{}{}:
	default:
	}
}

// TakePiece waits until a small piece of the wanted bytes may pass, and returns its size.
func (v *Valve) TakePiece(ctx context.Context, wanted int) (int, error) {
	v.mu.Lock()
	if !v.isOpen(time.Now()) {
		wanted = min(wanted, max(int(v.rate*pieceTime.Seconds()), leastPiece))
	}
	v.mu.Unlock()
	return wanted, v.Take(ctx, wanted)
}

// Take waits until so many bytes may pass.
func (v *Valve) Take(ctx context.Context, bytes int) error {
	select {
	case v.turn <- struct{}{}:
		defer func() { <-v.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for waitedFor := 0; ; waitedFor = bytes {
		wait := v.tryToTake(bytes, waitedFor)
		if wait == 0 {
			return nil
		}
		select {
		case <-time.After(wait):
		case <-v.changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (v *Valve) isOpen(now time.Time) bool { return now.Sub(v.until) > grantsEndAfter }

// tryToTake returns how long it is until so many bytes have been saved up, or takes them and
// returns zero. It is told for how many somebody has been waiting since the last call.
func (v *Valve) tryToTake(bytes, waitedFor int) time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := time.Now()
	if v.isOpen(now) {
		return 0
	}
	rate := v.rate
	if now.After(v.until) {
		rate = trickle
	}
	most := float64(waitedFor) + max(rate*savedTime.Seconds(), leastSaved)
	v.saved = min(v.saved+rate*now.Sub(v.lastAt).Seconds(), most)
	v.lastAt = now

	lacking := float64(bytes) - v.saved
	if lacking > 0 {
		return time.Duration(lacking/rate*float64(time.Second)) + time.Microsecond
	}
	v.saved -= float64(bytes)
	return 0
}
