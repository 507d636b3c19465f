// Package steady has the clock by which a server keeps a grant ended (R28). It does no I/O and reads no clock.
//
// # The invariant
//
// A steady time never runs back. While its server runs, it advances by at least 99% of the uptime, and by
// at most twice the uptime. Within those bounds it follows the wall clock.
//
// Whoever holds the network can set a wall clock, but not an uptime. So setting clocks back revives no grant, and
// lengthens one by at most a hundredth. Setting them ahead for an hour ends grants at most an hour early,
// and that error shrinks by itself. A clock that simply kept the latest time would stay wrong for good.
package steady

import (
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A Clock has a server's own steady time, and those that its peers have told.
// Times are in microseconds since 1970, and zero stands for none. The zero Clock has none.
type Clock struct {
	mu    sync.Mutex
	own   reading
	peers [disperse.Servers]reading
}

// A reading is a steady time, and this server's uptime when it was that.
type reading struct {
	time   int64
	uptime time.Duration
}

// leastAt returns the least that the steady time can be at a later uptime.
func (r reading) leastAt(uptime time.Duration) int64 {
	if r.time <= 0 {
		return 0
	}
	elapsed := r.elapsed(uptime)
	return r.time + elapsed - elapsed/100
}

// mostAt returns the most that it can be.
func (r reading) mostAt(uptime time.Duration) int64 { return r.time + 2*r.elapsed(uptime) }

func (r reading) elapsed(uptime time.Duration) int64 { return max(uptime-r.uptime, 0).Microseconds() }

// Begin gives the clock its first time: the one that was kept on the disk, or one that seven servers agree on.
func (c *Clock) Begin(first int64, uptime time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.own = reading{time: first, uptime: uptime}
}

// Follow moves the server's own steady time as near to the wall clock as it may go, and returns it.
func (c *Clock) Follow(wall int64, uptime time.Duration) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.own.time <= 0 {
		return 0
	}
	notTooSlow := max(wall, c.own.leastAt(uptime))
	c.own = reading{time: min(notTooSlow, c.own.mostAt(uptime)), uptime: max(uptime, c.own.uptime)}
	return c.own.time
}

// Hear takes the steady time that a peer has just told. A peer tells only its own, so a wrong one does not spread.
func (c *Clock) Hear(peer int, told int64, uptime time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.peers[peer] = reading{time: told, uptime: uptime}
}

// OfFourPeers returns the latest steady time that four peers have reached, of whom one is honest.
func (c *Clock) OfFourPeers(uptime time.Duration) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	var times [disperse.Servers]int64
	for peer, told := range c.peers {
		times[peer] = told.leastAt(uptime)
	}
	slices.Sort(times[:])
	return times[disperse.Servers-disperse.Needed]
}
