package flow

import (
	"math"
	"slices"
	"time"
)

// An Inflow shares out the part of a link that live writes leave free (R17). The zero Inflow is ready for use.
//
// All else that comes by the link has a source, and a source sends only at the rate that it is granted.
// The grants add up to one total. That falls while a queue stands in the link, and otherwise grows
// for as long as it is used. So a queue forms at the sources, where no live write waits behind it.
type Inflow struct {
	total    float64 // in bytes a second
	hasMet   bool    // a queue, since the total was last forgotten
	lastAt   time.Duration
	usedAt   time.Duration
	cutAt    time.Duration
	cutQueue time.Duration // the queue then
}

// A Look is what has lately been seen of a link.
type Look struct {
	// Queue is how long a message waits in it.
	Queue time.Duration
	// Lag is how long a new grant takes to show in a Look.
	Lag time.Duration
	// Live is the bytes a second of live writes, or zero if there are none.
	Live    float64
	Sources []Source
}

// A Source is one sender's part of a Look.
type Source struct {
	Used float64 // in bytes a second
	// Queue is how long its own messages wait. It may have a narrower link than the receiver has.
	Queue time.Duration
}

// None of these values is part of the protocol. journal/spare-link.md has the measurements.
const (
	// A save crosses a server's link three times, and may meet a queue of liveQueue each time.
	liveQueue = 6 * time.Millisecond
	// Without live writes, only pings and lists wait in the queue.
	idleQueue = 100 * time.Millisecond

	// The total begins at firstTotal, or at one part in so many of the live rate.
	firstTotal      = 512 << 10
	firstPartOfLive = 4
	// It is never less than one part in so many of the live rate, nor than what keeps leastQueued bytes in the queue.
	leastPartOfLive = 16
	leastQueued     = 4 << 10
	leastTotal      = 32 << 10
	// A total that has not been used for so long says nothing of the link.
	totalLasts = 10 * time.Second

	// The total grows by at least this much of itself in a second, and so many times as fast until it meets a queue.
	leastGrowth = 0.5
	firstGrowth = 5
	// A cut takes away between these two parts of it.
	leastCut = 0.1
	mostCut  = 0.5

	// A source that sends nothing keeps one part in so many of an equal share, so that it can begin.
	idlePartOfShare = 4
)

// Tolerated returns the longest queue that the sources may cause.
func (l *Look) Tolerated() time.Duration {
	if l.Live > 0 {
		return liveQueue
	}
	return idleQueue
}

// Total returns the bytes a second that all sources may send together.
func (f *Inflow) Total() float64 { return f.total }

// HasMetQueue reports whether the total has been found too high, since it was last forgotten.
func (f *Inflow) HasMetQueue() bool { return f.hasMet }

// Grant takes a look, and returns the bytes a second that each source may send until the next.
func (f *Inflow) Grant(look Look, now time.Duration) []float64 {
	f.adjust(&look, now)
	demands := make([]float64, len(look.Sources))
	for i, source := range look.Sources {
		demands[i] = 2 * source.Used
		if source.Queue > look.Queue+2*look.Tolerated() {
			demands[i] = source.Used / 2
		}
		demands[i] += f.total / float64(idlePartOfShare*len(demands))
	}
	return divide(f.total, demands)
}

func (f *Inflow) adjust(look *Look, now time.Duration) {
	passed := min(now-f.lastAt, look.Lag)
	f.lastAt = now
	used := 0.0
	for _, source := range look.Sources {
		used += source.Used
	}
	isUsed := 5*used >= 2*f.total
	if isUsed {
		f.usedAt = now
	}

	switch {
	case f.total == 0 || now-f.usedAt > totalLasts:
		f.total = max(firstTotal, look.Live/firstPartOfLive)
		f.hasMet = false
	case !isUsed: // so a queue is not of the sources' making, and the lack of one proves nothing
	case look.Queue > look.Tolerated():
		f.cut(look, now)
	default:
		f.total *= math.Exp(f.growth(look) * passed.Seconds())
	}
}

// growth returns by how much of itself the total grows in a second. It goes on growing for
// a lag after the link is full, and the queue that this adds is at most the tolerated one.
func (f *Inflow) growth(look *Look) float64 {
	lag := look.Lag.Seconds()
	growth := max(look.Tolerated().Seconds()/(lag*lag), leastGrowth)
	if !f.hasMet {
		growth *= firstGrowth
	}
	return min(growth, 2/lag)
}

// cut lowers the total by what would drain the queue in a few lags, unless the last cut is still taking effect.
func (f *Inflow) cut(look *Look, now time.Duration) {
	sinceCut := now - f.cutAt
	isDraining := look.Queue < f.cutQueue && sinceCut < 4*look.Lag+f.cutQueue
	if sinceCut < look.Lag || isDraining {
		return
	}
	f.hasMet = true
	f.cutAt = now
	f.cutQueue = look.Queue

	part := min(leastCut+look.Queue.Seconds()/(2*look.Lag.Seconds()), mostCut)
	least := max(leastTotal, look.Live/leastPartOfLive, leastQueued/look.Queue.Seconds())
	f.total = max(f.total*(1-part), min(least, f.total))
}

// divide returns shares that add up to a total. If the demands are more, the small ones
// are met and the others get equal shares. Otherwise all get more, in proportion.
func divide(total float64, demands []float64) []float64 {
	left := total
	most := math.Inf(1)
	for i, demand := range slices.Sorted(slices.Values(demands)) {
		equal := left / float64(len(demands)-i)
		if demand > equal {
			most = equal
			left = 0
			break
		}
		left -= demand
	}
	shares := make([]float64, len(demands))
	for i, demand := range demands {
		shares[i] = min(demand, most) * total / (total - left)
	}
	return shares
}
