package gather

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// These limits only matter where a server's answer is needed: otherwise nobody waits for it.
const (
	minRate     = 64 << 10 // bytes a second that earn an answer more time
	benchFor    = 6        // times the patience, for a server that ran out of time; doubled each time
	maxInvented = 1 << 16  // made-up headers and checkpoints, after which a server is not asked again
)

var (
	errSlow    = errors.New("too slow")
	errBenched = errors.New("not asked again so soon")
)

// A roster remembers how each server has behaved in this rebuild. It decides
// only whom to ask first, and whom not to wait for: never what is true.
type roster struct {
	client     Client
	began      time.Time
	patience   time.Duration
	stragglers *Stragglers // nil hangs up at once

	mu       sync.Mutex
	suspects disperse.Set // offered something wrong, or did not show what they claimed
	proven   disperse.Set // have delivered in time
	laggards disperse.Set // were not needed for the last page
	servers  [disperse.Servers]struct {
		cost     time.Duration // of a fetch, lately
		benched  time.Time
		excused  time.Time // when it first ran out of time, after it had delivered
		timeouts int
		invented int
		waste
	}
}

func newRoster(client Client, patience time.Duration, stragglers *Stragglers) *roster {
	return &roster{client: client, began: time.Now(), patience: patience, stragglers: stragglers}
}

// ask puts a question to a server once.
func (r *roster) ask(ctx context.Context, server int, question wire.Message, each func(wire.Frame) error) error {
	began := time.Now()
	err := r.try(ctx, server, question, each)
	r.failed(ctx, server, since(began), err)
	return err
}

func (r *roster) sidelined(server int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.servers[server]
	return s.invented > maxInvented || s.dismissed() || time.Now().Before(s.benched)
}

// try is ask without the charge. It gives up on a server that answers too slowly.
func (r *roster) try(ctx context.Context, server int, question wire.Message, each func(wire.Frame) error) error {
	if r.sidelined(server) {
		return errBenched
	}
	ctx, cancel := r.stragglers.allow(ctx, server, question)
	defer cancel(nil)
	began := time.Now()
	deadline := began.Add(r.patience)
	watchdog := time.AfterFunc(r.patience, func() { cancel(errSlow) })
	defer watchdog.Stop()
	unpaid, payable := 0, math.MaxInt
	if question.Kind() == wire.KindFetch {
		payable = maxFetch // more is rare, and must not buy a liar ten minutes
	}
	err := r.client.Ask(ctx, server, question, func(f wire.Frame) error {
		if unpaid += len(f.Body); unpaid >= minRate/4 {
			paid := min(unpaid, payable)
			deadline, unpaid, payable = deadline.Add(time.Duration(paid)*time.Second/minRate), 0, payable-paid
			watchdog.Reset(min(time.Until(deadline), 2*r.patience))
		}
		return each(f)
	})
	if errors.Is(err, errSlow) && !r.excuse(server, began) {
		r.bench(server)
	}
	return err
}

// excuse forgives one stall of a server that has delivered before, with all the
// questions that were under way during it.
func (r *roster) excuse(server int, asked time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.servers[server]
	if s.excused.IsZero() && r.proven.Has(server) {
		s.excused = time.Now()
	}
	return asked.Before(s.excused)
}

func (r *roster) bench(server int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s := &r.servers[server]; time.Now().After(s.benched) {
		s.benched = time.Now().Add(benchFor * r.patience << min(s.timeouts, 10))
		s.timeouts++
	}
}

// timed notes how long a server took, or had taken when it was no longer needed.
func (r *roster) timed(server int, took time.Duration, delivered bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.servers[server]
	if delivered {
		s.cost, r.proven = (3*s.cost+took)/4, r.proven.With(server)
	} else {
		s.cost = max(s.cost, 2*took)
	}
}

// suspect adds to the suspects, and returns them all.
func (r *roster) suspect(servers disperse.Set) disperse.Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.suspects |= servers
	return r.suspects
}

func (r *roster) charge(invented [disperse.Servers]int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for server, n := range invented {
		r.servers[server].invented += n
	}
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
		if !backed(servers) {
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
	doubts := func(server int) int {
		return int(r.suspects>>server&1)*4 + int(lacking>>server&1)*2 + int(^r.proven>>server&1)
	}
	order := slices.SortedFunc(from.All(), func(a, b int) int {
		return cmp.Or(cmp.Compare(doubts(a), doubts(b)), cmp.Compare(r.servers[a].cost, r.servers[b].cost))
	})
	n := disperse.Needed
	for i, server := range order {
		if i < disperse.Needed && doubts(server) > 0 {
			n = min(n+1, disperse.Quorum)
		}
		if i < n {
			chosen = chosen.With(server)
		}
	}
	return chosen
}

// A signal wakes everyone who waits for something to change.
type signal struct {
	mu sync.Mutex
	ch chan struct{}
}

// next returns a channel that the next change closes. Take it before looking.
func (s *signal) next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ch == nil {
		s.ch = make(chan struct{})
	}
	return s.ch
}

func (s *signal) fire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ch != nil {
		close(s.ch)
		s.ch = nil
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
