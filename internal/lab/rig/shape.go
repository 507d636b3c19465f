// Package rig has what is needed to drive one real process at the rate of a whole fleet:
// the batches that a workload's hosts would cut, and a meter for what the process spends.
package rig

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/workload"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// These are as in an emitter.
const (
	tick          = 4 * time.Millisecond
	fullBatch     = 256 << 10
	batchOverhead = 12 + 16 + 1 + chain.LeastPadding // with the nonce, GCM's tag, and the longer time of the first entry
	tagSize       = 16
)

// A Batch is the outline of what one host cuts.
type Batch struct {
	Host        int // its place among the hosts that were given to Batches
	First, Last time.Duration
	Cut         time.Duration
	Entries     int
	Payload     int // the entries' own bytes
	Unpadded    int // the ciphertext without its padding
	Urgent      bool
}

// Units returns the size of the ciphertext, in multiples of disperse.Unit.
func (b *Batch) Units() int { return (b.Unpadded + disperse.Unit - 1) / disperse.Unit }

// Batches returns what some hosts cut with a fixed linger, in the order of time.
func Batches(plan *workload.Plan, hosts []int, linger, until time.Duration) []Batch {
	var all []Batch
	for place, host := range hosts {
		arrivals := plan.Schedule(host)
		phase := time.Duration(host) * 1009 * time.Microsecond % tick
		for arrivals.At < until {
			b := cutNext(arrivals, linger, phase)
			b.Host = place
			all = append(all, b)
		}
	}
	slices.SortStableFunc(all, func(a, b Batch) int { return cmp.Compare(a.Cut, b.Cut) })
	return all
}

func cutNext(arrivals *workload.Schedule, linger, phase time.Duration) Batch {
	b := Batch{First: arrivals.At, Last: arrivals.At, Unpadded: batchOverhead}
	b.Cut = (b.First + phase + linger).Truncate(tick) - phase
	for arrivals.At < b.Cut {
		delta := 2 * int((arrivals.At - b.Last).Microseconds())
		b.Last = arrivals.At
		b.Entries++
		b.Payload += arrivals.Size
		b.Unpadded += varintSize(arrivals.Size) + varintSize(delta) + arrivals.Size + tagSize
		if arrivals.Urgent || b.Unpadded >= fullBatch {
			b.Cut, b.Urgent = arrivals.At, arrivals.Urgent
		}
		arrivals.Next()
	}
	return b
}

func varintSize(n int) (size int) {
	for size = 1; n >= 0x80; n >>= 7 {
		size++
	}
	return size
}

// Steady loads a workload, takes its bursts and faults out, and multiplies its rate.
func Steady(file string, times float64) (*workload.Plan, error) {
	w, err := workload.Load(file)
	if err != nil {
		return nil, err
	}
	w.Bursts, w.Faults = nil, nil
	w.Rate *= times
	return w.Plan(), nil
}
