package batching

import "github.com/shardwitness/shardwitness/internal/protocol/chain"

// Each header says how far the stream had been saved, so that a rebuild can tell a batch
// that servers have lost from one that is still on its way (R35).

// noteSaved takes the position of h's next saved item.
func (h *Host) noteSaved(at chain.Position) {
	h.handover.Lock()
	defer h.handover.Unlock()
	h.lastSaved = at
}

// firstUnsavedIn returns the first index of h's open epoch that is not known to be saved.
func (h *Host) firstUnsavedIn(openEpoch uint32) uint32 {
	h.handover.Lock()
	defer h.handover.Unlock()
	if h.lastSaved.Epoch < openEpoch {
		return 0
	}
	return h.lastSaved.Index + 1
}

// sealThatAllIsSaved has one more batch cut after a burst, even if no entry comes for it.
//
// The headers of a burst were sealed before any of it was saved. If the host then fell silent
// and crashed, nothing would show that a hole in the burst is a loss.
func (h *Host) sealThatAllIsSaved() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.writable() == nil && h.cutAheadOfSaves.Load() {
		h.startLinger()
	}
}
