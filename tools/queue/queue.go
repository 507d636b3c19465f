package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"
)

const (
	// Many tests have real servers with real deadlines, which need a core when they want one.
	busyEnough = 0.8
	// However busy others keep the machine, the queue takes this much of it, and so always ends.
	leastShare = 0.25
	// The gauge does not yet show a job that is younger than this.
	warmUp = time.Second

	lookEvery   = 200 * time.Millisecond
	reportEvery = time.Minute
)

// A queue starts jobs, the longest first, while the machine has room for them.
type queue struct {
	known map[string]cost // by the job's name
	gauge *gauge
	out   io.Writer

	waiting []*job
	running map[*job]time.Time // since when
}

// run runs the given jobs, and all that follow from them.
func (q *queue) run(ctx context.Context, first []*job) (results []result) {
	q.running = map[*job]time.Time{}
	q.add(first)
	ended := make(chan result)
	began, look, report := time.Now(), time.Tick(lookEvery), time.Tick(reportEvery)
	for {
		for j := q.next(time.Now()); j != nil && ctx.Err() == nil; j = q.next(time.Now()) {
			q.running[j] = time.Now()
			go func() { ended <- j.run(ctx) }()
		}
		if len(q.running) == 0 {
			return results
		}
		select {
		case r := <-ended:
			delete(q.running, r.job)
			q.add(r.next)
			results = append(results, r)
			if r.err != nil && ctx.Err() == nil {
				fmt.Fprintf(q.out, "FAILED %s, after %.0f s: %v\n%s\n", r.name, r.wall, r.err, r.output)
			}
		case <-look:
			q.gauge.look()
		case <-report:
			fmt.Fprintf(q.out, "After %v, %d jobs have ended, %d run and %d wait.\n",
				time.Since(began).Round(time.Second), len(results), len(q.running), len(q.waiting))
		}
	}
}

func (q *queue) add(jobs []*job) {
	q.waiting = append(q.waiting, jobs...)
	slices.SortStableFunc(q.waiting, func(a, b *job) int { return cmp.Compare(q.costOf(b).wall, q.costOf(a).wall) })
}

func (q *queue) costOf(j *job) cost { return cmp.Or(q.known[j.name], unknownCost) }

// next takes from the queue a job that may start now, if there is one.
func (q *queue) next(now time.Time) *job {
	i := q.choose(now)
	if i < 0 {
		return nil
	}
	j := q.waiting[i]
	q.waiting = slices.Delete(q.waiting, i, i+1)
	return j
}

func (q *queue) choose(now time.Time) int {
	if i := slices.IndexFunc(q.waiting, func(j *job) bool { return j.isBackground }); i >= 0 {
		return i
	}
	var expected, unseen float64 // cores
	for j, since := range q.running {
		if j.isAlone() {
			return -1
		}
		if j.isBackground {
			continue
		}
		expected += q.costOf(j).cores()
		if now.Sub(since) < warmUp {
			unseen += q.costOf(j).cores()
		}
	}
	if i := slices.IndexFunc(q.waiting, func(j *job) bool { return j.isAlone() }); i >= 0 {
		if expected > 0 {
			return -1
		}
		return i
	}
	room := busyEnough * q.gauge.cores
	hasRoom := expected < room && q.gauge.busy+unseen < room && !q.gauge.isShortOfMemory
	if len(q.waiting) > 0 && (hasRoom || expected < leastShare*q.gauge.cores) {
		return 0
	}
	return -1
}
