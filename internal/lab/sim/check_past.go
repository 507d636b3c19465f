package sim

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

// noteTrespass takes a receipt for a robber's forgery at a position that the host had signed.
//
// From an honest server, that is reported only when the schedule ends. Until then the robber may
// turn it into a wrong answer, and the story shows how.
func (w *world) noteTrespass(n *node, b *chain.Batch) {
	if n.lie == "" && w.trespass == "" {
		w.trespass = fmt.Sprintf("%s gave a robber a receipt at index %d, which the host had signed before the theft", n.name, b.Index)
		w.tell("%s", w.trespass)
	}
}

// checkSignatureIsHeld is the part of R9 that is about a repeat. A fingerprint leaves the signature
// out, so a server that has a robber's unsigned copy must not sign for the true batch.
func (w *world) checkSignatureIsHeld(n *node, it *item) {
	if w.robber == nil || it.opening != w.robber.opening || it.isCheckpoint() {
		return
	}
	if n.hasSynced(it) && !n.disk.HasSynced(it.signature[:]) {
		w.violated("R9", "%s gave a receipt for %v, and holds it without its signature", n.name, it)
	}
}

// checkPastIsUntouched is the invariant on which P4 rests. At the positions that a host had signed
// when it was robbed, a server holds the host's own records with their signatures, and nothing else.
func (w *world) checkPastIsUntouched() {
	r := w.robber
	if r == nil {
		return
	}
	w.saw("the past of a robbed host was checked")
	if w.trespass != "" {
		w.violated("P4", "%s", w.trespass)
	}
	fetch := &wire.Fetch{Stream: r.stream.id, Epochs: chain.Only(r.opening.checkpoint.Epoch), Indexes: chain.Everything, Want: wire.Headers}
	for _, n := range w.nodes {
		var held []chain.Share
		err := w.ask(w.credentials, n, fetch, func(f wire.Frame) (err error) {
			if f.Kind != wire.KindHeldRun {
				return nil
			}
			var run wire.HeldRun
			if err := f.Decode(&run); err != nil {
				return err
			}
			held, err = chain.ParseRun(held, bytes.Clone(run.Run))
			return err
		})
		if err != nil {
			w.violated("convergence", "%s does not serve %s: %v", n.name, r.stream.name, err)
		}
		for _, share := range held {
			later := w.record.byHash[share.Fingerprint]
			isSavedAndMarked := later != nil && later.checkpoint.Marked && !later.savedAt.IsZero()
			if isSavedAndMarked && share.Signature != later.signature {
				w.violated("R11", "%s holds a robber's unsigned copy of the saved %v", n.name, later)
			}
			if share.Checkpoint != r.opening.hash || share.Index > r.lastIndex() {
				continue
			}
			original := r.past[share.Index-1]
			if share.Fingerprint != original.hash || share.Signature != original.signature {
				w.violated("P4", "%s holds a robber's record at the position of %v, which was signed before the theft", n.name, original)
			}
		}
	}
}

// checkAuditOfThePast demands that an audit, which goes by headers alone, finds no fork
// among the batches that were saved before a robbery.
func (w *world) checkAuditOfThePast() {
	r := w.robber
	if r == nil {
		return
	}
	investigator, err := rebuild.ConnectOn(w.office, clusterFile, investigatorDir)
	check(err)
	defer investigator.Close()
	var report *rebuild.Report
	w.unlocked(func() {
		ctx, cancel := context.WithTimeout(context.Background(), rebuildPatience)
		defer cancel()
		report, err = investigator.Audit(ctx, r.stream.name, time.Time{}, time.Time{})
	})
	if err != nil {
		w.violated("P2", "the audit of %s failed: %v", r.stream.name, err)
		return
	}
	w.saw("a robbed host was audited")
	for _, f := range report.Findings {
		if f.Kind == rebuild.Fork && r.stream.isSafe(f.First) {
			w.violated("P4", "the audit of %s finds a fork from entry %d, which was saved before the theft", r.stream.name, f.First)
		}
	}
}
