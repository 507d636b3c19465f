package batching

import (
	"fmt"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// meetCut examines a cut that a server has shown, and reports whether h is to give up
// what it has not saved below it (R33). One that the authority has not signed for h's life
// is a bare claim, and is ignored.
//
// Seven servers held the checkpoint at a cut. If h has never let that epoch out, something
// else has written with its keys. It then stops, and keeps its spool as evidence (R7).
func (h *Host) meetCut(cut *trust.Cut) (giveUp bool) {
	e := h.e
	if chain.StreamOf(cut) != h.stream() || cut.Verify(e.cluster()) != nil {
		return false
	}
	e.mu.Lock()
	newestEpoch := h.erasedThrough // nothing of a later epoch has left this process (R6)
	e.mu.Unlock()

	switch {
	case !cut.Names(h.identity.Enrollment):
		h.stopForGood(fmt.Errorf("%s: %w: the number of its life was given out twice, and belongs to the other enrollment. Keep its folders, %w",
			h.stream(), ErrDenied, ErrNeedsNewLife))
	case cut.Epoch == trust.WholeLife:
		h.stopForGood(fmt.Errorf("%s: %w: it was revoked, and all of this life has expired. To go on, %w", h.stream(), ErrDenied, ErrNeedsNewLife))
	case cut.Epoch > newestEpoch:
		h.stopAsCopy(cut.Epoch)
	default:
		return true
	}
	return false
}
