package sim

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// noteReceipt takes a receipt that an emitter, a relay or a thief has been given, and
// checks that an honest server had the right to give it.
func (w *world) noteReceipt(n *node, it *item) {
	if n.lie == "" {
		w.saw("a receipt was checked")
		if it.flaw != "" {
			w.violated("R8", "%s gave a receipt for %v, although %s", n.name, it, it.flaw)
		}
		w.checkSynced(n, it)
		w.checkSecured(n, it)
		w.checkSignatureIsHeld(n, it)
		w.checkNoRivalIsSignedFor(n, it)
	}
	it.lapsed = it.lapsed.Without(n.index)
	if it.hasReceiptFrom(n) {
		return
	}
	if n.lie == "" {
		w.checkFirstWriter(n, it)
	}
	it.receipts[n.index] = time.Now()
	if w.signersOf(it).Len() == disperse.Quorum {
		it.quorumAt = time.Now()
	}
}

func (w *world) signersOf(it *item) (signers disperse.Set) {
	for _, n := range w.nodes {
		if it.hasReceiptFrom(n) {
			signers = signers.With(n.index)
		}
	}
	return signers
}

// checkSynced is R8: check, sync, and only then sign. A server's connections end
// with its process, so only a loss while it ran can excuse a receipt.
func (w *world) checkSynced(n *node, it *item) {
	switch {
	case n.accountsFor(it):
	case n.losses.mayHaveSwallowed(it):
		n.losses.unfilled = true
	default:
		w.violated("R8", "%s gave a receipt for %v, which a power cut would take from it", n.name, it)
	}
}

// checkSecured is R41: a server signs for a record only once seven have synced it.
// Any that lies, or has had a loss since the record was written, may have said so too.
func (w *world) checkSecured(n *node, it *item) {
	isFirst := it.securedBy == 0
	it.securedBy = it.securedBy.With(n.index)
	if !isFirst {
		return
	}
	mayHaveStored := 0
	for _, peer := range w.nodes {
		mayHaveLostIt := !peer.losses.last.Before(it.written) || peer.losses.mayHaveSwallowed(it)
		if peer.lie != "" || mayHaveLostIt || peer.accountsFor(it) {
			mayHaveStored++
		}
	}
	if mayHaveStored < disperse.Quorum {
		w.violated("R41", "%s gave a receipt for %v, which only %d servers can have stored", n.name, it, mayHaveStored)
	}
}

// checkRelayedReceipt is for the moment at which a relay brings a receipt to its host. The server
// must still have the item, or be one of the three faults, or else have lost it so long ago that the
// host no longer believes the receipt (R36).
func (w *world) checkRelayedReceipt(n *node, it *item) {
	w.saw("a relayed receipt was checked at its host")
	isTooOldToCount := it.lapsed.Has(n.index) && time.Since(it.receipts[n.index]) >= quorum.FreshFor
	if !n.isFaulty() && !n.accountsFor(it) && !isTooOldToCount {
		w.violated("R36", "a relay brought the receipt of %s for %v, which that server lacks although it is no fault", n.name, it)
	}
}

// checkFirstWriter is R9, that a server never signs for two rivals, and R16, that
// a lost disk is no excuse once one of the two was saved.
func (w *world) checkFirstWriter(n *node, it *item) {
	for _, rival := range w.record.items {
		if !rival.isRivalOf(it) || n.mayLack(rival) {
			continue
		}
		w.saw("a receipt had a rival")
		signedAt := rival.receipts[n.index]
		mayHaveForgotten := !signedAt.After(n.losses.last) || n.losses.mayHaveSwallowed(rival)
		if rival.hasReceiptFrom(n) && !mayHaveForgotten {
			w.violated("R9", "%s gave receipts for two rivals: %v, and then %v", n.name, rival, it)
		}
		wasSavedBeforeStart := !rival.quorumAt.IsZero() && rival.quorumAt.Before(n.started)
		if wasSavedBeforeStart && !n.losses.mayHaveSwallowed(rival) {
			w.violated("R16", "%s gave a receipt for %v, although its rival %v was saved before the server started", n.name, it, rival)
		}
	}
}

// checkKeyIsErased is R6, on which P4 rests: once a server has seen an epoch, a
// thief who takes the host's disk must find no key that signs for it.
func (w *world) checkKeyIsErased(c *carrier, checkpoint *item) {
	w.saw("an erasure was checked")
	tree, err := identity.LoadTree(c.disk.Image(faultfs.LoseAll, 0), checkpoint.stream.dir)
	if err != nil {
		w.violated("R6", "a power cut would leave %s without its keys: %v", c.name, err)
	} else if tree.Next() <= checkpoint.checkpoint.Epoch {
		w.violated("P4", "%v has been sent, and its key is still on the disk of %s", checkpoint, c.name)
	}
}

// checkSave is P1, at the moment when an emitter says that a batch is saved. Seven
// servers must have signed for it, and each of them must have synced it or count
// among the three faults. That leaves four from which it can be rebuilt.
func (w *world) checkSave(batch *item) {
	w.saw("a save was checked")
	signers, holders, excused := batch.checkedByHost, 0, 0
	for _, n := range w.nodes {
		if n.lie == "" && n.accountsFor(batch) {
			holders++
		} else if n.isFaulty() && signers.Has(n.index) {
			excused++
		}
	}
	tooFewHold := holders+excused < disperse.Quorum || holders < disperse.Needed
	if signers.Len() < disperse.Quorum || tooFewHold {
		w.violated("P1", "%v was reported as saved with %d receipts, synced on %d honest servers, and signed for by %d faulty ones",
			batch, signers.Len(), holders, excused)
	}
	if batch.savedAt.IsZero() {
		batch.savedAt = time.Now()
		w.record.saved = append(w.record.saved, batch)
		w.checkCutsSpare(batch)
	}
}

// checkReceiptsSurvive is the rest of R8 and R9: what a server has signed for
// stays on its disk through all rewriting and merging, at any moment.
func (w *world) checkReceiptsSurvive(n *node) {
	if n.isFaulty() {
		return
	}
	w.saw("a disk was searched for all that it had signed for")
	for _, it := range w.record.items {
		if it.isOwedBy(n) && !n.accountsFor(it) {
			w.violated("P1", "%s gave a receipt for %v, and no longer has it", n.name, it)
		}
	}
}
