package orders

import (
	"cmp"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/lost"
)

// This file is about the cuts that a legal hold contests (R33). The invariant is that a server
// erases nothing which a hold that it has may cover, whatever its peers show.
//
// To obey a cut has two parts. The server refuses offers below it, since peers that have erased can
// no longer object to a rival there. And it erases. Four peers can bring about the first part, which
// makes the cut a fence. The second waits until it takes nothing that is on hold.

// ExplainByFences is given the holes that repair will not fill, and reports whether it has found a cut for any.
//
// Suppose that one cut has erased a life's beginning, and a hold has stopped the next. Peers show only their highest cut,
// so a new disk never hears of the first, and would call that beginning lost. It therefore takes the second
// cut, suspended as its peers have it, and can then show that to investigators too.
func (k *Keeper) ExplainByFences(holes []lost.Hole) bool {
	var fences []trust.Cut
	for _, hole := range holes {
		fence := k.contested.of(hole.Stream).fence
		isHigher := fence.FirstKept() > k.server.Store.Cut(hole.Stream).FirstKept()
		if isHigher && hole.First < fence.FirstSeq && k.mayTakeWhatIsHeld(fence) {
			fences = append(fences, *fence)
		}
	}
	if len(fences) == 0 {
		return false
	}
	const mayErase = false
	if err := k.server.Ledger.AddCuts(fences, mayErase); err != nil {
		k.log.Warn("cannot keep the cuts that explain what this server lacks", "error", err)
		return false
	}
	k.ReviewCuts(nil)
	return true
}

// mustKeepBelow reports whether obeying a contested cut could erase something that is on hold.
//
// A server with a new disk has nothing to erase, but four peers may have kept those epochs. It
// lets repair fetch them first, or a few new disks would do what the cut was not allowed to.
func (k *Keeper) mustKeepBelow(cut *trust.Cut) bool {
	if !k.mayTakeWhatIsHeld(cut) {
		return false
	}
	life := chain.StreamOf(cut)
	// This comes before the look at the disk, so that the look finds all that repair has fetched.
	if !k.server.Repairer.IsSettled(life) {
		return true
	}
	awaitsObject, err := k.server.AwaitsObject(life)
	if err != nil || awaitsObject {
		return true
	}
	stretches, err := k.server.Store.Stretches(life)
	if err != nil {
		return true
	}
	return len(stretches) > 0 && stretches[0].Epochs.First < cut.Epoch
}

// ReviewCuts is given the lives of which four peers may keep epochs that this server has cut.
//
// If a hold has come after such a cut, the server suspends the cut until the release, and repair brings the epochs back. Each suspension
// makes the server compare with its peers anew. So all cuts under a hold are suspended together, and liars cannot cause that once for each life.
func (k *Keeper) ReviewCuts(keptByPeers []chain.Stream) {
	k.eraseIfAllAreHeard()
	err := k.suspendUnerasedCuts()
	for _, life := range keptByPeers {
		if k.mayTakeWhatIsHeld(k.server.Store.Cut(life)) {
			err = k.server.Store.SuspendCuts(k.mayTakeWhatIsHeld)
			break
		}
	}
	// A server that is starting may have lost its copy of the hold.
	if k.server.Repairer.State() != chain.Starting {
		err = cmp.Or(err, k.server.Store.ResumeCuts(k.mayTakeWhatIsHeld))
	}
	if err != nil {
		k.log.Warn("cannot note which cuts are suspended for a legal hold", "error", err)
	}
}

// suspendUnerasedCuts brings back what is on hold, and was only hidden. It can then be read, and repaired on new disks.
func (k *Keeper) suspendUnerasedCuts() error {
	overtaken := map[*trust.Cut]bool{}
	for _, cut := range k.server.Store.UnerasedCuts() {
		if k.mayTakeWhatIsHeld(cut) {
			overtaken[cut] = true
		}
	}
	if len(overtaken) == 0 {
		return nil
	}
	return k.server.Store.SuspendCuts(func(cut *trust.Cut) bool { return overtaken[cut] })
}

// isContested reports whether a cut's signer may not have known of a hold.
func (k *Keeper) isContested(cut *trust.Cut) bool {
	p := k.policy.Load()
	return slices.ContainsFunc(p.known.All(), cut.IsContestedBy) || p.holds.ContestCut(cut)
}

// mayTakeWhatIsHeld reports whether a hold may cover something below a contested cut. A server cannot
// read the hosts or the period of a quiet hold, so that is true of every cut which one contests.
func (k *Keeper) mayTakeWhatIsHeld(cut *trust.Cut) bool {
	holdsSome := func(file *trust.Cluster) bool { return expiry.MayTakeWhatIsHeld(cut, file) }
	p := k.policy.Load()
	return slices.ContainsFunc(p.known.All(), holdsSome) || p.holds.ContestCut(cut)
}
