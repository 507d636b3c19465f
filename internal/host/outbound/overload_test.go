package outbound

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A crowd is some hosts of a fleet with 40 relays, all of whose saves wait for one server.
//
// Offers wait on connections to that server, which take turns at a short queue in front of it.
// The hosts share a few relays, and each direct route is a connection of its own. A route that
// is closed drops what is still waiting, but not what is in that queue.
type crowd struct {
	hosts       []*rig
	connections []*[]crowdOffer // in the order of their turns
	byRoute     map[*Route]*[]crowdOffer
	relays      [crowdRelays][]crowdOffer
	queue       []crowdOffer
	credit      float64 // offers that the server can still store
	steps       int
	areFourAway bool // so a call does not reach seven servers

	stored, copies int // a copy is an item that the server had already
	isStored       map[*Item]bool
	directRoutes   int
}

type crowdOffer struct {
	host  *rig
	route *Route
	offer Request
	since time.Time
}

const (
	crowdHosts  = 100
	crowdRelays = 5
	crowdStep   = 10 * time.Millisecond
	crowdQueue  = crowdHosts
)

func newCrowd(t *testing.T) *crowd {
	c := &crowd{isStored: map[*Item]bool{}, byRoute: map[*Route]*[]crowdOffer{}}
	for relay := range c.relays {
		c.connections = append(c.connections, &c.relays[relay])
	}
	for host := range crowdHosts {
		r := newRig(t, 1, 40)
		r.box.progress.turn = float64(host) / crowdHosts
		r.open(0, 2)
		c.hosts = append(c.hosts, r)
	}
	return c
}

// write has each host cut a batch after each linger. The server can store the given part of those.
func (c *crowd) write(d time.Duration, capacity float64) {
	const stepsPerLinger = int(linger / crowdStep)
	for range d / crowdStep {
		c.steps++
		for i, host := range c.hosts {
			if (c.steps+i)%stepsPerLinger == 0 {
				host.spool(host.newBatch(0, 2500), nil)
			}
			c.connect(i)
			c.send(host)
			host.settled = nil
			host.pass(crowdStep)
		}
		c.forward()
		c.store(capacity * crowdHosts / float64(stepsPerLinger))
	}
}

func (c *crowd) connect(i int) {
	host := c.hosts[i]
	order := rand.New(rand.NewPCG(uint64(i), 0)).Perm(crowdRelays)
	for _, route := range host.opened {
		if !route.IsDirect() || !c.areFourAway {
			host.box.Connected(route)
		}
		if route.IsDirect() {
			c.directRoutes++
			c.byRoute[route] = new([]crowdOffer)
			c.connections = append(c.connections, c.byRoute[route])
		} else {
			c.byRoute[route] = &c.relays[order[route.rank%crowdRelays]]
		}
	}
	host.opened = nil
}

func (c *crowd) send(host *rig) {
	for _, route := range slices.Collect(host.box.routes()) {
		waiting := c.byRoute[route]
		for _, request := range host.requests(route) {
			next := crowdOffer{host: host, route: route, offer: request, since: host.now}
			var queue time.Duration // as a relay sees it
			if len(c.queue) > 0 {
				queue = host.now.Sub(c.queue[0].since)
			}
			switch {
			case request.LongestQueue > 0 && queue > request.LongestQueue:
				host.box.Declined(route, request.ID, queue, host.now)
				host.review()
			case request.Kind == Offer:
				*waiting = append(*waiting, next)
			}
		}
	}
}

func (c *crowd) forward() {
	passedOver := 0
	for passedOver < len(c.connections) && len(c.queue) < crowdQueue {
		waiting := c.connections[0]
		c.connections = append(c.connections[1:], waiting)
		for len(*waiting) > 0 && (*waiting)[0].route.isClosed {
			*waiting = (*waiting)[1:]
		}
		if len(*waiting) == 0 {
			passedOver++
			continue
		}
		passedOver = 0
		c.queue = append(c.queue, (*waiting)[0])
		*waiting = (*waiting)[1:]
	}
}

func (c *crowd) store(offers float64) {
	c.credit = min(c.credit, 1) + offers
	for c.credit >= 1 && len(c.queue) > 0 {
		next := c.queue[0]
		c.queue = c.queue[1:]
		c.credit--
		c.stored++
		if c.isStored[next.offer.Item] {
			c.copies++
		}
		c.isStored[next.offer.Item] = true
		next.host.save(next.route, next.offer)
	}
}

// longestWait returns the age of the oldest batch that is not saved.
func (c *crowd) longestWait() (longest time.Duration) {
	for _, host := range c.hosts {
		oldest := host.box.Oldest(0)
		if oldest != nil {
			longest = max(longest, host.now.Sub(oldest.Made))
		}
	}
	return longest
}

// R32. What each host does about a slow relay, the whole fleet does when a server is the cause.
// All times are simulated.
func TestAFleetRecoversFromAServerThatWasTooSlow(t *testing.T) {
	t.Parallel()
	const overload = 30 * time.Second
	const capacityAfterwards = 1.3
	for _, capacity := range []float64{0.9, 0.6, 0} {
		c := newCrowd(t)
		c.write(5*time.Second, 2)
		c.write(overload, capacity)

		// This is the time that the backlog would take if no batch ever went twice.
		least := time.Duration(float64(overload) * (1 - capacity) / (capacityAfterwards - 1))
		c.write(least+20*time.Second, capacityAfterwards)
		t.Logf("capacity %v: %d of %d offers were copies, and there were %d calls", capacity, c.copies, c.stored, c.directRoutes)
		if wait := c.longestWait(); wait > time.Second {
			t.Errorf("after a capacity of %v, a batch has still waited for %v", capacity, wait)
		}
		if c.copies > c.stored/15 {
			t.Errorf("with a capacity of %v, %d of %d offers were copies", capacity, c.copies, c.stored)
		}
		if c.directRoutes > crowdHosts/2 {
			t.Errorf("with a capacity of %v, the hosts went direct %d times", capacity, c.directRoutes)
		}
	}
}

// R32. The servers are overloaded, so batches are large. The main relay's queue is twice the others', and no relay
// sees one by its pings. One entry in a thousand is flushed.
func TestAnOverloadMakesAHostSendLittleTwice(t *testing.T) {
	t.Parallel()
	const longLinger, entrySize = 500 * time.Millisecond, 300
	for _, took := range []time.Duration{500 * time.Millisecond, 1200 * time.Millisecond, 4 * time.Second} {
		for _, entriesInABatch := range []int{25, 250} {
			t.Run(fmt.Sprint(took, " ", entriesInABatch), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, 40)
				n.box.progress.turn = 0.5
				n.takes = func(route string, _ *Item) time.Duration {
					if route == "r0" {
						return 2 * took
					}
					return took
				}
				const batches = 120
				for i := 1; i <= batches; i++ {
					it := n.newBatch(0, uint32(entriesInABatch*entrySize))
					it.Urgent = i*entriesInABatch%1000 == 0
					n.spool(it, nil)
					n.run(longLinger)
				}
				n.run(time.Minute)
				copies := -batches
				for _, offered := range n.offered {
					copies += offered
				}
				t.Logf("%d of %d batches went twice", copies, batches)
				if n.box.Oldest(0) != nil || copies > batches/15 {
					t.Errorf("they went by %v", n.offered)
				}
			})
		}
	}
}

// The loudest host of workloads/fleet.json writes about 30 full batches a second, which is over a hundredth of all entries.
func TestAFleetsLoudestHostKeepsPaceWhileSavesAreSlow(t *testing.T) {
	t.Parallel()
	for _, took := range []time.Duration{700 * time.Millisecond, 2 * time.Second} {
		n := newNetwork(t, 40)
		const every = 34 * time.Millisecond
		for _, save := range []time.Duration{2 * quick, took} {
			n.takes = func(string, *Item) time.Duration { return save }
			for range 30 * time.Second / every {
				n.spool(n.newBatch(0, 256<<10), nil)
				n.run(every)
			}
		}
		n.expectNoWaitOver((reachOneIn + 1) * took)
	}
}

// R45. The relays save a third of what the host writes, and a call would pass their line.
func TestAHostStaysWithItsRelaysWhileTheServersSignThatTheyAreOverloaded(t *testing.T) {
	t.Parallel()
	for _, isOverloaded := range []bool{false, true} {
		n := newNetwork(t, 3)
		n.box.progress.turn = 0.5
		n.isOverloaded = isOverloaded
		lastDue := n.now
		n.takes = func(route string, _ *Item) time.Duration {
			if route == "" {
				return quick
			}
			lastDue = lastDue.Add(3 * linger)
			return lastDue.Sub(n.now)
		}
		routesBefore := len(n.opened)
		n.write(25 * time.Second)
		if hasTriedOthers := len(n.opened) > routesBefore; hasTriedOthers == isOverloaded {
			t.Errorf("where overloaded is %v, it has opened %d more routes", isOverloaded, len(n.opened)-routesBefore)
		}
		n.write(longestRound)
		if n.offered[""] == 0 {
			t.Errorf("where overloaded is %v, it has never called the servers", isOverloaded)
		}
	}
}

// inAnOverload returns a network whose servers sign that they are overloaded, and take so long for what comes direct.
// Its relays, together, save one batch in each interval.
func inAnOverload(t *testing.T, byDirect, interval time.Duration) *network {
	n := newNetwork(t, 40)
	n.isOverloaded = true
	began := n.now
	n.takes = func(route string, it *Item) time.Duration {
		if route == direct {
			return byDirect
		}
		return max(began.Add(time.Duration(it.serial)*interval).Sub(n.now), byDirect)
	}
	return n
}

// R45. The relays save a third of what the host writes, in bursts. Each call passes their line, and is saved.
func TestALongOverloadMakesAHostCallButNotGoDirect(t *testing.T) {
	t.Parallel()
	const burstEvery = 4 * time.Second
	n := inAnOverload(t, 600*time.Millisecond, 3*linger)
	inTurn := n.takes
	n.takes = func(route string, it *Item) time.Duration {
		if route == direct {
			return inTurn(route, it)
		}
		return n.now.Add(inTurn(route, it) + burstEvery).Truncate(burstEvery).Sub(n.now)
	}
	const length = 10 * time.Minute
	for range length / linger {
		n.write(linger)
		if n.box.IsDirect() {
			t.Fatalf("it goes direct when its oldest batch has waited for %v", n.box.hosts[0].oldestWait(n.now))
		}
	}
	if calls := n.offered[direct]; calls < int(length/longestRound)/2 || calls > int(2*length/longestRound) {
		t.Errorf("it has offered the servers %d batches itself", calls)
	}
}

// R45. The servers are overloaded, and hostile relays use that to starve one host.
func TestRelaysCannotHideBehindAnOverload(t *testing.T) {
	t.Parallel()
	const byDirect, batches = 100 * time.Millisecond, 500
	for _, times := range []time.Duration{longerThanDirect - 1, longerThanDirect + 1, 10 * longerThanDirect, 1000 * longerThanDirect} {
		n := inAnOverload(t, byDirect, times*byDirect)
		n.write(batches * linger)
		n.run(longerThanDirect*batches*byDirect + 2*longestRound)
		if oldest := n.box.Oldest(0); oldest != nil {
			t.Errorf("relays that take %d times as long as the servers still hold batch %d", times, oldest.serial)
		}
		if isStarved := times > longerThanDirect; isStarved != (n.offered[direct] > 20) {
			t.Errorf("where they take %d times as long, %d batches went direct", times, n.offered[direct])
		}
	}
}

// R45. The overload ends, and the relays go on handing out receipts that were signed during it.
func TestRelaysCannotKeepAnOverloadsExcuse(t *testing.T) {
	t.Parallel()
	n := inAnOverload(t, 600*time.Millisecond, 3*linger)
	n.write(3 * time.Minute)
	n.isOverloadOver = true
	for range (longestRound + stalledAfter) / linger {
		if n.write(linger); n.box.IsDirect() {
			return
		}
	}
	t.Error("a round later, the host is still with them")
}

// R45. The relays save their part of a large backlog, and then nothing.
func TestRelaysBankNoCreditInAnOverload(t *testing.T) {
	t.Parallel()
	const batches, lastSaved, interval = 3000, 2500, 3 * linger
	n := inAnOverload(t, 600*time.Millisecond, interval)
	inTurn := n.takes
	n.takes = func(route string, it *Item) time.Duration {
		if route != direct && it.serial > lastSaved {
			return never
		}
		return inTurn(route, it)
	}
	n.write(batches * linger)
	n.run(lastSaved*interval - batches*linger)
	for range 2 * longestRound / time.Second {
		if n.run(time.Second); n.box.IsDirect() {
			return
		}
	}
	t.Error("two rounds later, the host is still with them")
}

// R45. The relays have saved nothing for a while, and then do their part again. The overload goes on.
func TestAHostThatHasGoneDirectInAnOverloadReturnsToItsRelays(t *testing.T) {
	t.Parallel()
	const byDirect = 600 * time.Millisecond
	n := inAnOverload(t, byDirect, time.Hour)
	for !n.box.IsDirect() {
		n.write(linger)
	}
	n.takes = func(route string, _ *Item) time.Duration {
		if route == direct {
			return 2 * goodTime
		}
		return 2 * stalledAfter
	}
	n.write(longestTrial + stalledAfter)
	if n.box.IsDirect() {
		t.Error("it still goes direct")
	}
}
