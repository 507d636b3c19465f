package ledger

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/commit"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file keeps offers in memory until they are agreed (R8). Every one ends in
// answerOffer or in dropOffer, so each request gets one answer.

var (
	errNotAgreed = &wire.Error{Code: wire.CodeLater, Text: "fewer than seven servers have voted for this"}
	errOvertaken = &wire.Error{Code: wire.CodeLater, Text: "something has come in this offer's way while it waited"}
	errRepeated  = &wire.Error{Code: wire.CodeLater, Text: "later offers of this record have taken this one's place"}
)

// A waitingOffer is what a ballot needs, beside its vote, to store a record that is not agreed yet.
type waitingOffer struct {
	frame      []byte            // the record as a log has it
	box        *box              // that the frame lies in, or nil
	checkpoint *chain.Checkpoint // or nil, for a share

	received         int64
	minTime, maxTime int64
	shareBytes       int32
	end              chain.End
	isTroubled       bool

	// isAgreed is set for a batch that waits only for its checkpoint, or for room in a commit.
	isAgreed bool
	isMarked bool
}

// encoded returns the record of a ballot's offer.
func (s *StreamState) encoded(b *ballot) (record commit.Encoded) {
	w := &b.offer
	record.Frame = w.frame
	record.ShareBytes = int(w.shareBytes)
	entry := &record.Entry
	entry.Stream = s.id
	entry.Hint = &s.hint
	entry.Epoch = b.vote.Position.Epoch
	entry.Received = w.received
	if w.checkpoint != nil {
		entry.Span = w.checkpoint.LinkedSpan()
		return record
	}
	entry.Span = b.vote.Span()
	entry.Span.MinTime = w.minTime
	entry.Span.MaxTime = w.maxTime
	entry.Span.End = w.end
	entry.Span.Eventful = w.isTroubled
	return record
}

// A writer is the host that has signed an offer.
type writer struct {
	enrollment     *trust.Enrollment
	clusterVersion uint32 // under which that was found in force
}

func (w writer) isRevoked(cluster *trust.Cluster) bool {
	return w.clusterVersion != cluster.Version && w.enrollment.IsRevoked(cluster)
}

func waitingMemory(checkpoint *chain.Checkpoint, shareBytes int) int64 {
	if checkpoint != nil {
		return price.RequestMemory + chain.MaxCheckpoint
	}
	return price.RequestMemory + int64(shareBytes)
}

func (w *waitingOffer) memory() int64 { return waitingMemory(w.checkpoint, int(w.shareBytes)) }

func (w *waitingOffer) queuedSize() int64 { return int64(commit.QueuedSize(int(w.shareBytes))) }

func (s *StreamState) beginWaiting(b *ballot, e *EpochState, offer *Offer, burst *Burst) {
	record := &offer.Record
	s.label(record, e, burst.received())
	w := &b.offer
	w.frame, w.box = s.desk().encode(record, &s.ledger.shelf)
	w.checkpoint = record.Checkpoint
	w.received = record.Received
	w.minTime = record.Share.MinTime
	w.maxTime = record.Share.MaxTime
	w.shareBytes = int32(len(record.Share.Data))
	w.end = record.Share.End
	w.isTroubled = record.Share.Troubled
	w.isMarked = offer.IsMarked
	s.beginAnswering(b, e, offer, burst)
	s.addWaitingBytes(w.memory())
}

// beginAnswering gives a ballot the first request that waits. The caller goes on to count the memory.
func (s *StreamState) beginAnswering(b *ballot, e *EpochState, offer *Offer, burst *Burst) {
	if s.waitingBytes == 0 {
		s.movedAt = burst.Uptime
	}
	b.epoch = e
	b.hints.epoch.Store(uintptr(prefetch.HintAt(e)))
	b.hints.fingerprint.Store(uintptr(e.fingerprints.hintFor(b.vote.Position.Index)))
	b.writer = writer{enrollment: offer.Enrollment, clusterVersion: burst.Cluster.Version}
	b.firstAnswer[0] = offer.Answer
	b.answers = b.firstAnswer[:]
	e.waitingOffers++
	b.set(isWaiting)
}

// addAnswer is for a second offer of a record that waits. The oldest of the same carrier makes room, or else the
// oldest of all. So a relay can neither keep out nor push out what has come by another route.
func (s *StreamState) addAnswer(b *ballot, answer *commit.Answer) {
	if len(b.answers) == maxAnswersOfOffer {
		isOfCarrier := func(other commit.Answer) bool { return other.To.Account() == answer.To.Account() }
		oldest := max(0, slices.IndexFunc(b.answers, isOfCarrier))
		s.ledger.putOff(&b.answers[oldest], errRepeated)
		b.answers = slices.Delete(b.answers, oldest, oldest+1)
	}
	b.answers = append(b.answers, *answer)
}

// endAnswering is for a ballot whose requests have all been answered. The ballot may stay for
// ever, as a vote or in a count of echoes, and must keep no connection or epoch in memory.
func (s *StreamState) endAnswering(b *ballot) {
	b.unset(isWaiting)
	b.epoch.waitingOffers--
	b.epoch = nil
	b.writer = writer{}
	b.answers = nil
	clear(b.firstAnswer[:])
}

func (s *StreamState) putOffAnswers(b *ballot, reason *wire.Error) {
	for i := range b.answers {
		s.ledger.putOff(&b.answers[i], reason)
	}
	s.endAnswering(b)
}

// mayAnswer reports whether an offer that has waited may still get a receipt.
//
// The word of four and repair can each bring an unmarked record that was never agreed. A vote for its rival may have
// helped that rival to be agreed, so the server must not help to save it (R37).
func (s *StreamState) mayAnswer(b *ballot, cluster *trust.Cluster) bool {
	w := &b.offer
	isRevoked := s.isStopped || b.writer.isRevoked(cluster)
	isCut := s.checkCut(b.vote.Position.Epoch, w.checkpoint) != nil
	isContested := !w.isMarked && s.voteAgainst(&b.vote) != nil
	return !isRevoked && !isCut && !isContested
}

// answerOffer is for a ballot whose record has been queued for the disk. It need not have an offer.
func (s *StreamState) answerOffer(b *ballot) {
	if !b.hasOffer() {
		return
	}
	if len(b.answers) > 0 && !s.mayAnswer(b, s.ledger.cluster()) {
		s.dropOffer(b, errOvertaken)
		return
	}
	owed := b.answers[:0]
	for i := range b.answers {
		answer := &b.answers[i]
		if answer.NeedsSecuring {
			owed = append(owed, *answer)
		} else {
			s.ledger.committer.Add(s.lane, nil, answer)
		}
	}
	b.answers = owed
	if len(owed) > 0 {
		s.beginOwing(b)
	} else {
		s.endAnswering(b)
	}
	s.releaseOffer(b)
}

// dropOffer puts off a ballot's offer, if it has one.
func (s *StreamState) dropOffer(b *ballot, reason *wire.Error) {
	if !b.hasOffer() {
		return
	}
	e := b.epoch
	s.putOffAnswers(b, reason)
	s.releaseOffer(b)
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

func (s *StreamState) releaseOffer(b *ballot) {
	s.addWaitingBytes(-b.offer.memory())
	b.offer.box.release()
	b.offer = waitingOffer{}
}

// giveUp puts off a ballot's offer. Its vote stays.
func (s *StreamState) giveUp(b *ballot, reason *wire.Error) {
	s.dropOffer(b, reason)
	s.removeSpentBallots(0, len(s.ballots))
}

// giveUpRivalsOf puts off the offers of a record's rivals, so that they are neither echoed nor stored.
func (s *StreamState) giveUpRivalsOf(record *agree.Vote) {
	for _, b := range s.ballots {
		if agree.Rivals(&b.vote, record) {
			s.dropOffer(b, errOvertaken)
		}
	}
	s.removeSpentBallots(0, len(s.ballots))
}
