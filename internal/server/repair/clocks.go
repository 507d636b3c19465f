package repair

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// The date that a server gives a record decides when it consents to cutting it (R33), and stays
// when its clock is set right. So a server whose clock is behind goes by its peers' clocks.
//
// A peer's status has that peer's own clock, never one that it has taken from others. A wrong
// time therefore counts only until the peer that told it tells another.

// unknownTime is earlier than every other time.
const unknownTime = math.MinInt64

// peerClocks remembers the times that the peers have told. Its zero value knows none.
type peerClocks struct {
	mu sync.Mutex
	// atStart is what each peer's clock would have shown at this server's uptime zero, in microseconds.
	atStart [disperse.Servers]int64
	known   disperse.Set

	latestFirst atomic.Pointer[[]int64] // of the known ones, so that writes take no lock

	warning sync.Once // that a fifth is needed
}

// note takes the time that a peer has just told.
func (c *peerClocks) note(peer int, told int64, uptime time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.atStart[peer] = max(told, 0) - uptime.Microseconds()
	c.known = c.known.With(peer)

	var times []int64
	for known := range c.known.All() {
		times = append(times, c.atStart[known])
	}
	slices.Sort(times)
	slices.Reverse(times)
	c.latestFirst.Store(&times)
}

// reachedBy returns the latest time that the clocks of so many peers have reached.
// It is unknownTime if fewer have told theirs.
func (c *peerClocks) reachedBy(peers int, uptime time.Duration) int64 {
	times := c.latestFirst.Load()
	if times == nil || len(*times) < peers {
		return unknownTime
	}
	return (*times)[peers-1] + uptime.Microseconds()
}

// TimeOfMostPeers returns a time, in microseconds, that five of the nine peers' clocks have reached.
// What a host writes is dated no earlier. A date that is far too late puts a record outside
// the investigators' grants (R28), so three liars and one wrong clock must not be able to set it.
func (r *Repairer) TimeOfMostPeers() int64 {
	return r.clocks.reachedBy(r.peers.Len()/2+1, r.uptime())
}

var errNoFifthClock = errors.New("the only four peers that have answered date an epoch ahead of this server's clock")

// DateOf returns the date for what repair has rebuilt. The peers' dates are believed up to this server's
// clock, or up to a time that five other clocks have nearly reached.
//
// Repair can begin when only four peers have answered. The host's signed time is then the fifth clock. If that
// does not bear them out, either side may be wrong. A date stays for good, so the epoch has to wait.
func (r *Repairer) DateOf(rebuilt Rebuilt, now int64, within time.Duration) (int64, error) {
	if most := r.TimeOfMostPeers(); most != unknownTime {
		return catchup.DateOfRepair(rebuilt.Dates, max(now, most)), nil
	}
	date := catchup.DateOfRepair(rebuilt.Dates, max(now, r.TimeOfFourPeers()))
	if date <= now || date-within.Microseconds() <= max(now, rebuilt.Checkpoint.Time) {
		return date, nil
	}
	r.clocks.warning.Do(func() {
		r.log.Warn("repair waits for a fifth peer, or for the clocks to be set right", "error", errNoFifthClock)
	})
	return 0, errNoFifthClock
}

// TimeOfFourPeers returns a time that four peers' clocks have reached, and so that of an honest one.
func (r *Repairer) TimeOfFourPeers() int64 { return r.clocks.reachedBy(disperse.Needed, r.uptime()) }

// PeersNear counts the peers whose clocks show nearly the given time.
func (r *Repairer) PeersNear(now int64, within time.Duration) (count int) {
	times := r.clocks.latestFirst.Load()
	if times == nil {
		return 0
	}
	ownStart := now - r.uptime().Microseconds()
	for _, atStart := range *times {
		if ownStart-within.Microseconds() <= atStart && atStart <= ownStart+within.Microseconds() {
			count++
		}
	}
	return count
}
