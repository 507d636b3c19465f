package ledger

import (
	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/commit"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file keeps offers in memory until they are agreed (R8). Every one ends in
// answerOffer or in dropOffer, so each request gets one answer.

var (
	errNotAgreed = &wire.Error{Code: wire.CodeLater, Text: "fewer than seven servers have voted for this"}
	errOvertaken = &wire.Error{Code: wire.CodeLater, Text: "something has come in this offer's way while it waited"}
	errRepeated  = &wire.Error{Code: wire.CodeLater, Text: "later offers of this record have taken this one's place"}
)

// A waitingOffer is a record that is not agreed yet. Only its ballot points to it, under the stream's lock,
// so its memory is used again at once.
type waitingOffer struct {
	owed owedReceipts // is the room for its ballot's, once the record is stored

	box    *box   // that it lies in, or nil
	data   []byte // in which the share is
	record store.Record
	epoch  *EpochState
	// isAgreed is set for a batch that waits only for its checkpoint, or for room in a commit.
	isAgreed bool
	isMarked bool

	answers      []commit.Answer
	firstAnswers [1]commit.Answer

	carrier *budget.Account
	writer  writer
}

// A writer is the host that has signed an offer.
type writer struct {
	enrollment     *trust.Enrollment
	clusterVersion uint32 // under which that was found in force
}

func (w writer) isRevoked(cluster *trust.Cluster) bool {
	return w.clusterVersion != cluster.Version && w.enrollment.IsRevoked(cluster)
}

func waitingMemory(record *store.Record) int64 {
	if record.Checkpoint != nil {
		return price.RequestMemory + chain.MaxCheckpoint
	}
	return price.RequestMemory + int64(len(record.Share.Data))
}

func (s *StreamState) beginWaiting(b *Ballot, e *EpochState, offer *Offer, burst *Burst) {
	w := s.ledger.lanes[s.lane].newWaitingOffer(offer.Record.Share.Data, &s.ledger.shelf)
	w.record = offer.Record
	w.record.Received = burst.received()
	w.record.Share.Data = w.data
	w.epoch = e
	w.isAgreed = false
	w.isMarked = offer.IsMarked
	w.answers = append(w.firstAnswers[:0], offer.Answer)
	w.carrier = burst.Carrier
	w.writer = writer{enrollment: offer.Enrollment, clusterVersion: burst.Cluster.Version}

	if s.waitingBytes == 0 {
		s.movedAt = burst.Uptime
	}
	s.addWaitingBytes(waitingMemory(&w.record))
	e.waitingOffers++
	b.offer = w
	b.isWaiting.Store(true)
}

// addAnswer is for a second offer of a record that waits. The oldest makes room, so
// that a relay cannot keep out the host's own.
func (s *StreamState) addAnswer(w *waitingOffer, answer commit.Answer) {
	if len(w.answers) == maxAnswersOfOffer {
		s.ledger.putOff(&w.answers[0], errRepeated)
		w.answers = w.answers[1:]
	}
	w.answers = append(w.answers, answer)
}

// mayAnswer reports whether an offer that has waited may still get a receipt.
//
// The word of four and repair can each bring an unmarked record that was never agreed. A vote for its rival may have
// helped that rival to be agreed, so the server must not help to save it (R37).
func (s *StreamState) mayAnswer(b *Ballot, cluster *trust.Cluster) bool {
	w := b.offer
	isRevoked := s.isStopped || w.writer.isRevoked(cluster)
	isCut := s.checkCut(b.vote.Position.Epoch, w.record.Checkpoint) != nil
	isContested := !w.isMarked && s.voteAgainst(&b.vote) != nil
	return !isRevoked && !isCut && !isContested
}

// answerOffer is for a ballot whose record has been queued for the disk. It need not have an offer.
func (s *StreamState) answerOffer(b *Ballot) {
	if b.offer == nil {
		return
	}
	if len(b.offer.answers) > 0 && !s.mayAnswer(b, s.ledger.cluster()) {
		s.dropOffer(b, errOvertaken)
		return
	}
	for i := range b.offer.answers {
		answer := &b.offer.answers[i]
		if answer.NeedsSecuring {
			s.owe(b, b.offer.epoch, b.offer.writer, answer)
		} else {
			s.ledger.committer.Add(nil, answer)
		}
	}
	s.endWaiting(b)
}

// dropOffer puts off a ballot's offer, if it has one.
func (s *StreamState) dropOffer(b *Ballot, reason *wire.Error) {
	if b.offer == nil {
		return
	}
	for i := range b.offer.answers {
		s.ledger.putOff(&b.offer.answers[i], reason)
	}
	e := b.offer.epoch
	s.endWaiting(b)
	if !b.vote.IsForCheckpoint() || e.outline.Holds(b.vote.Name, 0) {
		return
	}
	// Its batches could not be stored any more.
	for _, batch := range s.ballots {
		if batch.vote.Checkpoint == b.vote.Name {
			s.dropOffer(batch, reason)
		}
	}
}

func (s *StreamState) endWaiting(b *Ballot) {
	w := b.offer
	b.offer = nil
	b.isWaiting.Store(b.owed != nil)
	w.epoch.waitingOffers--
	s.addWaitingBytes(-waitingMemory(&w.record))
	w.box.release()
}

// giveUp puts off a ballot's offer. Its vote stays.
func (s *StreamState) giveUp(b *Ballot, reason *wire.Error) {
	s.dropOffer(b, reason)
	s.removeSpentBallots()
}

// giveUpRivalsOf puts off the offers of a record's rivals, so that they are neither echoed nor stored.
func (s *StreamState) giveUpRivalsOf(record *agree.Vote) {
	for _, b := range s.ballots {
		if agree.Rivals(&b.vote, record) {
			s.dropOffer(b, errOvertaken)
		}
	}
	s.removeSpentBallots()
}
