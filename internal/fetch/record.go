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
	isProven     bool // it has delivered a fetch since it last failed or was suspected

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
	took := c.age(now)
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
		r.raiseCost(2 * c.age(time.Now()))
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

// A standing is what speaks for and against a server at one moment.
type standing struct {
	server   int
	demerits int
	isProven bool
	cost     time.Duration
}

// standings returns those of some servers, the best first. A server that has not been asked
// lately has little cost left, so it comes first again. That is how the work spreads, and how a
// restart is forgiven. The mutex is held.
func (f *Fetcher) standings(servers, lacking disperse.Set) []standing {
	now := time.Now()
	all := make([]standing, 0, disperse.Servers)
	for i := range servers.All() {
		s := &f.servers[i]
		one := standing{server: i, isProven: s.isProven, cost: s.costAt(now)}
		if s.silence != nil {
			one.demerits += demeritSilent
		}
		if now.Before(s.suspectUntil) {
			one.demerits += demeritSuspect
		}
		if lacking.Has(i) {
			one.demerits += demeritLacking
		}
		all = append(all, one)
	}
	slices.SortStableFunc(all, func(a, b standing) int {
		return cmp.Or(cmp.Compare(a.demerits, b.demerits), cmp.Compare(a.cost, b.cost))
	})
	return all
}

// Rank returns some servers in the order in which to ask them for a fetch.
func (f *Fetcher) Rank(servers disperse.Set) []int {
	f.mu.Lock()
	defer f.mu.Unlock()
	var bestFirst []int
	for _, s := range f.standings(servers, 0) {
		bestFirst = append(bestFirst, s.server)
	}
	return bestFirst
}

// Choose returns whom to ask at once for four shares. Those in lacking hold less than the others do.
//
// It takes the four best that have proven themselves. For each that it is short of, it takes two
// others. So three slow or lying servers do not cost a short run even one more round trip, and
// a long one soon asks only four. Now and then it adds a fifth, to give that one a trial.
func (f *Fetcher) Choose(from, lacking disperse.Set) disperse.Set {
	f.mu.Lock()
	defer f.mu.Unlock()
	var chosen disperse.Set
	var others []standing
	var highestCost time.Duration
	for _, s := range f.standings(from, lacking) {
		isGood := s.isProven && s.demerits == 0
		switch {
		case !isGood:
			others = append(others, s)
		case chosen.Len() < disperse.Needed:
			chosen = chosen.With(s.server)
			highestCost = s.cost
		}
	}

	wanted := min(2*(disperse.Needed-chosen.Len()), disperse.Quorum-chosen.Len())
	if wanted == 0 && len(others) > 0 && f.beginTrial(others[0], highestCost) {
		wanted = 1
	}
	for _, s := range others[:min(wanted, len(others))] {
		chosen = chosen.With(s.server)
	}
	return chosen
}

// beginTrial reports whether to ask a server that might do better than one of the given cost.
// A trial takes a fifth more of the link, so the slower the fetches are, the rarer it is.
func (f *Fetcher) beginTrial(candidate standing, costToBeat time.Duration) bool {
	now := time.Now()
	isDue := now.Sub(f.lastTrial) >= max(leastTrialGap, costsInTrialGap*costToBeat)
	if !isDue || candidate.demerits > 0 || candidate.cost > costToBeat {
		return false
	}
	f.lastTrial = now
	return true
}
