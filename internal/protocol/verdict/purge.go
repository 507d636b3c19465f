package verdict

import (
	"fmt"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// This file accounts for what the authority has purged (R27).

// A PurgeOrder is the authority's order to drop a life from an epoch on. It is
// part of the cluster file, whose signature the rebuild has checked.
type PurgeOrder struct {
	Life      uint32    `json:"life"`
	FromEpoch uint32    `json:"from_epoch"`
	Ordered   time.Time `json:"ordered"`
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
			FromEpoch:      purge.FromEpoch,
			Ordered:        purge.Ordered,
			ClusterVersion: p.Cluster.Version,
		})
	}
	return orders
}

// isPurged reports whether the authority has purged an epoch of the life.
//
// Nothing is taken from such an epoch, nor from receipts for it. Liars could
// otherwise serve a little of it, and have honest servers blamed for the rest.
func (l *lifeFold) isPurged(epoch uint32) bool { return l.purge != nil && epoch >= l.purge.FromEpoch }

// finishPurged accounts for the end of a life that is purged. Such a life has no
// proven end, even if what is left of it ends in a clean stop.
func (l *lifeFold) finishPurged() {
	if l.isPastWindow() {
		return
	}
	// The order explains nothing below its epoch. Whatever else is missing is named as usual.
	restHasExpired := l.hasExpired(l.purge.FromEpoch - 1)
	if !l.edges.passed && !l.reachesPurge() && !restHasExpired {
		l.finishTail()
	}
	first := max(l.firstUnreported(), l.window.From)
	detail := fmt.Sprintf(sayPurged, l.purge.FromEpoch, l.purge.Ordered.Format(time.RFC3339))
	l.reportFrom(Purged, first, detail)
}

// reachesPurge reports whether the last thing that was accepted is the sealed end
// of the epoch before the purge, with nothing signed after it.
func (l *lifeFold) reachesPurge() bool {
	isLastEpochKept := l.place.position.Epoch == l.purge.FromEpoch-1
	isClosed := l.place.isAtStart() || l.place.end != chain.More
	hasMore := len(l.hole.pieces) > 0 || l.hole.followsFork() || len(l.lastSavedAhead()) > 0
	return isLastEpochKept && isClosed && !hasMore
}
