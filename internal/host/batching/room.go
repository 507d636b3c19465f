package batching

import (
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/host/outbound"
)

// room shares out the buffer (R4, R17). It counts only what is unsaved: saved
// batches stay in the spool only while nothing else needs their room.
//
// Its counters are atomic because every entry of every host passes here, and one lock
// would have all hosts wait for each other.
type room struct {
	limit         int64 // for entries; the rest of the buffer is for closes and checkpoints
	limitForNotes int64 // for batches that are cut for a source note alone
	fairShare     int64 // what a host may always take while there is room
	contended     int64 // the use above which hosts are held to that share
	backlog       int64 // what may wait in memory for the disk
	patientLead   int64 // how much of that a caller may add who can wait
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
	r.fairShare = r.limit / int64(hosts)
	r.contended = r.limit / 2
	r.backlog = max(buffer/2, patientUnspooled)
	r.patientLead = min(int64(hosts)*patientUnspooledPerHost, patientUnspooled)
	cache := min(buffer/4, largestCache+int64(hosts-1)*largestCachePerHost)
	r.cache = max(cache, patientUnspooled) + int64(hosts)*cachePerHost
}

// admit reserves n bytes for h, if it may have them. A patient caller is one that will
// wait and ask again.
func (r *room) admit(h *Host, n int64, patient bool) bool {
	if r.diskFull.Load() || h.pinning.Load() {
		return false
	}
	unspooled := r.unspooled.Load()
	isFarAheadOfDisk := unspooled >= r.patientLead && h.unsavedBytes.Load() > outbound.BulkAfter
	if unspooled >= r.backlog || patient && isFarAheadOfDisk {
		return false
	}
	// The bytes are taken first and given back, so that two hosts cannot both get the last ones.
	usedAfter := r.unsaved.Add(n)
	if !r.fits(usedAfter-n, usedAfter, h.unsavedBytes.Load()) {
		r.unsaved.Add(-n)
		return false
	}
	h.unsavedBytes.Add(n)
	r.unspooled.Add(n)
	return true
}

// fits reports whether an entry may take the buffer's use from one size to another, given
// what its host has in the buffer already.
//
// While the buffer is less than half full anything fits, even an entry that is larger than
// all of it, which could otherwise never be saved. From then on a host gets only its fair
// share, so that one flood leaves room for the other hosts (R17).
func (r *room) fits(usedBefore, usedAfter, usedByHost int64) bool {
	if usedBefore < r.contended {
		return true
	}
	return usedAfter <= r.limit && usedByHost < r.fairShare
}

// ample reports whether there is room for what is merely good to have.
func (r *room) ample(h *Host) bool {
	if r.diskFull.Load() || h.pinning.Load() {
		return false
	}
	return r.unsaved.Load() < r.contended && r.unspooled.Load() < patientUnspooled
}

// charge takes n bytes whether they are there or not.
func (r *room) charge(h *Host, n int64) {
	r.unsaved.Add(n)
	r.unspooled.Add(n)
	h.unsavedBytes.Add(n)
}

// chargeCheckpoint is charge for a checkpoint that h has just signed.
func (r *room) chargeCheckpoint(h *Host) {
	r.charge(h, checkpointCost)
	waiting := h.unsavedCheckpoints.Add(1)
	if waiting == 1 {
		r.opening.Add(1)
	}
}

// refund gives back the room of a spooled item of h that is settled or abandoned.
func (r *room) refund(h *Host, it *outbound.Item) {
	r.unsaved.Add(-it.Cost)
	h.settledBytes.Add(it.Cost)
	h.unsavedBytes.Add(-it.Cost)
	if it.IsCheckpoint() && it.Checkpoint.Epoch >= h.firstEpoch {
		waiting := h.unsavedCheckpoints.Add(-1)
		if waiting == 0 {
			r.opening.Add(-1)
		}
	}
}
