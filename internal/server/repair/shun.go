package repair

import (
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A shunning remembers which peers have lately failed a peer check. They are left out of
// the next ones, if enough others remain. An honest peer can fail one, so this soon ends.
type shunning struct {
	mu    sync.Mutex
	until [disperse.Servers]time.Time
}

func (s *shunning) add(peers disperse.Set) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for peer := range peers.All() {
		s.until[peer] = time.Now().Add(shunFor)
	}
}

func (s *shunning) peers() disperse.Set {
	s.mu.Lock()
	defer s.mu.Unlock()
	var shunned disperse.Set
	now := time.Now()
	for peer := range s.until {
		if now.Before(s.until[peer]) {
			shunned = shunned.With(peer)
		}
	}
	return shunned
}
