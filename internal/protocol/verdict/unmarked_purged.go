package verdict

import (
	"math"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file keeps a purge from making a thief's batch valid (R21, R27).
//
// All that speaks against an unmarked batch may lie in later epochs: the host's next checkpoint, whose numbers
// the batch takes, or the receipts of a checkpoint. A purge deletes those. So where they could have
// made a fork, the batch is uncheckable. Its entries are exported apart, and it proves no edge of a window.
//
// A close is no help, since the thief can seal one. A marked batch that opens is agreed, and needs no later epoch.

const sayUncheckable = "signed with the host's keys before the switch to agreement. Only epochs that were purged could show " +
	"whether the host or a thief sealed these entries, so they are not valid, and are exported apart"

// uncheckableAbove returns the number above which a batch of br must end to be uncheckable. The branch holds its epoch.
func (l *lifeFold) uncheckableAbove(e *proof.SignedEpoch, br *proof.Branch) uint64 {
	if len(l.purges) == 0 || !l.needsLaterEpochs(br) {
		return math.MaxUint64
	}
	isOpenRival := func(other *proof.Branch) bool { return other.Hash != br.Hash && other.Lack == proof.None }
	rivalMayBeSaved := slices.ContainsFunc(e.Branches, isOpenRival) && !l.isSettled(e)
	switch {
	case l.mayPrecedePurge(e.Epoch), rivalMayBeSaved:
		return 0
	case e.ContestedFrom != 0:
		return e.ContestedFrom
	}
	return math.MaxUint64
}

func (l *lifeFold) needsLaterEpochs(br *proof.Branch) bool {
	return !br.Checkpoint.Marked && !l.params.PredatesUncheckable
}

// mayPrecedePurge reports whether a purge may have taken the very next epoch. A suspended order no
// longer names its epoch, and the servers that had the rivals may have carried it out, from any epoch on.
func (l *lifeFold) mayPrecedePurge(epoch uint32) bool {
	isNext := func(order PurgeOrder) bool { return order.FromEpoch == epoch+1 }
	return slices.ContainsFunc(l.purges, isNext) || l.hasSuspendedPurge()
}

func (l *lifeFold) hasSuspendedPurge() bool {
	return slices.ContainsFunc(l.purges, func(order PurgeOrder) bool { return order.FromEpoch == trust.Suspended })
}

// noteUncheckable says of the batch that is about to be accepted whether it is uncheckable.
//
// Some servers may have carried out a suspended order, from any epoch on. So under such an order no unmarked batch proves an edge.
func (l *lifeFold) noteUncheckable(br *proof.Branch, isUncheckable bool) {
	l.isUncheckable = isUncheckable
	mayLackRivals := isUncheckable || l.needsLaterEpochs(br) && l.hasSuspendedPurge()
	if mayLackRivals && !l.isPastWindow() {
		l.mayReachPurge = true
	}
}

// withholdUncheckable takes the place of passOn.
func (l *lifeFold) withholdUncheckable(e *Entry) {
	l.reportRange(Purged, e.Seq, e.Seq+1, sayUncheckable)
	l.exportApart(*e, sayUncheckable)
}
