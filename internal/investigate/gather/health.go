package gather

import (
	"math"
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
	charge    hostsCharge
	heardOut  disperse.Set // were out of time in an earlier try

	mu       sync.Mutex
	suspects disperse.Set // offered something wrong, or did not show what they claimed
	laggards disperse.Set // were not needed for the last page
	caught   disperse.Set // have failed a challenge
	stalled  disperse.Set // have run out of time with shares
	timedOut disperse.Set // have run out of time with any question about epochs

	tally       tally
	absence     tally     // the time for which each was away, and waited for
	queuedUntil time.Time // the job stood in line for memory until then, which is no server's fault
}

// waste holds the time from since until now against a server, and reports whether that
// exhausts its allowance for this host.
func (h *serverHealth) waste(server int, since time.Time) (exhausted bool) {
	h.chargeRun(only(server), since)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.tally.add(server, later(since, h.queuedUntil), math.MaxInt64)
	return h.tally.wasted[server] >= h.allowance
}

// chargeRun holds the time from since until now against some servers in the run's standing only.
func (h *serverHealth) chargeRun(servers disperse.Set, since time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for server := range servers.All() {
		h.standing.chargeWaste(&h.charge, server, later(since, h.queuedUntil))
	}
}

// noteAbsence counts a wait for servers that are away, and returns those that have had their allowance for that.
func (h *serverHealth) noteAbsence(away disperse.Set, since time.Time) (exhausted disperse.Set) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for server := range away.All() {
		h.absence.add(server, since, math.MaxInt64)
		if h.absence.wasted[server] >= h.allowance {
			exhausted = exhausted.With(server)
		}
	}
	return exhausted
}

func (h *serverHealth) noteEndOfQueueing() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.queuedUntil = time.Now()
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

func (h *serverHealth) noteTimeout(server int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.timedOut = h.timedOut.With(server)
}

func (h *serverHealth) timedOutServers() disperse.Set {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.timedOut | h.heardOut
}

// exhaustedServers returns those that have wasted all their allowance for this host.
func (h *serverHealth) exhaustedServers() (servers disperse.Set) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for server, wasted := range h.tally.wasted {
		if wasted >= h.allowance {
			servers = servers.With(server)
		}
	}
	return servers
}

func (h *serverHealth) hasStalled(server int) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.stalled.Has(server)
}

// doubted goes by whichever allowance a server has used more of: the host's, or the run's.
func (h *serverHealth) doubted() disperse.Set {
	return h.doubtedBy(h.standing.record())
}

func (h *serverHealth) doubtedBy(run record) disperse.Set {
	h.mu.Lock()
	defer h.mu.Unlock()
	for server, inRun := range run.cost {
		run.cost[server] = max(inRun, h.tally.wasted[server])
	}
	return quorum.WhomToDoubt(run.cost, h.allowance, h.caught)
}

// isHurried reports whether a server gets only about as long as the others, even for a share that
// is missing. That takes waste on several hosts, so a host that is rebuilt alone is never affected.
func (h *serverHealth) isHurried(server int) bool {
	run := h.standing.record()
	return run.wasters.Has(server) && h.doubtedBy(run).Has(server)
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
