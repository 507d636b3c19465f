package flow

import "time"

// forgetOneIn lets the quickest frame count as slower by this part of the time that has
// passed. It is the most that a clock is slewed.
const forgetOneIn = 2000

// A Stopwatch times the frames of one connection. The zero Stopwatch has seen none.
//
// Two clocks differ by an unknown amount, and the way takes an unknown time. But both are the same for
// every frame that meets no queue. So whatever a frame takes longer than the quickest before it, it has spent in a queue.
type Stopwatch struct {
	hasTimed bool
	quickest time.Duration // the least by which our clock was ahead of a frame's
	lastRead time.Duration
}

// Queued returns how long a frame has queued, from when it was sent by the sender's clock and
// read by ours.
func (s *Stopwatch) Queued(sent, read time.Duration) time.Duration {
	ahead := read - sent
	// The clocks run at slightly different rates, and a route can become longer for good.
	// So the quickest frame is slowly forgotten.
	s.quickest += (read - s.lastRead) / forgetOneIn
	s.lastRead = read
	if !s.hasTimed || ahead < s.quickest {
		s.quickest = ahead
		s.hasTimed = true
	}
	return ahead - s.quickest
}
