package ledger

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file holds back the receipts for a record until seven servers have stored it (R41). However the
// record has come, a receipt has two ways out: settleOwed, and answerRepeat for what that has found secured before.

var errNotSecured = &wire.Error{Code: wire.CodeLater, Text: "fewer than seven servers have stored this"}

// beginOwing has the answers of a ballot, whose record is stored or queued, wait until that is secured.
func (s *StreamState) beginOwing(b *ballot) {
	if len(s.unsecured) == 0 {
		s.unsecured = s.firstUnsecured[:0]
	}
	s.unsecured = append(s.unsecured, b)
	s.addWaitingBytes(price.RequestMemory)
}

func (s *StreamState) endOwing(b *ballot) {
	at := slices.Index(s.unsecured, b)
	s.unsecured = slices.Delete(s.unsecured, at, at+1)
	s.addWaitingBytes(-price.RequestMemory)
}

// answerRepeat is for an offer of a record that is held. Holding it shows only that it was agreed. So unless
// memory says that it is secured, the peers are asked. The error may be a *Crowded.
func (s *StreamState) answerRepeat(e *EpochState, offer *Offer, burst *Burst) error {
	answer := offer.Answer
	if !answer.NeedsSecuring {
		s.ledger.committer.Add(s.lane, nil, &answer)
		return nil
	}
	// A batch that is held is echoed again. The relay that brought the first copy may have kept a peer from hearing
	// of it (R46). A marked record is held only if it is agreed, so no rival that comes meanwhile matters.
	// A checkpoint always comes alone, and has been echoed so before.
	isEchoedAgain := offer.IsMarked && !offer.Vote.IsForCheckpoint()

	if e.secured.has(offer.Vote.Position.Index) {
		answer.NeedsSecuring = false
		s.ledger.committer.Add(s.lane, nil, &answer)
		if isEchoedAgain {
			s.proposeSecured(offer, burst)
		}
		return nil
	}

	b := s.unsecuredNamed(&offer.Vote.Name, e)
	isNew := b == nil
	switch {
	case !isNew:
		s.addAnswer(b, &answer)
	case s.makeRoomToWait(offer):
		b = s.oweWithoutVote(e, offer, burst)
	default:
		return s.crowding(burst.Uptime)
	}
	if isEchoedAgain {
		s.proposeOffer(b, isNew, offer, burst)
	}
	return nil
}

func (s *StreamState) unsecuredNamed(name *chain.Hash, e *EpochState) *ballot {
	for _, b := range s.unsecured {
		if b.vote.Name == *name && b.epoch == e {
			return b
		}
	}
	return nil
}

// oweWithoutVote returns a new ballot, which carries the receipt for a record that is stored or queued.
func (s *StreamState) oweWithoutVote(e *EpochState, offer *Offer, burst *Burst) *ballot {
	f := hasEnded | isQueued
	if s.ledger.committer.IsDurable(e.lastGroup) {
		f |= isOnDisk
	}
	b := s.desk().spareBallot()
	b.begin(s.id, offer, unvoted, f)
	s.beginAnswering(b, e, offer, burst)
	s.beginOwing(b)
	s.followToDisk(b, e.lastGroup)
	return b
}

// settleOwed carries out a decision about a ballot whose record is stored or queued.
func (s *StreamState) settleOwed(b *ballot, reached state, now *storing) {
	switch {
	case reached == agreed:
	case !b.has(isOnDisk):
		// It has expired while it waited for this server's own disk. Its time begins again once it is synced.
	case reached == expired:
		s.putOffOwed(b, errNotSecured)
	case b.epoch.isStale || b.epoch.IsUnloaded():
		s.putOffOwed(b, ErrNeedCheckpoint) // the disk may have lost it
	case s.isStopped || b.writer.isRevoked(now.cluster) || s.checkCut(b.vote.Position.Epoch, nil) != nil:
		s.putOffOwed(b, errOvertaken)
	default:
		b.epoch.secured.add(b.vote.Position.Index)
		for i := range b.answers {
			s.ledger.committer.SignSoon(&b.answers[i])
		}
		s.movedAt = now.uptime
		s.endAnswering(b)
		s.endOwing(b)
		if b.endUse() {
			s.desk().spare = append(s.desk().spare, b)
		}
	}
}

func (s *StreamState) putOffOwed(b *ballot, reason *wire.Error) {
	s.putOffAnswers(b, reason)
	s.endOwing(b)
}

// Unsecured returns the stored records whose receipts wait for the peers. It leaves out streams that are locked.
func (l *Ledger) Unsecured() (ballots []Ballot) {
	for _, s := range l.all() {
		if !s.mu.TryLock() {
			continue
		}
		for _, b := range s.unsecured {
			if b.has(isOnDisk) {
				ballots = append(ballots, s.handleOf(b))
			}
		}
		s.unlock()
	}
	return ballots
}

// An indexSet has some indexes of an epoch. Nearly all are added in order, and take no memory beyond the set's own.
type indexSet struct {
	first, next uint32   // it has all from first up to, but without, next
	others      []uint64 // a bit for each
}

func (s *indexSet) has(index uint32) bool {
	if s.first <= index && index < s.next {
		return true
	}
	return int(index/64) < len(s.others) && s.others[index/64]&(1<<(index%64)) != 0
}

func (s *indexSet) add(index uint32) {
	if s.first == s.next {
		s.first = index
		s.next = index
	}
	if index == s.next {
		s.next++
		for s.has(s.next) {
			s.next++
		}
		return
	}
	for int(index/64) >= len(s.others) {
		s.others = append(s.others, 0)
	}
	s.others[index/64] |= 1 << (index % 64)
}
