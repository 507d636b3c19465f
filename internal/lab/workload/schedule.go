package workload

import (
	"math"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// meanClump is the average length of a run of clumped arrivals.
const meanClump = 20

// What a stream of random numbers is for.
const (
	useArrivals = iota + 1
	useBurst
	useFault
	usePayload
	useCanary
)

// A source is SplitMix64: its state is one word, so a host or an entry can have
// its own for nothing, and different states begin with different numbers.
type source uint64

func (w *Workload) source(use, which uint64) source {
	return source(mix(mix(mix(uint64(w.Seed))+use) + which))
}

func (s *source) next() uint64 {
	*s += 0x9e3779b97f4a7c15
	return mix(uint64(*s))
}

// uniform returns a number above 0 and at most 1.
func (s *source) uniform() float64 { return float64(s.next()>>11+1) / (1 << 53) }

// mix is a bijection.
func mix(z uint64) uint64 {
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// A Plan is a checked workload, with the tables that all hosts share.
type Plan struct {
	*Workload
	zipfSum  float64
	weights  []float64 // of the sizes, summed up to each and scaled to 1
	bursting [][]bool  // by burst and host
	payloads source
	canary   []byte
}

// Plan prepares w, which must have passed Check.
func (w *Workload) Plan() *Plan {
	p := &Plan{Workload: w, payloads: w.source(usePayload, 0), canary: w.Canary()}
	for host := range w.Hosts {
		p.zipfSum += w.zipf(host)
	}
	var sum float64
	for _, s := range w.Payload.Sizes {
		sum += s.Weight
		p.weights = append(p.weights, sum)
	}
	for i := range p.weights {
		p.weights[i] /= sum
	}
	for i, b := range w.Bursts {
		p.bursting = append(p.bursting, make([]bool, w.Hosts))
		for _, host := range w.pick(b.HostShare, useBurst, i) {
			p.bursting[i][host] = true
		}
	}
	return p
}

func (w *Workload) zipf(host int) float64 { return math.Pow(float64(host+1), -w.Skew) }

// HostRate returns a host's entries a second, outside bursts.
func (p *Plan) HostRate(host int) float64 { return p.Rate * p.zipf(host) / p.zipfSum }

// PeakBytesPerSecond returns the ciphertext that the busiest host writes in a second,
// if it takes part in the largest burst.
func (p *Plan) PeakBytesPerSecond() float64 {
	var bytes, weights float64
	for _, s := range p.Payload.Sizes {
		bytes += float64(s.Bytes+chain.EntryOverhead) * s.Weight
		weights += s.Weight
	}
	times := 1.0
	for _, b := range p.Bursts {
		times = max(times, b.Times)
	}
	return p.HostRate(0) * times * bytes / weights
}

// MayBeSlowed reports whether a host may meet its allowance without anything being wrong.
func (w *Workload) MayBeSlowed() bool {
	defaultRate := float64(trust.DefaultAllowance().BytesPerSecond)
	return len(w.Allowances) > 0 || w.Plan().PeakBytesPerSecond() > defaultRate
}

// An Arrival is one entry of a host's schedule.
type Arrival struct {
	N      uint64 // its place in the schedule, from 1
	At     time.Duration
	Size   int
	Urgent bool
}

// Never is the time of the arrival that follows the last.
const Never time.Duration = math.MaxInt64

// A Schedule steps through one host's arrivals. It covers the whole run: a host
// that was dead for a while leaves out what was due meanwhile.
type Schedule struct {
	Arrival // the current one

	plan   *Plan
	random source
	clock  float64 // seconds
	steps  []step  // what is left of the run
}

// A step is a stretch of the run with one rate.
type step struct{ until, rate float64 }

// Schedule returns a host's schedule, standing at its first arrival.
func (p *Plan) Schedule(host int) *Schedule {
	edges := []Seconds{0, p.Duration}
	for _, b := range p.Bursts {
		edges = append(edges, min(b.At, p.Duration), min(b.End(), p.Duration))
	}
	slices.Sort(edges)
	s := &Schedule{plan: p, random: p.source(useArrivals, uint64(host))}
	for i, until := range edges[1:] {
		rate := p.HostRate(host)
		for j, b := range p.Bursts {
			if p.bursting[j][host] && b.At <= edges[i] && edges[i] < b.End() {
				rate *= b.Times
			}
		}
		if p.Arrivals == Clumped {
			rate /= meanClump
		}
		s.steps = append(s.steps, step{float64(until), rate})
	}
	s.Next()
	return s
}

// Next moves to the next arrival.
func (s *Schedule) Next() {
	p := s.plan
	if inClump := p.Arrivals == Clumped && s.N > 0 && s.random.next()%meanClump != 0; !inClump {
		s.wait(-math.Log(s.random.uniform()))
	}
	s.N++
	if s.At = Seconds(s.clock).Duration(); len(s.steps) == 0 {
		s.At = Never
	} else if p.Arrivals == Synchronized {
		s.At = s.At.Truncate(time.Second)
	}
	i, _ := slices.BinarySearch(p.weights, s.random.uniform())
	s.Size, s.Urgent = p.Payload.Sizes[i].Bytes, s.random.uniform() <= p.UrgentShare
}

// wait moves the clock on until this many arrivals are expected to have come.
func (s *Schedule) wait(arrivals float64) {
	for ; len(s.steps) > 0; s.steps = s.steps[1:] {
		now := s.steps[0]
		room := (now.until - s.clock) * now.rate
		if arrivals < room {
			s.clock += arrivals / now.rate
			return
		}
		arrivals, s.clock = arrivals-room, now.until
	}
}

// SkipTo leaves out the arrivals before a time.
func (s *Schedule) SkipTo(at time.Duration) {
	for s.At < at {
		s.Next()
	}
}
