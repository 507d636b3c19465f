package batching

import (
	"fmt"

	"github.com/shardwitness/shardwitness/internal/host/outbound"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/conflict"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// meetRival stops h for good if a server has shown something that was signed with h's
// keys and that this emitter cannot have written (R7). Anything else is a bare claim,
// which counts only if four servers make it.
func (h *Host) meetRival(refused *outbound.Item, rival *wire.Rival) {
	e := h.e
	checkpoint, err := chain.ParseCheckpoint(rival.Checkpoint)
	if err != nil || checkpoint.Enrollment.Root != h.identity.Enrollment.Root {
		return
	}
	e.mu.Lock()
	newestEpoch := h.erasedThrough // nothing of a later epoch has left this process (R6)
	e.mu.Unlock()
	evidence := conflict.Evidence{Checkpoint: checkpoint, Header: rival.Header}
	isCopy := evidence.ShowsACopy(e.cluster(), h.stream(), ownChain(refused, newestEpoch))
	if isCopy {
		h.stopAsCopy(checkpoint.Epoch)
	}
}

// stopAsCopy stops h for good, since something else has written the given epoch (R7).
func (h *Host) stopAsCopy(epoch uint32) {
	reason := fmt.Errorf("%w, in epoch %d of %s: this machine is a clone, runs from an old disk or snapshot, or its keys were stolen. Keep its folders as evidence, %w",
		ErrRival, epoch, h.stream(), ErrNeedsNewLife)
	h.stopForGood(reason)
}

// stopForGood has the spool remember the reason, so that a restart does not set h going again.
func (h *Host) stopForGood(reason error) {
	e := h.e
	e.mu.Lock()
	h.state.Stopped = reason.Error()
	h.stateChanged = true
	e.mu.Unlock()
	e.untidy.raise()
	h.stop(reason)
}

// ownChain returns what a host knows of its own chain, given one of its items.
func ownChain(it *outbound.Item, newestEpoch uint32) conflict.Own {
	c := it.Checkpoint
	own := conflict.Own{Checkpoint: conflict.OfCheckpoint(c.Epoch, c.Hash, c.FirstSeq), NewestEpoch: newestEpoch}
	if !it.IsCheckpoint() {
		own.Header = &it.Header
	}
	return own
}
