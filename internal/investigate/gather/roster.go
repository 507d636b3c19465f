package gather

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A roster remembers how each server has behaved in this rebuild. It decides whom to
// ask first, and whom not to wait for. It never decides what is true, and it never
// keeps a server from being asked for a share that is missing.
type roster struct {
	allowance time.Duration // of wasted time, for each server; one answer that runs out of time uses it up

	mu       sync.Mutex
	suspects disperse.Set // offered something wrong, or did not show what they claimed
	proven   disperse.Set // have delivered in time
	laggards disperse.Set // were not needed for the last page
	caught   disperse.Set // have failed an examination

	cost        [disperse.Servers]time.Duration // of a fetch, lately
	wasted      [disperse.Servers]time.Duration
	wastedUntil [disperse.Servers]time.Time // the end of what is counted in wasted
}

// waste holds the time from since until now against a server, and reports whether that
// exhausts its allowance. Questions that ran side by side count once.
func (r *roster) waste(server int, since time.Time) (exhausted bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if since.Before(r.wastedUntil[server]) {
		since = r.wastedUntil[server]
	}
	now := time.Now()
	r.wasted[server] += now.Sub(since)
	r.wastedUntil[server] = now
	return r.wasted[server] >= r.allowance
}

func (r *roster) setCaught(server int, caught bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.caught &^= only(server)
	if caught {
		r.caught = r.caught.With(server)
	}
}

func (r *roster) caughtServers() disperse.Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.caught
}

func (r *roster) doubted() disperse.Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	return whomToDoubt(r.wasted, r.allowance, r.caught)
}

// timed notes how long a server took, or had taken when it was no longer needed.
func (r *roster) timed(server int, took time.Duration, delivered bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !delivered {
		r.cost[server] = max(r.cost[server], 2*took)
		return
	}
	r.cost[server] = (3*r.cost[server] + took) / 4
	r.proven = r.proven.With(server)
}

func (r *roster) suspect(servers disperse.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.suspects |= servers
}

func (r *roster) suspected() disperse.Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.suspects
}

func (r *roster) lagged(servers disperse.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.laggards = servers
}

// reserve returns up to three servers that need not be asked for outlines as long
// as the other seven will do.
func (r *roster) reserve() disperse.Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, servers := range []disperse.Set{r.suspects | r.laggards, r.suspects} {
		if servers.Len() <= disperse.Liars {
			return servers
		}
	}
	return 0
}

// choose returns the four best of some servers, and a spare for each of them
// that has yet to prove itself. So three slow or lying servers do not cost a
// short rebuild even one more round trip, and a long one soon asks only four.
func (r *roster) choose(from, lacking disperse.Set) (chosen disperse.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var demerits [disperse.Servers]int
	for server := range from.All() {
		if r.suspects.Has(server) {
			demerits[server] += 4
		}
		if lacking.Has(server) {
			demerits[server] += 2
		}
		if !r.proven.Has(server) {
			demerits[server]++
		}
	}
	bestFirst := slices.SortedFunc(from.All(), func(a, b int) int {
		return cmp.Or(cmp.Compare(demerits[a], demerits[b]), cmp.Compare(r.cost[a], r.cost[b]))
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
