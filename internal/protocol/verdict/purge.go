package verdict

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file accounts for what the authority has purged (R27).

// A PurgeOrder is the authority's order to drop a life from an epoch on. It is
// part of the cluster file, whose signature the rebuild has checked.
type PurgeOrder struct {
	Life       uint32       `json:"life"`
	Enrollment trust.Digest `json:"enrollment"`
	FromEpoch  uint32       `json:"from_epoch"`
	Ordered    time.Time    `json:"ordered"`
	// ClusterVersion is that of the file in which the rebuild found the order.
	ClusterVersion uint32 `json:"cluster_version"`
}

// purgeOrders returns the orders for the lives that were asked for.
func (p *Parameters) purgeOrders() []PurgeOrder {
	var orders []PurgeOrder
	for _, purge := range p.Cluster.PurgesOf(p.Question.Host) {
		if !p.asksFor(purge.Life) {
			continue
		}
		orders = append(orders, PurgeOrder{
			Life:           purge.Life,
			Enrollment:     purge.Enrollment,
			FromEpoch:      purge.FromEpoch,
			Ordered:        purge.Ordered,
			ClusterVersion: p.Cluster.Version,
		})
	}
	return orders
}

// purgesOf returns the orders that bear a life's number, the one that takes most first.
// There are two only if a restored authority has given the number out twice.
func (p *Parameters) purgesOf(life uint32) []trust.Purge {
	orders := p.Cluster.PurgesOf(p.Question.Host)
	orders = slices.DeleteFunc(orders, func(order trust.Purge) bool { return order.Life != life })
	slices.SortStableFunc(orders, func(a, b trust.Purge) int { return cmp.Compare(a.FromEpoch, b.FromEpoch) })
	return orders
}

// isPurged reports whether the authority has purged a checkpoint's epoch.
//
// Nothing is taken from such an epoch, nor from receipts for it. Liars could
// otherwise serve a little of it, and have honest servers blamed for the rest.
func (l *lifeFold) isPurged(c *chain.Checkpoint) bool {
	return slices.ContainsFunc(l.purges, func(order trust.Purge) bool { return order.Covers(&c.Enrollment, c.Epoch) })
}

// withoutPurged returns an epoch without its purged branches. It leaves e as it is.
func (l *lifeFold) withoutPurged(e *proof.SignedEpoch) *proof.SignedEpoch {
	if len(l.purges) == 0 {
		return e
	}
	kept := *e
	kept.Branches = slices.DeleteFunc(slices.Clone(e.Branches), func(br *proof.Branch) bool { return l.isPurged(br.Checkpoint) })
	return &kept
}

// dismissOthersPurges forgets the orders for other enrollments, once a checkpoint is
// shown to be saved. Only one enrollment of a number ever saves anything (R9), so those
// orders have taken nothing that was saved.
//
// A checkpoint without receipts must not do this. Liars could show one of an enrollment
// that the servers refused, and so hide the purge of the true one.
func (l *lifeFold) dismissOthersPurges(br *proof.Branch) {
	isOthers := func(order trust.Purge) bool { return order.Enrollment != br.Checkpoint.Enrollment.Digest() }
	if slices.ContainsFunc(l.purges, isOthers) && br.Receipts.Saved() {
		l.purges = slices.DeleteFunc(l.purges, isOthers)
	}
}

// finishPurged accounts for the end of a life that is purged. Such a life has no
// proven end, even if what is left of it ends in a clean stop.
func (l *lifeFold) finishPurged() {
	if l.isPastWindow() {
		return
	}
	order := l.purges[0]
	// The order explains nothing below its epoch. Whatever else is missing is named as usual.
	restHasExpired := l.hasExpired(order.FromEpoch - 1)
	if !l.edges.passed && !l.reachesPurge(order) && !restHasExpired {
		l.finishTail()
	}
	first := max(l.firstUnreported(), l.window.From)
	detail := fmt.Sprintf(sayPurged, order.FromEpoch, order.Ordered.Format(time.RFC3339))
	l.reportFrom(Purged, first, detail)
}

// reachesPurge reports whether the last thing that was accepted is the sealed end
// of the epoch before the purge, with nothing signed after it.
func (l *lifeFold) reachesPurge(order trust.Purge) bool {
	isLastEpochKept := l.place.position.Epoch == order.FromEpoch-1
	isClosed := l.place.isAtStart() || l.place.end != chain.More
	hasMore := len(l.hole.pieces) > 0 || l.hole.followsFork() || len(l.lastSavedAhead()) > 0
	return isLastEpochKept && isClosed && !hasMore
}
