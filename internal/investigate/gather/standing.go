package gather

import (
	"fmt"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// A tally is the time that each server has wasted. Questions that ran side by side count once.
type tally struct {
	wasted [disperse.Servers]time.Duration
	until  [disperse.Servers]time.Time // the end of what is counted in wasted
}

// add counts the time from since until now, up to a limit, and returns how much that was.
func (t *tally) add(server int, since time.Time, atMost time.Duration) time.Duration {
	since = later(since, t.until[server])
	added := min(time.Since(since), atMost)
	if added <= 0 {
		return 0
	}
	t.wasted[server] += added
	t.until[server] = since.Add(added)
	return added
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// A standing is what the servers have cost the whole run. Each host begins with it, or liars
// would have a fresh allowance for every one of 40,000.
//
// A thief can make honest servers slow and long-winded about the host that he has stolen. So one
// host adds no more than a part of each allowance, and what was lost fades. A thief with several
// hosts can still have three honest servers doubted. They are asked all the same, and count
// whenever they answer about as soon as the others.
type standing struct {
	patience time.Duration

	mu      sync.Mutex
	wasted  tally                           // on answers that failed, or were wrong
	late    [disperse.Servers]time.Duration // lost in waiting for answers that only make up the seven
	fadedAt time.Time

	// lost is what all servers together have cost in both ways, so that liars gain nothing by taking turns.
	lost        time.Duration
	wastedUntil time.Time // the end of the waste that is counted in lost

	listBytes [disperse.Servers]int64 // of statements and outlines
}

// A hostsCharge is what one host has added to the standing, whose mutex guards it.
type hostsCharge struct {
	time      [disperse.Servers]time.Duration
	lost      time.Duration
	listBytes [disperse.Servers]int64
}

// chargeWaste holds the time from since until now against a server.
func (s *standing) chargeWaste(by *hostsCharge, server int, since time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fade()
	by.time[server] += s.wasted.add(server, since, s.patience-by.time[server])

	since = later(since, s.wastedUntil)
	added := s.lose(by, time.Since(since))
	if added > 0 {
		s.wastedUntil = since.Add(added)
	}
}

// chargeDelay holds against some servers the time that the run has lost by waiting for them.
func (s *standing) chargeDelay(by *hostsCharge, servers disperse.Set, delay time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fade()
	for server := range servers.All() {
		added := min(delay, s.patience-by.time[server])
		by.time[server] += added
		s.late[server] += added
	}
	s.lose(by, delay)
}

// lose adds as much to the lost time as one host may, and returns that. The mutex is held.
func (s *standing) lose(by *hostsCharge, delay time.Duration) time.Duration {
	added := min(delay, s.patience-by.lost)
	by.lost += added
	s.lost += added
	return added
}

// A record is the standing at one moment.
type record struct {
	// cost is each server's, on the scale of one host: one that has reached the patience is to be doubted.
	cost [disperse.Servers]time.Duration
	// wasters have reached it with answers that failed or were wrong, and not only with late ones.
	wasters disperse.Set
}

func (s *standing) record() (r record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fade()
	isSpent := s.lost >= patiencesOfRun*s.patience
	allowance := hostsToDoubt * s.patience
	if isSpent {
		allowance = s.patience / lastChanceRatio
	}
	for server, wasted := range s.wasted.wasted {
		r.cost[server] = wasted / hostsToDoubt
		if wasted >= allowance {
			r.wasters = r.wasters.With(server)
		}
		both := wasted + s.late[server]
		if isSpent && both >= allowance {
			r.cost[server] = s.patience + both/hostsToDoubt
		}
	}
	return r
}

// fade forgives one fadeRatio-th of the time that passes, so that the hiccups of honest
// servers do not add up over a run of days. The mutex is held.
func (s *standing) fade() {
	passed := time.Since(s.fadedAt)
	if passed < hostsToDoubt*s.patience {
		return
	}
	s.fadedAt = time.Now()
	forgiven := passed / fadeRatio
	s.lost = max(s.lost-forgiven, 0)
	for server := range disperse.Servers {
		s.wasted.wasted[server] = max(s.wasted.wasted[server]-forgiven, 0)
		s.late[server] = max(s.late[server]-forgiven, 0)
	}
}

// forgive clears every server's name, and leaves the run at least one more patience to lose.
func (s *standing) forgive() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wasted = tally{}
	s.late = [disperse.Servers]time.Duration{}
	s.listBytes = [disperse.Servers]int64{}
	s.lost = min(s.lost, (patiencesOfRun-1)*s.patience)
}

var errLongWinded = fmt.Errorf("it has listed far more than the other servers: %w", fetch.ErrJunk)

// chargeListBytes counts some bytes of a server's statements or outlines. It returns
// errLongWinded for as long as the server is not to be asked for more of those.
//
// Honest servers say about as much as each other. The measure is the one that has said the
// fourth most, so liars cannot raise it, and at most three servers are ever left out. That
// loses no entry (see quorum.MayDoWithout). They are asked again as the others catch up.
func (s *standing) chargeListBytes(by *hostsCharge, server int, bytes int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	added := min(bytes, listBytesOfHost-by.listBytes[server])
	by.listBytes[server] += added
	s.listBytes[server] += added
	if s.listBytes[server] <= spareListBytes {
		return nil
	}
	if s.listBytes[server] <= spareListBytes+2*quorum.BelievedValue(s.listBytes) {
		return nil
	}
	return errLongWinded
}
