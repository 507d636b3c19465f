package gather

import (
	"errors"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// This file bounds the wait for a fourth share once seven servers have spoken.
//
// What a dead host never saved may stay on three servers for ever, and each of three liars could be
// the fourth holder. So could an honest server that is slow, which is why a rebuild hears them out.
// But it does not do so again for a second reading of an epoch, or for a round's second try at a host.
// And an audit, which returns no entries, waits only until they have run out of time once.
//
// A first reading gives every question for shares one full try. It repeats a try that has used up
// its time only if the server was not out of time before. So a stall of an honest holder that is
// shorter than two tries loses nothing. All of that lasts only as long as the run's waitingTime.
//
// They are still asked after that, and get about as long as the others took. What they do not supply is
// awaited, and never absent, so this can make a verdict incomplete and no other.

// outOfTime returns the servers that have used up their time for a question about this host, or have wasted
// as much on several. If more than three have run out, the link or a thief is to blame, and it returns none.
func (w *statementWatcher) outOfTime() disperse.Set {
	v := w.view(0)
	if !v.isEnough() {
		return 0
	}
	servers := w.health.timedOutServers()
	for server, err := range w.failures() {
		if errors.Is(err, fetch.ErrSlow) || errors.Is(err, fetch.ErrSilent) {
			servers = servers.With(server)
		}
	}
	if !quorum.MayDoWithout(servers) {
		return 0
	}
	// To answer just in time, without the shares that were listed, is no better than to run out of time.
	if withWasters := servers | w.health.exhaustedServers(); quorum.MayDoWithout(withWasters) {
		return withWasters
	}
	return servers
}

// usedUpItsTime reports whether a try that began at some moment took most of its time to fail.
// One that failed quickly, as on a lost connection, costs little to repeat.
func (l *lifeReader) usedUpItsTime(began time.Time, err error) bool {
	return err != nil && time.Since(began) >= l.gatherer.patience/2
}

// isHurried reports whether a server gets only about as long as the others, even for a share that is missing.
func (l *lifeReader) isHurried(server int) bool {
	if l.overdrawn().Has(server) {
		return true
	}
	hearsOut := !l.job.HeadersOnly && !l.readsAgain && !l.health.heardOut.Has(server)
	return l.health.isHurried(server) || !hearsOut && l.statements.outOfTime().Has(server)
}

// overdrawn returns no servers while the run has time to wait. After that it returns those that
// have wasted their allowance for this host, and are doubted or give no statement.
func (l *lifeReader) overdrawn() disperse.Set {
	if !l.gatherer.waiting.isSpent() {
		return 0
	}
	silent := disperse.Everyone &^ l.statements.view(0).spoke
	return l.health.exhaustedServers() & (l.health.doubted() | silent)
}

// heardOutServers has, by host, the servers that were out of time when its last gathering ended.
// They count for the first gathering of that host after the next forgiving, which is a round's second try.
type heardOutServers struct {
	mu       sync.Mutex
	thisTry  map[string]disperse.Set
	firstTry map[string]disperse.Set
}

func (h *heardOutServers) note(host string, servers disperse.Set) {
	if servers == 0 {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.thisTry == nil {
		h.thisTry = map[string]disperse.Set{}
	}
	h.thisTry[host] = servers
}

func (h *heardOutServers) beginSecondTry() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.firstTry, h.thisTry = h.thisTry, nil
}

func (h *heardOutServers) take(host string) disperse.Set {
	h.mu.Lock()
	defer h.mu.Unlock()
	servers := h.firstTry[host]
	delete(h.firstTry, host)
	return servers
}
