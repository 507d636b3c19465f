package outbound

import "time"

// An alarm is a flushed batch. It goes by both relays at once, with all that is unsaved before it (R32).
// This file says when it does so although the spare is slow, which means that the servers' links may be full.
//
// The loudest hosts flush so often that nearly all their batches would go twice over those links. So a large
// alarm that closely follows another waits, but only until the main relay is clearly slower than the spare.

// alarms is what a host remembers of its flushes.
type alarms struct {
	below        uint64 // the serial after the last
	hurriedBelow uint64 // and after the last that waits for nothing
	lastLargeAt  time.Time
}

// noteAlarm follows the release of one.
func (o *Outbox) noteAlarm(h *hostQueue, now time.Time) {
	a := &h.alarms
	a.below = h.nextToRelease()
	isLarge := h.unsettledBytes > mostBytesHurried
	if !isLarge || now.Sub(a.lastLargeAt) > largeAlarmSpacing {
		a.hurriedBelow = a.below
	}
	if isLarge {
		a.lastLargeAt = now
	}
	if o.spare != nil {
		o.spare.restUntil = now // so that it shows how slow it is by now
	}
}

// isHurried reports whether an item goes by a slow spare without waiting for its rest.
func (o *Outbox) isHurried(it *Item, now time.Time) bool {
	a := &o.hosts[0].alarms
	if it.serial < a.hurriedBelow {
		return true
	}
	if it.serial >= a.below || o.IsDirect() {
		return false
	}
	bySpare := max(o.spare.lastTook, o.spare.longestWait(now))
	return o.hasCome(now.Add(clearlyLongerThan(bySpare)-o.mainWait(now)), now)
}
