package outbound

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// A hostQueue has one host's items, from when they are spooled until all ten servers have them.
type hostQueue struct {
	index     int
	unsettled []*Item // in the order of the stream
	settled   uint64  // how many items came before those
	released  int     // how many of those may be offered

	unsettledBytes int64 // by their costs
	settledBytes   int64 // likewise, in this run

	erasedThrough uint32 // the host's disk has no checkpoint key of this epoch or an earlier one
	byBothBelow   uint64 // items with a lower serial go by both routes at once
	pace          Pace
	stopped       bool

	overloadedUntil time.Time // see noteOverload

	deniedBy      disperse.Set
	overAllowance [disperse.Servers]time.Time // until when each server's word stands
	lastWord      [disperse.Servers]int64     // the time that it signed in that word

	alarms    alarms
	headStart headStart
	margin    margin

	dueAt         time.Time // when it is next to be reviewed; zero unless it is in the agenda
	placeInAgenda int
}

// Pace is what the Outbox has to know of how fast a host writes.
type Pace struct {
	Backlog     int64 // bytes that it has accepted and not saved, spooled or not
	AllowedRate int64 // bytes a second (R27)
}

// nextToRelease returns the serial of the first item that may not be offered yet.
func (h *hostQueue) nextToRelease() uint64 { return h.settled + uint64(h.released) }

// oldestWait returns how long the oldest item that is not settled has waited.
func (h *hostQueue) oldestWait(now time.Time) time.Duration {
	if len(h.unsettled) == 0 {
		return 0
	}
	return now.Sub(h.unsettled[0].Made)
}

// Resumed is the first event of a host. Earlier runs wrote the epochs up to lastEpoch,
// and their keys are erased. What they left unsaved follows as Spooled.
func (o *Outbox) Resumed(host int, lastEpoch uint32) {
	o.hosts[host].erasedThrough = lastEpoch
}

// Spooled takes a host's next item, which is safe on the host's disk. The shares of a
// batch may be given too, and are kept if there is room. The host must not have stopped.
func (o *Outbox) Spooled(it *Item, shares *chain.Batch, pace Pace, now time.Time) {
	h := &o.hosts[it.Host]
	h.pace = pace
	if shares != nil && o.mayCache(h, it.SharesSize()) {
		shares.Hold()
		it.shares = shares
		o.cached += it.SharesSize()
	}
	it.serial = h.settled + uint64(len(h.unsettled))
	it.settledBefore = h.settledBytes
	h.unsettled = append(h.unsettled, it)
	h.unsettledBytes += it.Cost
	o.release(h, now)
}

// mayCache reports whether the shares of a host's newest item may stay in memory.
//
// The host's older items go first, and those that are not cached are read back for that. So
// they count too, or a backlog would take the memory twice: to be sent, and to wait.
func (o *Outbox) mayCache(h *hostQueue, size int64) bool {
	sharesAhead := h.unsettledBytes * disperse.Servers / disperse.Needed
	return sharesAhead+size <= o.cacheLimit && o.cached+size <= o.cacheLimitFor(h)
}

// cacheLimitFor returns how far a host may fill the cache. One with a backlog leaves
// half of it to the others.
func (o *Outbox) cacheLimitFor(h *hostQueue) int64 {
	if h.pace.Backlog > BulkAfter {
		return o.cacheLimit / 2
	}
	return o.cacheLimit
}

// KeyErased says that a host's checkpoint keys up to the given epoch are gone from its disk.
func (o *Outbox) KeyErased(host int, epoch uint32, now time.Time) {
	h := &o.hosts[host]
	h.erasedThrough = epoch
	o.release(h, now)
}

// mayLeaveHost reports whether an item of the given epoch may be offered (R6).
//
// While the epoch's checkpoint key is on the disk, a thief could sign a second
// checkpoint with it. So no server hears of an epoch before that key is gone.
func mayLeaveHost(epoch, erasedThrough uint32) bool {
	return epoch <= erasedThrough
}

// mayOvertake reports whether an item may be offered while an earlier one, or the item itself,
// is its host's oldest that is not saved (R35). A rebuild that finds the item relies on this.
func mayOvertake(it, oldest *Item) bool {
	mustBeSaved := chain.SavedWhenSent(it.Position(), it.Header.End)
	return oldest.Position().Compare(mustBeSaved) > 0
}

// release lets out those of a host's items that may now be offered.
func (o *Outbox) release(h *hostQueue, now time.Time) {
	wasIdle := h.released == 0
	for _, it := range h.unsettled[h.released:] {
		if !mayLeaveHost(it.Checkpoint.Epoch, h.erasedThrough) {
			break
		}
		if !mayOvertake(it, h.unsettled[0]) {
			break
		}
		endsEpoch := it.Header.End != chain.More
		it.keepsReceipts = it.IsCheckpoint() || endsEpoch || h.released < maxKeepingReceipts
		h.released++
		if it.Urgent {
			o.noteAlarm(h, now)
		}
		if h.goesByBothRoutes(it) {
			h.byBothBelow = h.nextToRelease()
		}
	}
	if wasIdle {
		o.progress.restart(h, now)
	}
	o.feedMain(h, now)
}

// settleInOrder passes on the finished items of a host that wait for no earlier one.
func (o *Outbox) settleInOrder(h *hostQueue, now time.Time) {
	ready := quorum.InOrder(h.unsettled[:h.released], isFinished)
	var cost int64
	for _, next := range h.unsettled[:ready] {
		if !next.isSaved() {
			next.receipts = nil // it was cut while it waited for words
		}
		settled := Settled{Item: next, LedToCut: next.ledToCut, Receipts: next.receipts}
		settled.Saved = next.isSaved() && !next.isWeak
		settled.WeaklyStored = next.isWeak
		o.effects.Settled = append(o.effects.Settled, settled)
		next.receipts = nil
		cost += next.Cost
		if next.isSaved() && next.InSpool {
			o.keep(h, next, now)
		}
	}
	clear(h.unsettled[:ready])
	h.unsettled = h.unsettled[ready:]
	h.settled += uint64(ready)
	h.released -= ready
	h.pace.Backlog -= cost
	h.unsettledBytes -= cost
	h.settledBytes += cost
	o.noteSettled(h, cost, now)
	if h.released < len(h.unsettled) {
		o.release(h, now)
	}
}

// finish marks an item as needing no more receipts, and frees its shares. A server
// that still lacks it gets it from the spool, so slow servers take up no memory.
func (o *Outbox) finish(it *Item) {
	if it.shares != nil {
		o.cached -= it.SharesSize()
		it.shares.Return()
		it.shares = nil
	}
	it.finished = true
}

// Stop ends the sending of one host. It returns the items that will now never be
// settled in this run.
func (o *Outbox) Stop(host int) (abandoned []*Item) {
	h := &o.hosts[host]
	abandoned = h.unsettled
	for _, it := range abandoned {
		o.finish(it)
	}
	h.released = 0
	h.unsettled = nil
	h.unsettledBytes = 0
	h.stopped = true
	o.dropMargin(h)
	for r := range o.routes() {
		o.dropRequestsOf(r, host)
	}
	return abandoned
}

// NextRunning returns the first host from the given one on, going round, that has not stopped.
// If all have, it returns any.
func (o *Outbox) NextRunning(from int) int {
	for skipped := range o.hosts {
		host := (from + skipped) % len(o.hosts)
		if !o.hosts[host].stopped {
			return host
		}
	}
	return 0
}

// Oldest returns a host's oldest item that is not settled, or nil.
func (o *Outbox) Oldest(host int) *Item {
	unsettled := o.hosts[host].unsettled
	if len(unsettled) == 0 {
		return nil
	}
	return unsettled[0]
}

// IsAwaited reports whether an item still needs receipts.
func (o *Outbox) IsAwaited(it *Item) bool { return !it.finished }
