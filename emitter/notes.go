package emitter

import "github.com/shardwitness/shardwitness/internal/protocol/chain"

// loadNotes moves the notes that are waiting into the open batch, as far as it can
// carry them and the disk has room. It reports whether it moved any. The caller
// holds h.mu, and is about to cut the batch.
func (h *Host) loadNotes() (some bool) {
	h.ledger.Lock()
	defer h.ledger.Unlock()
	for len(h.witnessed) > 0 && len(h.open.witnessed) < chain.MaxWitnessed {
		if !h.promiseRoomForNote(roomForReceipts(h.witnessed[0])) {
			break
		}
		h.open.witnessed = append(h.open.witnessed, h.witnessed[0])
		h.witnessed, some = h.witnessed[1:], true
	}
	if len(h.witnessed) == 0 {
		h.witnessed = nil
	}
	for len(h.sourceNotes) > 0 && len(h.open.sourceNotes) < chain.MaxSourceNotes {
		if !h.promiseRoomForNote(sourceNoteRoom) {
			break
		}
		h.open.sourceNotes = append(h.open.sourceNotes, h.sourceNotes[0])
		h.sourceNotes, some = h.sourceNotes[1:], true
	}
	return some
}

// promiseRoomForNote is promiseRoom for a note. If there is no room, it has
// cutPutOffNotes called once there is.
func (h *Host) promiseRoomForNote(n int64) bool {
	if h.promiseRoom(n, chain.More) {
		return true
	}
	h.e.notesPutOff.Store(true)
	return h.promiseRoom(n, chain.More) // room may have come just before the flag was set
}

// cutForNotes sends an epoch's receipts after entries that were cut without them.
func (h *Host) cutForNotes(epoch uint32) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for h.epoch != nil && h.life.Err() == nil && h.owesNote(epoch) && h.loadNotes() {
		h.cut(h.e.config.Now(), chain.More, false)
	}
}

func (h *Host) owesNote(epoch uint32) bool {
	h.ledger.Lock()
	defer h.ledger.Unlock()
	return len(h.witnessed) > 0 && h.witnessed[0].Epoch <= epoch
}

// retryPutOffNotes is called when there is more room, on the disk or in the buffer.
func (e *Emitter) retryPutOffNotes() {
	if e.notesPutOff.Swap(false) {
		e.tasks.Go(e.cutPutOffNotes)
	}
}

// cutPutOffNotes sends the notes that had to wait for room.
func (e *Emitter) cutPutOffNotes() {
	for _, h := range e.hosts {
		h.cutForNotes(h.cutThrough.Load())
		h.mu.Lock()
		if h.writable() == nil {
			h.cutForSourceNotes()
		}
		h.mu.Unlock()
	}
}
