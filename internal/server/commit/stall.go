package commit

import "time"

// A stall is the part of the queue in front of the server that a pause has left, as when its cores were taken for a moment.
//
// That says nothing of the load. A longer linger would come too late to shorten it, and would add to every wait
// for seconds. An overload makes a queue grow steadily, and a pause makes it leap. So what has leapt does not
// count, for as long as it drains. Only the committer's goroutine uses it.
type stall struct {
	left      time.Duration
	lastQueue time.Duration
	lastAt    time.Duration // uptime
}

// without takes the queue at one commit, and returns the part that no pause explains.
func (s *stall) without(now, queue time.Duration) time.Duration {
	s.left = max(s.left-(now-s.lastAt)/stallDrainsOneIn, 0)
	if leap := queue - s.lastQueue; leap >= leastLeap {
		s.left += leap
	}
	s.left = min(s.left, queue)
	s.lastQueue = queue
	s.lastAt = now
	return queue - s.left
}
