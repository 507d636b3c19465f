package batching

import (
	"errors"
	"sync"

	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// errNoDiskRoom is why an entry is not accepted while the room on the disk is all
// promised. Callers of the package see it as ErrBackpressure.
var errNoDiskRoom = errors.New("no room is set aside on the disk")

// diskRoom shares out the blocks that the spool has already taken from the disk.
// Nothing is sealed before its room there is promised (R4), so whoever fills the
// disk afterwards cannot cost an entry. The goroutine that writes the spool keeps
// more room ahead, and says how much there is.
//
// A batch stays in the spool until its checkpoint's receipts are sealed and saved (R11).
// If entries could take the last of the room, those receipts would wait for room that only
// they can free. So each checkpoint keeps receiptsRoom from all promises, from when it is
// signed or found in the spool until its receipts are saved.
type diskRoom struct {
	ahead    int64     // the least room that should be free
	low      signal    // wakes the writer to take more
	answered broadcast // the writer has tried to

	mu       sync.Mutex
	size     int64 // what the spool can take, promised or not
	promised int64 // to what is not yet written
	kept     int64 // for the receipts that are owed
	wanted   int64 // the largest promise that could not be given, until it can
	short    bool  // the disk gave less than the writer last asked for
}

// free is the room that can still be promised. The caller holds d.mu.
func (d *diskRoom) free() int64 { return d.size - d.promised - d.kept }

// freeForEntries is the part of that room which entries may take. The caller holds d.mu.
//
// A flood can take all of it during one sync. Its next entry then waits for the writer, at no cost. But a note
// or a count that waits makes the stream call an input unreadable (R25). So some room is left to those,
// unless the disk has no more to give.
func (d *diskRoom) freeForEntries() int64 {
	if d.short {
		return d.free()
	}
	return d.free() - d.ahead/notesPartOfRoomAhead
}

// promise takes n bytes of the room, if they are there.
func (d *diskRoom) promise(n int64, isForEntry bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	fits := n <= d.free()
	if isForEntry {
		fits = n <= d.freeForEntries()
	}
	if fits {
		d.promised += n
	} else {
		d.wanted = max(d.wanted, n)
	}
	if !d.short && (!fits || d.isLow()) {
		d.low.raise()
	}
	return fits
}

// want has the writer try for n bytes of free room, as after a promise that could not be given.
func (d *diskRoom) want(n int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.wanted = max(d.wanted, n)
}

// overdraw takes n bytes whether they are there or not. It is for what has room kept
// for it: receipts, and the records that open and close a run, which have the closing room.
func (d *diskRoom) overdraw(n int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.promised += n
}

// keepForReceipts keeps the room for the receipts of so many more checkpoints. A negative
// number lets it go.
func (d *diskRoom) keepForReceipts(checkpoints int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.kept += checkpoints * receiptsRoom
}

// margin is the room that should be free. It grows with what is on its way to the
// disk, so that a busy emitter does not run out during one slow sync.
func (d *diskRoom) margin() int64 { return max(d.ahead, d.promised) }

func (d *diskRoom) isLow() bool { return d.free() < d.wanted+d.margin()/2 }

// awaitsWriter reports whether room is low only because the writer has not yet got round to taking more.
func (d *diskRoom) awaitsWriter() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return !d.short && d.isLow()
}

// target returns the size that the room should have, and whether to ask for it now.
func (d *diskRoom) target() (size int64, due bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.promised + d.kept + d.wanted + d.margin(), d.short || d.wanted > 0 || d.isLow()
}

// written records that promises were kept, and what room that has left.
func (d *diskRoom) written(promised, size int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.promised -= promised
	d.size = size
}

// grown records what came of asking for more. It reports whether there is now
// room for all that was wanted.
func (d *diskRoom) grown(size int64, short bool) (enough bool) {
	defer d.answered.raise()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.size = size
	d.short = short
	enough = max(d.wanted, 1) <= d.free()
	if enough {
		d.wanted = 0
	}
	return enough
}

// withdraw gives up all of the room, if it is too small for what is wanted and
// none of it is promised. It reports whether it did.
func (d *diskRoom) withdraw() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.promised > 0 || d.wanted <= d.free() {
		return false
	}
	d.size = 0
	d.wanted = 0
	return true
}

func (d *diskRoom) isShort() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.short
}

// isUsedUp reports whether a checkpoint would have to overdraw the room, and the disk has no more.
func (d *diskRoom) isUsedUp() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.short && d.free() < checkpointRoom
}

// usableRoom is the spool's room for entries. There is none until the close that
// has to follow them has its own.
func (e *Emitter) usableRoom() int64 {
	if !e.spool.HasClosingRoom() {
		return 0
	}
	return e.spool.Room()
}

func (e *Emitter) closingRoomSize() int64 {
	return closingRoom + int64(len(e.hosts))*closingRoomPerHost
}

func (e *Emitter) keepClosingRoom() error { return e.spool.KeepClosingRoom(e.closingRoomSize()) }

// keepRoomAhead takes more of the disk, if the room is running low. It is for the
// goroutine that writes the spool. A full disk is no error.
func (e *Emitter) keepRoomAhead() error {
	target, due := e.disk.target()
	if !due {
		return nil
	}
	err := e.keepClosingRoom()
	if err == nil {
		err = e.spool.Grow(target)
	}
	short := errors.Is(err, spool.ErrFull)
	if err != nil && !short {
		return err
	}
	enough := e.disk.grown(e.usableRoom(), short)
	if short {
		e.untidy.raise()
	}
	if !enough {
		return e.outOfRoom(err)
	}
	e.room.freed.raise()
	e.retryPutOffNotes()
	return nil
}

// outOfRoom tells the operator that entries are being turned away, and lets the
// log's last file be removed if all of it is saved: on a small disk, that file
// may be what fills it.
func (e *Emitter) outOfRoom(cause error) error {
	if cause == nil {
		return nil // more was wanted meanwhile, and the disk has not been asked for it yet
	}
	shouldWarn := e.fullWarnings.due()
	if shouldWarn {
		e.log.Error("holding entries back until there is room on the disk", "error", cause)
	}
	if !e.spool.HasClosingRoom() || !e.lastFileIsSaved() {
		return nil
	}
	withdrawn := e.disk.withdraw()
	if !withdrawn {
		return nil
	}
	return e.endFile()
}

// promiseRoom gets the open batch n more bytes on the disk, and with them what it
// takes to end that batch in the given way. The caller holds h.mu.
func (h *Host) promiseRoom(n int64, end chain.End) bool { return h.askForRoom(n, end, false) }

// promiseRoomForEntry is promiseRoom for an entry, which has to leave some room to notes.
func (h *Host) promiseRoomForEntry(n int64) bool { return h.askForRoom(n, chain.More, true) }

func (h *Host) askForRoom(n int64, end chain.End, isForEntry bool) bool {
	if h.epoch == nil {
		return false
	}
	if h.stopping {
		h.overdrawRoom(n, end)
		return true
	}
	overhead := h.missingOverhead(end)
	if n+overhead == 0 {
		return true
	}
	promised := h.e.disk.promise(n+overhead, isForEntry)
	if promised {
		h.open.addRoom(n, overhead)
	}
	return promised
}

// overdrawRoom is promiseRoom for what has room kept for it, and cannot fail.
func (h *Host) overdrawRoom(n int64, end chain.End) {
	overhead := h.missingOverhead(end)
	h.e.disk.overdraw(n + overhead)
	h.open.addRoom(n, overhead)
}

// missingOverhead returns the room that the open batch still needs, apart from its
// contents, to be ended in the given way. The caller holds h.mu.
func (h *Host) missingOverhead(end chain.End) int64 {
	overhead := int64(batchRoom)
	mustTurn := end == chain.More && h.epoch.sealer().LastBatch()
	if end == chain.Turn || mustTurn {
		overhead += checkpointRoom
	}
	return max(overhead-h.open.overhead, 0)
}

func (b *openBatch) addRoom(contents, overhead int64) {
	b.overhead += overhead
	b.onDisk += contents + overhead
}

// roomForReceipts bounds what a checkpoint's receipts add to a batch.
func roomForReceipts(w chain.Witnessed) int64 {
	n := receiptsNoteHead
	for _, receipt := range w.Receipts {
		n += receiptHead + len(receipt.Path)*len(chain.Hash{})
	}
	return int64(n)
}

// roomForPosition bounds what a source's position adds to a record.
func roomForPosition(at *Move) int64 {
	if at == nil {
		return 0
	}
	const lengths = 4
	return int64(len(at.Name) + len(at.Position) + lengths + at.Bookmark.Size())
}

// diskIsShort reports whether the emitter wants more of the disk than it can get.
func (e *Emitter) diskIsShort() bool { return e.room.diskFull.Load() || e.disk.isShort() }
