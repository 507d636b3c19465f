package ledger

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/conflict"
)

// This file has the test for rivals from before the switch to agreement, which package conflict defines (R37).
// A server goes by it until it knows of the switch. After that it is left only for the peer check and for
// the words of R36, both of which unmarked epochs still need, and both of which count open votes too.

// findObstacle returns something in the way of a part, whose own epoch is e, or nil.
//
// It is asked also of a part that is held already. Holding something does not show that
// it once passed this test: repair keeps whatever four peers serve (R15), and an offer
// is stored while its peer check is still to come (R16).
func (s *StreamState) findObstacle(e *EpochState, part *conflict.Part, bill *budget.Work) (*obstacle, error) {
	found, err := s.obstacleInOwnEpoch(e, part, bill)
	if found != nil || err != nil {
		return found, err
	}
	// A batch is saved only with its checkpoint, so the epoch before is compared with that alone.
	isCheckpoint := part.Position.Index == 0
	if isCheckpoint {
		found, err = s.obstacleInEpochBefore(part, bill)
		if found != nil || err != nil {
			return found, err
		}
	}
	return s.obstacleInEpochAfter(part, bill)
}

// obstacleInOwnEpoch finds another checkpoint for the epoch, or another batch at the position.
// Where repair has brought in two candidates, both lose: the server cannot tell which of
// them it gave a receipt to before its disk was lost.
func (s *StreamState) obstacleInOwnEpoch(e *EpochState, part *conflict.Part, bill *budget.Work) (*obstacle, error) {
	index := part.Position.Index
	var atPosition *chain.Span
	for i := range e.outline.Spans {
		span := &e.outline.Spans[i]
		if conflict.Between(conflict.LastOf(e.number(), span), *part) == conflict.TwoCheckpoints {
			return obstacleIn(e, span, 0), nil
		}
		if span.Indexes.Has(index) {
			atPosition = span
		}
	}
	isFree := atPosition == nil
	isCheckpoint := index == 0
	if isFree || isCheckpoint {
		return nil, nil
	}

	isOnlyOne, err := s.holdsOnly(e, part, bill)
	if err != nil || isOnlyOne {
		return nil, err
	}
	return obstacleIn(e, atPosition, index), nil
}

// holdsOnly reports whether e has this very batch, and no other at its position.
func (s *StreamState) holdsOnly(e *EpochState, batch *conflict.Part, bill *budget.Work) (bool, error) {
	index := batch.Position.Index
	if e.candidates(index) == 1 {
		return s.holds(e, batch.Checkpoint, index, batch.Hash, bill)
	}
	if err := s.learnFingerprints(e, index, bill); err != nil {
		return false, err
	}
	return e.fingerprints.count(index) == 1 && e.fingerprints.has(index, batch.Hash), nil
}

// obstacleInEpochBefore finds what has used the numbers at which a checkpoint starts. That counts
// whether or not it is validly signed: it came with a ticket, and whoever can make tickets for
// several servers has the host's memory, and could have signed it too.
//
// Only the epoch just before matters for what is saved (see package conflict). If nothing of it is
// held, the nearest takes its place. That stops a host that has lost an epoch from its spool.
func (s *StreamState) obstacleInEpochBefore(checkpoint *conflict.Part, bill *budget.Work) (*obstacle, error) {
	e, err := s.nearestBefore(checkpoint.Position.Epoch, bill)
	if e == nil || err != nil {
		return nil, err
	}
	for i := range e.outline.Spans {
		span := &e.outline.Spans[i]
		if conflict.Rivals(conflict.LastOf(e.number(), span), *checkpoint) {
			return obstacleIn(e, span, span.Indexes.Last), nil
		}
	}
	return nil, nil
}

// obstacleInEpochAfter finds a checkpoint whose numbers a part runs into. A host that is
// resumed from a memory snapshot writes such batches. Since the lower epoch wins (R21),
// they would displace entries that were saved.
func (s *StreamState) obstacleInEpochAfter(part *conflict.Part, bill *budget.Work) (*obstacle, error) {
	e, err := s.nearestAfter(part.Position.Epoch, bill)
	if e == nil || err != nil {
		return nil, err
	}
	for i := range e.outline.Spans {
		span := &e.outline.Spans[i]
		hasCheckpoint := span.Indexes.First == 0
		if hasCheckpoint && conflict.Rivals(conflict.OfCheckpoint(e.number(), span.Checkpoint, span.FirstSeq), *part) {
			return obstacleIn(e, span, 0), nil
		}
	}
	return nil, nil
}

// anyHasRival is findObstacle for all the spans of one checkpoint, which are in order and at least one.
func (s *StreamState) anyHasRival(epoch uint32, spans []chain.Span, bill *budget.Work) (bool, error) {
	first, furthest := &spans[0], &spans[0]
	for i := 1; i < len(spans); i++ {
		if spans[i].Indexes.First <= spans[i-1].Indexes.Last {
			return true, nil // only rivals overlap
		}
		if spans[i].NextSeq > furthest.NextSeq {
			furthest = &spans[i]
		}
	}
	if hasCheckpoint := first.Indexes.First == 0; hasCheckpoint {
		checkpoint := conflict.OfCheckpoint(epoch, first.Checkpoint, first.FirstSeq)
		if found, err := s.obstacleInEpochBefore(&checkpoint, bill); found != nil || err != nil {
			return found != nil, err
		}
	}
	last := conflict.LastOf(epoch, furthest)
	found, err := s.obstacleInEpochAfter(&last, bill)
	return found != nil, err
}

// hasVoteAgainst reports whether an open vote is for a rival of anything in an epoch. Storing a
// record ends its own vote, so one for a position that is taken is a rival's.
func (s *StreamState) hasVoteAgainst(e *EpochState) bool {
	isForRival := func(vote *agree.Vote) bool {
		isTaken := vote.Position.Epoch == e.number() && e.candidates(vote.Position.Index) > 0
		return isTaken || rivalIn(e, vote) != nil
	}
	return slices.ContainsFunc(s.ballots, func(b *Ballot) bool { return b.isVote() && isForRival(&b.vote) })
}

// HasRival reports whether the server would refuse a part for something that it holds or has voted for.
// It fails if a rival may be in an object that is away. Of what is lost with its index, it knows nothing.
func (l *Ledger) HasRival(id chain.Stream, part conflict.Part, bill *budget.Work) (bool, error) {
	s := l.find(id)
	if s == nil {
		return false, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	isVoteForRival := func(b *Ballot) bool { return b.isVote() && conflict.Rivals(b.vote.Part(), part) }
	if slices.ContainsFunc(s.ballots, isVoteForRival) {
		return true, nil
	}
	e, err := s.lookUpSpans(part.Position.Epoch, bill)
	if err != nil {
		return false, err
	}
	if found, err := s.findObstacle(e, &part, bill); found != nil || err != nil {
		return found != nil, err
	}
	return false, s.checkUnseenFor(e, part, bill)
}
