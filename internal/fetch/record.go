package fetch

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A record is how a server has behaved. It decides only whom to ask first. An honest server can
// be slow, restart or have a damaged disk, so all of it fades, and nobody is ever left out.
type record struct {
	suspectUntil time.Time
	isProven     bool // it has delivered a fetch since it last failed, lagged or was suspected

	cost        time.Duration // of a fetch, from the request to the end of the answer
	costKnownAt time.Time

	pace        pace
	heardAt     time.Time // when it last delivered a fetch, or a long answer brought something
	lateAnswers atomic.Int32
}

// costAt returns the cost, halved for each costMemory since it was measured. So a server that
// was slow once is tried again in the end.
func (r *record) costAt(now time.Time) time.Duration {
	if r.cost == 0 {
		return 0
	}
	return r.cost >> (now.Sub(r.costKnownAt) / costMemory)
}

// isTimed reports whether a call's time says something of its server.
func (c *call) isTimed() bool { return c.Part.Kind() == wire.KindFetch && !c.isProbe }

func (r *record) noteDelivered(c *call) {
	if !c.isTimed() {
		return
	}
	now := time.Now()
	r.heardAt = now
	took := now.Sub(c.began)
	if r.cost == 0 {
		r.cost = took
	}
	r.cost = (3*r.costAt(now) + took) / 4
	r.costKnownAt = now
	r.isProven = true
}

// noteAbandoned is for a call that others have made needless: it would have taken longer still.
func (r *record) noteAbandoned(c *call) {
	if c.isTimed() {
		r.raiseCost(2 * time.Since(c.began))
		r.isProven = false
	}
}

// noteFailed is for a part that the server could not answer, or a question that broke off.
func (r *record) noteFailed(err error) {
	r.isProven = false
	r.raiseCost(costOfFailure)
	if IsJunk(err) {
		r.suspect()
	}
}

func (r *record) raiseCost(atLeast time.Duration) {
	now := time.Now()
	if atLeast > r.costAt(now) {
		r.cost = atLeast
		r.costKnownAt = now
	}
}

func (r *record) suspect() {
	r.suspectUntil = time.Now().Add(suspectFor)
	r.isProven = false
}

// Suspect has some servers asked last for a while. The caller has found their answers wrong,
// in a way that no host could have caused.
func (f *Fetcher) Suspect(servers disperse.Set) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for server := range servers.All() {
		f.servers[server].suspect()
	}
}

// Suspects returns the servers that have lately given a wrong answer.
func (f *Fetcher) Suspects() disperse.Set {
	now := time.Now()
	return f.those(func(s *server) bool { return now.Before(s.suspectUntil) })
}

// Silent returns the servers that have run out of time, and have not answered since.
func (f *Fetcher) Silent() disperse.Set {
	return f.those(func(s *server) bool { return s.silence != nil })
}

func (f *Fetcher) those(test func(*server) bool) disperse.Set {
	f.mu.Lock()
	defer f.mu.Unlock()
	var set disperse.Set
	for i := range f.servers {
		if test(&f.servers[i]) {
			set = set.With(i)
		}
	}
	return set
}

// Rank returns some servers in the order in which to ask them for a fetch.
func (f *Fetcher) Rank(servers disperse.Set) []int {
	bestFirst, _ := f.rank(servers, 0)
	return bestFirst
}

// Choose returns the four best of some servers, and a spare for each of them that has yet to
// prove itself. So three slow or lying servers do not cost a short run even one more round
// trip, and a long one soon asks only four. Those in lacking hold less than the others do.
func (f *Fetcher) Choose(from, lacking disperse.Set) disperse.Set {
	bestFirst, unproven := f.rank(from, lacking)
	var chosen disperse.Set
	wanted := disperse.Needed
	for rank, server := range bestFirst {
		if rank < disperse.Needed && unproven.Has(server) {
			wanted = min(wanted+1, disperse.Quorum)
		}
		if rank < wanted {
			chosen = chosen.With(server)
		}
	}
	return chosen
}

// rank goes by demerits and then by cost. A server that has not been asked lately has little cost
// left, so it comes first again: that is how the work spreads, and how a restart is forgiven.
func (f *Fetcher) rank(servers, lacking disperse.Set) (bestFirst []int, unproven disperse.Set) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	var demerits [disperse.Servers]int
	var costs [disperse.Servers]time.Duration
	for i := range servers.All() {
		s := &f.servers[i]
		costs[i] = s.costAt(now)
		if s.silence != nil {
			demerits[i] += demeritSilent
		}
		if now.Before(s.suspectUntil) {
			demerits[i] += demeritSuspect
		}
		if lacking.Has(i) {
			demerits[i] += demeritLacking
		}
		isProven := s.isProven && now.Sub(s.costKnownAt) < costMemory
		if !isProven || demerits[i] > 0 {
			unproven = unproven.With(i)
		}
	}
	bestFirst = slices.SortedStableFunc(servers.All(), func(a, b int) int {
		return cmp.Or(cmp.Compare(demerits[a], demerits[b]), cmp.Compare(costs[a], costs[b]))
	})
	return bestFirst, unproven
}
