package repair

import (
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A reputation remembers which peers have lately been slow or wrong. It decides only
// whom to ask first. An honest peer can be both, so nobody is ever left out for good.
type reputation struct {
	mu             sync.Mutex
	suspectedUntil [disperse.Servers]time.Time
	shunnedUntil   [disperse.Servers]time.Time
}

// suspect has some peers asked last for shares.
func (r *reputation) suspect(peers disperse.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for peer := range peers.All() {
		r.suspectedUntil[peer] = time.Now().Add(suspectFor)
	}
}

func (r *reputation) suspects() disperse.Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	return stillMarked(&r.suspectedUntil)
}

// shun has some peers left out of the next peer checks, if enough others remain.
func (r *reputation) shun(peers disperse.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for peer := range peers.All() {
		r.shunnedUntil[peer] = time.Now().Add(shunFor)
	}
}

func (r *reputation) shunned() disperse.Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	return stillMarked(&r.shunnedUntil)
}

func stillMarked(until *[disperse.Servers]time.Time) disperse.Set {
	var marked disperse.Set
	now := time.Now()
	for peer := range until {
		if now.Before(until[peer]) {
			marked = marked.With(peer)
		}
	}
	return marked
}
