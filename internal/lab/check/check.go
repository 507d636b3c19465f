// Package check holds a run against the promises. It replays the records of the
// load processes, rebuilds their hosts, and compares. It verifies receipts with
// code of its own, and takes nothing from the product but the rebuilder's
// answers and the keys in the cluster file.
package check

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/lab/record"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// Conditions say what was done to the servers, and so what has to hold.
type Conditions struct {
	// During the rebuild.
	Hostile int `json:"hostile"`
	Down    int `json:"down"`
	// At any time.
	Faults  bool `json:"faults"`
	Lied    bool `json:"lied"`
	Overrun bool `json:"overrun"`          // more than three servers were hostile at once
	Slowed  bool `json:"slowed,omitempty"` // hosts had allowances that they could exceed

	WrongClocks bool `json:"wrong_clocks,omitempty"` // of servers
	// FourClocksJump is that for four at once. They can move a witnessed time, as a pause of the host does.
	FourClocksJump bool `json:"four_clocks_jump,omitempty"`

	Silences []Silence `json:"silences,omitempty"`
}

// A Silence is a time, in Unix microseconds, during which a server certainly could not answer.
type Silence struct {
	Server uint8 `json:"server"`
	From   int64 `json:"from_us"`
	To     int64 `json:"to_us"`
}

// ConditionsOf returns the conditions that a workload asks for.
func ConditionsOf(w *workload.Workload) Conditions {
	c := Conditions{Down: len(w.Rebuild.Down), Slowed: w.MayBeSlowed()}
	for _, n := range w.Rebuild.Hostile {
		if !slices.Contains(w.Rebuild.Down, n) {
			c.Hostile++
		}
	}
	c.SetHostile(c.Hostile)
	c.Faults = w.HasFault(workload.Attack) || len(w.Probes) > 0
	for _, f := range w.Faults {
		c.Faults = c.Faults || len(f.Servers) > 0 || len(f.Relays) > 0
		c.Lied = c.Lied || f.Do == workload.Hostile && len(f.Servers) > 0
		c.WrongClocks = c.WrongClocks || f.Do == workload.Clock && len(f.Servers) > 0
		c.FourClocksJump = c.FourClocksJump || f.Do == workload.Clock && len(f.Servers) > servers-quorum
		hostile := map[int]bool{}
		for _, g := range w.Faults {
			for _, n := range g.Servers {
				if g.Do == workload.Hostile && g.At <= f.At && f.At < g.End() {
					hostile[n] = true
				}
			}
		}
		c.Overrun = c.Overrun || len(hostile) > liars && !w.WithinBudget
	}
	return c
}

// SetHostile says how many servers are hostile during the rebuild.
func (c *Conditions) SetHostile(n int) {
	c.Hostile, c.Lied, c.Overrun = n, c.Lied || n > 0, c.Overrun || n > liars
}

// mustRebuild reports whether every saved entry has to come back. The servers
// have caught up by then, so any four honest ones are enough.
func (c *Conditions) mustRebuild() bool { return !c.Overrun && servers-c.Hostile-c.Down >= needed }

// canTestify reports whether seven servers are sure to give a statement.
func (c *Conditions) canTestify() bool { return !c.Overrun && servers-c.Hostile-c.Down >= quorum }

// Up to mostHostsAlone are each rebuilt as by a command of their own. More are rebuilt as by rebuild --all, whose waits overlap.
const mostHostsAlone = 256

type checker struct {
	Conditions
	Rebuild Rebuilder
	plan    *workload.Plan
	result  *Result
}

// Run checks the hosts that have records in a folder. A broken promise is not
// an error: it is in the result.
func Run(ctx context.Context, config Config) (*Result, error) {
	c := &checker{Rebuild: config.Rebuild, result: NewResult()}
	processes, err := c.read(ctx, config)
	if err != nil {
		return nil, err
	}
	if c.Conditions, err = config.Conditions(c.result.Workload); err != nil {
		return nil, err
	}
	c.plan = c.result.Workload.Plan()
	hosts := c.histories(processes)
	err = forEach(ctx, hosts, runtime.GOMAXPROCS(0), func(_ int, h *history) error {
		c.account(h)
		return nil
	})
	if err == nil && c.Rebuild != nil {
		if config.Parallel <= 0 && len(hosts) > mostHostsAlone && config.AsRound != nil {
			config.Parallel = config.AsRound(len(hosts))
		}
		if config.Parallel <= 0 {
			config.Parallel = min(2*runtime.GOMAXPROCS(0), 64)
		}
		runtime.GC() // so that the replay's garbage is not charged to the rebuild
		began, before := time.Now(), cpuTime()
		err = forEach(ctx, hosts, config.Parallel, func(_ int, h *history) error { return c.compare(ctx, h) })
		c.result.RebuildTime, c.result.RebuildCPU = time.Since(began), cpuTime()-before
	}
	if err == nil && config.Windows != nil {
		err = c.checkWindows(ctx, config.Windows, hosts, max(config.Parallel, 1))
	}
	for _, h := range hosts {
		h.counts.Hosts = 1
		c.result.add(h.counts)
	}
	return c.result, err
}

func (c *checker) read(ctx context.Context, config Config) ([]*process, error) {
	names, err := record.List(config.Records)
	if err != nil {
		return nil, err
	}
	processes, n, r := make([]*process, len(names)), newNotary(config.keys()), c.result
	err = forEach(ctx, names, runtime.GOMAXPROCS(0), func(i int, name string) (err error) {
		processes[i], err = replayRecord(ctx, name, n, r)
		return err
	})
	if err != nil {
		return nil, err
	}
	for i, p := range processes {
		if p.begin == nil {
			continue
		}
		if err := r.adopt(p.begin.Workload); err != nil {
			return nil, fmt.Errorf("%s: %w", names[i], err)
		}
		if p.begin.From == 0 {
			r.add(Counts{Processes: 1, Emitters: uint64(p.begin.Emitters)})
		}
		r.Recovery.Add(p.usage.Recovery)
		r.EmitterCPU, r.EmitterPeakRSS, r.Lag = r.EmitterCPU+p.usage.CPU, max(r.EmitterPeakRSS, p.usage.PeakRSS), max(r.Lag, p.usage.Lag)
	}
	if r.Workload == nil {
		return nil, fmt.Errorf("%s holds no record of a load that began", config.Records)
	}
	return processes, nil
}

func forEach[T any](ctx context.Context, items []T, limit int, f func(int, T) error) error {
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for i := 0; i < len(items) && failed.Err() == nil; i++ {
		group.Go(func() error { return f(i, items[i]) })
	}
	return errors.Join(group.Wait(), ctx.Err())
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
