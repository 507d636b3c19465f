package ledger

import (
	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// This file answers the peers' questions about records. The asker chooses every field of the vote.

// Standing answers a peer whose echoes are late (R9). Like an echo, it is given only for what is synced, has been
// checked here and has no rival here. Unless it may wait, it neither reads the disk nor waits for the stream's
// lock, and returns ErrWouldWait if it would have to.
func (l *Ledger) Standing(asked *agree.Vote, mayWait bool, bill *budget.Work) (agree.Standing, error) {
	s := l.find(asked.Stream)
	if s == nil {
		return agree.Silent, nil
	}
	if mayWait {
		s.mu.Lock()
	} else if !s.mu.TryLock() {
		return agree.Silent, ErrWouldWait
	}
	defer s.mu.Unlock()

	epoch := asked.Position.Epoch
	b := s.ballotNamed(&asked.Name)
	isVoted := b != nil && b.vote == *asked && b.wasChecked && b.isSynced.Load()
	if !isVoted && epoch > s.highestEpoch || s.checkCut(epoch, nil) != nil {
		return agree.Silent, nil
	}
	e := s.loaded[epoch]
	if !mayWait && (e == nil || !s.isComparedInMemory(e, asked)) {
		return agree.Silent, ErrWouldWait
	}
	e, err := s.load(epoch, bill) // a backlog brings many questions about one epoch
	if err != nil || e.isStale || s.voteAgainst(asked) != nil {
		return agree.Silent, err
	}
	isTaken := e.candidates(asked.Position.Index) > 0
	if !isVoted && !isTaken {
		return agree.Silent, nil
	}
	found, err := s.findRival(e, asked, bill)
	switch {
	case found != nil || err != nil:
		return agree.Silent, err
	case !isTaken:
		return agree.Voted, nil
	case !l.committer.IsDurable(e.lastUnvotedGroup):
		return agree.Silent, nil // a crash could leave neither the record nor a vote
	}
	return agree.Stored, nil
}

// Has answers a peer that is copying its votes back (R16). It compares every field, or a liar
// could have a true name copied with false numbers.
func (l *Ledger) Has(asked *agree.Vote, bill *budget.Work) agree.Holding {
	losses := l.store.Losses()
	holding := l.holding(asked, bill)
	// A loss, a cut or a purge may have hidden the record while it was looked for.
	isKept := l.store.Keepable(asked.Stream).Has(asked.Position.Epoch)
	if !isKept || l.store.Losses() != losses {
		return agree.Unknown
	}
	return holding
}

func (l *Ledger) holding(asked *agree.Vote, bill *budget.Work) agree.Holding {
	s := l.find(asked.Stream)
	if s == nil {
		return agree.Lacks
	}
	holding, mayBeStored := s.holdingInMemory(asked, bill)
	if !mayBeStored {
		return holding
	}
	isStored, err := s.readsExactly(asked, bill)
	switch {
	case err != nil:
		return agree.Unknown
	case isStored:
		return agree.HasRecord
	}
	return holding
}

// holdingInMemory returns the answer for the case that the disk does not have the record. It takes the lock itself.
func (s *StreamState) holdingInMemory(asked *agree.Vote, bill *budget.Work) (holding agree.Holding, mayBeStored bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if b := s.voteEqualTo(asked); b != nil {
		// A vote from the file is vouched for even before it is synced again. The asker only copies it, which is no echo.
		if b.isSynced.Load() || b.isLoaded {
			return agree.HasVote, false
		}
		return agree.Unknown, false
	}
	e, err := s.lookUpSpans(asked.Position.Epoch, bill)
	if err != nil || e.isStale {
		return agree.Unknown, false
	}
	index := asked.Position.Index
	if !e.outline.Holds(asked.Checkpoint, index) {
		return agree.Lacks, false
	}
	mayBeOnItsWay := !s.ledger.committer.IsDurable(e.lastGroup) && e.isKnownToHold(asked.Checkpoint, index, asked.Fingerprint)
	if mayBeOnItsWay {
		return agree.Unknown, true
	}
	return agree.Lacks, true
}

func (s *StreamState) voteEqualTo(v *agree.Vote) *Ballot {
	for _, b := range s.ballots {
		if b.isVote() && b.vote == *v {
			return b
		}
	}
	return nil
}

// readsExactly reports whether the disk has the record that a vote is for. It needs no lock.
func (s *StreamState) readsExactly(v *agree.Vote, bill *budget.Work) (isStored bool, err error) {
	at := v.Position
	if v.IsForCheckpoint() {
		checkpoint, err := s.readCheckpoint(at.Epoch, v.Name, bill)
		return checkpoint != nil && agree.ForCheckpoint(checkpoint) == *v, err
	}
	err = s.readHeaders(at.Epoch, chain.Only(at.Index), bill, func(header *chain.SignedHeader) {
		if header.Index == at.Index && agree.ForBatch(s.id, at.Epoch, header) == *v {
			isStored = true
		}
	})
	return isStored, err
}
