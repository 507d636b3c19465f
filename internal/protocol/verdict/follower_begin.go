package verdict

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// This file says where a follower's reading begins: at a time if nothing has been told, and otherwise at the mark (R55).
//
// A time only chooses the first place. All that follows is told, whatever time it claims, since the mark will pass it for good.

// isAskedFor reports whether a valid entry belongs to the result.
func (l *lifeFold) isAskedFor(e *chain.Entry) bool {
	if l.options.Follower != nil && l.edges.entered {
		return e.Seq >= l.window.From
	}
	return claimsWindow(&l.window, e)
}

// enterWindow makes the place a follower's first. It does nothing in any other fold.
func (l *lifeFold) enterWindow() {
	if l.options.Follower == nil || l.edges.entered {
		return
	}
	if passed, isAny := l.passedOnAWrongClock(); isAny {
		l.report(passed)
	}
	l.edges.entered = true
}

// enterIfAllIsNew takes a checkpoint that is about to be accepted. If it is the first, and the
// servers saw even that after the window's start, the life is new, whatever its clock says.
func (l *lifeFold) enterIfAllIsNew(br *proof.Branch) {
	if l.options.Follower != nil && l.place.isAtStart() && l.params.timeWindow().HasSince && l.wasSeenInWindow(br) {
		l.enterWindow()
	}
}

// passedOnAWrongClock names the entries before the place that only a clock which is behind has put before the window (R25).
func (l *lifeFold) passedOnAWrongClock() (_ Finding, isAny bool) {
	first := l.watch.Doubts().Displaced
	if l.edges.entered || first == 0 || first >= l.place.next {
		return Finding{}, false
	}
	return l.findingInWindow(Clock, first, l.place.next, sayPassedEarly)
}

// takeMissed takes an epoch that did not open. It returns what of it is missing, or nil if all of it has been told.
//
// A feed's grants move on with it, so the mark may lie before the present one. All up to the mark was proven under
// an earlier grant. The fold goes on from the last signed header of that, as if it had read so far.
func (f *Follower) takeMissed(l *lifeFold, e *proof.SignedEpoch, br *proof.Branch) *proof.Branch {
	if f == nil || !br.OutsideGrant || e.Epoch > f.mark.Epoch || len(e.Branches) > 1 {
		return br
	}
	at, isFound := f.lastToldIn(br)
	if !isFound {
		return br
	}
	l.moveTo(e, at.position.Index, at.tips[0])
	l.place = at
	l.missed, l.awaited = frontier{}, nil
	l.record.enrollment = new(br.Checkpoint.Enrollment)
	l.raiseVersion(br.Checkpoint.ReceiptVersion())
	l.edges.entered = true
	l.takeFindings() // they have been told
	l.shortfalls = nil
	f.barred = barredEpochs{}

	rest := *br
	rest.Batches = slices.DeleteFunc(slices.Clone(br.Batches), func(b *proof.Batch) bool { return b.Index <= at.position.Index })
	if len(rest.Batches) == 0 {
		return nil
	}
	return &rest
}

// lastToldIn finds the mark in an epoch's headers, or the end of an earlier epoch. It does not choose between rivals, since neither opens.
func (f *Follower) lastToldIn(br *proof.Branch) (_ place, isFound bool) {
	c := br.Checkpoint
	position := f.mark.Position()
	if c.Epoch < position.Epoch {
		position = chain.Position{Epoch: c.Epoch}
		for _, b := range br.Batches {
			position.Index = max(position.Index, b.Index)
		}
	}
	at := place{position: position, checkpoint: br.Hash, nextEpoch: c.Epoch + 1, epochStart: c.FirstSeq}
	if position.Index == 0 {
		at.tips, at.end, at.next, at.time = []chain.Hash{br.Hash}, chain.More, c.FirstSeq, c.Time
		return at, at.next <= f.mark.Next
	}
	signed := slices.DeleteFunc(slices.Clone(br.Batches), func(b *proof.Batch) bool { return b.Index != position.Index })
	if len(signed) != 1 {
		return place{}, false
	}
	b := signed[0]
	at.tips, at.end, at.next, at.time = []chain.Hash{b.Fingerprint}, b.End, b.NextSeq(), b.MaxTime
	at.runsOn = !b.EndsRun()
	return at, at.next <= f.mark.Next
}
