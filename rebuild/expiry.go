package rebuild

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/judge"
)

// This file tells expiry from tampering that four servers pass off as expiry (R14).

// expirySlack allows for servers whose clocks are ahead of the investigator's.
const expirySlack = int64(10 * time.Minute / time.Microsecond)

// horizon is the latest time that is old enough to have expired.
func (l *life) horizon() int64 {
	return l.cluster.Horizon(time.UnixMicro(l.now)).UnixMicro() + expirySlack
}

// claimsYoung reports whether a checkpoint is within the retention period by the host's clock.
func (l *life) claimsYoung(br *judge.Branch) bool {
	return br.Checkpoint.Time > l.horizon()
}

// witnessedOld reports whether seven receipts put a checkpoint before the retention period.
func (l *life) witnessedOld(br *judge.Branch) bool {
	seen, saved := br.Witness.Time()
	return saved && seen <= l.horizon()
}

// provenOld reports whether the host and the servers agree that a checkpoint is old.
// Neither is enough: a thief or a wrong clock can backdate the claim, and four liars
// their receipts. An audit sees no receipts, and goes by the claim.
func (l *life) provenOld(br *judge.Branch) bool {
	return !l.claimsYoung(br) && (l.sealed || l.witnessedOld(br))
}

// witnessedYoung reports whether seven receipts put a checkpoint within the retention period.
func (l *life) witnessedYoung(br *judge.Branch) bool {
	seen, saved := br.Witness.Time()
	return saved && seen > l.horizon()
}

// provenYoung reports whether the host and the servers agree that a checkpoint is young.
// Epochs expire oldest first, so nothing after such a one has expired, whoever says so.
func (l *life) provenYoung(br *judge.Branch) bool {
	return l.claimsYoung(br) && (l.sealed || l.witnessedYoung(br))
}

// outlivesFloor reports whether a checkpoint stands although it is below the floor.
//
// Four liars must not have a rebuild drop what honest servers still hold, so either
// of its times may show that it is young. But the host's claim alone will not do. The
// checkpoint that was saved at an expired position is gone, so a thief's would meet no
// rival there, and would then displace the later epochs whose numbers it takes (R21).
func (l *life) outlivesFloor(br *judge.Branch) bool {
	if l.witnessedYoung(br) {
		return true
	}
	// An audit sees no receipts, and passes on no entries.
	return l.claimsYoung(br) && (l.sealed || br.IsInSavedChain())
}

// mayHaveExpired reports whether the epochs before a given one may have expired.
func (l *life) mayHaveExpired(below uint32) bool {
	return below <= l.floor && !l.floorIsRefuted
}

// hasLapsed reports whether an epoch lies below the floor, and nothing of it stands there.
func (l *life) hasLapsed(d *judge.Dossier) bool {
	return l.mayHaveExpired(d.Epoch+1) && !slices.ContainsFunc(d.Branches, l.outlivesFloor)
}

// lapse passes over an epoch that has lapsed. What claims to be young in it is exported
// apart, and keeps the expiry from counting as proven.
func (l *life) lapse(d *judge.Dossier) {
	l.lapsed = map[chain.Hash]bool{}
	for _, br := range d.Branches {
		if l.claimsYoung(br) {
			l.sawYoung = true
			l.setApart(RejectedShare, br, br.Checkpoint.FirstSeq, br.Batches, sayBelowFloor)
		} else {
			l.lapsed[br.Hash] = l.provenOld(br)
		}
	}
}

// expire accounts for everything before c as expired, and takes up the chain there.
// Unless it is proven that all of that was old, the range is not intact.
func (l *life) expire(c *chain.Checkpoint, isProven bool) {
	if l.inside(c.Time) {
		isInWindow := c.FirstSeq > l.next && l.note(Expired, l.next, c.FirstSeq, sayExpired)
		if isInWindow && !isProven {
			first := max(l.next, l.window.From)
			l.note(OpenEnd, first, first, sayExpiredEarly)
		}
	} else if !isProven {
		l.watchBreak(c.FirstSeq)
	}
	l.expired = true
	l.hole.pieces = nil
	l.hole.forged = false
	l.checkpoint = c.PrevCheckpoint
	l.tips = append(l.tips[:0], c.PrevBatch)
	l.end = chain.Turn
	l.next = c.FirstSeq
	l.nextEpoch = c.Epoch
	l.passed = l.passed || l.next > l.window.To
}
