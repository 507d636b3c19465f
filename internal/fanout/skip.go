package fanout

import "time"

// A server that is too slow for all offers misses those that seven others save first. Left to chance, it would
// miss every other batch of every host, and each hole costs it far more than a batch does.
//
// So a stream that is skipped again and again sits out at that server: its offers are held back for long enough
// that the others save them. The server then gets some hosts whole, and has a few long holes in the rest.
// A stream sits out only where it was saved without the server, and returns with the first offer that needs it.

// skipping is what a track remembers of that.
type skipping struct {
	lastAt      time.Time // of the last skip
	hasResumed  bool      // something has been sent since
	sitOutFor   time.Duration
	sitOutUntil time.Time
}

// skipped notes that batches were saved before they were sent. Each new hole that closely follows another is twice as long.
func (s *skipping) skipped(now time.Time) {
	switch {
	case now.Sub(s.lastAt) > holesApart:
		s.sitOutFor = 0
	case s.hasResumed:
		s.sitOutFor = min(max(2*s.sitOutFor, shortestSitOut), longestSitOut)
		s.sitOutUntil = now.Add(s.sitOutFor)
	}
	s.lastAt = now
	s.hasResumed = false
}

// holdsBack reports whether a request has to wait some more. If not, the caller sends it.
func (s *skipping) holdsBack(r *request, lastSaveTook time.Duration, now time.Time) bool {
	if !r.isBatch {
		return false
	}
	mayBeNeeded := now.Sub(r.cameAt) >= min(2*lastSaveTook, longestHeldBack)
	if now.Before(s.sitOutUntil) && !mayBeNeeded {
		return true
	}
	s.sitOutUntil = time.Time{}
	s.hasResumed = true
	return false
}
