package ledger

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// This file takes in votes that come with no offer: from the server's own file at a start, and from its peers (R16).
// Neither is ever refused, even beside a rival vote.

// LoadVotes takes in votes that appendFiled has written, apart from those that the store has settled.
// It must be called once, before any offer is entered.
func (l *Ledger) LoadVotes(filed []byte) error {
	byStream := map[chain.Stream][]*ballot{}
	var streams []chain.Stream
	r := codec.NewReader(filed)
	for r.Len() > 0 {
		b := readFiled(r)
		if err := r.Err(); err != nil {
			return err
		}
		id := b.vote.Stream
		if byStream[id] == nil {
			streams = append(streams, id)
		}
		byStream[id] = append(byStream[id], b)
	}

	var loading errgroup.Group
	loading.SetLimit(streamsLoadedAtOnce)
	for _, id := range streams {
		loading.Go(func() error {
			l.Stream(id).loadVotes(byStream[id])
			return nil
		})
	}
	return loading.Wait()
}

// loadVotes looks each epoch up once, since an outage can leave a fleet with a million votes. It takes the lock itself.
func (s *StreamState) loadVotes(ballots []*ballot) {
	epochs := map[uint32]*EpochState{}
	for _, b := range ballots {
		if s.isSettledAtStart(b, epochs) {
			continue
		}
		s.mu.Lock()
		if s.voteEqualTo(&b.vote) == nil {
			s.addBallot(b)
			s.ledger.filed.addLoaded(s.handleOf(b))
			s.propose(b)
			s.desk().isUrgent = true
		}
		s.unlock()
	}
}

// isSettledAtStart takes the lock itself. Nearly all votes in a file are for marked records that have been
// stored since, or have nothing in their way, and an outline shows both. In doubt a vote stays.
func (s *StreamState) isSettledAtStart(b *ballot, epochs map[uint32]*EpochState) bool {
	at := b.vote.Position
	if !s.ledger.store.Keepable(s.id).Has(at.Epoch) {
		return true
	}
	var bill budget.Work
	s.mu.Lock()
	e := epochs[at.Epoch]
	if e == nil {
		var err error
		e, err = s.lookUpSpans(at.Epoch, &bill)
		if err != nil {
			s.unlock()
			return false
		}
		epochs[at.Epoch] = e
	}
	found, err := s.findRecordOrRivalIn(e, &b.vote, &bill)
	s.unlock()
	if found == nil || err != nil {
		return s.isLostToAnotherEnrollment(&b.vote)
	}
	if b.has(isKnownAsMarked) && e.outline.Holds(b.vote.Checkpoint, at.Index) {
		return true
	}
	isSettled, err := s.isSettled(&b.vote)
	return isSettled && err == nil
}

// isSettled reports whether the disk has what would end a vote. It may be wrong
// only by saying no. The stream must not be locked.
func (s *StreamState) isSettled(v *agree.Vote) (bool, error) {
	if !s.ledger.store.Keepable(s.id).Has(v.Position.Epoch) || s.isLostToAnotherEnrollment(v) {
		return true, nil
	}
	var bill budget.Work
	found, err := s.findRecordOrRival(v, &bill)
	if found == nil || err != nil {
		return false, err
	}
	if err := s.ledger.committer.AwaitDurable(found.lastGroup); err != nil {
		return false, err
	}
	checkpoint, err := s.checkpointOf(found, &bill)
	if err != nil && err != errLost {
		return false, err
	}
	if err == nil && checkpoint.Marked {
		return true, nil
	}
	return s.readsExactly(v, &bill)
}

// findRecordOrRival returns a span that has something at a vote's position, or else a rival, or nil. It takes the lock itself.
func (s *StreamState) findRecordOrRival(v *agree.Vote, bill *budget.Work) (*obstacle, error) {
	s.mu.Lock()
	defer s.unlock()
	e, err := s.lookUpSpans(v.Position.Epoch, bill)
	if err != nil {
		return nil, err
	}
	if e.isStale {
		return nil, errLost
	}
	return s.findRecordOrRivalIn(e, v, bill)
}

func (s *StreamState) findRecordOrRivalIn(e *EpochState, v *agree.Vote, bill *budget.Work) (*obstacle, error) {
	for i := range e.outline.Spans {
		if span := &e.outline.Spans[i]; span.Indexes.Has(v.Position.Index) {
			return obstacleIn(e, span, v.Position.Index), nil
		}
	}
	return s.findRival(e, v, bill)
}

// Needs reports whether a server that is copying its votes back may still lack one. It does not
// if it has synced that vote, or if its disk has the record, a marked rival, a cut or a purge.
func (l *Ledger) Needs(v *agree.Vote) (bool, error) {
	s := l.find(v.Stream)
	if s == nil {
		return l.store.Keepable(v.Stream).Has(v.Position.Epoch), nil
	}
	s.mu.Lock()
	b := s.voteEqualTo(v)
	hasSyncedIt := b != nil && b.has(isSynced)
	s.unlock()
	if b != nil {
		return !hasSyncedIt, nil
	}
	isSettled, err := s.isSettled(v)
	return !isSettled, err
}

// CopyVotes takes in votes that four peers have, as far as they are needed, and returns once they are synced.
// A copied vote is not echoed until its record has been offered, and a rival of it is not echoed any more.
func (l *Ledger) CopyVotes(ctx context.Context, votes []agree.Vote) error {
	hasCopied := false
	for i := range votes {
		isNeeded, err := l.Needs(&votes[i])
		if err != nil {
			return err
		}
		if !isNeeded {
			continue
		}
		s := l.Stream(votes[i].Stream)
		s.copyVote(&votes[i])
		hasCopied = true

		// What was stored just before the vote came in has not ended it.
		if isSettled, _ := s.isSettled(&votes[i]); isSettled {
			s.mu.Lock()
			s.endBallots(0, len(s.ballots), func(b *ballot) bool { return b.vote == votes[i] })
			s.unlock()
		}
	}
	if !hasCopied {
		return nil
	}

	// Each of those has had a proposal that is ahead of this one, which only marks their end.
	synced := make(chan struct{})
	d := l.takeDesk()
	d.proposals = append(d.proposals, Proposal{Ballot: noBallot, synced: synced})
	d.isUrgent = true
	l.handIn(d)
	select {
	case <-synced:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// copyVote sees to it that a vote is synced or on its way to the file. It takes the lock itself.
func (s *StreamState) copyVote(v *agree.Vote) {
	s.mu.Lock()
	defer s.unlock()
	if b := s.voteEqualTo(v); b != nil {
		s.propose(b) // its first proposal may still be on another's desk
		return
	}
	if backfill := s.ballotNamed(&v.Name); backfill != nil {
		s.giveUp(backfill, errOvertaken)
	}
	s.giveUpRivalsOf(v)
	b := &ballot{vote: *v, origin: copied}
	s.addBallot(b)
	s.propose(b)
}

// RoomForVotes returns how many more open votes a life may have before its offers are put off.
func (l *Ledger) RoomForVotes(id chain.Stream) int {
	s := l.find(id)
	if s == nil {
		return agree.MaxOpenVotes
	}
	s.mu.Lock()
	defer s.unlock()
	return max(0, agree.MaxOpenVotes-len(s.ballots))
}
