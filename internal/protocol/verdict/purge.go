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
// part of a cluster file, whose signature the rebuild has checked.
type PurgeOrder struct {
	Life       uint32       `json:"life"`
	Enrollment trust.Digest `json:"enrollment"`
	FromEpoch  uint32       `json:"from_epoch"`
	Ordered    time.Time    `json:"ordered"`
	// ClusterVersion is that of the file in which the rebuild found the order.
	ClusterVersion uint32 `json:"cluster_version"`
}

// takePurges adds those orders of a cluster file that are new, and are for the lives that
// were asked for. The report has one for each enrollment: the one that takes most.
func (f *Fold) takePurges(file *trust.Cluster) {
	report := &f.outcome.report
	for _, purge := range file.PurgesOf(f.params.Question.Host) {
		if !f.params.asksFor(purge.Life) {
			continue
		}
		order := PurgeOrder{
			Life:           purge.Life,
			Enrollment:     purge.Enrollment,
			FromEpoch:      purge.AsJoined(f.taken).FromEpoch,
			Ordered:        purge.Ordered,
			ClusterVersion: file.Version,
		}
		i := slices.IndexFunc(report.Purges, func(known PurgeOrder) bool { return known.Enrollment == order.Enrollment })
		switch {
		case i < 0:
			report.Purges = append(report.Purges, order)
		case order.FromEpoch < report.Purges[i].FromEpoch:
			report.Purges[i] = order
		default:
			continue
		}
		f.applyLatePurge(order)
	}
}

// spareWhatIsHeld has the orders that were taken before a file yield to it (R34). Once a life
// has been begun it is too late, since epochs may have been left out for them.
func (f *Fold) spareWhatIsHeld() {
	if f.current != nil {
		return
	}
	orders := f.outcome.report.Purges
	for i, order := range orders {
		taken := trust.Purge{Enrollment: order.Enrollment, FromEpoch: order.FromEpoch}
		orders[i].FromEpoch = taken.AsJoined(f.taken).FromEpoch
	}
}

// applyLatePurge applies an order to a life that has been begun without it. The entries
// that have been returned stay valid, but the life no longer has a proven end.
func (f *Fold) applyLatePurge(order PurgeOrder) {
	if f.current != nil && f.current.number == order.Life {
		f.current.takePurge(order)
		return
	}
	finding, isFinished := f.unpurgedEnds[order.Life]
	if isFinished {
		finding.Detail = order.detail()
		f.outcome.findings.add(finding)
		delete(f.unpurgedEnds, order.Life)
	}
}

// noteUnpurgedEnd remembers where a finished life ends. Whoever edits a bundle could
// otherwise hide a purge, by moving its cluster file behind that life.
func (f *Fold) noteUnpurgedEnd(l *lifeFold) {
	if len(l.purges) == 0 && !l.isPastWindow() {
		f.unpurgedEnds[l.number] = l.purgedFinding("")
	}
}

func (order PurgeOrder) detail() string {
	if order.FromEpoch == trust.Suspended {
		return fmt.Sprintf(saySuspended, order.Ordered.Format(time.RFC3339))
	}
	return fmt.Sprintf(sayPurged, order.FromEpoch, order.Ordered.Format(time.RFC3339))
}

// takePurge adds an order that bears the life's number. The one that takes most stays first.
func (l *lifeFold) takePurge(order PurgeOrder) {
	l.purges = append(l.purges, order)
	slices.SortStableFunc(l.purges, func(a, b PurgeOrder) int { return cmp.Compare(a.FromEpoch, b.FromEpoch) })
	l.lastSaved = slices.DeleteFunc(l.lastSaved, func(saved *chain.LastSaved) bool { return l.isPurged(saved.Checkpoint) })
}

// isPurged reports whether the authority has purged a checkpoint's epoch.
//
// Nothing is taken from such an epoch, nor from receipts for it. Liars could
// otherwise serve a little of it, and have honest servers blamed for the rest.
func (l *lifeFold) isPurged(c *chain.Checkpoint) bool {
	return slices.ContainsFunc(l.purges, func(order PurgeOrder) bool {
		return c.Epoch >= order.FromEpoch && order.Enrollment == c.Enrollment.Digest()
	})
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
	isOthers := func(order PurgeOrder) bool { return order.Enrollment != br.Checkpoint.Enrollment.Digest() }
	if slices.ContainsFunc(l.purges, isOthers) && br.Receipts.Saved() {
		l.purges = slices.DeleteFunc(l.purges, isOthers)
	}
}

// finishPurged accounts for the end of a life that is purged. Such a life has no
// proven end, even if what is left of it ends in a clean stop.
func (l *lifeFold) finishPurged() {
	if l.isPastWindow() && !l.mayReachPurge {
		return
	}
	if l.hasExpiredBeforeWindow() {
		return
	}
	order := l.purges[0]
	// The order explains nothing below its epoch. Whatever else is missing is named as usual.
	restHasExpired := l.hasExpired(order.FromEpoch - 1)
	if !l.edges.passed && !l.reachesPurge(order) && !restHasExpired {
		l.finishTail()
	}
	purged := l.purgedFinding(order.detail())

	// A purge takes only what was saved before the servers refused the life, so it is excused as any revoked life's end is (R22).
	since, isRevoked := l.revokedWithTailBeforeWindow()
	if !isRevoked || l.edges.passed {
		l.outcome.findings.add(purged)
		return
	}
	l.record.revokedSince = since
	l.record.heldBack = append(l.record.heldBack, purged)
}

// hasExpiredBeforeWindow reports whether a purged life was cut whole, and that cut and all its purges are dated before the window.
func (l *lifeFold) hasExpiredBeforeWindow() bool {
	window := l.params.timeWindow()
	isLater := func(order PurgeOrder) bool { return order.Ordered.UnixMicro() >= window.Since }
	hasOldCut := l.isCutWhole() && !l.cut.LacksEnding() && window.HasSince && l.cut.Date.UnixMicro() < window.Since
	return hasOldCut && !slices.ContainsFunc(l.purges, isLater)
}

// hasOthersPurge reports whether an order is for another enrollment than the accepted one, which may have been revoked at another time.
func (l *lifeFold) hasOthersPurge() bool {
	accepted := l.record.enrollment
	return accepted != nil && slices.ContainsFunc(l.purges, func(order PurgeOrder) bool { return order.Enrollment != accepted.Digest() })
}

func (l *lifeFold) purgedFinding(detail string) Finding {
	first := max(l.firstUnreported(), l.window.From)
	return l.findingFrom(Purged, first, detail)
}

// reachesPurge reports whether the last thing that was accepted is the sealed end
// of the epoch before the purge, with nothing signed after it.
func (l *lifeFold) reachesPurge(order PurgeOrder) bool {
	isLastEpochKept := l.place.position.Epoch == order.FromEpoch-1
	isClosed := l.place.isAtStart() || l.place.end != chain.More
	hasMore := len(l.hole.pieces) > 0 || l.hole.followsFork() || len(l.lastSavedAhead()) > 0
	return isLastEpochKept && isClosed && !hasMore
}
