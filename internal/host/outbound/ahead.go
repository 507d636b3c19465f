package outbound

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// This file lets carriers go ahead of the backlog that an earlier run has left (R11).
//
// A batch is reported only once the carrier of its receipts is saved, and that is sealed behind the whole
// backlog. But a rebuild needs none of the batches between the two. It reads the notes of every batch that
// it can open, and finds its way to them by the checkpoints. So a carrier counts as soon as it is saved together with all earlier
// carriers and checkpoints. For every other purpose it is settled in its turn, so no header calls a hole saved (R35).

// A lane has a host's items that go ahead, in the order of the stream, until they have counted.
type lane struct {
	items    []*Item
	released int // how many of those may be offered
}

// joinLane takes a host's newest item. If that carries receipts for an earlier run, it goes
// ahead with the checkpoints before it. Receipts are sealed in order, so every earlier carrier has done the same.
func (h *hostQueue) joinLane(newest *Item) {
	carried := newest.CarriesReceipts.Epoch
	if carried == 0 || carried > h.resumedAfter {
		return
	}
	var joining []*Item
	for _, it := range slices.Backward(h.unsettled) {
		if it.goesAhead {
			break
		}
		if it == newest || it.IsCheckpoint() {
			it.goesAhead = true
			joining = append(joining, it)
		}
	}
	slices.Reverse(joining)
	h.lane.items = append(h.lane.items, joining...)
}

// releaseLane lets out the carriers that some settled item waits for, with their checkpoints. Any others would
// only keep the backlog waiting. They may pass a stop, which shows nothing to a rebuild until it is sent itself.
func (h *hostQueue) releaseLane() {
	for i := h.lane.released; i < len(h.lane.items); i++ {
		it, oldest := h.lane.items[i], h.unsettled[0]
		if !mayLeaveHost(it.Checkpoint.Epoch, h.erasedThrough) || !mayOvertake(it, oldest) {
			return
		}
		it.keepsReceipts = true
		if it.IsCheckpoint() {
			continue
		}
		if it.CarriesReceipts.Compare(oldest.Position()) >= 0 {
			return
		}
		h.lane.released = i + 1
	}
}

// countLane passes on the saved carriers that wait for nothing else in the lane, unless they are settled already.
func (o *Outbox) countLane(h *hostQueue) {
	for len(h.lane.items) > 0 && h.lane.items[0].finished {
		it := h.lane.items[0]
		if it.isSaved() && it.CarriesReceipts != (chain.Position{}) && it.serial >= h.settled {
			o.effects.Settled = append(o.effects.Settled, Settled{Item: it, Saved: true, OnlyAsCarrier: true})
		}
		h.lane.items[0] = nil
		h.lane.items = h.lane.items[1:]
		h.lane.released = max(h.lane.released-1, 0)
	}
}

// peekLane returns the next item of the lane that should go by the feed's route, or nil.
func (f *feed) peekLane(h *hostQueue) *Item {
	for _, it := range h.lane.items[:h.lane.released] {
		if !f.hasLookedAt(it) && it.needsReceipts() {
			return it
		}
	}
	return nil
}

// hasLookedAt reports whether the feed has passed an item, in its turn or ahead of that.
func (f *feed) hasLookedAt(it *Item) bool {
	return it.serial < f.next || it.goesAhead && it.serial < f.nextInLane
}
