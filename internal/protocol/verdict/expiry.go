package verdict

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
)

// This file tells expiry from tampering that four servers pass off as expiry (R14).

// expirySlack allows for servers whose clocks are ahead of the investigator's.
const expirySlack = int64(10 * time.Minute / time.Microsecond)

// A retention says whether a checkpoint is old, which is old enough to have expired, or young.
type retention struct {
	horizon     int64 // the latest time that is old
	headersOnly bool  // an audit sees no receipts, and goes by the host's claim
}

func newRetention(params *Parameters, headersOnly bool) retention {
	horizon := params.Cluster.Horizon(time.UnixMicro(params.Now)).UnixMicro() + expirySlack
	return retention{horizon: horizon, headersOnly: headersOnly}
}

// claimsYoung reports whether a checkpoint is within the retention period by the host's clock.
func (r retention) claimsYoung(br *proof.Branch) bool {
	return br.Checkpoint.Time > r.horizon
}

// witnessedOld reports whether seven receipts put a checkpoint before the retention period.
func (r retention) witnessedOld(br *proof.Branch) bool {
	seen, saved := br.Receipts.WitnessedTime()
	return saved && seen <= r.horizon
}

// witnessedYoung reports whether seven receipts put a checkpoint within the retention period.
func (r retention) witnessedYoung(br *proof.Branch) bool {
	seen, saved := br.Receipts.WitnessedTime()
	return saved && seen > r.horizon
}

// provenOld reports whether the host and the servers agree that a checkpoint is old.
// Neither is enough: a thief or a wrong clock can backdate the claim, and four liars
// their receipts.
func (r retention) provenOld(br *proof.Branch) bool {
	return !r.claimsYoung(br) && (r.headersOnly || r.witnessedOld(br))
}

// provenYoung reports whether the host and the servers agree that a checkpoint is young.
// Epochs expire oldest first, so nothing after such a one has expired, whoever says so.
func (r retention) provenYoung(br *proof.Branch) bool {
	return r.claimsYoung(br) && (r.headersOnly || r.witnessedYoung(br))
}

// outlivesFloor reports whether a checkpoint stands although it is below the floor.
//
// Four liars must not have a rebuild drop what honest servers still hold, so either
// of its times may show that it is young. But the host's claim alone will not do. The
// checkpoint that was saved at an expired position is gone, so a thief's would meet no
// rival there, and would then displace the later epochs whose numbers it takes (R21).
func (r retention) outlivesFloor(br *proof.Branch) bool {
	if r.witnessedYoung(br) {
		return true
	}
	// An audit passes on no entries, so nothing is displaced there.
	return r.claimsYoung(br) && (r.headersOnly || br.IsInSavedChain())
}

// An expiryState is what the epochs so far have shown about a life's floor.
type expiryState struct {
	// lapsed has the last epoch's checkpoints if it has expired, and whether each is proven old.
	lapsed map[chain.Hash]bool
	// sawYoung says that a checkpoint has claimed to be within the retention period.
	sawYoung bool
	// floorIsRefuted says that an epoch at or below the floor was proven young.
	floorIsRefuted bool
}

// mayHaveExpired reports whether the epochs before a given one may have expired.
func (s *expiryState) mayHaveExpired(below, floor uint32) bool {
	return below <= floor && !s.floorIsRefuted
}

// hasLapsed reports whether an epoch lies below the floor, and nothing of it stands there.
func (l *lifeFold) hasLapsed(e *proof.SignedEpoch) bool {
	isBelowFloor := l.expiry.mayHaveExpired(e.Epoch+1, l.attested.floor)
	return isBelowFloor && !slices.ContainsFunc(e.Branches, l.retention.outlivesFloor)
}

// lapse passes over an epoch that has lapsed. What claims to be young in it is exported
// apart, and keeps the expiry from counting as proven.
func (l *lifeFold) lapse(e *proof.SignedEpoch) {
	l.expiry.lapsed = map[chain.Hash]bool{}
	for _, br := range e.Branches {
		if l.retention.claimsYoung(br) {
			l.expiry.sawYoung = true
			l.setApart(RejectedShare, br, br.Checkpoint.FirstSeq, br.Batches, sayBelowFloor)
		} else {
			l.expiry.lapsed[br.Hash] = l.retention.provenOld(br)
		}
	}
}

// noteAge takes an epoch that has not lapsed. It returns the state before that epoch,
// since an epoch's own youth says nothing of whether those before it have expired.
func (l *lifeFold) noteAge(e *proof.SignedEpoch) (before expiryState) {
	before = l.expiry
	l.expiry.lapsed = nil
	if before.mayHaveExpired(e.Epoch, l.attested.floor) && slices.ContainsFunc(e.Branches, l.retention.provenYoung) {
		l.expiry.floorIsRefuted = true
	}
	if slices.ContainsFunc(e.Branches, l.retention.claimsYoung) {
		l.expiry.sawYoung = true
	}
	return before
}

// expiredBefore reports whether what is missing before a checkpoint at or below the floor
// counts as expired, and whether that is proven. One of the two times has to be old for the
// first. For the second both have to be, and nothing earlier may have claimed to be young.
func (r retention) expiredBefore(br *proof.Branch, before expiryState) (expired, proven bool) {
	parentIsProvenOld, parentHasLapsed := before.lapsed[br.Checkpoint.PrevCheckpoint]
	expired = !r.claimsYoung(br) || parentHasLapsed || r.witnessedOld(br)
	if !expired {
		return false, false
	}
	isOld := r.provenOld(br) || parentIsProvenOld
	return true, isOld && !before.sawYoung
}

// accountForExpiry reports what is missing before br as expired, if it may be, and takes
// up the chain there. Unless it is proven that all of that was old, the range is not intact.
func (l *lifeFold) accountForExpiry(br *proof.Branch, before expiryState) {
	c := br.Checkpoint
	if !before.mayHaveExpired(c.Epoch, l.attested.floor) || c.PrevCheckpoint == l.place.checkpoint {
		return
	}
	expired, proven := l.retention.expiredBefore(br, before)
	if !expired {
		return
	}

	if !l.edges.mayBeInside(c.Time) {
		if !proven {
			l.watchBreak(c.FirstSeq)
		}
	} else if c.FirstSeq > l.place.next {
		isInWindow := l.reportRange(Expired, l.place.next, c.FirstSeq, sayExpired)
		if isInWindow && !proven {
			l.reportPoint(OpenEnd, max(l.place.next, l.window.From), sayExpiredEarly)
		}
	}

	l.outcome.anyExpired = true
	l.hole.pieces = nil
	l.hole.forged = false
	l.place.checkpoint = c.PrevCheckpoint
	l.place.tips = append(l.place.tips[:0], c.PrevBatch)
	l.place.end = chain.Turn
	l.place.nextEpoch = c.Epoch
	l.advanceTo(c.FirstSeq)
}

// expiredWholly reports whether the servers say that nothing is left of the life
// above their floor, and no recent receipt says otherwise.
func (l *lifeFold) expiredWholly() bool {
	nothingAboveFloor := max(l.attested.lastEpoch, l.lastEpoch) < l.attested.floor
	if !nothingAboveFloor || !l.place.isAtStart() {
		return false
	}
	isRecent := func(saved *chain.LastSaved) bool { return saved.Checkpoint.Time > l.retention.horizon }
	return !slices.ContainsFunc(l.lastSavedAhead(), isRecent)
}
