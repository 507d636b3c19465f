package verdict

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
)

// This file says when a life without a sealed end lies before a window (R22).
//
// Its own last time cannot show that: the host may have run on, and a thief may have
// destroyed what it wrote. Nor can the date of its revocation, which stops nothing until
// the servers have it. But each receipt names the version of the cluster file that its
// server obeys. If seven receipts from before the window name a version that revokes the
// life, then four honest servers refused it from then on, and the other six save nothing.
//
// A liar among those seven can date its receipt late, or name an older version. Neither helps it for
// long. Receipts are older than any checkpoint that chains back to the batch in which they are
// sealed, whatever their own dates. And an honest server gives a life no receipt before it has
// all the orders for the host that the life's enrollment counts, and the version that it needs,
// whatever version its receipt names.
//
// An enrollment knows of no later order. But four receipts that name one show that the authority had published
// it. That says as much as a retirement does, and counts as that does: while nothing later is shown of the life (R51).
//
// The receipts come from another life of the host, which the rebuild reads anyway. An
// audit reads none, and is told what a rebuild of the window's first moment has found.

// Revocations is what a fold has found of the revoked lives that have no sealed end.
type Revocations struct {
	// Before lists those that could save nothing in the window.
	Before []uint32
	// LeaveWindowOpen means that some such life is not shown to have been revoked by then.
	LeaveWindowOpen bool
	// MayBeMore means that fewer than seven servers were heard, or that shares are awaited, so that another try may find more.
	MayBeMore bool
}

// Revocations may be called once the fold has finished.
func (f *Fold) Revocations() Revocations { return f.outcome.revocations }

// revokedWithTailBeforeWindow reports whether the life is revoked, and nothing proven of it reaches
// the window. Another life may then show that the servers had the order, of that version, in time.
func (l *lifeFold) revokedWithTailBeforeWindow() (since uint32, isSo bool) {
	since, isRevoked := l.params.Cluster.RevokedSince(l.params.Question.Host, l.number, l.record.enrollment)
	endsBeforeWindow := l.params.timeWindow().HasSince && !l.edges.entered
	return since, isRevoked && endsBeforeWindow && !l.hasOthersPurge()
}

// mayHavePassedBeforeRevocation is revokedWithTailBeforeWindow for a life whose clock has passed the window, with no later checkpoint to refute that (R23).
// If the servers had the order before the window, all that the life has saved was sealed before it, and that time was false.
//
// Nobody has looked at its tail, since that lies beyond the edge. So nothing may be known of one.
func (l *lifeFold) mayHavePassedBeforeRevocation() (since uint32, mayBe bool) {
	since, isRevoked := l.params.Cluster.RevokedSince(l.params.Question.Host, l.number, l.record.enrollment)
	hasTail := len(l.hole.pieces) > 0 || l.hole.followsFork() || len(l.signedEnds) > 0 || len(l.lastSavedAhead()) > 0
	return since, isRevoked && l.mayTakeBackEdges() && !hasTail && len(l.purges) == 0
}

// mayBeSignedAfterRevocation reports whether only some signed ends would make the tail damage, in a life that the
// authority has revoked or ended. A thief can sign for such a life at any time, and one liar can show that.
//
// If no checkpoint of the life was accepted, the ends show its enrollment. The one that the fewest orders stop counts.
func (l *lifeFold) mayBeSignedAfterRevocation(savedEnds []signedEnd) bool {
	if len(savedEnds) == 0 || l.hasOtherWordOnTail() {
		return false
	}
	if l.record.enrollment == nil {
		youngest := slices.MaxFunc(savedEnds, func(a, b signedEnd) int {
			return cmp.Compare(a.checkpoint.Enrollment.TimesRevoked, b.checkpoint.Enrollment.TimesRevoked)
		})
		l.record.enrollment = &youngest.checkpoint.Enrollment
	}
	_, isRevoked := l.params.Cluster.RevokedSince(l.params.Question.Host, l.number, l.record.enrollment)
	return isRevoked || l.isEndedByOrder
}

// hasOrderToEnd reports whether any statement has the authority's order to stop or retire a life (R50).
func (f *Fold) hasOrderToEnd(life uint32) bool {
	return slices.ContainsFunc(f.statements[:], func(s *chain.Statement) bool {
		held := heldOf(s, life)
		return held != nil && held.Order != nil && held.Order.IsOrder() && held.Order.Verify(f.files.Own) == nil
	})
}

// reportOpenTail adds the finding that a life has no sealed end, or holds it back if
// another life may yet show that this one was revoked before the window.
func (l *lifeFold) reportOpenTail(open Finding) {
	if l.wasRetiredLongBefore() {
		return
	}
	since, isRevoked := l.revokedWithTailBeforeWindow()
	if !isRevoked {
		l.outcome.findings.add(open)
		return
	}
	open.Detail = sayRevoked
	l.record.revokedSince = since
	l.record.isLongSilent = l.isLongSilent()
	l.record.heldBack = append(l.record.heldBack, open)
}

// isLongSilent reports whether a life that was running at the window's start would have begun a later epoch than any that is shown.
func (l *lifeFold) isLongSilent() bool {
	last := recording.Clamp(l.place.time)
	if witnessedAt, isSaved := l.record.lastReceipts.WitnessedTime(); isSaved {
		last = max(last, recording.Clamp(witnessedAt))
	}
	showsItsEnd := l.lastShownEpoch() == l.place.position.Epoch && len(l.purges) == 0
	return showsItsEnd && last+retirementSlack < l.window.Since && !l.params.PredatesAbsence
}

// An obedience is what four honest servers are shown to have had before the window.
type obedience struct {
	version      uint32 // of the cluster file
	timesRevoked uint32 // orders that revoke the host as a whole
	published    uint32 // a version that one honest server had, at least
}

func (o *obedience) add(more obedience) {
	o.version = max(o.version, more.version)
	o.published = max(o.published, more.published)
	o.timesRevoked = max(o.timesRevoked, more.timesRevoked)
}

// stops reports whether those servers refused a life that is revoked.
func (o obedience) stops(record *lifeRecord) bool {
	byHost := record.enrollment != nil && record.enrollment.TimesRevoked < o.timesRevoked
	return byHost || record.revokedSince <= o.version
}

// sealedReceipts are those of the place's checkpoint, from the notes of one of its batches.
type sealedReceipts struct {
	note chain.Witnessed
	tip  chain.Hash // of the last batch that chains back to them
}

// followReceipts takes a batch that is accepted.
func (l *lifeFold) followReceipts(b *proof.Batch) {
	if l.sealed != nil && l.sealed.tip == b.Prev {
		l.sealed.tip = b.Fingerprint
		return
	}
	l.sealed = nil
	notes := b.Contents.Notes.Witnessed
	i := slices.IndexFunc(notes, func(note chain.Witnessed) bool { return note.Checkpoint == b.Checkpoint })
	if i >= 0 {
		l.sealed = &sealedReceipts{note: notes[i], tip: b.Fingerprint}
	}
}

// noteObedience takes a checkpoint that is about to be accepted.
func (l *lifeFold) noteObedience(br *proof.Branch) {
	sealed := l.sealed
	l.sealed = nil
	cluster := l.params.Cluster
	hasRevocations := len(cluster.Revocations) > 0 || len(cluster.Revoked) > 0
	if !hasRevocations || br.Checkpoint.Time >= l.window.Since {
		return // this only saves the checking of receipts
	}
	l.record.obeyed.add(obedience{version: br.Receipts.VersionObeyedBefore(l.window.Since)})

	witnessedAt, isSaved := br.Receipts.WitnessedTime()
	isBeforeWindow := isSaved && witnessedAt < l.window.Since
	if !isBeforeWindow || sealed == nil || sealed.tip != br.Checkpoint.PrevBatch {
		return
	}
	note := &sealed.note
	if _, areSeven := chain.Saved(cluster, l.version, note.Checkpoint, note.Receipts); areSeven {
		l.record.obeyed.add(obedience{
			version:      chain.VersionObeyedBefore(math.MaxInt64, cluster, l.version, note.Checkpoint, note.Receipts),
			published:    chain.VersionPublished(cluster, l.version, note.Checkpoint, note.Receipts),
			timesRevoked: l.record.enrollment.TimesRevoked,
		})
		l.record.obeyed.add(obedience{version: l.record.enrollment.NeededVersion})
	}
}

// settleRevoked reports what was held back of each life that is not shown to have been
// revoked before the window. Known is as Options.RevokedBefore. It returns all lives but those that are.
//
// A life without an end shows nothing of the others, and one with a false time nothing
// of its like. So one is always left to answer for whether the host was recording.
func (o *outcome) settleRevoked(records []lifeRecord, known []uint32) (left []lifeRecord) {
	var byUnquestioned, byEnded obedience
	for _, record := range records {
		if record.revokedSince == 0 {
			byUnquestioned.add(record.obeyed)
		}
		if record.revokedSince == 0 || record.hasPassed {
			byEnded.add(record.obeyed)
		}
	}
	for _, record := range records {
		obeyed := byEnded
		if record.hasPassed {
			obeyed = byUnquestioned
		}
		wasRefused := obeyed.stops(&record) || slices.Contains(known, record.number)
		fellSilent := record.isLongSilent && record.revokedSince <= obeyed.published
		if record.revokedSince != 0 && (wasRefused || fellSilent) {
			if !wasRefused {
				o.silent = append(o.silent, record.number)
			}
			o.revocations.Before = append(o.revocations.Before, record.number)
			if record.hasPassed {
				o.misdated = append(o.misdated, record.number)
			}
			continue
		}
		for _, finding := range record.heldBack {
			o.findings.add(finding)
			o.revocations.LeaveWindowOpen = true
		}
		left = append(left, record)
	}
	return left
}
