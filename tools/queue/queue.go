package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"
)

const reportEvery = time.Minute

// A queue starts jobs while the machine has room for them.
//
// No two jobs in the foreground share a core, and those in the background run at a low priority.
// So however full the queue is, it takes no time from a test whose servers have deadlines.
type queue struct {
	cores           []int
	isShortOfMemory func() bool
	out             io.Writer

	waiting []*job
	running map[*job][]int // the cores that each has to itself
}

// run runs the given jobs, and all that follow from them.
func (q *queue) run(ctx context.Context, first []*job) (results []result) {
	q.running = map[*job][]int{}
	q.add(first)
	ended := make(chan result)
	began, report := time.Now(), time.Tick(reportEvery)
	for {
		for ctx.Err() == nil {
			j, cores := q.next()
			if j == nil {
				break
			}
			go func() { ended <- j.run(ctx, cores) }()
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
				fmt.Fprintf(q.out, "FAILED %s, after %.0f s: %v\n%s\n", r.name, r.took.wall, r.err, r.output)
			}
		case <-report:
			fmt.Fprintf(q.out, "After %v, %d jobs have ended, %d run and %d wait.\n",
				time.Since(began).Round(time.Second), len(results), len(q.running), len(q.waiting))
		}
	}
}

// add sorts jobs in. Those that need most cores come first, so that the cores
// which one of them frees are enough for the next. Among equals the longest do.
func (q *queue) add(jobs []*job) {
	q.waiting = append(q.waiting, jobs...)
	slices.SortStableFunc(q.waiting, func(a, b *job) int {
		return cmp.Or(cmp.Compare(q.coresFor(b), q.coresFor(a)), cmp.Compare(b.expected.wall, a.expected.wall))
	})
}

func (q *queue) coresFor(j *job) int { return min(j.ownCores, len(q.cores)) }

// next takes from the queue a job that may start now, if there is one, and returns it with its own cores.
func (q *queue) next() (*job, []int) {
	free := q.freeCores()
	i := q.choose(len(free))
	if i < 0 {
		return nil, nil
	}
	j := q.waiting[i]
	q.waiting = slices.Delete(q.waiting, i, i+1)
	q.running[j] = free[:q.coresFor(j)]
	return j, q.running[j]
}

func (q *queue) choose(freeCores int) int {
	if i := slices.IndexFunc(q.waiting, func(j *job) bool { return j.isAwaited }); i >= 0 {
		return i
	}
	if len(q.waiting) == 0 || len(q.running) > 0 && q.isShortOfMemory() {
		return -1
	}
	if first := q.waiting[0]; !first.isBackground() && q.coresFor(first) <= freeCores {
		return 0
	}
	if q.backgroundLoad() < float64(len(q.cores)) {
		return slices.IndexFunc(q.waiting, (*job).isBackground)
	}
	return -1
}

func (q *queue) freeCores() []int {
	free := slices.Clone(q.cores)
	for _, taken := range q.running {
		free = slices.DeleteFunc(free, func(core int) bool { return slices.Contains(taken, core) })
	}
	return free
}

// backgroundLoad returns how many cores the jobs in the background could keep busy.
func (q *queue) backgroundLoad() (cores float64) {
	for j := range q.running {
		if j.isBackground() {
			cores += max(j.expected.busyCores(), 1)
		}
	}
	return cores
}
