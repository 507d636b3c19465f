package ledger

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file decides whether the server votes for a record that it is offered and does not hold (R9).
// To refuse a vote is always safe.

var (
	errTooManyWait = &wire.Error{Code: wire.CodeLater, Text: "too much of this host is waiting for the servers to agree"}
	errAbstains    = &wire.Error{Code: wire.CodeLater, Text: "this server has yet to restore its votes for this host"}
)

// awaitAgreement has a new record wait until it is agreed. No rival of it is stored.
func (s *StreamState) awaitAgreement(e *EpochState, offer *Offer, burst *Burst) (Outcome, error) {
	if !offer.Vote.IsForCheckpoint() && !s.hasOrAwaitsCheckpoint(e, &offer.Vote) {
		return Outcome{}, ErrNeedCheckpoint
	}
	e.lastUsed = burst.Uptime
	b := s.ballotFor(&offer.Vote)
	if b != nil && b.hasOffer() {
		s.addAnswer(b, &offer.Answer)
		s.proposeSecondCopy(b, offer, burst)
		return Outcome{Epoch: e}, nil
	}
	if !s.makeRoomToWait(offer) {
		return Outcome{}, s.crowding(burst.Uptime)
	}

	// A life pays once, with its vote. A relay could otherwise run up its bill by offering one batch again and again.
	isNew := b == nil
	if isNew {
		var err error
		b, err = s.newBallot(e, offer, burst)
		if err != nil {
			return Outcome{}, err
		}
		s.addBallot(b)
		s.noteFirstCopy(offer, burst)
	} else if err := s.checkMayEcho(b, e, offer, burst); err != nil {
		return Outcome{}, err
	}
	b.wasChecked = true
	s.beginWaiting(b, e, offer, burst)

	// Peers that have long had the record will not echo it again.
	isOverdue := !isNew || offer.Answer.Priority == wire.Backfill
	b.isProposedAlone = offer.Parcel == nil
	s.proposeOffer(b, isOverdue, offer, burst)
	return Outcome{Epoch: e, IsFirstCopy: isNew}, nil
}

// proposeSecondCopy has a waiting ballot echoed once more, unless that would say the same. The relay that
// brought the first copy may have told each server another parcel (R46).
func (s *StreamState) proposeSecondCopy(b *ballot, offer *Offer, burst *Burst) {
	isAlone := offer.Parcel == nil
	if isAlone && b.isProposedAlone {
		return
	}
	b.isProposedAlone = b.isProposedAlone || isAlone
	s.proposeOffer(b, false, offer, burst)
}

// hasOrAwaitsCheckpoint reports whether a batch could be stored if it were agreed.
func (s *StreamState) hasOrAwaitsCheckpoint(e *EpochState, batch *agree.Vote) bool {
	if e.outline.Holds(batch.Checkpoint, 0) {
		return true
	}
	checkpoint := s.ballotNamed(&batch.Checkpoint)
	return checkpoint != nil && checkpoint.hasOffer()
}

// checkMayEcho is for the offer of a record that has a vote already. A rival may have been copied in beside
// that vote (R16). And if it was itself copied, this is the first offer of its record, and nothing has admitted that.
func (s *StreamState) checkMayEcho(b *ballot, e *EpochState, offer *Offer, burst *Burst) error {
	if rival := s.voteAgainst(&b.vote); rival != nil {
		return s.refuseForVote(rival, &b.vote)
	}
	if b.origin == copied && !b.wasChecked {
		return s.admit(e, offer, burst)
	}
	return nil
}

// newBallot casts a vote, and charges the life. Backfill has been saved elsewhere, and so can do without a vote.
func (s *StreamState) newBallot(e *EpochState, offer *Offer, burst *Burst) (*ballot, error) {
	how := cast
	isBeyondLimit, err := s.checkMayVote(e, offer, burst)
	if err != nil {
		isUnvoted := func(other *ballot) bool { return !other.isVote() }
		if offer.Answer.Priority != wire.Backfill || s.countBallots(isUnvoted) >= maxUnvoted {
			return nil, err
		}
		how = unvoted
	}
	if err := s.admit(e, offer, burst); err != nil {
		return nil, err
	}
	b := s.desk().spareBallot()
	b.begin(s.id, offer, how, 0)
	b.isBeyondLimit = isBeyondLimit
	return b, nil
}

func (s *StreamState) checkMayVote(e *EpochState, offer *Offer, burst *Burst) (isBeyondLimit bool, err error) {
	if rival := s.voteAgainst(&offer.Vote); rival != nil {
		return false, s.refuseForVote(rival, &offer.Vote)
	}
	if checkpoint := offer.Record.Checkpoint; checkpoint != nil && offer.IsMarked {
		isOfACopy, err := s.passesOverABatch(checkpoint, &burst.Bill)
		if err != nil {
			return false, err
		}
		if isOfACopy {
			return false, &Refusal{Reason: takenByRival}
		}
	}
	if !s.ledger.mayVote(s.id) {
		return false, errAbstains
	}
	openBallots := s.ledger.totals.openBallots.Load() + s.desk().openBallots
	if len(s.ballots) < agree.MaxOpenVotes && openBallots < s.ledger.waitingRoom/ballotMemory {
		return false, nil
	}

	// A relay could fill the places with a host's later batches. So the one that is needed next is let in all the same.
	wasLetIn := func(other *ballot) bool { return other.isBeyondLimit }
	if s.followsWhatIsStored(e, offer, burst) && s.countBallots(wasLetIn) < maxVotesBeyondLimit {
		return true, nil
	}
	return false, s.crowding(burst.Uptime)
}

// followsWhatIsStored reports whether a record comes directly after an epoch's unbroken beginning, or begins its life.
func (s *StreamState) followsWhatIsStored(e *EpochState, offer *Offer, burst *Burst) bool {
	prev := offer.Vote.Prev
	if checkpoint := offer.Record.Checkpoint; checkpoint != nil {
		if checkpoint.Epoch == 1 {
			return true
		}
		before, err := s.lookUpSpans(checkpoint.Epoch-1, &burst.Bill)
		if err != nil {
			return false
		}
		e = before
		prev = checkpoint.PrevBatch
	}
	return slices.ContainsFunc(e.outline.Spans, func(span chain.Span) bool {
		return span.Indexes.First == 0 && span.Tip == prev
	})
}

// A Crowded offer has found no room to wait in, but its stream is moving. It is no refusal: the
// caller may wait, and try again. A backlog thus stays in its socket or its queue.
type Crowded struct {
	roomFreed <-chan struct{}
	patience  time.Duration
}

func (*Crowded) Error() string { return errTooManyWait.Text }

// Wait returns nil once some offer of the stream has stopped waiting, or else the reason to put the crowded one off.
func (c *Crowded) Wait(ctx context.Context) error {
	timer := time.NewTimer(c.patience)
	defer timer.Stop()
	select {
	case <-c.roomFreed:
		return nil
	case <-timer.C:
	case <-ctx.Done():
	}
	return errTooManyWait
}

// crowding returns a *Crowded, or a refusal if nothing of the stream has been agreed lately.
func (s *StreamState) crowding(now time.Duration) error {
	patience := s.movedAt + crowdedPatience - now
	if s.waitingBytes == 0 || patience <= 0 {
		return errTooManyWait
	}
	if s.roomFreed == nil {
		s.roomFreed = make(chan struct{})
	}
	return &Crowded{roomFreed: s.roomFreed, patience: patience}
}

// bytesProposed returns the ciphertext of an epoch's ballots, apart from one record's own. It may
// return more, if that leaves room for the record all the same.
func (s *StreamState) bytesProposed(e *EpochState, besides *agree.Vote) (bytes int) {
	if e.measured != notMeasured && e.ciphertext+s.ciphertextOfBallots+int(besides.Size) <= chain.MaxEpochBytes {
		return s.ciphertextOfBallots
	}
	for _, b := range s.ballots {
		if b.vote.Position.Epoch == besides.Position.Epoch && b.vote.Name != besides.Name {
			bytes += int(b.vote.Size)
		}
	}
	return bytes
}

var spareOutlines = sync.Pool{New: func() any { return new(chain.Outline) }}

// fitWithBallots says how a record would lie in its epoch if all the epoch's ballots were stored. If it
// would begin a span, it also says how many there would be before that, or a bound that is below every limit.
// Going by the store alone, a thief could have any number of records pass one by one, and then have them all agreed.
func (s *StreamState) fitWithBallots(e *EpochState, offer *Offer) (fit chain.Fit, spans int) {
	if offer.Vote.IsForCheckpoint() {
		return chain.Joins, 0
	}
	header := &offer.Record.Share.SignedHeader
	fit = e.outline.Fit(header)
	for _, b := range s.ballotsNear(&offer.Vote) {
		at := b.vote.Position
		isNeighbour := at.Epoch == e.number() && (at.Index+1 == header.Index || at.Index == header.Index+1)
		if fit == chain.Joins || !isNeighbour {
			continue
		}
		alone := chain.Outline{Spans: []chain.Span{b.vote.Span()}}
		if withBallot := alone.Fit(header); withBallot != chain.Apart {
			fit = withBallot
		}
	}
	if fit != chain.Apart {
		return fit, 0
	}
	if atMost := len(e.outline.Spans) + len(s.ballots); atMost < maxSpansOfBackfill {
		return chain.Apart, atMost
	}

	outline := spareOutlines.Get().(*chain.Outline)
	defer spareOutlines.Put(outline)
	outline.Spans = append(outline.Spans[:0], e.outline.Spans...)
	for _, b := range s.ballots {
		if b.vote.Position.Epoch == e.number() && b.vote.Name != offer.Vote.Name {
			outline.Add(b.vote.Span())
		}
	}
	return chain.Apart, len(outline.Spans)
}
