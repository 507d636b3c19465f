package repair

import (
	"sync/atomic"
	"time"
)

// A pulse tells a process that was paused from one that is only short of processor time.
//
// In an overloaded server any one goroutine may wait for seconds. To take that for a pause would begin a
// new comparison with the peers, and add to the overload. But in a pause no goroutine runs at all. So all
// that take offers beat the pulse too, and only a long gap between any two beats counts.
type pulse struct{ last atomic.Pointer[beat] }

type beat struct {
	at     time.Time
	pauses uint64 // before it
}

// beat shows that the process is running, and returns how often it has been paused. Whoever
// runs first after a pause counts it, so no beat can hide one from a later caller.
func (p *pulse) beat() (pauses uint64) {
	for {
		last := p.last.Load()
		next := beat{at: time.Now()}
		switch {
		case last == nil:
		case wasPausedSince(last.at):
			next.pauses = last.pauses + 1
		case next.at.Sub(last.at) < heartbeat:
			return last.pauses // most calls end here, and write nothing
		default:
			next.pauses = last.pauses
		}
		if p.last.CompareAndSwap(last, new(next)) {
			return next.pauses
		}
	}
}
