package gather

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

var errLookedEnough = errors.New("looked far enough ahead")

// A lookahead is what later epochs' notes say of earlier checkpoints. After an
// outage a checkpoint's receipts are sealed as many epochs on as the outage
// lasted, so no fixed distance would do.
type lookahead struct {
	forked  bool   // the last epoch may be a fork, or follow one, so the next stands only with receipts
	through uint32 // the last epoch whose notes were read
	kept    map[chain.Hash][][]chain.Receipt
	room    int      // for more sets in kept
	lossy   bool     // some did not fit
	swollen []uint32 // the epochs up to through whose shut batches have not been read for their notes

	// lacksShares means that an epoch which it has read could not all be opened yet. Servers that
	// have listed an epoch count as heard, even if they fail before they have given their shares.
	lacksShares bool
}

// settle finds the receipts that decide between e's checkpoints (R21), reading
// on beyond the window if it must. Only a copy of a host's keys can cause that.
func (a *lookahead) settle(ctx context.Context, l *lifeReader, e *proof.SignedEpoch) error {
	contested := len(e.Branches) > 1 || a.forked
	if l.job.HeadersOnly || !contested {
		return nil
	}
	return a.findReceipts(ctx, l, e)
}

// settleOverlap is for a batch of e that takes numbers from a checkpoint of next (R21). That
// checkpoint's receipts keep it from being valid, however far on they are sealed.
func (a *lookahead) settleOverlap(ctx context.Context, l *lifeReader, e, next *proof.SignedEpoch) error {
	if l.job.HeadersOnly || next == nil || !e.RunsInto(next) {
		return nil
	}
	err := a.findReceipts(ctx, l, next)
	e.FindSuccessors(next)
	return err
}

// findReceipts reads on until all of e's checkpoints have the receipts that were sealed for them, or the life ends.
//
// The first that has some may be a thief's, who has counted a stale receipt (R36). But a host seals
// its own in its own chain, so nothing more is looked for on behalf of a checkpoint that nothing follows.
func (a *lookahead) findReceipts(ctx context.Context, l *lifeReader, e *proof.SignedEpoch) error {
	lacksReceipts := func(br *proof.Branch) bool { return br.Lack == proof.None && !br.Receipts.Saved() }
	a.take(e, e)
	if e.HasShut() && slices.ContainsFunc(e.Branches, lacksReceipts) {
		if err := a.takeFromShut(ctx, l, e, e.Epoch); err != nil {
			return err
		}
	}
	err := a.readUntil(ctx, l, e, e.Saved)
	a.forked = !e.Saved()
	if err != nil || a.forked {
		return err
	}
	if !slices.ContainsFunc(e.Branches, lacksReceipts) {
		return nil
	}
	followed, err := l.followedCheckpoints(ctx, e.Epoch)
	if err != nil {
		return err
	}
	for _, br := range e.Branches {
		if !lacksReceipts(br) || !followed[br.Hash] {
			continue
		}
		if err := a.findReceiptsOf(ctx, l, e, br); err != nil {
			return err
		}
	}
	return nil
}

// followedCheckpoints returns those of an epoch's checkpoints that one of the next epoch names as its parent.
func (l *lifeReader) followedCheckpoints(ctx context.Context, epoch uint32) (map[chain.Hash]bool, error) {
	followed := map[chain.Hash]bool{}
	v := l.statements.view(0)
	if epoch >= v.lastEpoch(l.stream.Life, v.mustLook) {
		return followed, nil
	}
	err := l.auditor().sweep(ctx, chain.Only(epoch+1), chain.MaxEpochBatches, func(it item) error {
		l.basis.relyOnEpochs(it)
		for _, br := range it.Branches {
			followed[br.Checkpoint.PrevCheckpoint] = true
		}
		return nil
	})
	return followed, err
}

// findReceiptsOf is findReceipts for one particular checkpoint of e.
func (a *lookahead) findReceiptsOf(ctx context.Context, l *lifeReader, e *proof.SignedEpoch, br *proof.Branch) error {
	return a.readUntil(ctx, l, e, func() bool { return br.Receipts.Saved() })
}

// readUntil gives e the receipts that later epochs have for it, until it has those that are sought.
func (a *lookahead) readUntil(ctx context.Context, l *lifeReader, e *proof.SignedEpoch, isFound func() bool) error {
	if !isFound() {
		a.lend(e)
	}
	if isFound() {
		return nil
	}

	// A thief can have this repeated for each fork. To give up instead would let his rival win.
	if a.lossy || a.through <= e.Epoch {
		a.through = e.Epoch
		a.kept = map[chain.Hash][][]chain.Receipt{}
		a.room = maxKept / l.account.among()
		a.lossy = false
		a.swollen = nil
		a.lacksShares = false
	}

	read := func(it item) error {
		l.basis.relyOnEpochs(it)
		if it.signed() {
			a.through = it.Epoch
			a.lacksShares = a.lacksShares || it.AwaitsShares()
			a.take(e, it.SignedEpoch)
		}
		if it.HasShut() {
			a.swollen = append(a.swollen, it.Epoch)
		}
		if isFound() {
			return errLookedEnough
		}
		return nil
	}
	v := l.statements.view(0)
	lastEpoch := v.lastEpoch(l.stream.Life, v.mustLook)
	for step := uint32(2); a.through < lastEpoch; step = min(4*step, lastEpoch) {
		epochs := chain.Range{First: a.through + 1, Last: min(a.through+step, lastEpoch)}
		err := l.sweep(ctx, epochs, chain.MaxEpochBatches, read)
		if errors.Is(err, errLookedEnough) {
			return nil
		}
		if err != nil {
			return err
		}
		a.through = epochs.Last
	}

	for len(a.swollen) > 0 && !isFound() {
		epoch := a.swollen[0]
		a.swollen = a.swollen[1:]
		if epoch <= e.Epoch {
			continue
		}
		if err := a.takeFromShut(ctx, l, e, epoch); err != nil {
			return err
		}
	}
	if a.lacksShares && !isFound() {
		l.basis.heard = 0 // the receipts may be in what is awaited
		e.ReceiptsAwaited = true
	}
	return nil
}

// takeFromShut is take for the batches of a swollen epoch that were left shut. A thief's large rivals
// could otherwise hide the host's receipts. They are read as the remainders of a fork are.
func (a *lookahead) takeFromShut(ctx context.Context, l *lifeReader, e *proof.SignedEpoch, epoch uint32) error {
	reader := l.sweeper(l.job)
	shut := map[chain.Hash]uint32{}
	err := reader.sweep(ctx, chain.Only(epoch), chain.MaxEpochBatches, func(it item) error {
		l.basis.relyOnEpochs(it)
		a.take(e, it.SignedEpoch)
		maps.Copy(shut, it.ShutBatches())
		return nil
	})
	for err == nil && len(shut) > 0 {
		before := len(shut)
		reader.favour = proof.FavourRemainder(epoch, shut)
		err = reader.sweep(ctx, chain.Only(epoch), chain.MaxEpochBatches, func(it item) error {
			l.basis.relyOnEpochs(it)
			reader.favour.KeepOnly(it.SignedEpoch)
			a.take(e, it.SignedEpoch)
			for _, br := range it.Branches {
				for _, b := range br.Batches {
					if b.Lack == proof.None {
						delete(shut, b.Fingerprint)
					}
				}
			}
			return nil
		})
		if len(shut) == before {
			break // the servers no longer supply the rest
		}
	}
	return err
}

// lend gives e's checkpoints the receipts that were kept for them.
func (a *lookahead) lend(e *proof.SignedEpoch) {
	for _, br := range e.Branches {
		for _, receipts := range a.kept[br.Hash] {
			e.Lend(br.Hash, receipts)
		}
	}
}

// take gives e its receipts from the notes of a later epoch, or from its own. It keeps those of the epochs between.
func (a *lookahead) take(e, later *proof.SignedEpoch) {
	for n := range later.SealedReceipts() {
		switch {
		case n.Epoch == e.Epoch && e.LacksReceipts(n.Checkpoint):
			e.Lend(n.Checkpoint, n.Receipts)
		case n.Epoch <= e.Epoch || n.Epoch >= later.Epoch:
		case a.room > 0:
			a.kept[n.Checkpoint] = append(a.kept[n.Checkpoint], n.Receipts)
			a.room--
		default:
			a.lossy = true
		}
	}
}
