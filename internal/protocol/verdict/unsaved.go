package verdict

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// This file tells a loss from what has not arrived yet (R35).
//
// Something that is missing is damage only if it had been saved before the rebuild began to
// read the life. Then four honest servers held it when they were asked, and neither three
// liars nor the network can make it absent (see proof.lackOf).
//
// The host's later headers say what had been saved. But a rebuild takes time, and liars choose
// how much. A header that it reads late may speak of a batch that arrived only after the servers
// had denied it. So a header proves a loss only up to the life's horizon: an honest server held that
// position before anything was read, so the host had sealed and sent all up to there by then.
//
// More than three liars can put the horizon where they like. So a rebuild asks again for a hole
// that the horizon does not decide, after it has read the later headers. What those call saved
// is lost if it is still missing, wherever the horizon is.
//
// What only a header that was read later still shows to have been saved is unavailable, and never an open end.
// Those liars gain nothing by that: they get the same verdict by staying silent.

// horizonOf returns the fourth highest of the last positions that the servers hold of a life.
// Three liars cannot raise it above every honest server's. They can lower it only to an honest one's.
func horizonOf(statements *[disperse.Servers]*chain.Statement, life uint32) chain.Position {
	var heads [disperse.Servers]chain.Position
	for server, s := range statements {
		held := heldOf(s, life)
		if held != nil {
			heads[server] = chain.Position{Epoch: held.Epochs.Last, Index: held.LastIndex}
		}
	}
	slices.SortFunc(heads[:], chain.Position.Compare)
	return heads[disperse.Servers-disperse.Needed]
}

// A shortfall is something missing that may still be on its way.
type shortfall struct {
	damage    Finding        // what it is if it had been saved
	savedWith chain.Position // it had been, if this position had
	// wasAskedAfter means that the servers were asked for it after a header had shown it to be saved.
	wasAskedAfter bool
}

// asOpenEnd returns the finding for a shortfall that nothing shows to have been saved.
func (s *shortfall) asOpenEnd() Finding {
	open := s.damage
	open.Kind = OpenEnd
	open.Last = 0
	open.Detail = sayUnsavedLink
	if s.damage.Last != 0 {
		open.Count = s.damage.Last - s.damage.First + 1
		open.Detail = sayUnsaved
	}
	return open
}

// asUnavailable returns the finding for a shortfall that was saved, but perhaps only after the servers had denied it.
func (s *shortfall) asUnavailable() Finding {
	unavailable := s.damage
	unavailable.Kind = Unavailable
	unavailable.Detail = saySavedSince
	return unavailable
}

// judgeBeyondHorizon returns the finding for a shortfall that the epochs up to the horizon leave undecided.
//
// When the servers were asked is the investigator's word. That it was saved must still be the host's.
func (l *lifeFold) judgeBeyondHorizon(s *shortfall) Finding {
	isSaved := s.savedWith.Compare(l.savedByNow) <= 0
	switch {
	case !isSaved:
		return s.asOpenEnd()
	case s.wasAskedAfter:
		return s.damage
	}
	return s.asUnavailable()
}

// mayBeOnItsWay reports whether an honest host can leave a lack in the hole. A batch that has
// reached one honest server is absent if three liars hide it, and doubtful if they spoil it.
func (h *hole) mayBeOnItsWay(lack proof.Lack) bool {
	return lack == proof.Absent || lack == proof.Doubtful && !h.forged
}

// holeIsLostIfSaved returns the position whose having been saved makes the hole a loss. The
// hole ends just before a proven position.
//
// That is the hole's first position, unless silent servers may have some of the hole. That part
// may be the only one that was saved, so the rest is a loss only if all of the hole was.
func (l *lifeFold) holeIsLostIfSaved(proven chain.Position) chain.Position {
	if l.hole.worstLack() == proof.Awaited {
		return chain.Position{Epoch: proven.Epoch, Index: max(proven.Index, 1) - 1}
	}
	return chain.Position{Epoch: l.place.position.Epoch, Index: l.place.position.Index + 1}
}

// reportMissing reports a part of the hole before a proven position, or holds the finding
// back until it is known whether that part had been saved.
func (l *lifeFold) reportMissing(missing piece, proven chain.Position) {
	kind, detail := nameLack(missing.lack)
	if missing.next == missing.first {
		detail = sayUnlinked
	}
	finding, isInWindow := l.findingInWindow(kind, missing.first, missing.next, detail)
	if !isInWindow {
		return
	}
	s := shortfall{damage: finding, savedWith: l.holeIsLostIfSaved(proven)}
	s.wasAskedAfter = s.savedWith.Compare(l.hole.savedBefore) <= 0
	switch {
	case !l.hole.mayBeOnItsWay(missing.lack) || l.wasSaved(s.savedWith):
		l.outcome.findings.add(finding)
	case len(l.shortfalls) < MaxFindings:
		l.shortfalls = append(l.shortfalls, s)
	default:
		// The bound hides no damage: if this one was saved, so were those that are held back.
		l.outcome.findings.add(l.judgeBeyondHorizon(&s))
	}
}

// wasSaved reports whether the epochs so far, the host's receipts or a signed end show a position to have been saved.
func (l *lifeFold) wasSaved(at chain.Position) bool {
	saved := l.savedThrough
	for _, receipts := range l.lastSaved {
		saved = saved.Later(positionOf(receipts))
	}
	for _, end := range l.keptEnds() {
		saved = saved.Later(end.saved)
	}
	return at.Compare(saved) <= 0
}

// noteSaved takes what an epoch shows to have been saved, and reports the losses that follow from it.
func (l *lifeFold) noteSaved(e *proof.SignedEpoch) {
	l.savedByNow = l.savedByNow.Later(e.SavedByNow())
	l.savedThrough = l.savedThrough.Later(e.SavedThrough(l.horizon))
	for len(l.shortfalls) > 0 && l.wasSaved(l.shortfalls[0].savedWith) {
		l.outcome.findings.add(l.shortfalls[0].damage)
		l.shortfalls = l.shortfalls[1:]
	}
}

// reportShortfalls reports what is still held back at the end of a life.
//
// That the life is revoked makes no difference. The servers may not have the order yet, and receipts
// that they gave before it still count. So nothing shows that the hole could no longer be saved
// when the servers denied it. And what a host never saved was never promised.
func (l *lifeFold) reportShortfalls() {
	for _, s := range l.shortfalls {
		l.outcome.findings.add(l.judgeBeyondHorizon(&s))
	}
	l.shortfalls = nil
}
