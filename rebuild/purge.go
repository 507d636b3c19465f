package rebuild

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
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

// errPurgedMeanwhile ends a rebuild that has no verdict to give. What it read may
// end where the purge begins, and its cluster file does not have the order.
var errPurgedMeanwhile = errors.New("the authority purged a part of this host during the rebuild: rebuild it again")

// checkPurgesUnchanged compares the cluster file that a rebuild began with to the
// newest that the servers have shown since. No honest server hides what is purged
// from a connection on which it has not shown the order.
func checkPurgesUnchanged(began, newest *trust.Cluster, host string) error {
	if !slices.Equal(began.PurgesOf(host), newest.PurgesOf(host)) {
		return fmt.Errorf("host %s: %w", host, errPurgedMeanwhile)
	}
	return nil
}

// purgeOrders returns the orders for the lives that were asked for.
func (b *brief) purgeOrders() []PurgeOrder {
	var orders []PurgeOrder
	for _, p := range b.cluster.PurgesOf(b.question.Host) {
		if b.asksFor(p.Life) {
			orders = append(orders, PurgeOrder{Life: p.Life, FromEpoch: p.FromEpoch, Ordered: p.Ordered, ClusterVersion: b.cluster.Version})
		}
	}
	return orders
}

// isPurged reports whether the authority has purged an epoch of the life.
//
// Nothing is taken from such an epoch, nor from receipts for it. Liars could
// otherwise serve a little of it, and have honest servers blamed for the rest.
func (l *life) isPurged(epoch uint32) bool { return l.purge != nil && epoch >= l.purge.FromEpoch }

// finishPurged accounts for the end of a life that is purged. Such a life has no
// proven end, even if what is left of it ends in a clean stop.
func (l *life) finishPurged() {
	if l.isPastWindow() {
		return
	}
	// The order explains nothing below its epoch. Whatever else is missing is named as usual.
	if !l.passed && !l.reachesPurge() {
		l.finishTail()
	}
	first := max(l.next, l.forked, l.window.From)
	detail := fmt.Sprintf(sayPurged, l.purge.FromEpoch, l.purge.Ordered.Format(time.RFC3339))
	l.findings.add(Finding{Kind: Purged, Life: l.number, First: first, Detail: detail, Time: l.lastTime()})
}

// reachesPurge reports whether the last thing that was accepted is the sealed end
// of the epoch before the purge, with nothing signed after it.
func (l *life) reachesPurge() bool {
	isLastEpochKept := l.position.Epoch == l.purge.FromEpoch-1
	isClosed := l.position.Epoch == 0 || l.end != chain.More
	hasMore := len(l.hole.pieces) > 0 || l.forked != 0 || len(l.receiptsAhead()) > 0
	return isLastEpochKept && isClosed && !hasMore
}
