package verdict

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// This file is for a life that ended before a grant's beginning (R40).
//
// Nothing of it opens, however often a rebuild is tried. Its headers put it before the window, but they are the
// host's word, and cannot show a sealed stop. So it counts as a life without a sealed end, which leaves
// the window open unless it was revoked or retired before then (R22, R51).

// noteMissedByGrant takes an epoch that did not open.
func (l *lifeFold) noteMissedByGrant(br *proof.Branch) {
	c := br.Checkpoint
	reachesWindow := func(b *proof.Batch) bool { return b.MaxTime >= l.window.Since }
	isBeforeWindow := c.Time < l.window.Since && !slices.ContainsFunc(br.Batches, reachesWindow)
	isBeforeGrant := br.Lack == proof.Awaited && !l.params.Grant.CoversEpochSince(c.Time)
	if !isBeforeWindow || !isBeforeGrant || !l.place.isAtStart() || l.params.PredatesUngranted {
		l.record.hasMissedOthers = true
		return
	}
	l.record.enrollment = new(c.Enrollment)
}

// endsBeforeGrant reports whether all that is known of the life are such epochs, and nothing shows that more was saved.
func (l *lifeFold) endsBeforeGrant(savedEnds []signedEnd) bool {
	last := l.missed.position
	hasOnlyThose := l.place.isAtStart() && last.Epoch != 0 && !l.record.hasMissedOthers && !l.hole.followsFork()
	endGoesOn := func(end signedEnd) bool { return end.saved.Compare(last) > 0 }
	receiptsGoOn := func(saved *chain.LastSaved) bool { return positionOf(saved).Compare(last) > 0 }
	goesOn := l.lastShownEpoch() > last.Epoch || slices.ContainsFunc(savedEnds, endGoesOn) || slices.ContainsFunc(l.lastSaved, receiptsGoOn)
	return hasOnlyThose && !goesOn
}
