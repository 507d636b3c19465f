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
	mostUsed float64 // likewise, in the last few lags
	hasMet   bool    // a queue, lately
	lastAt   time.Duration
	usedAt   time.Duration
	queuedAt time.Duration
	cutAt    time.Duration
	cutQueue time.Duration // the queue then
	cutLive  float64       // and the live rate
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

	nearLag = 200 * time.Millisecond

	// The total begins at firstTotal, or at one part in so many of the live rate.
	firstTotal      = 512 << 10
	firstPartOfLive = 4
	// It is never less than one part in so many of the live rate, nor than what keeps leastQueued bytes in the queue.
	leastPartOfLive = 32
	leastQueued     = 2 << 10
	leastTotal      = 32 << 10
	// Under less than HeavyLoad, a part of the live rate would be a crawl, and a busy machine feigns a short queue.
	HeavyLoad          = 1500 << 10
	leastQueuedIfLight = 256 << 10
	longestIfLight     = 200 * time.Millisecond
	// Sources that fill a link meet a queue every few lags. It is forgotten after so many.
	lagsRemembered = 25
	// A total that has not been used for so long says nothing of the link.
	totalLasts = 10 * time.Second

	// The total grows only while this much of it is used, since the sources may all use their grants at once.
	usedInFull     = 0.65
	usedOfWideLink = 0.3
	// A link seems wide while it has met no queue, and has so many times the live rate to spare.
	wideTimesLive = 4
	// It grows by at least this much of itself in a second, and so many times as fast until it meets a queue.
	leastGrowth = 0.5
	firstGrowth = 3
	// In one lag it grows by at most this much.
	mostGrowth      = 0.11
	mostFirstGrowth = 0.5
	// The queue that the first growth leaves goes by that growth times the square of the lag. Under a heavy load, that is at most this many seconds.
	mostFirstOvershoot = 0.34
	// A cut takes away leastCut of it, and cutForQueue for each tolerated queue that there is.
	leastCut    = 0.07
	cutForQueue = 0.04
	mostCut     = 0.5

	// A source that sends nothing keeps one part in so many of an equal share, so that it can begin.
	idlePartOfShare = 5
)

// isCongested reports whether the sources have to give way. They may always keep a few bytes in the queue.
func (f *Inflow) isCongested(look *Look) bool {
	return look.Queue > look.Tolerated() && f.total*look.Queue.Seconds() >= look.leastQueued()
}

// distance returns how many times longer than nearLag the lag is, and at least 1.
func (l *Look) distance() float64 { return max(l.Lag.Seconds()/nearLag.Seconds(), 1) }

// slack returns how many times wider than usual the grants are. Across the world a source has
// sent an answer before its grant can follow, so most grants go unused until the link is full.
func (f *Inflow) slack(look *Look) float64 {
	if f.hasMet {
		return 1
	}
	return (1 + look.distance()) / 2
}

func (l *Look) leastQueued() float64 {
	if l.Live < HeavyLoad && l.Queue < longestIfLight {
		return leastQueuedIfLight
	}
	return leastQueued
}

// Tolerated returns the longest queue that the sources may cause.
func (l *Look) Tolerated() time.Duration {
	if l.Live > 0 {
		return time.Duration(float64(liveQueue) * l.distance())
	}
	return max(idleQueue, l.Lag/6)
}

// Total returns the bytes a second that all sources may send together.
func (f *Inflow) Total() float64 { return f.total }

// HasMetQueue reports whether the total has lately been found too high.
func (f *Inflow) HasMetQueue() bool { return f.hasMet }

// CanMakeRoom reports whether the total has lately been used, and is well above its least.
func (f *Inflow) CanMakeRoom(look *Look, now time.Duration) bool {
	return f.usedAt > 0 && now-f.usedAt < 4*look.Lag && f.total > 4*look.Live/leastPartOfLive
}

// Grant takes a look, and returns the bytes a second that each source may send until the next.
func (f *Inflow) Grant(look Look, now time.Duration) []float64 {
	f.adjust(&look, now)
	demands := make([]float64, len(look.Sources))
	for i, source := range look.Sources {
		demands[i] = 2 * source.Used
		if source.Queue > look.Queue+2*look.Tolerated() {
			demands[i] = source.Used / 2
		}
		demands[i] += f.slack(&look) * f.total / float64(idlePartOfShare*len(demands))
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
	f.mostUsed = max(used, f.mostUsed*math.Exp(-passed.Seconds()/(4*look.Lag.Seconds())))
	used *= f.slack(look)
	if used >= f.total/4 {
		f.usedAt = now
	}

	if f.isCongested(look) {
		f.queuedAt = now
	}
	first := max(firstTotal, min(look.distance()/firstPartOfLive, 1)*look.Live)
	if f.total == 0 || now-f.queuedAt > lagsRemembered*look.Lag {
		// Live writes, or a busy machine, may have made the last queue.
		f.hasMet = false
		f.total = max(f.total, first)
		if now-f.usedAt > totalLasts {
			f.total = max(first, min(f.total, 2*f.mostUsed))
		}
	}
	// What live writes have gained since the link was found full, the sources lose without waiting for a queue.
	if gained := look.Live - f.cutLive; f.hasMet && look.Live >= HeavyLoad && gained > f.cutLive/8 {
		f.total -= gained
		f.cutLive = look.Live
	}
	f.total = max(f.total, look.Live/leastPartOfLive)

	switch {
	case now-f.usedAt > 2*look.Lag+look.Queue: // so a queue is not of the sources' making
		if look.Queue > 2*look.Tolerated() && now-f.cutAt > 4*look.Lag {
			f.cutAt = now
			f.lowerTo(f.total/2, look)
		}
	case f.isCongested(look):
		f.cut(look, now)
	case used >= usedInFull*f.total || used >= usedOfWideLink*f.total && f.seemsWide(look):
		f.total *= math.Exp(f.growth(look) * passed.Seconds())
	}
}

func (f *Inflow) seemsWide(look *Look) bool { return !f.hasMet && f.total > wideTimesLive*look.Live }

// growth returns by how much of itself the total grows in a second. It goes on growing for
// a lag after the link is full, and the queue that this adds is at most the tolerated one.
func (f *Inflow) growth(look *Look) float64 {
	lag := look.Lag.Seconds()
	growth := max(look.Tolerated().Seconds()/(lag*lag), leastGrowth)
	if f.hasMet {
		return min(growth, mostGrowth/lag)
	}
	growth = min(firstGrowth*growth, mostFirstGrowth/lag)
	if look.Live >= HeavyLoad {
		return min(growth, mostFirstOvershoot/(lag*lag))
	}
	return growth
}

// cut lowers the total, unless the last cut is still taking effect.
func (f *Inflow) cut(look *Look, now time.Duration) {
	sinceCut := now - f.cutAt
	isDraining := look.Queue < f.cutQueue && sinceCut < 4*look.Lag+f.cutQueue
	// The two pings that would show its effect stand in the queue too, which a long lag allows for already.
	showsAfter := max(look.Lag, min(look.Lag+2*f.cutQueue, nearLag))
	if sinceCut < showsAfter || isDraining {
		return
	}
	f.hasMet = true
	f.cutAt = now
	f.cutQueue = look.Queue
	f.cutLive = look.Live

	part := min(leastCut+cutForQueue*look.Queue.Seconds()/look.Tolerated().Seconds(), mostCut)
	f.lowerTo(min(f.total, f.mostUsed/usedInFull)*(1-part), look)
}

// lowerTo is for a link that has a queue.
func (f *Inflow) lowerTo(total float64, look *Look) {
	least := max(leastTotal, look.Live/leastPartOfLive, look.leastQueued()/look.Queue.Seconds())
	f.total = min(f.total, max(total, least))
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
