package commit

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// Loads has the load that each server last asked for. It is safe for concurrent use.
//
// A save is as slow as its seventh server, but a host believes only what four of its signers say. On uneven links
// six of those have room. So each signs for the fourth highest load of all ten, and counts a server that it does not hear
// as above that. With three away, that is the load of the weakest that is left. Three liars can put it neither
// above the highest of the other seven, nor below their median.
//
// A peer that is heard but stores nothing is as good as away, and counts so. But hostile relays can leave honest
// servers with nothing to store, and liars would then decide. So that never makes the load say "overloaded" (R45).
type Loads struct {
	bystanders atomic.Uint32 // a disperse.Set

	uptime  func() time.Duration
	servers [disperse.Servers]struct {
		load        atomic.Uint32
		countsUntil atomic.Int64 // uptime
	}
}

// Note takes a server's load, be that a peer or this one.
func (l *Loads) Note(server int, load uint8) {
	l.servers[server].load.Store(uint32(load))
	l.servers[server].countsUntil.Store(int64(l.uptime() + peersLoadLasts))
}

// Forget is for a peer that is no longer heard.
func (l *Loads) Forget(server int) { l.servers[server].countsUntil.Store(0) }

// Of returns a server's last load, or zero.
func (l *Loads) Of(server int) uint8 { return uint8(l.servers[server].load.Load()) }

// NoteBystanders takes the peers that do little towards saves.
func (l *Loads) NoteBystanders(peers disperse.Set) { l.bystanders.Store(uint32(peers)) }

// areThreeOut reports whether so many peers do little towards saves that none can do without this server.
func (l *Loads) areThreeOut() bool { return disperse.Set(l.bystanders.Load()).Len() >= disperse.Liars }

// InForce returns the load that the hosts go by.
func (l *Loads) InForce() uint8 {
	return max(l.seventhOf(disperse.Everyone), min(l.OfHelpers(), quorum.Overloaded-1))
}

// OfHelpers returns the load of the weakest server that saves wait for. Hostile relays and a liar can together choose it.
func (l *Loads) OfHelpers() uint8 {
	return l.seventhOf(disperse.Everyone &^ disperse.Set(l.bystanders.Load()))
}

// seventhOf returns the seventh lowest load of those of some servers that are heard, or the highest if they are fewer.
func (l *Loads) seventhOf(servers disperse.Set) uint8 {
	now := l.uptime()
	loads := make([]uint8, 0, disperse.Servers)
	for server := range servers.All() {
		if now < time.Duration(l.servers[server].countsUntil.Load()) {
			loads = append(loads, l.Of(server))
		}
	}
	if len(loads) == 0 {
		return 0
	}
	slices.Sort(loads)
	return loads[min(len(loads), disperse.Quorum)-1]
}

// toSign returns the load for a server's receipts.
func (l *Loads) toSign(server int) uint8 { return max(l.Of(server), l.InForce()) }

// Loads returns where the peers' loads are to be noted, and this server's own is found.
func (c *Committer) Loads() *Loads { return &c.loads }

// findLoad notes this server's own load at a commit, and returns the one for its receipts.
func (c *Committer) findLoad(now time.Duration, records int, forDisk, inTransit time.Duration) uint8 {
	inTransit = c.stall.without(now, inTransit)
	ofServer := c.load.observe(now, records, forDisk+inTransit, c.loads.InForce())
	ofLink := c.link.observe(now, inTransit)
	c.loads.Note(c.config.Server, c.load.withOverload(max(ofServer, ofLink)))
	return c.loads.toSign(c.config.Server)
}
