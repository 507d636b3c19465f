package gather

import (
	"context"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file reads below a cut that a legal hold contests (R33). Four servers have shown that cut,
// but the others keep what is on hold, and four of those are enough to rebuild it.
//
// So the cut is put off, and each epoch below it is passed on if it is whole and can have no saved
// rival. All others have expired, as a rule by an earlier cut, which no server shows any more. So before
// an epoch that follows a hole, the cut counts just that far. Liars can therefore add no finding there,
// and can take no epoch from four honest servers that have kept it and the next.

// countCutsWithNothingBelow puts off no cut below which seven servers claim nothing, as is usual.
// Nor does an audit, which cannot see the receipts that would rule out a rival.
func (g *gathering) countCutsWithNothingBelow(v *view) {
	for _, cut := range g.asker.cuts.allPutOff() {
		if g.job.HeadersOnly || !v.mustLook(v.holdersBelow(cut)) {
			g.asker.cuts.count(cut)
		}
	}
}

// noteSkippedHeld tells an audit that what it takes for expired may be on hold. It comes last, since a cut can be shown at any time.
func (g *gathering) noteSkippedHeld() {
	if !g.job.HeadersOnly || g.job.SkipsHeld == nil {
		return
	}
	for _, contested := range g.asker.cuts.notFromStatements(false) {
		if v := g.statements.view(0); v.mustLook(v.holdersBelow(contested)) {
			g.job.SkipsHeld()
		}
	}
}

// holdersBelow returns the servers that claim an epoch below a cut.
func (v *view) holdersBelow(cut *trust.Cut) (holders disperse.Set) {
	for server := range v.holders(cut.Life).All() {
		epochs := v.answers[server].life(cut.Life).Epochs
		if epochs.Last > 0 && epochs.First < cut.Epoch {
			holders = holders.With(server)
		}
	}
	return holders
}

// weighCutsBeforeHeld lets those cuts count that are put off, and that the walk has reached. It reports
// whether the epoch in hand is passed on, and returns the cut that has to explain a hole before it, if any.
func (o *outlet) weighCutsBeforeHeld(ctx context.Context, next item) (passes bool, toLower *trust.Cut, err error) {
	e, l := o.held.SignedEpoch, o.reader
	for e != nil && e.Epoch >= l.firstKept() {
		cut := l.asker.cuts.lowestPutOff(l.stream.Life)
		if cut == nil {
			break
		}
		isProven, err := o.isProvenBelow(ctx, cut, next)
		if err != nil {
			return false, nil, err
		}
		hasPassedWindow := l.sink.Passed(e.Life)
		if isProven {
			o.provenThrough = e.Span().NextSeq
			if expected := max(o.passedThrough.Epoch+1, o.firstEpoch, l.firstKept()); e.Epoch > expected && !hasPassedWindow {
				return true, cut, nil
			}
			break
		}
		if e.Epoch < cut.Epoch && !hasPassedWindow && !l.job.HeadersOnly {
			o.provenThrough = 0 // so the cut counts in the end, unless a later epoch is proven
			return false, nil, nil
		}
		l.asker.cuts.count(cut)
	}
	return e != nil, nil, nil
}

// countCutsAtEnd lets the cuts count that are still put off when a walk ends, unless all that was asked for is proven without them.
func (o *outlet) countCutsAtEnd() {
	l := o.reader
	for {
		cut := l.asker.cuts.lowestPutOff(l.stream.Life)
		if cut == nil {
			return
		}
		hasReadAll := endsAt(cut, o.provenThrough)
		hasReadTheWindow := o.provenThrough > 0 && l.sink.Passed(cut.Life)
		if hasReadAll || hasReadTheWindow {
			l.asker.cuts.doWithout(cut.Life)
			return
		}
		l.asker.cuts.count(cut)
	}
}

// countCutsOfUnreadLives is for the end of a job. Of a life that is cut whole, there may have been nothing to read.
func (g *gathering) countCutsOfUnreadLives() {
	for _, cut := range g.asker.cuts.allPutOff() {
		g.asker.cuts.count(cut)
	}
}

// endsAt reports whether a cut shows that its life has saved no entry from a number on.
func endsAt(cut *trust.Cut, nextSeq uint64) bool {
	return cut.Epoch == trust.WholeLife && !cut.EndIsUnsure && nextSeq >= cut.FirstSeq
}

// isProvenBelow reports whether the epoch in hand may be passed on although it lies below a cut.
func (o *outlet) isProvenBelow(ctx context.Context, cut *trust.Cut, next item) (bool, error) {
	e, l := o.held.SignedEpoch, o.reader
	if !proof.CanLower(cut, e) || l.job.HeadersOnly || !isWhole(e) {
		return false, nil
	}
	if e.Branches[0].Checkpoint.Marked && endsAt(cut, e.Span().NextSeq) {
		return true, nil // nothing follows that could vouch for it, and what opens is agreed (R37)
	}
	if next.SignedEpoch != nil && next.Epoch == e.Epoch+1 {
		return o.vouchesForHeld(ctx, cut, next.SignedEpoch)
	}

	// The walk has ended or jumps ahead, so it does not bring the next epoch.
	isProven := false
	err := l.sweeper(l.job).sweep(ctx, chain.Only(e.Epoch+1), chain.MaxEpochBatches, func(it item) (err error) {
		if it.signed() {
			isProven, err = o.vouchesForHeld(ctx, cut, it.SignedEpoch)
		}
		return err
	})
	return isProven, err
}

// isWhole reports whether an epoch is a single chain, all of which has opened and is sound.
func isWhole(e *proof.SignedEpoch) bool {
	if len(e.Branches) != 1 || e.Branches[0].Lack != proof.None || len(e.Forged) > 0 {
		return false
	}
	_, hasHole := e.Tip()
	isUnsound := func(b *proof.Batch) bool { return !b.Sound }
	return !hasHole && !slices.ContainsFunc(e.Branches[0].Batches, isUnsound)
}

// vouchesForHeld reports whether the next epoch shows that the one in hand has lost no tail, and has no saved rival.
//
// Servers that have obeyed the cut may have erased such a rival. Where the servers have agreed
// there is none (R37). Otherwise it takes a checkpoint that commits to the epoch, and that was saved.
func (o *outlet) vouchesForHeld(ctx context.Context, cut *trust.Cut, next *proof.SignedEpoch) (bool, error) {
	own := o.held.Branches[0]
	tip, _ := o.held.Tip()
	follows := func(br *proof.Branch) bool {
		return br.Checkpoint.PrevCheckpoint == own.Hash && br.Checkpoint.PrevBatch == tip
	}
	at := slices.IndexFunc(next.Branches, follows)
	if at < 0 {
		return false, nil
	}
	successor := next.Branches[at]
	if own.Checkpoint.Marked || successor.Hash == cut.Checkpoint {
		return true, nil
	}

	// Only the cut hangs on this search, so what it lacks has no say in the verdict.
	searcher := o.reader.sweeper(o.reader.job)
	searcher.basis = new(basis)
	wereAwaited := next.ReceiptsAwaited
	o.belowCut.take(next, next)
	err := o.belowCut.findReceiptsOf(ctx, searcher, next, successor)
	next.ReceiptsAwaited = wereAwaited
	return successor.Receipts.FromVersion(own.Checkpoint.ReceiptVersion()).Saved(), err
}
