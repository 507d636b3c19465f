package gather

import (
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/disperse"
)

// A Standing is what one client's rebuilds know of the servers together, so that
// each short one need not ask seven to find four. It decides only whom to ask
// first. The zero value is ready to use.
type Standing struct {
	stragglers stragglers

	mu     sync.Mutex
	proven disperse.Set                    // have delivered in time, since they were last suspected
	costs  [disperse.Servers]time.Duration // of a fetch, lately
}

func (s *Standing) timed(server int, took time.Duration, delivered bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if delivered {
		s.costs[server], s.proven = (3*s.costs[server]+took)/4, s.proven.With(server)
	} else {
		s.costs[server] = max(s.costs[server], 2*took)
	}
}

func (s *Standing) demote(servers disperse.Set) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.proven &^= servers
}

func (s *Standing) snapshot() (proven disperse.Set, costs [disperse.Servers]time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.proven, s.costs
}
