package outbound

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// When the servers are overloaded, both of a host's relays are slow, and each copy takes the place of a batch.
// This file keeps a backlog from causing more bytes as it grows (R32):
//
//   - A slow spare gets a copy only once the host has saved bytesForACopy times as much as the last one had.
//   - The main relay is at fault only if it is far slower than the spare. Honest relays' queues differ
//     widely, and a changeover sends all that is open again.
//
// Only the spare's own answers can make it count as slow. So a hostile main relay cannot bring this about.

// noteOverload follows a save that has taken so long, and whose load has been noted.
//
// While four of its signers say that they are overloaded, a backlog is nobody's fault. The host then has not stalled, so
// it tries no further relay and does not call the servers, until it is overdue (R45). A call would pass the relays' line and
// be saved, and a whole fleet would then go direct. That word lasts for about as long as the next save may take.
func (o *Outbox) noteOverload(h *hostQueue, took time.Duration, now time.Time) {
	if o.load == quorum.Overloaded {
		h.overloadedUntil = now.Add(min(stalledAfter+savesInAnOverload*took, longestTrial))
	}
}

func (h *hostQueue) isOverloaded(now time.Time) bool { return now.Before(h.overloadedUntil) }

// chargeForCopy is for an offer that is being written to the spare.
func (o *Outbox) chargeForCopy(it *Item) {
	o.spare.paidFrom = o.hosts[0].settledBytes + bytesForACopy*it.Cost
}

func (o *Outbox) hasPaidForCopies() bool { return o.hosts[0].settledBytes >= o.spare.paidFrom }

// atFaultAfter returns how long a relay may take for what another does in the given time.
func atFaultAfter(took time.Duration) time.Duration {
	if took <= overloadedFrom {
		return clearlyLongerThan(took)
	}
	return clearlyLongerThan(overloadedFrom) + queuesDifferBy*(took-overloadedFrom)
}

// isMainAtFault reports whether the main route has kept an offer for longer than the spare's pace explains.
func (o *Outbox) isMainAtFault(now time.Time) bool {
	return o.hasCome(now.Add(atFaultAfter(o.spare.delay(now))-o.mainWait(now)), now)
}
