package ledger

import (
	"context"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// This file takes in votes that come with no offer: from the server's own file at a start, and from its peers (R16).
// Neither is ever refused, even beside a rival vote.

// LoadVotes takes in votes that AppendFiled has written, apart from those that the store has settled.
// It must be called before any offer is entered.
func (l *Ledger) LoadVotes(filed []byte) error {
	r := codec.NewReader(filed)
	for r.Len() > 0 {
		b := readFiled(r)
		if err := r.Err(); err != nil {
			return err
		}
		s := l.Stream(b.vote.Stream)
		if !s.isSettledAtStart(b) && s.restore(b) {
			l.filed.ballots = append(l.filed.ballots, b)
			l.proposals.add(Proposal{Ballot: b, IsNewVote: true}, true)
		}
	}
	return nil
}

// isSettledAtStart takes the lock itself. Nearly all votes in a file are for marked records
// that have been stored since, and those take no read of the disk. In doubt a vote stays.
func (s *StreamState) isSettledAtStart(b *Ballot) bool {
	if b.isKnownAsMarked {
		s.mu.Lock()
		e, err := s.lookUpSpans(b.vote.Position.Epoch, new(budget.Work))
		isStored := err == nil && e.outline.Holds(b.vote.Checkpoint, b.vote.Position.Index)
		s.mu.Unlock()
		if isStored {
			return true
		}
	}
	isSettled, err := s.isSettled(&b.vote)
	return isSettled && err == nil
}

// restore adds a vote, and reports false if the stream has it already. It takes the lock itself.
func (s *StreamState) restore(b *Ballot) (isNew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.voteEqualTo(&b.vote) != nil {
		return false
	}
	s.addBallot(b)
	return true
}

// isSettled reports whether the disk has what would end a vote. It may be wrong
// only by saying no. The stream must not be locked.
func (s *StreamState) isSettled(v *agree.Vote) (bool, error) {
	if !s.ledger.store.Keepable(s.id).Has(v.Position.Epoch) {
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
	defer s.mu.Unlock()
	e, err := s.lookUpSpans(v.Position.Epoch, bill)
	if err != nil {
		return nil, err
	}
	if e.isStale {
		return nil, errLost
	}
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
	s.mu.Unlock()
	if b != nil {
		return !b.isSynced.Load(), nil
	}
	isSettled, err := s.isSettled(v)
	return !isSettled, err
}

// CopyVotes takes in votes that four peers have, as far as they are needed, and returns once they are synced.
// A copied vote is not echoed until its record has been offered, and a rival of it is not echoed any more.
func (l *Ledger) CopyVotes(ctx context.Context, votes []agree.Vote) error {
	var last *Ballot
	for i := range votes {
		isNeeded, err := l.Needs(&votes[i])
		if err != nil {
			return err
		}
		if !isNeeded {
			continue
		}
		s := l.Stream(votes[i].Stream)
		last = s.copyVote(&votes[i])

		// What was stored just before the vote came in has not ended it.
		if isSettled, _ := s.isSettled(&votes[i]); isSettled {
			s.mu.Lock()
			s.endBallots(func(b *Ballot) bool { return b.vote == votes[i] })
			s.mu.Unlock()
		}
	}
	if last == nil {
		return nil
	}

	// Proposals are synced in order.
	synced := make(chan struct{})
	l.proposals.add(Proposal{Ballot: last, synced: synced}, true)
	select {
	case <-synced:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// copyVote returns the stream's ballot for a vote, which is synced or on its way to the file. It takes the lock itself.
func (s *StreamState) copyVote(v *agree.Vote) *Ballot {
	s.mu.Lock()
	defer s.mu.Unlock()
	if b := s.voteEqualTo(v); b != nil {
		return b
	}
	if backfill := s.ballotNamed(&v.Name); backfill != nil {
		s.giveUp(backfill, errOvertaken)
	}
	s.giveUpRivalsOf(v)
	b := &Ballot{vote: *v, origin: copied}
	s.addBallot(b)
	s.ledger.proposals.add(Proposal{Ballot: b, IsNewVote: true}, false)
	return b
}

// RoomForVotes returns how many more open votes a life may have before its offers are put off.
func (l *Ledger) RoomForVotes(id chain.Stream) int {
	s := l.find(id)
	if s == nil {
		return agree.MaxOpenVotes
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(0, agree.MaxOpenVotes-len(s.ballots))
}
