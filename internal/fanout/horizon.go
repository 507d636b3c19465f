package fanout

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This file keeps the backlog of an overload in the relay, where waiting costs nothing.
//
// In a server an offer takes memory until seven have read it, and its echoes count only for seconds. If some servers
// ran far ahead of others, they would ask about their offers, put them off, and be sent them again. So no server
// is sent what lies beyond a horizon, which is a little ahead of what both it and the seventh quickest have read.
//
// Pings show how far a server has read. Answers would not, since a thief's offers need never get any.

// A position says when a request came, on a clock that leaves out the pauses between requests. So
// the first offers after a pause are not taken to be far ahead.
type position = time.Duration

func (d *dispatcher) nextPosition(now time.Time) position {
	d.newest += min(max(now.Sub(d.newestAt), 0), longestCountedPause)
	d.newestAt = now
	return d.newest
}

// progress is how far one connection has got in its line of quiet streams.
type progress struct {
	hasBegun bool
	// All before sent has been written, all before pinged was when the last ping was, and all before read has been read.
	sent, pinged, read position
}

// firstIn returns the request whose turn it is, or nil.
func (c *connection) firstIn(lane lane) *request {
	if t := c.lines[lane].first(); t != nil && len(t.waiting) > 0 {
		return t.waiting[0]
	}
	return nil
}

// noteProgress never goes back, although an offer that was refused returns to its old place.
func (d *dispatcher) noteProgress(c *connection) {
	p := &c.progress
	if c.lines[quiet].isEmpty() {
		p.sent = d.newest
	} else if r := c.firstIn(quiet); r != nil && r.position >= p.sent {
		p.sent = r.position
	}
	if !p.hasBegun {
		p.hasBegun = true
		p.read = p.sent
	}
}

// waitInLine returns how long the offer whose turn it is has waited. One that is offered again, as a
// thief's may be for ever, counts only as old as those behind it.
func (d *dispatcher) waitInLine(c *connection, now time.Time) time.Duration {
	if r := c.firstIn(quiet); r != nil && r.position >= c.progress.sent {
		return now.Sub(r.cameAt)
	}
	if c.lines[quiet].isEmpty() {
		return 0
	}
	return d.newest - c.progress.sent
}

// horizonOf returns the last position that may be sent on a connection.
func (d *dispatcher) horizonOf(c *connection) position {
	if !d.timesLinks {
		return d.newest
	}
	all := make([]position, 0, disperse.Servers)
	for server := range d.stats.Connected.All() {
		all = append(all, d.links[server].connection.ownHorizon())
	}
	if len(all) < disperse.Quorum {
		return c.ownHorizon()
	}
	slices.Sort(all)
	return min(c.ownHorizon(), all[len(all)-disperse.Quorum])
}

// ownHorizon allows for the distance. What a ping has shown is up to two round trips old.
func (c *connection) ownHorizon() position {
	return c.progress.read + horizonAhead + 2*c.gauge.least
}

func (c *connection) isAtHorizon(lane lane, next *round) bool {
	r := c.firstIn(lane)
	return r != nil && !r.hasEnded && (r.position > next.horizon || r.offersUpTo > next.lastToBegin)
}

// needsPing reports whether others may soon have to wait for news of how far the server has read.
func (d *dispatcher) needsPing(c *connection) bool {
	return d.timesLinks && !c.liveness.awaitsEcho && d.newest-c.progress.read > horizonAhead/2
}
