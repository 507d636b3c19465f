package emitter

import (
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// What is charged to the buffer besides ciphertext. Both are more than a record
// takes in the spool, so that they bound its bookkeeping in memory too.
const (
	batchCost      = 1 << 10
	checkpointCost = 8 << 10
)

// What is promised on the disk (see diskRoom).
const (
	batchRoom      = 1536 // for a batch's record, without its entries, positions and notes
	checkpointRoom = chain.MaxCheckpoint + 512
	sourceNoteRoom = chain.MaxSourceName + 16

	roomAhead        = 256 << 10 // the least that is kept free, unless the buffer is tiny
	roomAheadPerHost = 4 << 10

	// The closing room is enough to stop, to start again and to stop once more.
	closingRoom        = 32 << 10
	closingRoomPerHost = 12 << 10
)

// The default buffer grows by about half a minute of a usual host for each
// further one. Otherwise thousands would share a few seconds: a burst would end in
// refusals, and a server's short absence in repair, at four times the traffic.
const (
	bufferPerHost     = 512 << 10
	mostDefaultBuffer = 2 << 30
)

// patientUnspooled is the backlog before the spool at which AppendWait waits.
// A caller that can wait gains nothing from running further ahead of the disk.
const patientUnspooled = 4 << 20

// mostOpening is how many hosts may be waiting for a checkpoint to be saved before
// idle ones stop turning. A server opens only a few thousand a second, and entries
// would queue behind them.
const mostOpening = 512

// cachePerHost is the shares of about half a second of a usual host.
const cachePerHost = 24 << 10

// room shares out the buffer (R4, R17). It counts only what is unsaved: saved
// batches stay in the spool only while nothing else needs their room.
type room struct {
	limit         int64 // for entries; the rest of the buffer is for closes and checkpoints
	limitForNotes int64 // for batches that are cut for a source note alone
	fairShare     int64 // what a host may always take while there is room
	contended     int64 // the use above which hosts are held to that share
	backlog       int64 // what may wait in memory for the disk
	cache         int64 // bytes of shares that are kept for sending, and not read back

	unsaved   atomic.Int64
	unspooled atomic.Int64
	opening   atomic.Int32 // hosts with a checkpoint of this run that is not saved
	diskFull  atomic.Bool  // a write is waiting for room on the disk
	freed     broadcast
}

func (r *room) init(buffer int64, hosts int) {
	r.limit = max(buffer-int64(hosts)*(4*batchCost+checkpointCost), buffer/2)
	r.limitForNotes = (r.limit + buffer) / 2
	r.fairShare, r.contended = r.limit/int64(hosts), r.limit/2
	r.backlog = max(buffer/2, patientUnspooled)
	cache := min(buffer/4, largestCache+int64(hosts-1)*largestCachePerHost)
	r.cache = max(cache, patientUnspooled) + int64(hosts)*cachePerHost
}

// admit reserves n bytes for h, if it may have them.
func (r *room) admit(h *Host, n int64, patient bool) bool {
	if backlog := r.unspooled.Load(); backlog >= r.backlog || r.diskFull.Load() || h.pinning.Load() ||
		patient && backlog >= patientUnspooled && h.unsavedBytes.Load() > bulkAfter {
		return false
	}
	used := r.unsaved.Add(n)
	// Below the contended mark anything fits, even an entry larger than the buffer.
	if used-n >= r.contended && (used > r.limit || h.unsavedBytes.Load() >= r.fairShare) {
		r.unsaved.Add(-n)
		return false
	}
	h.unsavedBytes.Add(n)
	r.unspooled.Add(n)
	return true
}

// ample reports whether there is room for what is merely good to have.
func (r *room) ample(h *Host) bool {
	return r.unsaved.Load() < r.contended && r.unspooled.Load() < patientUnspooled && !r.diskFull.Load() && !h.pinning.Load()
}

// cacheFor returns how far h may fill the cache. A backlog leaves some to others.
func (r *room) cacheFor(h *Host) int64 {
	if h.lane() == bulk {
		return r.cache / 2
	}
	return r.cache
}

// charge takes n bytes whether they are there or not.
func (r *room) charge(h *Host, n int64) {
	r.unsaved.Add(n)
	r.unspooled.Add(n)
	h.unsavedBytes.Add(n)
}

// chargeCheckpoint is charge for a checkpoint that h has just signed.
func (r *room) chargeCheckpoint(h *Host) {
	if r.charge(h, checkpointCost); h.opening.Add(1) == 1 {
		r.opening.Add(1)
	}
}

func (r *room) refund(it *item) {
	r.unsaved.Add(-it.cost)
	it.host.unsavedBytes.Add(-it.cost)
	if it.isCheckpoint() && it.head.epoch >= it.host.firstEpoch && it.host.opening.Add(-1) == 0 {
		r.opening.Add(-1)
	}
}
