package batching

import (
	"cmp"

	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// RefuseAt seals a count of n entries that a source has had to pass over, and records how far
// it has been read. Both go into one batch, so a kill keeps both or neither, and the next start
// counts those entries only if this run has not. If the disk is full it returns ErrBackpressure.
func (h *Host) RefuseAt(n uint64, source string, position []byte) error {
	at := &spool.Source{Name: source, Position: position}
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := cmp.Or(h.writable(), h.checkSource(at)); err != nil {
		return err
	}
	forNotes, err := h.notesBeforePosition(h.inputs...) // the source may be that of any input
	if err != nil {
		return err
	}
	promised := h.promiseRoom(roomForPosition(at)+forNotes, chain.More)
	if !promised {
		return ErrBackpressure
	}
	h.refused.Add(n)
	h.open.refusedAt += n
	h.moveSourceWithNotes(*at)
	h.startLinger()
	return nil
}
