package fanout

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This file tells a relay how long offers queue on their way to the servers, so that it can decline
// a hedge which would only wait in the same queue (R32).
//
// It times pings, which wait behind the offers on a link and in a server's sockets, and adds the wait in
// the relay's own line. Saves count only for a little, since a stolen host can make its own as slow as it likes.

// NoQuorum is the Queue of a Fanout that has fewer than seven connections.
const NoQuorum = time.Minute

// A gauge times the pings of one connection, of which one is under way at a time.
type gauge struct {
	pingedAt time.Time
	echoedAt time.Time
	took     time.Duration // of the last that was echoed
	least    time.Duration // about the distance
}

func (g *gauge) isAwaited() bool { return g.pingedAt.After(g.echoedAt) }

func (g *gauge) echoed(now time.Time) {
	g.took = now.Sub(g.pingedAt)
	// A route can become longer for good, so the least time is slowly forgotten.
	g.least = min(g.took, g.least+now.Sub(g.echoedAt)/forgetOneIn)
	g.echoedAt = now
}

// delay returns about how long a ping would take now. An echo stands until the next could have come.
// A relay that declines all that it is offered sends no pings, and must not go by that echo for ever.
func (g *gauge) delay(now time.Time) time.Duration {
	delay := g.least
	if now.Sub(g.echoedAt) <= min(g.took, longestEchoStands)+gaugeEvery {
		delay = g.took
	}
	if g.isAwaited() {
		delay = max(delay, now.Sub(g.pingedAt))
	}
	return delay
}

// addGaugesPing has a round that is written anyway carry a ping, if one is due.
func (d *dispatcher) addGaugesPing(c *connection, next *round) {
	isDue := !c.liveness.awaitsEcho && next.at.Sub(c.gauge.pingedAt) >= gaugeEvery
	if isDue && (len(next.messages) > 0 || d.needsPing(c)) {
		c.liveness.awaitsEcho = true
		next.ping = true
	}
}

// queue returns how long an offer would wait, here and on its way, for the slowest server that a save needs.
func (d *dispatcher) queue(now time.Time) time.Duration {
	if d.stats.Connected.Len() < disperse.Quorum {
		return NoQuorum
	}
	queue, _ := d.neededQueue(now, func(c *connection) time.Duration {
		return c.gauge.delay(now) + max(d.waitInLine(c, now)-usualWaitInLine, 0)
	})
	return queue
}

// queueInSaves returns the queue that would make this relay's own saves as late as they are just now.
//
// Busy servers draw out their syncs and rounds before any ping waits. Every relay is then a little late, and a hedge gains
// nothing. A thief with several hosts can feign that on an idle relay, so it counts only up to a short queue.
func (d *dispatcher) queueInSaves(now time.Time) time.Duration {
	lateBy := max(d.begun.unsavedFor(now)-usualSave, 0)
	return min(lateBy/queuesInASave, longestQueueInSaves)
}

// neededQueue returns how much longer than the distance the slowest server takes that a save needs. Seven must be connected.
//
// That is the seventh quickest, unless liars among those read quickly and do not vote. A slower server therefore counts
// too, as far as saves are in fact as late as it is. So liars can neither hide a queue, nor feign more than saves show.
func (d *dispatcher) neededQueue(now time.Time, delayOf func(*connection) time.Duration) (queue, distance time.Duration) {
	delays := make([]time.Duration, 0, disperse.Servers)
	distances := make([]time.Duration, 0, disperse.Servers)
	for server := range d.stats.Connected.All() {
		c := d.links[server].connection
		delays = append(delays, delayOf(c))
		distances = append(distances, c.gauge.least)
	}
	slices.Sort(delays)
	slices.Sort(distances)
	distance = distances[disperse.Quorum-1]

	needed := delays[disperse.Quorum-1]
	unsavedFor := d.begun.unsavedFor(now)
	savesAllowFor := unsavedFor - distance - usualSyncs // the servers' own two rounds cross that distance once more
	for _, delay := range delays[disperse.Quorum:] {
		isOvertaken := delay > overtakenAtTimes*unsavedFor
		if !isOvertaken {
			needed = max(needed, min(delay, savesAllowFor))
		}
	}
	return needed - distance, distance
}

// Queue returns how much longer than usual an offer would now wait before seven servers have read it.
// It needs Config.TimesLinks.
func (f *Fanout) Queue() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.dispatcher.queue(time.Now())
}

// QueueForAHedge is Queue, or what the relay's own late saves show if that is more.
func (f *Fanout) QueueForAHedge() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	return max(f.dispatcher.queue(now), f.dispatcher.queueInSaves(now))
}
