package batching

import (
	"errors"
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/identity"
)

// runWriter syncs what is signed to the spool. What arrives during one sync makes the
// next group.
func (e *Emitter) runWriter() {
	defer e.stopWriting()
	var group []*unspooled
	var lastGroup time.Time
	for {
		e.awaitWriting()
		if e.writing.Err() != nil {
			return
		}
		err := e.keepRoomAhead()
		if err != nil {
			e.fail(fmt.Errorf("setting room aside for the spool: %w", err))
			return
		}
		if e.toWrite.isEmpty() {
			continue
		}
		e.awaitMore(lastGroup)
		group = e.toWrite.take(group)
		lastGroup = time.Now()
		e.beingWritten.Store(group[0].item)
		unwritten := e.writeGroup(group)
		e.beingWritten.Store(nil)
		if len(unwritten) > 0 {
			wipeKeys(unwritten)
			return
		}
		clear(group)
	}
}

// longestUnspooled returns how long the next item for the spool has waited. The Outbox
// does not know of it yet, so only this shows a disk that hangs.
func (e *Emitter) longestUnspooled() time.Duration {
	queued, isQueued := e.toWrite.first()
	if it := e.beingWritten.Load(); it != nil {
		return time.Since(it.Made)
	}
	if isQueued {
		return time.Since(queued.item.Made)
	}
	return 0
}

// awaitWriting waits until there is something to write, or room to ask the disk for.
func (e *Emitter) awaitWriting() {
	if !e.toWrite.isEmpty() {
		return
	}
	var retry <-chan time.Time
	if e.disk.isShort() {
		retry = time.After(fullRetry)
	}
	select {
	case <-e.toWrite.ready:
	case <-e.disk.low:
	case <-retry:
	case <-e.writing.Done():
	}
}

// awaitMore lets the tick that is under way finish, and in a busy emitter lets what
// comes between ticks wait for the next. Each group costs a sync here, and a wake-up on
// each of the ten servers.
func (e *Emitter) awaitMore(lastGroup time.Time) {
	select {
	case <-e.hurry:
		return
	default:
	}
	patience := e.timer.tick * 3 / 2
	if e.timer.cutting.Load() == 0 {
		patience -= time.Since(lastGroup)
	}
	if patience <= 0 {
		return
	}
	select {
	case <-e.hurry:
	case <-time.After(patience):
	}
}

// writeGroup spools a group. It returns what is left of it if the emitter has to stop.
func (e *Emitter) writeGroup(group []*unspooled) (unwritten []*unspooled) {
	e.records = e.records[:0]
	for _, u := range group {
		e.records = append(e.records, u.record)
	}
	defer clear(e.records)

	records := e.records
	atOnce := len(group)
	for len(group) > 0 {
		places, err := e.spool.Append(records[:min(atOnce, len(records))], nil)
		if err != nil {
			mayRetry := e.outwait(err)
			if !mayRetry {
				return group
			}
			atOnce = max(atOnce/4, 1) // the whole group may never fit
			continue
		}
		err = e.spool.NoteReach(records[:len(places)])
		if err != nil {
			e.fail(fmt.Errorf("writing the spool: %w", err)) // the log is sound, and takes the rest
		}
		e.spooled(group[:len(places)], places)
		group = group[len(places):]
		records = records[len(places):]
	}
	return nil
}

func wipeKeys(unwritten []*unspooled) {
	for _, u := range unwritten {
		if u.item.IsCheckpoint() {
			u.keys.Wipe()
		}
	}
}

// outwait reports whether a write that failed may be tried again. It may if the disk
// was full: the closing room is used up, or the file system has not kept the room that
// was set aside. After anything else, nobody knows what the disk holds.
func (e *Emitter) outwait(err error) bool {
	if !errors.Is(err, spool.ErrFull) {
		e.fail(fmt.Errorf("writing the spool: %w", err))
		return false
	}
	wasFull := e.room.diskFull.Swap(true)
	if !wasFull {
		e.log.Error("refusing entries until there is room on the disk", "error", err)
	}
	e.disk.written(0, 0)
	e.disk.answered.raise()
	err = e.endFile()
	if err != nil {
		e.fail(fmt.Errorf("writing the spool: %w", err))
		return false
	}
	e.untidy.raise()
	e.progress.raise()
	return sleep(e.writing, fullRetry)
}

// spooled takes what is safe on the disk, and lets it be sent.
func (e *Emitter) spooled(group []*unspooled, places []spool.Place) {
	var cost, onDisk int64
	e.mu.Lock()
	for i, u := range group {
		cost += u.item.Cost
		onDisk += u.onDisk
		u.host.noteSpooled(u, places[i])
	}
	// Still under e.mu, so that no host can stop between the test and the event.
	e.sender.Do(func(o *outbound.Outbox) {
		now := time.Now()
		for _, u := range group {
			if u.host.stopped {
				e.room.refund(u.host, u.item)
			} else {
				o.Spooled(u.item, u.shares, u.host.pace(), now)
			}
			u.shares.Return()
		}
	})
	e.mu.Unlock()

	e.disk.written(onDisk, e.usableRoom())
	e.room.diskFull.Store(false)
	e.room.unspooled.Add(-cost)
	e.room.freed.raise()
	e.progress.raise()
}

// noteSpooled records where one of h's items is. The caller holds e.mu.
func (h *Host) noteSpooled(u *unspooled, place spool.Place) {
	it := u.item
	it.InSpool = true
	it.Place = place
	h.e.enterLastFile(place)
	h.noteCheckpointFile(it)
	h.spooledEntries += uint64(it.Header.Count)
	if it.IsCheckpoint() {
		h.eraseKey(&erasure{epoch: it.Checkpoint.Epoch, keys: u.keys})
	}
	if len(it.Sources) > 0 {
		h.handover.Lock()
		h.positions = spool.Merge(h.positions, it.Sources)
		h.handover.Unlock()
	}
}

// An erasure is a key file that lacks the checkpoint keys up to an epoch.
//
// It is written only after those checkpoints are in the spool, and they are sent only
// after it is written (R6). A crash before it leaves a key that the next start erases,
// for a checkpoint that no server has seen. A crash after it leaves the checkpoint in the spool.
type erasure struct {
	epoch uint32
	keys  identity.TreeImage
}

// eraseKey has h's key file overwritten. Of several erasures that wait, the last will
// do. The caller holds e.mu.
func (h *Host) eraseKey(next *erasure) {
	if h.nextErasure != nil {
		h.nextErasure.keys.Wipe()
	}
	h.nextErasure = next
	if !h.erasing {
		h.erasing = true
		h.e.tasks.Go(h.runErasures)
	}
}

func (h *Host) runErasures() {
	e := h.e
	e.erasureSlots <- struct{}{}
	defer func() { <-e.erasureSlots }()
	for {
		job := h.takeErasure()
		if job == nil {
			return
		}
		err := h.saveKeys(job.keys)
		if errors.Is(err, ErrClosed) {
			return // the next start finishes it
		}
		if err != nil {
			e.fail(fmt.Errorf("erasing a used checkpoint key: %w", err))
			return // with h.erasing set, so that the file is left alone
		}
		// The host learns it before the Outbox does. Otherwise a liar could show it
		// its own new checkpoint, and it would take that for a copy's (R7).
		e.mu.Lock()
		h.erasedThrough = job.epoch
		e.mu.Unlock()
		e.sender.Do(func(o *outbound.Outbox) { o.KeyErased(h.index, job.epoch, time.Now()) })
		e.progress.raise()
	}
}

// saveKeys overwrites h's key file, and wipes the image. On a disk that copies on write, that takes room.
// A running emitter waits for it, and meanwhile spools the epoch without sending it (R6).
//
// It tries the same image until that is written. A later one could tear the first slot while the second is still torn.
func (h *Host) saveKeys(keys identity.TreeImage) error {
	e := h.e
	defer keys.Wipe()
	var warnings rarely
	for {
		err := keys.SaveAndKeep(e.config.FS, h.identity.Dir)
		if !durable.IsFull(err) || !e.isOpen.Load() {
			return err
		}
		if warnings.due() {
			e.log.Error("entries wait in the spool until there is room to erase a used key", "host", h.Name(), "error", err)
		}
		if !sleep(e.running, fullRetry) {
			return ErrClosed
		}
	}
}

// takeErasure returns the erasure that waits. If there is none, the caller has to end.
func (h *Host) takeErasure() *erasure {
	h.e.mu.Lock()
	defer h.e.mu.Unlock()
	job := h.nextErasure
	h.nextErasure = nil
	h.erasing = job != nil
	return job
}
