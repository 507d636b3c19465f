package emitter

import (
	"errors"
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

const (
	maxErasing = 32 // key files that are written at once
	fullRetry  = 100 * time.Millisecond
)

// An erasure is a key file that may be written, since every checkpoint whose key
// it lacks is in the spool.
type erasure struct {
	epoch uint32
	keys  identity.TreeImage
}

// write syncs signed items to the spool. What arrives during one sync makes the
// next group.
func (e *Emitter) write() {
	var items []*item
	var lastGroup time.Time
	for e.awaitWriting() {
		if err := e.keepRoomAhead(); err != nil {
			e.fail(fmt.Errorf("setting room aside for the spool: %w", err))
			return
		}
		if e.unwritten.isEmpty() {
			continue
		}
		e.gather(lastGroup)
		items, lastGroup = e.unwritten.take(items), time.Now()
		if !e.writeGroup(items) {
			return
		}
	}
}

// awaitWriting waits until there is something to write, or room to ask the disk
// for. It reports false once the emitter is stopping.
func (e *Emitter) awaitWriting() bool {
	var retry <-chan time.Time
	if e.disk.isShort() {
		retry = time.After(fullRetry)
	}
	if e.unwritten.isEmpty() {
		select {
		case <-e.unwritten.ready:
		case <-e.disk.low:
		case <-retry:
		case <-e.running.Done():
		}
	}
	return e.running.Err() == nil
}

// writeGroup spools items, and reports false if the emitter has to stop instead.
func (e *Emitter) writeGroup(items []*item) bool {
	records := e.records[:0]
	for _, it := range items {
		records = append(records, it.work.record)
	}
	e.records = records
	defer clear(records)
	for done, most := 0, len(items); done < len(items); {
		places, err := e.spool.Append(records[done:min(done+most, len(items))], nil)
		if err == nil {
			e.spooled(items[done:done+len(places)], places)
			done += len(places)
		} else if e.outwait(err) {
			most = max(most/4, 1) // the whole group may never fit
		} else {
			wipeKeys(items[done:])
			return false
		}
	}
	return true
}

// gather lets the tick that is under way finish, and in a busy emitter lets what
// comes between ticks wait for the next. Each group costs a sync here, and a
// wake-up on each of the ten servers.
func (e *Emitter) gather(lastGroup time.Time) {
	patience := e.metronome.tick * 3 / 2
	if e.metronome.cutting.Load() == 0 {
		patience -= time.Since(lastGroup)
	}
	select {
	case <-e.hurry:
	default:
		if patience > 0 {
			select {
			case <-e.hurry:
			case <-time.After(patience):
			}
		}
	}
}

func wipeKeys(unwritten []*item) {
	for _, it := range unwritten {
		if it.isCheckpoint() {
			it.work.keys.Wipe()
		}
	}
}

// outwait reports whether a write that failed may be tried again. It may if the
// disk was full: the closing room is used up, or the file system has not kept the
// room that was set aside. After anything else, nobody knows what the disk holds.
func (e *Emitter) outwait(err error) bool {
	if errors.Is(err, spool.ErrFull) {
		if !e.room.diskFull.Swap(true) {
			e.log.Error("refusing entries until there is room on the disk", "error", err)
		}
		e.disk.written(0, 0)
		e.disk.answered.raise()
		if err = e.endFile(); err == nil {
			e.untidy.raise()
			e.progress.raise()
			return sleep(e.running, fullRetry)
		}
	}
	e.fail(fmt.Errorf("writing the spool: %w", err))
	return false
}

// endFile lets the spool's last file be removed like any other.
func (e *Emitter) endFile() error {
	e.mu.Lock()
	open := len(e.files) > 0 && e.files[len(e.files)-1].open
	if open {
		e.files[len(e.files)-1].open = false
	}
	e.mu.Unlock()
	if !open {
		return nil
	}
	return e.spool.EndFile()
}

// spooled takes items that are safe on disk, and lets them be sent.
func (e *Emitter) spooled(items []*item, places []spool.Place) {
	var cost, onDisk int64
	e.mu.Lock()
	for i, it := range items {
		h := it.host
		cost += it.cost
		onDisk += it.onDisk
		h.spooledEntries += uint64(it.header.Count)
		e.fileOf(places[i]).add(it, places[i])
		if it.isCheckpoint() {
			e.eraseKey(h, &erasure{it.head.epoch, it.work.keys})
		} else if it.batch != nil && e.cached+it.expanded() <= e.room.cacheFor(h) && !h.stopped {
			e.cached += it.expanded()
		} else {
			it.batch = nil // it will be read back and encoded again
		}
		it.work = nil
		if len(it.sources) > 0 {
			h.ledger.Lock()
			h.positions = spool.Merge(h.positions, it.sources)
			h.ledger.Unlock()
		}
		if h.stopped {
			e.room.refund(it)
			continue
		}
		h.unsaved = append(h.unsaved, it)
		e.release(h)
	}
	e.wakeLinks()
	e.mu.Unlock()
	e.disk.written(onDisk, e.usableRoom())
	e.room.diskFull.Store(false)
	e.room.unspooled.Add(-cost)
	e.room.freed.raise()
	e.progress.raise()
}

func (it *item) expanded() int64 { return int64(disperse.Expanded(int(it.header.Size))) }

// eraseKey has h's key file overwritten. Of several that wait, the last will do.
func (e *Emitter) eraseKey(h *Host, next *erasure) {
	if h.erasure != nil {
		h.erasure.keys.Wipe()
	}
	if h.erasure = next; !h.erasing {
		h.erasing = true
		e.tasks.Go(h.eraseKeys)
	}
}

func (h *Host) eraseKeys() {
	e := h.e
	e.erasing <- struct{}{}
	defer func() { <-e.erasing }()
	e.mu.Lock()
	for h.erasure != nil {
		job := h.erasure
		h.erasure = nil
		e.mu.Unlock()
		if err := job.keys.Save(e.config.fs, h.identity.Dir); err != nil {
			e.fail(fmt.Errorf("erasing a used checkpoint key: %w", err))
			return // with h.erasing set, so that the file is left alone
		}
		e.mu.Lock()
		h.erased = job.epoch
		e.release(h)
		e.wakeLinks()
	}
	h.erasing = false
	e.mu.Unlock()
	e.progress.raise()
}

// release offers the servers those of h's spooled items whose checkpoint key is
// gone from the disk (R6). The caller holds e.mu, and wakes the links.
func (e *Emitter) release(h *Host) {
	for ; h.released < len(h.unsaved) && h.unsaved[h.released].head.epoch <= h.erased; h.released++ {
		it := h.unsaved[h.released]
		it.keepsVotes = it.isCheckpoint() || it.header.End != chain.More || h.released < maxProofs
		if e.unsaved++; e.unsaved == 1 {
			e.moved = time.Now()
		}
		lane := h.lane()
		for _, l := range e.links {
			if l.conn != nil {
				l.conn.push(lane, it)
			}
		}
	}
}
