package batching

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/host/spool"
)

// A spoolFile is what decides when one file of the spool may be removed. It is guarded
// by Emitter.mu, which the callers of the methods below hold unless the method takes it.
type spoolFile struct {
	number    uint64
	size      int64
	begun     time.Time // zero if that was in an earlier run
	open      bool      // more may be added
	evicted   bool      // from the page cache
	unsettled int       // items that no state has passed yet

	awaitingBackfill int // as the Outbox last said

	checkpointsIn       []uint64 // the earlier files that have the checkpoints of its batches
	hasNeededCheckpoint bool     // as markNeededCheckpoints last found
}

func totalSize(files []*spoolFile) (size int64) {
	for _, f := range files {
		size += f.size
	}
	return size
}

// file returns the file with the given number. The spool must still have it.
func (e *Emitter) file(number uint64) *spoolFile {
	index, _ := slices.BinarySearchFunc(e.files, number, func(f *spoolFile, number uint64) int {
		return cmp.Compare(f.number, number)
	})
	return e.files[index]
}

func (e *Emitter) lastFile() *spoolFile {
	if len(e.files) == 0 {
		return nil
	}
	return e.files[len(e.files)-1]
}

// enterLastFile counts an item that was just written, perhaps to a new file.
func (e *Emitter) enterLastFile(place spool.Place) {
	last := e.lastFile()
	if last == nil || last.number != place.File {
		if last != nil {
			last.open = false
			e.untidy.raise()
		}
		last = &spoolFile{number: place.File, begun: time.Now(), open: true}
		e.files = append(e.files, last)
	}
	last.size = max(last.size, int64(place.Offset)+int64(place.Size))
	last.unsettled++
}

// noteCheckpointFile is told of each of h's items in the spool, in order.
func (h *Host) noteCheckpointFile(it *outbound.Item) {
	f := h.e.file(it.Place.File)
	if it.IsCheckpoint() {
		h.checkpointFile = f
		return
	}
	isElsewhere := h.checkpointFile != nil && h.checkpointFile != f
	if isElsewhere && !slices.Contains(f.checkpointsIn, h.checkpointFile.number) {
		f.checkpointsIn = append(f.checkpointsIn, h.checkpointFile.number)
	}
}

// markNeededCheckpoints finds the files with the checkpoint of a batch that some server may lack,
// now or later. After a kill, no batch can be resent without its checkpoint (R31).
func (e *Emitter) markNeededCheckpoints() {
	isNeeded := map[uint64]bool{}
	for _, h := range e.hosts {
		if h.checkpointFile != nil {
			isNeeded[h.checkpointFile.number] = true
		}
	}
	for _, f := range slices.Backward(e.files) {
		f.hasNeededCheckpoint = isNeeded[f.number]
		if f.unsettled == 0 && f.awaitingBackfill == 0 {
			continue
		}
		for _, number := range f.checkpointsIn {
			isNeeded[number] = true
		}
	}
}

// leaveFile counts an item of the given file as passed by its host's state.
func (e *Emitter) leaveFile(number uint64) {
	f := e.file(number)
	f.unsettled--
	if f.unsettled == 0 && !f.open {
		e.untidy.raise()
	}
}

// lastFileIsSaved reports whether the file that is open has nothing unsaved.
func (e *Emitter) lastFileIsSaved() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	last := e.lastFile()
	return last != nil && last.open && last.unsettled == 0
}

// endFile lets the spool's last file be removed like any other, once the spool has closed it.
// It is for the goroutine that writes the spool.
func (e *Emitter) endFile() error {
	e.mu.Lock()
	last := e.lastFile()
	isOpen := last != nil && last.open
	e.mu.Unlock()
	if !isOpen {
		return nil
	}
	err := e.spool.EndFile()
	if errors.Is(err, spool.ErrFull) {
		return nil // it stays open
	}
	e.mu.Lock()
	last.open = false
	e.mu.Unlock()
	e.untidy.raise()
	return err
}

// spareFiles chooses the files to remove.
//
// A file with anything unsaved is never among them. One that is all saved stays while
// some server lacks a part of it, or of an epoch that begins in it, because backfill costs a
// quarter of what repair does.
// But three silent servers must not fill the buffer or the memory that way, so the
// oldest go when either is crowded, and all go if keepNone is set.
func spareFiles(files []*spoolFile, buffer int64, hosts int, keepNone bool) (spare []*spoolFile) {
	size := totalSize(files)
	remembered := 0
	for _, f := range files {
		remembered += f.awaitingBackfill
	}
	for _, f := range files {
		if f.open || f.unsettled > 0 {
			continue
		}
		diskIsCrowded := size > buffer-3*fileSize(buffer)
		memoryIsCrowded := remembered > backfillItems+hosts*backfillItemsPerHost
		mayKeep := !keepNone && !diskIsCrowded && !memoryIsCrowded
		if mayKeep && (f.awaitingBackfill > 0 || f.hasNeededCheckpoint) {
			continue
		}
		spare = append(spare, f)
		size -= f.size
		remembered -= f.awaitingBackfill
	}
	return spare
}
