package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
)

// A window bounds the room that the fetches of one visit have or wait for together. It is safe
// for concurrent use.
//
// The room of all visits is given out in the order of asking. A thief's page has 64 epochs that each
// claim the largest, and a liar who answers late makes them keep it. Without a window, every other
// stream would wait behind all 64 (R26).
//
// The oldest fetch never waits here, so a visit always gets on. Once a fetch has failed, the later
// ones do not wait either: they are put off to the next page. A stream has been tried when its first
// bad epoch has failed three times (R24), and that must not take three tries at all that follow.
type window struct {
	mu      sync.Mutex
	limit   int
	taken   int
	running []*place      // oldest first
	changed chan struct{} // closed and replaced when a fetch ends
}

// A place is one fetch's part of a window. It keeps the most room that it has needed until it ends.
type place struct {
	window         *window
	room           int
	followsFailure bool
	isPutOff       bool
}

// errPutOff ends a fetch that is left to a later page.
var errPutOff = errors.New("an earlier epoch of the page has failed")

// newWindow returns the places of so many fetches in one window, oldest first.
func newWindow(limit, fetches int) []*place {
	w := &window{limit: limit, changed: make(chan struct{})}
	for range fetches {
		w.running = append(w.running, &place{window: w})
	}
	return slices.Clone(w.running)
}

// widen waits until the place has so much room.
func (p *place) widen(ctx context.Context, room int) error {
	for {
		changed, err := p.tryToWiden(room)
		if changed == nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// tryToWiden returns a channel if the fetch has to wait for that, and then try again.
func (p *place) tryToWiden(room int) (<-chan struct{}, error) {
	w := p.window
	w.mu.Lock()
	defer w.mu.Unlock()
	more := max(0, room-p.room)
	fits := more == 0 || w.taken+more <= w.limit
	if !fits && p.followsFailure {
		// The page ends here, so the later ones would only do what the next page does again.
		for _, later := range w.running[slices.Index(w.running, p):] {
			later.isPutOff = true
		}
	}
	if p.isPutOff {
		return nil, errPutOff
	}
	if !fits && p != w.running[0] {
		return w.changed, nil
	}
	p.room += more
	w.taken += more
	return nil, nil
}

// leave is called once, when the fetch has ended.
func (p *place) leave(hasFailed bool) {
	w := p.window
	w.mu.Lock()
	defer w.mu.Unlock()
	at := slices.Index(w.running, p)
	w.running = slices.Delete(w.running, at, at+1)
	w.taken -= p.room
	if hasFailed {
		for _, later := range w.running[at:] {
			later.followsFailure = true
		}
	}
	close(w.changed)
	w.changed = make(chan struct{})
}
