package commit

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// A backlog decides when repair stands back because the relays say that their offers queue (R17).
// Only the committer's goroutine uses it.
//
// Offers can queue where no ping meets them: in the relays, or in this server's sockets. Repair would then fetch
// what is on its way, with the time that those offers lack. But the relays may all be hostile (R29). So they are believed
// for believedAtOnce, and earn that back only while they claim no queue. Liars can thus slow repair by a third at most.
//
// With three peers out, every save waits for this server, and it does not let it come to a queue. It stands back as soon as
// hosts linger longer than the least, out of the same third. It leaves some of that for a true backlog, and then earns all of it back.
type backlog struct {
	believed   time.Duration // and not yet earned back
	lastAt     time.Duration // uptime
	lastsUntil time.Duration
	isEarning  bool // being needed has used up its part
}

// whileNeeded is for a strained server that saves wait for. It returns the least backlog, unless that has lasted too long.
func (b *backlog) whileNeeded() time.Duration {
	if b.isEarning {
		return 0
	}
	return leastBacklog
}

// bridge is for a heavy load, under which a server that is too slow has its backlog in bursts.
// It returns the relays' word, or the least backlog if there has just been one.
func (b *backlog) bridge(now, inTransit time.Duration) time.Duration {
	if inTransit >= leastBacklog {
		b.lastsUntil = now + backlogLasts
	}
	if now < b.lastsUntil {
		return max(inTransit, leastBacklog)
	}
	return inTransit
}

// observe takes the relays' word at one commit, and returns it if it is to be heeded, or else zero.
func (b *backlog) observe(now, inTransit time.Duration) time.Duration {
	passed := min(now-b.lastAt, timingLasts)
	b.lastAt = now
	if inTransit < leastBacklog {
		b.believed = max(b.believed-passed/2, 0)
		b.isEarning = b.isEarning && b.believed > 0
		return 0
	}
	b.believed = min(b.believed+passed, believedAtOnce)
	b.isEarning = b.isEarning || b.believed >= neededAtOnce
	if b.believed == believedAtOnce {
		return 0
	}
	return inTransit
}

// heededBacklog returns how long offers queue, if repair is to stand back for that, or else zero.
func (c *Committer) heededBacklog(now time.Duration) time.Duration {
	inTransit := c.transit.usualWait(now)
	inForce := c.loads.InForce()
	if c.load.isHeavy() {
		if inForce > 0 && c.loads.areThreeOut() {
			inTransit = max(inTransit, c.backlog.whileNeeded())
		}
		inTransit = c.backlog.bridge(now, inTransit)
	}
	if inForce == quorum.Overloaded {
		inTransit = max(inTransit, leastBacklog) // the relays keep that backlog, so offers come without a queue
	}
	return c.backlog.observe(now, inTransit)
}
