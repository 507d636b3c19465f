package check

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// A history is all that the records say of one host.
type history struct {
	host         int
	name         string
	runs         []run  // in order
	savedThrough uint64 // the highest number that was reported as saved
	faults       workload.HostFaults
	counts       Counts
}

// A run is a host's time in one process.
type run struct {
	*process
	firstSeq uint64
	limit    uint64 // the next run's first number: what this one numbered from there on died with it
}

func (r run) stopped() bool { return r.end != nil && r.end.Stopped }

// at returns the true time of a moment of the schedules.
func (r run) at(moment time.Duration) time.Time { return r.begin.Start.Add(moment) }

// A walk steps through the entries that a host was offered, in order.
type walk struct {
	workload.Arrival
	run     int
	seq     uint64 // the number that it got, or 0 if it was refused
	history *history

	schedule *workload.Schedule
	nextSeq  uint64
	refusals []uint64
}

func (h *history) walk(plan *workload.Plan) *walk {
	w := &walk{history: h, schedule: plan.Schedule(h.host)}
	w.enter(0)
	return w
}

func (w *walk) enter(i int) {
	if w.run = i; i < len(w.history.runs) {
		r := w.history.runs[i]
		w.schedule.SkipTo(r.begin.From)
		w.nextSeq, w.refusals = r.firstSeq, r.refused[w.history.host]
	}
}

func (w *walk) next() bool {
	runs := w.history.runs
	for w.run < len(runs) && w.schedule.At >= runs[w.run].until {
		w.enter(w.run + 1)
	}
	if w.run == len(runs) {
		return false
	}
	w.Arrival = w.schedule.Arrival
	w.schedule.Next()
	if len(w.refusals) > 0 && w.refusals[0] == w.N {
		w.seq, w.refusals = 0, w.refusals[1:]
	} else {
		w.seq, w.nextSeq = w.nextSeq, w.nextSeq+1
	}
	return true
}

// seek moves on to the entry that may stand at seq in the stream, if there is one.
func (w *walk) seek(seq uint64) bool {
	for w.run < len(w.history.runs) && (w.seq < seq || w.seq >= w.history.runs[w.run].limit) {
		w.next()
	}
	return w.run < len(w.history.runs) && w.seq == seq
}

// histories sorts the processes' records by host, and checks that no start of
// a host took back what an earlier one had reported (R6).
func (c *checker) histories(processes []*process) []*history {
	byHost, reported := map[int]*history{}, map[int][]save{}
	var all []*history
	faults := c.result.Workload.HostFaults()
	for _, p := range processes {
		for i := 0; p.begin != nil && i < len(p.begin.Hosts); i++ {
			host, first := p.begin.Hosts[i], p.begin.FirstSeqs[i]
			h := byHost[host]
			if h == nil {
				h = &history{host: host, name: workload.HostName(host), faults: faults[host]}
				byHost[host], all = h, append(all, h)
			} else {
				h.runs[len(h.runs)-1].limit = first
			}
			if first <= through(reported[host]) {
				c.result.Violate(PromiseOrder, "%s started again at number %d, after %d had been saved", h.name, first, through(reported[host]))
			}
			h.runs = append(h.runs, run{p, first, math.MaxUint64})
		}
		for host, saves := range p.saves {
			reported[host] = c.join(host, reported[host], saves)
		}
	}
	for _, h := range all {
		h.savedThrough = through(reported[h.host])
	}
	slices.SortFunc(all, func(a, b *history) int { return a.host - b.host }) // the busiest first
	return all
}

// join adds the saves of a later start. It may report a batch again, but never another in its place.
func (c *checker) join(host int, earlier, later []save) []save {
	if len(earlier) == 0 {
		return slices.Clip(later)
	}
	for last := through(earlier); len(later) > 0 && later[0].first <= last; later = later[1:] {
		s := later[0]
		i, _ := slices.BinarySearchFunc(earlier, s.first, func(e save, first uint64) int { return cmp.Compare(e.next, first+1) })
		if s.first < s.next && i < len(earlier) && earlier[i].first < s.next && earlier[i].receiptHash != s.receiptHash {
			c.result.Violate(PromiseOrder, "%s: number %d was saved in two different batches", workload.HostName(host), s.first)
		}
	}
	return append(earlier, later...)
}

func through(saves []save) uint64 {
	if len(saves) == 0 {
		return 0
	}
	return max(saves[len(saves)-1].next, 1) - 1
}

// account finds out what became of each entry that a host was offered, and how long it took.
func (c *checker) account(h *history) {
	accepted := make([]uint64, len(h.runs))
	var saves []save
	for w, at := h.walk(c.plan), -1; w.next(); {
		r := h.runs[w.run]
		if at != w.run {
			at, saves = w.run, r.saves[h.host]
		}
		for len(saves) > 0 && saves[0].next <= w.seq {
			saves = saves[1:]
		}
		h.counts.Offered++
		if w.seq != 0 {
			accepted[at]++
		}
		switch {
		case w.seq == 0:
			h.counts.Refused++
			c.observe(h, w.Arrival, forever)
		case len(saves) > 0 && saves[0].first <= w.seq:
			h.counts.Saved, h.counts.SavedBytes = h.counts.Saved+1, h.counts.SavedBytes+uint64(w.Size)
			due := r.begin.Start.UnixMicro() + w.At.Microseconds()
			c.observe(h, w.Arrival, time.Duration(saves[0].time-due)*time.Microsecond)
			if silent := c.silentThroughout(due, saves[0].time); silent > servers-quorum {
				c.result.Violate(PromiseQuorum, "%s: entry %d came and was saved while %d servers could not answer", h.name, w.seq, silent)
			}
		case r.end == nil:
			h.counts.InDoubt++
		default:
			h.counts.NeverSaved++
			c.observe(h, w.Arrival, forever)
			if r.stopped() {
				c.result.Violate(PromiseSaved, "%s stopped cleanly without having saved entry %d", h.name, w.seq)
			}
		}
	}
	for i, r := range h.runs {
		next := r.firstSeq + accepted[i]
		h.counts.Batches += uint64(len(r.saves[h.host]))
		if last := through(r.saves[h.host]); last >= next {
			c.result.Violate(PromiseGenuine, "%s: number %d was saved, and only those below %d were sent", h.name, last, next)
		}
		if i+1 < len(h.runs) && r.limit > next {
			c.result.Violate(PromiseOrder, "%s started again at number %d, and only those below %d were sent", h.name, r.limit, next)
		}
	}
}

func (c *checker) observe(h *history, a workload.Arrival, took time.Duration) {
	c.result.BySecond[min(int(a.At/time.Second), len(c.result.BySecond)-1)].Observe(took)
	if c.plan.Quiet(h.host) {
		c.result.Quiet.Observe(took)
	}
	if a.Urgent {
		c.result.Urgent.Observe(took)
	}
}

// silentThroughout counts the servers that cannot have acknowledged an entry
// that was due at one time and saved at another.
func (c *checker) silentThroughout(due, saved int64) int {
	var silent uint
	for _, s := range c.Silences {
		if s.From <= due && saved <= s.To {
			silent |= 1 << s.Server
		}
	}
	return bits.OnesCount(silent)
}
