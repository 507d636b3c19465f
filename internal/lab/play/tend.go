package play

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/lab/check"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// A Charge is one machine's part in a run on many: the servers and the relays that run on it.
type Charge struct {
	Cluster  *cluster.Cluster
	Workload *workload.Workload
	Servers  []int
	Relays   []int
	Start    time.Time // of the arrivals
	Messages io.Writer // for progress
}

// Tend causes those faults of a workload that befall this machine's servers and relays, which
// must be running. It returns what they have cost and how soon they caught up, as a result
// that can be merged with those of the checks.
func Tend(ctx context.Context, c Charge) (*check.Result, error) {
	r := &run{
		Options: Options{Messages: c.Messages}, workload: c.localWorkload(), cluster: c.Cluster,
		began: c.Start, start: c.Start, result: check.NewResult(),
	}
	for _, n := range cluster.All() {
		r.servers = append(r.servers, &server{run: r, n: n})
	}
	for n := range c.Workload.Relays {
		r.relays = append(r.relays, &relay{run: r, n: n})
	}
	if err := c.check(r.workload); err != nil {
		return nil, err
	}
	for _, n := range c.Relays {
		if !r.relays[n].willSuffer(workload.Hostile) {
			continue
		}
		defer c.Cluster.EndOrders(n) // if that fails, the orders are to be honest
		if err := errors.Join(c.Cluster.OrderRelay(n, ""), c.Cluster.StartRelays(ctx, "", n)); err != nil {
			return nil, err
		}
	}

	if err := r.sleepUntil(ctx, 0); err != nil {
		return nil, err
	}
	before := r.usage()
	catchUps, err := r.causeAll(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpPatience)
	defer cancel()
	var stored int64
	for _, n := range c.Servers {
		r.servers[n].awaitSteady(ctx)
		size, err := cluster.DiskUsage(r.cluster.Data(n))
		if err != nil {
			return nil, err
		}
		stored += size
	}
	for _, n := range c.Relays {
		r.relays[n].crashed()
	}
	r.result.Workload = c.Workload
	r.result.CatchUps = catchUps
	r.result.Cost = costBetween(before, r.usage(), stored)
	return r.result, nil
}

// localWorkload returns the workload with each fault narrowed to this machine.
func (c *Charge) localWorkload() *workload.Workload {
	local := *c.Workload
	local.WithinBudget = false // no one machine knows how many servers are faulty
	local.Faults = slices.Clone(local.Faults)
	for i := range local.Faults {
		f := &local.Faults[i]
		f.Servers = slices.DeleteFunc(slices.Clone(f.Servers), func(n int) bool { return !slices.Contains(c.Servers, n) })
		f.Relays = slices.DeleteFunc(slices.Clone(f.Relays), func(n int) bool { return !slices.Contains(c.Relays, n) })
		f.HostShare = 0
	}
	return &local
}

func (c *Charge) check(local *workload.Workload) error {
	if local.IsSpreadOut() {
		return errors.New("only 'swlab run' models distances and links: take round_trip_ms and link_mb_per_s_at_fleet_size out of the workload")
	}
	for _, n := range c.Servers {
		if _, running := c.Cluster.PID(n); !running {
			return fmt.Errorf("server %d is not running here: start it with 'swlab start'", n)
		}
	}
	for _, n := range c.Relays {
		if _, running := c.Cluster.RelayPID(n); !running || n >= local.Relays {
			return fmt.Errorf("relay %d is not running here, or the workload has fewer relays", n)
		}
	}
	for i, f := range local.Faults {
		needsWholeRun := slices.Contains([]string{workload.Cut, workload.Narrow, workload.Clock, workload.Full, workload.Attack}, f.Do)
		if isHere(f) && needsWholeRun {
			return fmt.Errorf("fault %d (%s) cannot be caused from here: take it out of the workload, and cause it yourself", i, f.Do)
		}
	}
	return nil
}

func isHere(f workload.Fault) bool { return len(f.Servers) > 0 || len(f.Relays) > 0 }

// causeAll plays the faults until the arrivals are over, and returns how long the servers
// took to catch up after each.
func (r *run) causeAll(ctx context.Context) ([]workload.Seconds, error) {
	end := r.start.Add(r.workload.Duration.Duration())
	loading, loaded := context.WithDeadline(ctx, end)
	defer loaded()
	healing, giveUp := context.WithDeadline(ctx, end.Add(catchUpPatience+r.workload.Duration.Duration()))
	defer giveUp()

	r.windows = make([]check.Window, len(r.workload.Faults))
	catchUps := make([]workload.Seconds, len(r.workload.Faults))
	var group errgroup.Group
	for i, f := range r.workload.Faults {
		if !isHere(f) {
			continue
		}
		group.Go(func() error {
			struck, err := r.cause(ctx, loading, i)
			if !struck || err != nil {
				return err
			}
			for _, n := range f.Servers {
				catchUps[i] = check.Later(catchUps[i], r.servers[n].timeCatchUp(healing, i))
			}
			return nil
		})
	}
	err := group.Wait()
	<-loading.Done()
	return catchUps, errors.Join(err, ctx.Err())
}
