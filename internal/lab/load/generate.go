package load

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/record"
	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

const (
	// tick is the shortest sleep of a generator. The wait counts as time to saved.
	tick = 500 * time.Microsecond
	// generatorRate is the entries a second for which another goroutine is started.
	generatorRate = 50_000
)

// A generator offers the entries of some hosts. It finds those that are due by
// going through all, which for ten thousand hosts takes less than a heap would.
type generator struct {
	*loader
	start   time.Time
	sources []source
	due     []time.Duration // of each source's next arrival, side by side for the cache's sake
	buffer  []byte
}

type source struct {
	number   int
	host     *emitter.Host
	schedule *workload.Schedule
}

// rate returns the hosts' entries a second, outside bursts.
func (l *loader) rate() (rate float64) {
	for _, number := range l.Hosts {
		rate += l.plan.HostRate(number)
	}
	return rate
}

func (l *loader) generate(ctx context.Context, begin record.Begin, hosts []*emitter.Host) error {
	generators := make([]generator, min(1+int(l.rate()/generatorRate), len(hosts), runtime.GOMAXPROCS(0)))
	for i, number := range l.Hosts {
		g, schedule := &generators[i%len(generators)], l.plan.Schedule(number)
		schedule.SkipTo(begin.From)
		g.loader, g.start = l, begin.Start
		g.sources, g.due = append(g.sources, source{number, hosts[i], schedule}), append(g.due, schedule.At)
	}
	group, ctx := errgroup.WithContext(ctx)
	for i := range generators {
		group.Go(func() error { return generators[i].run(ctx) })
	}
	return group.Wait()
}

func (g *generator) run(ctx context.Context) error {
	end := g.Workload.Duration.Duration()
	if g.StopAt > 0 {
		end = min(end, g.StopAt)
	}
	for next := time.Duration(0); ; {
		if err := cluster.Sleep(ctx, next-time.Since(g.start)); err != nil {
			return err
		}
		now := time.Since(g.start)
		g.record.Offering(record.Offering{Until: now})
		next = end + 1
		for i := range g.due {
			if g.due[i] < now {
				if err := g.offer(i, now); err != nil {
					return err
				}
			}
			next = min(next, g.due[i])
		}
		if now > end {
			return nil
		}
		next = max(next, now+tick)
	}
}

// offer appends all of a source's entries that were due before a time.
func (g *generator) offer(i int, until time.Duration) error {
	s := &g.sources[i]
	lag := int64(time.Since(g.start) - s.schedule.At)
	for worst := g.lag.Load(); lag > worst && !g.lag.CompareAndSwap(worst, lag); {
		worst = g.lag.Load()
	}
	for ; s.schedule.At < until; s.schedule.Next() {
		g.buffer = g.plan.Entry(g.buffer, s.number, s.schedule.Arrival)
		switch _, err := s.host.Append(g.buffer); {
		case err == nil && s.schedule.Urgent:
			s.host.Flush()
		case errors.Is(err, emitter.ErrBackpressure), errors.Is(err, emitter.ErrTooLarge):
			g.record.Refused(record.Refused{Host: s.number, N: s.schedule.N})
		case err != nil:
			return fmt.Errorf("%s: %w", s.host.Name(), err)
		}
	}
	g.due[i] = s.schedule.At
	return nil
}
