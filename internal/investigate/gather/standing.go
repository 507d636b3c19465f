package gather

import (
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A tally is the time that each server has wasted. Questions that ran side by side count once.
type tally struct {
	wasted [disperse.Servers]time.Duration
	until  [disperse.Servers]time.Time // the end of what is counted in wasted
}

// add counts the time from since until now, up to a limit, and returns how much that was.
func (t *tally) add(server int, since time.Time, atMost time.Duration) time.Duration {
	if since.Before(t.until[server]) {
		since = t.until[server]
	}
	added := min(time.Since(since), atMost)
	if added <= 0 {
		return 0
	}
	t.wasted[server] += added
	t.until[server] = since.Add(added)
	return added
}

// A standing is the time that each server has wasted in the whole run. Each host begins
// with it, or liars would have a fresh allowance for every one of 40,000.
//
// A thief can make honest servers waste time on the host that he has stolen. So one host adds
// no more than a part of the allowance, and what was wasted fades. A thief with several hosts
// can still have three honest servers doubted. That loses no entry (see quorum.WhomToDoubt), and
// they still count among the seven whenever they answer about as soon as the others.
type standing struct {
	allowance time.Duration

	mu      sync.Mutex
	tally   tally
	fadedAt time.Time
}

// charge is tally.add for the run.
func (s *standing) charge(server int, since time.Time, atMost time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fade()
	return s.tally.add(server, since, atMost)
}

// wasted returns what is still held against each server.
func (s *standing) wasted() [disperse.Servers]time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fade()
	return s.tally.wasted
}

// fade forgives each server one fadeRatio-th of the time that passes, so that the hiccups
// of an honest one do not add up over a run of days. The mutex is held.
func (s *standing) fade() {
	passed := time.Since(s.fadedAt)
	if passed < s.allowance {
		return
	}
	s.fadedAt = time.Now()
	for server, wasted := range s.tally.wasted {
		s.tally.wasted[server] = max(wasted-passed/fadeRatio, 0)
	}
}

func (s *standing) forgive() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tally = tally{}
}
