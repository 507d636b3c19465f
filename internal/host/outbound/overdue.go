package outbound

import "time"

// This file bounds what relays can add to a batch's wait (R45). Progress and excuses each
// buy them time, and they could otherwise add one such time to another.

// A pardon is the part of the oldest item's wait that is not the relays' doing, since an outage, the host's
// own link or its allowance has caused it. It shrinks with time, so relays have to gain on a backlog.
type pardon struct {
	wait time.Duration
	at   time.Time // zero if there has been none since the host last had no backlog
}

func (p *pardon) grant(h *hostQueue, now time.Time) { *p = pardon{wait: h.oldestWait(now), at: now} }

// left goes below zero, so that relays cannot keep the end of a backlog for ever.
func (p *pardon) left(now time.Time) time.Duration {
	if p.at.IsZero() {
		return 0
	}
	return p.wait - now.Sub(p.at)/pardonShrinksOneIn
}

// follow takes back what the relays no longer need.
func (p *pardon) follow(h *hostQueue, now time.Time) {
	if h.oldestWait(now) < p.left(now) {
		p.grant(h, now)
	}
}

// isOverdue reports whether the oldest item has waited too long beyond its pardon. A fleet's hosts
// come to that in the second half of longestRound. Something must be waiting.
func (o *Outbox) isOverdue(now time.Time) bool {
	if o.calls.isInOutage {
		return false
	}
	growth := time.Duration((1 + o.progress.turn) / 2 * float64(longestRound-relaysGrace))
	allowed := max(o.pardon.left(now)+growth, stalledAfter) + o.timeToSend(slowLink)
	return o.hasCome(o.Oldest(0).Made.Add(allowed), now)
}
