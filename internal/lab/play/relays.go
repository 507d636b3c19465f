package play

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/lab/check"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// A relay is kept in the state that the faults upon it add up to. It has no data, so
// nothing is owed or awaited when it returns.
type relay struct {
	*run
	n int

	mu     sync.Mutex
	faults []int
	state  state
	lost   bool // it crashed, and that has been reported
}

// prepareRelays puts a proxy before each relay that will be cut off, and a front before each
// that will be hostile.
func (r *run) prepareRelays() error {
	var errs []error
	for n := range r.workload.Relays {
		relay := &relay{run: r, n: n}
		r.relays = append(r.relays, relay)
		if relay.willSuffer(workload.Cut) {
			errs = append(errs, r.cluster.ProxyRelay(n))
		}
		if relay.willSuffer(workload.Hostile) {
			errs = append(errs, r.cluster.OrderRelay(n, ""))
		}
	}
	return errors.Join(errs...)
}

func (r *relay) willSuffer(do string) bool {
	return slices.ContainsFunc(r.workload.Faults, func(f workload.Fault) bool {
		return f.Do == do && slices.Contains(f.Relays, r.n)
	})
}

// toRelays begins or ends a fault on the relays that it names.
func (r *run) toRelays(ctx context.Context, fault int, isUpon bool) error {
	var group errgroup.Group
	for _, n := range r.workload.Faults[fault].Relays {
		group.Go(func() error { return r.relays[n].set(ctx, fault, isUpon) })
	}
	return group.Wait()
}

func (r *relay) set(ctx context.Context, fault int, isUpon bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.faults = slices.DeleteFunc(r.faults, func(i int) bool { return i == fault })
	if isUpon {
		r.faults = append(r.faults, fault)
	}
	want, have := r.stateUnder(r.faults), r.state
	have.down = have.down || r.crashed()
	r.state = want

	var errs []error
	if want.cut != have.cut {
		errs = append(errs, r.cluster.CutRelay(r.n, want.cut))
	}
	if want.how != have.how {
		errs = append(errs, r.cluster.OrderRelay(r.n, want.how))
	}
	if want.down {
		return errors.Join(append(errs, r.cluster.StopRelays(r.n))...)
	}
	if have.down {
		errs = append(errs, r.cluster.StartRelays(ctx, "", r.n))
		have.paused = false
		r.lost = false
	}
	if want.paused && !have.paused {
		errs = append(errs, r.cluster.PauseRelay(r.n))
	}
	if have.paused && !want.paused {
		errs = append(errs, r.cluster.ResumeRelay(r.n))
	}
	return errors.Join(errs...)
}

// crashed reports whether a relay that should be running is not, which is a violation.
func (r *relay) crashed() bool {
	_, running := r.cluster.RelayPID(r.n)
	if !running && !r.lost {
		r.lost = true
		r.result.Violate(check.Progress, "relay %d ended by itself:\n%s", r.n, cluster.Tail(r.cluster.RelayLog(r.n)))
	}
	return r.lost
}
