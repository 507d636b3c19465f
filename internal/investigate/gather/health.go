package gather

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// A serverHealth remembers how each server has behaved about one host. Together with the
// run's standing, it decides whom not to wait for. It never decides what is true, and doubt never
// keeps a server from being asked for a share that is missing.
type serverHealth struct {
	allowance time.Duration // of wasted time, for each server; one answer that runs out of time uses it up
	standing  *standing

	mu       sync.Mutex
	suspects disperse.Set // offered something wrong, or did not show what they claimed
	laggards disperse.Set // were not needed for the last page
	caught   disperse.Set // have failed a challenge
	stalled  disperse.Set // have run out of time with shares

	tally   tally
	charged [disperse.Servers]time.Duration // to the run's standing
}

// waste holds the time from since until now against a server, and reports whether that
// exhausts its allowance for this host.
func (h *serverHealth) waste(server int, since time.Time) (exhausted bool) {
	h.chargeRun(only(server), since)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.tally.add(server, since, math.MaxInt64)
	return h.tally.wasted[server] >= h.allowance
}

// chargeRun holds the time from since until now against some servers in the run's standing only.
func (h *serverHealth) chargeRun(servers disperse.Set, since time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for server := range servers.All() {
		h.charged[server] += h.standing.charge(server, since, h.allowance-h.charged[server])
	}
}

// watchStragglers is for a wait, begun at some moment, that only makes up the seven. Took has
// the times of the answers that are in. It charges the servers that are overdue, and returns
// when to call it again, or nil if only another answer can change anything.
//
// Liars can answer truly, each time just before the patience ends. For one host that costs
// little, and so one host never leads to doubt in this way. For a fleet it would cost hours.
// The measure is the fourth answer, which liars can neither hasten nor delay past the honest ones.
func (h *serverHealth) watchStragglers(began time.Time, took []time.Duration, pending disperse.Set) <-chan time.Time {
	if len(took) < disperse.Needed || !quorum.MayDoWithout(pending) {
		return nil
	}
	slices.Sort(took)
	fourth := took[disperse.Needed-1]
	slack := h.allowance / slackRatio
	due := began.Add(3 * fourth)
	if time.Since(due) < slack {
		return time.After(time.Until(due.Add(slack)))
	}
	h.chargeRun(pending, due)
	return time.After(slack)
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

func (h *serverHealth) noteStall(server int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stalled = h.stalled.With(server)
}

func (h *serverHealth) hasStalled(server int) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.stalled.Has(server)
}

// doubted goes by whichever allowance a server has used more of: the host's, or the run's.
func (h *serverHealth) doubted() disperse.Set {
	wasted := h.standing.wasted()
	h.mu.Lock()
	defer h.mu.Unlock()
	for server, inRun := range wasted {
		wasted[server] = max(inRun/hostsToDoubt, h.tally.wasted[server])
	}
	return quorum.WhomToDoubt(wasted, h.allowance, h.caught)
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

// only returns the set of one server.
func only(server int) disperse.Set { return disperse.Set(0).With(server) }
