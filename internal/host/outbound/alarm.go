package outbound

import "time"

// An alarm is a flushed batch. It goes by both relays at once, with all that is unsaved before it (R32).
//
// But the loudest hosts flush so often that nearly all their batches would go twice over the servers' links, and so would all
// backlogs in an overload. So a large alarm that follows another or a backlog is hedged as any batch is, and may be declined.
// It waits for a slow spare's rest only until the main relay is clearly the slower one.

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
	isRare := now.Sub(a.lastLargeAt) > largeAlarmSpacing
	if isLarge {
		a.lastLargeAt = now
	}
	if !isLarge || isRare && h.oldestWait(now) <= overloadedFrom {
		a.hurriedBelow = a.below
	}
	if o.spare == nil {
		return
	}
	// The spare is to show how slow it is by now.
	o.spare.restUntil = now
	if isRare {
		o.spare.paidFrom = 0
	}
}

// isHurried reports whether an item goes by a slow spare without waiting for its rest.
func (o *Outbox) isHurried(it *Item, now time.Time) bool {
	a := &o.hosts[0].alarms
	if it.serial < a.hurriedBelow {
		return true
	}
	hasShownItsPace := !o.spare.savedAt.IsZero()
	return it.serial < a.below && hasShownItsPace && !o.IsDirect() && o.isMainAtFault(now)
}
