package gather

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// A serverHealth remembers how each server has behaved in this rebuild. It decides whom to
// ask first, and whom not to wait for. It never decides what is true, and it never
// keeps a server from being asked for a share that is missing.
type serverHealth struct {
	allowance time.Duration // of wasted time, for each server; one answer that runs out of time uses it up

	mu       sync.Mutex
	suspects disperse.Set // offered something wrong, or did not show what they claimed
	proven   disperse.Set // have delivered in time
	laggards disperse.Set // were not needed for the last page
	caught   disperse.Set // have failed a challenge

	cost        [disperse.Servers]time.Duration // of a fetch, lately
	wasted      [disperse.Servers]time.Duration
	wastedUntil [disperse.Servers]time.Time // the end of what is counted in wasted
}

// waste holds the time from since until now against a server, and reports whether that
// exhausts its allowance. Questions that ran side by side count once.
func (h *serverHealth) waste(server int, since time.Time) (exhausted bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if since.Before(h.wastedUntil[server]) {
		since = h.wastedUntil[server]
	}
	now := time.Now()
	h.wasted[server] += now.Sub(since)
	h.wastedUntil[server] = now
	return h.wasted[server] >= h.allowance
}

func (h *serverHealth) setCaught(server int, caught bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.caught &^= only(server)
	if caught {
		h.caught = h.caught.With(server)
	}
}

func (h *serverHealth) caughtServers() disperse.Set {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.caught
}

func (h *serverHealth) doubted() disperse.Set {
	h.mu.Lock()
	defer h.mu.Unlock()
	return quorum.WhomToDoubt(h.wasted, h.allowance, h.caught)
}

// timed notes how long a server took, or had taken when it was no longer needed.
func (h *serverHealth) timed(server int, took time.Duration, delivered bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !delivered {
		h.cost[server] = max(h.cost[server], 2*took)
		return
	}
	h.cost[server] = (3*h.cost[server] + took) / 4
	h.proven = h.proven.With(server)
}

func (h *serverHealth) suspect(servers disperse.Set) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.suspects |= servers
}

func (h *serverHealth) suspected() disperse.Set {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.suspects
}

func (h *serverHealth) lagged(servers disperse.Set) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.laggards = servers
}

// reserve returns up to three servers that need not be asked for outlines as long
// as the other seven will do.
func (h *serverHealth) reserve() disperse.Set {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, servers := range []disperse.Set{h.suspects | h.laggards, h.suspects} {
		others := disperse.Everyone &^ servers
		if quorum.HeardEnough(others.Len()) {
			return servers
		}
	}
	return 0
}

// choose returns the four best of some servers, and a spare for each of them
// that has yet to prove itself. So three slow or lying servers do not cost a
// short rebuild even one more round trip, and a long one soon asks only four.
func (h *serverHealth) choose(from, lacking disperse.Set) (chosen disperse.Set) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var demerits [disperse.Servers]int
	for server := range from.All() {
		if h.suspects.Has(server) {
			demerits[server] += demeritSuspect
		}
		if lacking.Has(server) {
			demerits[server] += demeritLacking
		}
		if !h.proven.Has(server) {
			demerits[server] += demeritUntried
		}
	}
	bestFirst := slices.SortedFunc(from.All(), func(a, b int) int {
		return cmp.Or(cmp.Compare(demerits[a], demerits[b]), cmp.Compare(h.cost[a], h.cost[b]))
	})
	wanted := disperse.Needed
	for rank, server := range bestFirst {
		if rank < disperse.Needed && demerits[server] > 0 {
			wanted = min(wanted+1, disperse.Quorum)
		}
		if rank < wanted {
			chosen = chosen.With(server)
		}
	}
	return chosen
}

// only returns the set of one server.
func only(server int) disperse.Set { return disperse.Set(0).With(server) }
