package orders

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/server/repair"
)

// TakeCuts puts into force those of some cuts that are higher than the server's own (R33).
// It takes none if one of those is forged.
//
// If it leaves out a contested cut it takes the others, and returns repair.ErrContestedCut.
// One that has become a fence is not left out, so the answers that carry it count.
func (k *Keeper) TakeCuts(from Source, cuts []trust.Cut) error {
	var leftOut error
	hasWarned := false
	mustWait := func(cut trust.Cut) bool {
		if !k.isContested(&cut) {
			return false
		}
		if k.contested.confirm(from, chain.StreamOf(&cut), cut.Epoch) {
			k.contested.raiseFence(&cut)
			k.server.Ledger.Fence(&cut)
			return k.mustKeepBelow(&cut)
		}
		leftOut = errContested(&cut)
		if from.isPeer() && !hasWarned {
			hasWarned = true
			k.log.Warn("not relying on a peer for what it has cut until four have those cuts", "peer", from.peer, "error", leftOut)
		}
		return true
	}

	var higher []trust.Cut
	for _, cut := range cuts {
		life := chain.StreamOf(&cut)
		if cut.Epoch <= k.server.Store.Cut(life).FirstKept() {
			continue
		}
		if k.isContested(&cut) && k.contested.isRepeated(from, life, cut.Epoch) {
			leftOut = errContested(&cut)
			continue
		}
		if from.isPeer() && k.contested.isFenced(&cut) && k.mustKeepBelow(&cut) {
			continue // peers show it for as long as the hold lasts, and checking it again would change nothing
		}
		if err := k.verify(from, &cut); err != nil {
			return err
		}
		if !mustWait(cut) {
			higher = append(higher, cut)
		}
	}
	if len(higher) == 0 {
		return leftOut
	}

	// If this server obeyed only because it has missed a hold, three liars could confirm the cut with it, and all would
	// obey. So the peers are asked for their holds now. That comes last, so that no forged cut can have them asked.
	areAllHeard, err := k.server.Repairer.AwaitPeersFiles(k.server.Context)
	if err != nil {
		return err
	}
	higher = slices.DeleteFunc(higher, mustWait)
	if len(higher) == 0 {
		return leftOut
	}

	// All cuts are in one file, which is written anew however few have risen.
	if err := from.charge(price.KeptCut * budget.Work(len(k.server.Store.Cuts().Cuts))); err != nil {
		return err
	}
	if err := k.obeyCuts(higher, areAllHeard); err != nil {
		return fmt.Errorf("cannot keep the cuts: %w", err)
	}
	k.dropRetirementsOfCutLives()
	k.log.Info("expiring by order of the authority", "cuts", len(higher), "erasing_waits", !areAllHeard)
	return leftOut
}

// TakeShownCut is TakeCuts for the cut by which a peer explains what an answer leaves out.
func (k *Keeper) TakeShownCut(peer int, cut trust.Cut) error {
	return k.TakeCuts(k.fromPeer(peer), []trust.Cut{cut})
}

// obeyCuts only hides what lies below the cuts, unless all peers have shown their holds (erasing.go).
// A cut that is under a hold gets here only if nothing lies below it, so that one has nothing to wait for.
func (k *Keeper) obeyCuts(cuts []trust.Cut, areAllHeard bool) error {
	var erasing, waiting []trust.Cut
	for _, cut := range cuts {
		if areAllHeard || k.contested.isFenced(&cut) && k.mayTakeWhatIsHeld(&cut) {
			erasing = append(erasing, cut)
		} else {
			waiting = append(waiting, cut)
		}
	}
	return errors.Join(k.server.Ledger.AddCuts(erasing, true), k.server.Ledger.AddCuts(waiting, false))
}

// IsCutWhole reports whether all of a life has expired.
func (k *Keeper) IsCutWhole(life chain.Stream) bool {
	return k.server.Store.Cut(life).FirstKept() == trust.WholeLife
}

func errContested(cut *trust.Cut) error {
	return fmt.Errorf("%s: %w", chain.StreamOf(cut), repair.ErrContestedCut)
}
