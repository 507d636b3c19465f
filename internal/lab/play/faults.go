package play

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/lab/check"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

func (r *run) now() workload.Seconds { return seconds(time.Since(r.start)) }

func seconds(d time.Duration) workload.Seconds { return workload.Seconds(check.Ratio(d, time.Second)) }

func (r *run) sleepUntil(ctx context.Context, at workload.Seconds) error {
	return cluster.Sleep(ctx, time.Until(r.start.Add(at.Duration())))
}

// cause plays fault i, and reports whether its time came. Once the load has
// ended no fault begins, and all are lifted.
func (r *run) cause(ctx, loading context.Context, i int) (struck bool, err error) {
	f := r.workload.Faults[i]
	if f.NeedsOlderCopy() && r.sleepUntil(loading, max(f.At/2, f.At-maxRollback)) == nil {
		if err := r.toServers(f, func(s *server) error { return s.snapshot(i) }); err != nil {
			return false, err
		}
	}
	if r.sleepUntil(loading, f.At) != nil {
		return false, nil
	}
	if r.workload.WithinBudget && f.CountsAsFaulty() {
		if r.budget.take(loading, i, f.Servers) != nil {
			return false, nil
		}
		f.At = r.now()
	}
	r.say("fault %d begins: %s", i, describe(f))
	var hosts errgroup.Group
	for _, l := range r.loads {
		if slices.Contains(l.faults, i) {
			hosts.Go(func() error { return l.interrupt(ctx, f) })
		}
	}
	err = errors.Join(r.toRelays(ctx, i, true), r.toServers(f, func(s *server) error { return s.begin(ctx, i) }))
	if err == nil {
		if f.Do == workload.Attack {
			err = r.attack(loading, i, f)
		}
		r.sleepUntil(loading, f.End())
		r.windows[i].Period = workload.Period{At: f.At, For: min(f.For, seconds((r.now() - f.At).Duration()))}
		err = errors.Join(err, r.toRelays(ctx, i, false), r.toServers(f, func(s *server) error { return s.end(ctx, i) }))
		r.say("fault %d is over", i)
	}
	return true, errors.Join(err, hosts.Wait())
}

func describe(f workload.Fault) string {
	text := f.Do
	if f.How != "" {
		text += " (" + f.How + ")"
	}
	if f.Offset != 0 {
		text += fmt.Sprintf(" (%+g s)", f.Offset)
	}
	if f.Running {
		text += " while running"
	}
	if len(f.Servers) > 0 {
		text += fmt.Sprint(", servers ", f.Servers)
	}
	if len(f.Relays) > 0 {
		text += fmt.Sprint(", relays ", f.Relays)
	}
	if f.HostShare > 0 {
		text += fmt.Sprintf(", %g%% of the hosts", 100*f.HostShare)
	}
	return text
}

func (r *run) toServers(f workload.Fault, do func(*server) error) error {
	var group errgroup.Group
	for _, n := range f.Servers {
		group.Go(func() error {
			s := r.servers[n]
			s.mu.Lock()
			defer s.mu.Unlock()
			return do(s)
		})
	}
	return group.Wait()
}

// watchCatchUp notes how long the servers of fault i take to get ready after it.
func (r *run) watchCatchUp(ctx context.Context, i int) {
	window, servers := &r.windows[i], r.workload.Faults[i].Servers
	took := make([]workload.Seconds, len(servers)+1)
	var wg sync.WaitGroup
	for j, n := range servers {
		wg.Go(func() {
			// The sighting goes on beside the wait, so that it does not count as catching up.
			sighted := make(chan error, 1)
			go func() { sighted <- r.servers[n].sight(ctx, i) }()
			took[j] = r.servers[n].timeCatchUp(ctx, i)
			if err := <-sighted; err != nil {
				took[j] = -1
			}
		})
	}
	wg.Wait()
	if window.CatchUp = slices.Max(took); slices.Contains(took, -1) {
		window.CatchUp = -1
		return
	}
	r.budget.release(i)
}

// timeCatchUp returns how long after the end of a fault s was ready for good, or -1 if it never was.
func (s *server) timeCatchUp(ctx context.Context, fault int) workload.Seconds {
	since, err := s.recovered(ctx)
	if err != nil {
		return -1
	}
	return max(0, seconds(since.Sub(s.start)-s.windows[fault].End().Duration()))
}

// faulty counts the servers that a fault is upon.
func (r *run) faulty() (n int) {
	for _, s := range r.servers {
		if s.faulty() {
			n++
		}
	}
	return n
}

// A server is kept in the state that the faults upon it add up to.
type server struct {
	*run
	n int

	mu          sync.Mutex
	faults      []int
	state       state
	past        past
	silentSince time.Time
	lost        bool // it crashed, and that has been reported
}

type state struct {
	down, paused, cut bool
	linkRate          float64 // bytes a second; zero unless its link is narrow
	how               string
	trouble           cluster.Trouble
}

func (s *server) faulty() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.faults) > 0
}

// recovered waits until s is ready and no fault is upon it, since a liar's word is worth nothing.
// Nor is that of a server which has not had the time to notice damage.
func (s *server) recovered(ctx context.Context) (time.Time, error) {
	for {
		before, _ := s.calm()
		since, err := s.cluster.ReadySince(ctx, s.n, max(steady, time.Until(before.mayNotKnowUntil())))
		if err != nil {
			return since, err
		}
		after, calm := s.calm()
		if calm && after.damaged.Equal(before.damaged) {
			return since, nil
		}
	}
}

func (s *server) snapshot(fault int) error {
	if s.state.down || s.state.paused || s.crashed() {
		return s.cluster.Snapshot(s.n, strconv.Itoa(fault))
	}
	if err := s.cluster.Pause(s.n); err != nil {
		return err
	}
	return errors.Join(s.cluster.Snapshot(s.n, strconv.Itoa(fault)), s.cluster.Resume(s.n))
}

func (s *server) begin(ctx context.Context, fault int) error {
	s.faults = append(s.faults, fault)
	s.past.changes++
	if err := s.settle(ctx); err != nil {
		return err
	}
	switch s.workload.Faults[fault].Do {
	case workload.Wipe:
		return s.cluster.Wipe(s.n)
	case workload.Rollback:
		return s.cluster.Rollback(s.n, strconv.Itoa(fault))
	case workload.Damage:
		return s.damage(fault)
	}
	return nil
}

func (s *server) damage(fault int) error {
	done, err := s.cluster.Damage(s.n, s.workload.Faults[fault].How, strconv.Itoa(fault), s.workload.FaultRandom(fault, s.n))
	s.past.damaged = time.Now()
	s.say("server %d: %s", s.n, strings.Join(done, "; "))
	return err
}

// prepareTrouble has the servers whose clock or disk a fault will touch run in the lab's own way from the start.
func (r *run) prepareTrouble() error {
	for _, f := range r.workload.Faults {
		if f.Do != workload.Clock && f.Do != workload.Full {
			continue
		}
		err := r.toServers(f, func(s *server) error { return r.cluster.SetTrouble(s.n, cluster.Trouble{}) })
		if err != nil {
			return err
		}
	}
	return nil
}

// prepareNarrowLinks puts a proxy before each server whose link will be narrow.
func (r *run) prepareNarrowLinks() error {
	for _, f := range r.workload.Faults {
		if f.Do != workload.Narrow {
			continue
		}
		for _, n := range f.Servers {
			if err := r.cluster.ProxyServer(n); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *server) end(ctx context.Context, fault int) error {
	s.faults = slices.DeleteFunc(s.faults, func(i int) bool { return i == fault })
	s.past.changes++
	s.past.lifted = time.Now()
	return s.settle(ctx)
}

// stateUnder returns the state that some faults add up to.
func (r *run) stateUnder(faults []int) (want state) {
	for _, i := range faults {
		switch f := r.workload.Faults[i]; f.Do {
		case workload.Pause:
			want.paused = true
		case workload.Cut:
			want.cut = true
		case workload.Narrow:
			rate := f.PerByte * r.workload.BytesPerSecond()
			want.linkRate = min(cmp.Or(want.linkRate, rate), rate)
		case workload.Hostile:
			want.how = f.How
		case workload.Clock:
			want.trouble.ClockOffset = f.Offset.Duration()
		case workload.Full:
			want.trouble.DiskFull = true
		case workload.Damage:
			want.down = want.down || !f.Running
		default:
			want.down = true
		}
	}
	return want
}

// settle brings the process into the wanted state. A silence is noted as
// beginning after it has been made, and as ending before it is undone.
func (s *server) settle(ctx context.Context) error {
	want, have := s.stateUnder(s.faults), s.state
	if !s.silentSince.IsZero() {
		s.run.mu.Lock()
		s.silences = append(s.silences, check.Silence{Server: uint8(s.n), From: s.silentSince.UnixMicro(), To: time.Now().UnixMicro()})
		s.run.mu.Unlock()
	}
	if !have.down && s.crashed() {
		have.down = true
	}
	var errs []error
	if want.trouble != have.trouble {
		errs = append(errs, s.cluster.SetTrouble(s.n, want.trouble))
	}
	if want.cut != have.cut {
		errs = append(errs, s.cluster.Cut(s.n, want.cut))
	}
	if want.linkRate != have.linkRate {
		errs = append(errs, s.cluster.Narrow(s.n, want.linkRate))
	}
	if want.down {
		errs = append(errs, s.cluster.Stop(s.n))
	} else {
		if have.down || want.how != have.how {
			s.past.started = time.Now()
			errs, have.paused, s.lost = append(errs, s.cluster.StartHostile(ctx, want.how, s.n)), false, false
		}
		if want.paused && !have.paused {
			errs = append(errs, s.cluster.Pause(s.n))
		} else if have.paused && !want.paused {
			errs = append(errs, s.cluster.Resume(s.n))
		}
	}
	if s.state, s.silentSince = want, (time.Time{}); want.down || want.paused || want.cut {
		s.silentSince = time.Now()
	}
	return errors.Join(errs...)
}

// crashed reports whether a server that should be running is not, which is a violation.
func (s *server) crashed() bool {
	if _, running := s.cluster.PID(s.n); !running && !s.lost {
		s.lost = true
		s.result.Violate(check.Progress, "server %d ended by itself:\n%s", s.n, cluster.Tail(s.cluster.Log(s.n)))
	}
	return s.lost
}

// A budget keeps the servers that may have lost data to three.
type budget struct {
	mu    sync.Mutex
	taken map[int][]int // servers, by fault
}

func (b *budget) take(ctx context.Context, fault int, servers []int) error {
	for !b.try(fault, servers) {
		if err := cluster.Sleep(ctx, 50*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

func (b *budget) try(fault int, servers []int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.taken == nil {
		b.taken = map[int][]int{}
	}
	b.taken[fault] = servers
	var faulty uint
	for _, list := range b.taken {
		for _, n := range list {
			faulty |= 1 << n
		}
	}
	if bits.OnesCount(faulty) > disperse.Liars {
		delete(b.taken, fault)
		return false
	}
	return true
}

func (b *budget) release(fault int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.taken, fault)
}
