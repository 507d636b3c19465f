package ledger

import (
	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file answers the peers' questions about records. The asker chooses every field of the vote.

// StandingsAtOnce answers a peer whose echoes are late (R9), as far as that takes neither the disk nor a wait
// for a stream's lock. It returns the indexes of the other votes, by stream.
func (l *Ledger) StandingsAtOnce(q *wire.AskEchoes, answer []agree.Standing, bill *budget.Work) (rest [][]int) {
	placeInRest := map[*StreamState]int{}
	for i := range q.Votes {
		s := l.find(q.Votes[i].Stream)
		if s == nil {
			continue
		}
		err := ErrWouldWait
		if s.mu.TryLock() {
			answer[i], err = s.standing(&q.Votes[i], q.IsMarked(i), false, bill)
			s.unlock()
		}
		if err != ErrWouldWait {
			continue
		}
		place, isListed := placeInRest[s]
		if !isListed {
			place = len(rest)
			placeInRest[s] = place
			rest = append(rest, nil)
		}
		rest[place] = append(rest[place], i)
	}
	return rest
}

// StandingsOfStream answers for one stream of that rest. The wait for a busy stream's lock can be long.
// So all that memory shows is answered under one taking of it, whatever is left of the allowance.
func (l *Ledger) StandingsOfStream(q *wire.AskEchoes, indexes []int, answer []agree.Standing, allowance ReadAllowance) {
	s := l.Stream(q.Votes[indexes[0]].Stream)
	s.mu.Lock()
	defer s.unlock()
	for _, i := range indexes {
		var bill budget.Work
		answer[i], _ = s.standing(&q.Votes[i], q.IsMarked(i), allowance.MayRead(), &bill) // what cannot be read is not echoed
		if bill > 0 {
			allowance.Spend(bill)
			s.unlock() // so that a liar's many reads do not hold up the stream's writes all at once
			s.mu.Lock()
		}
	}
}

// A ReadAllowance bounds what a question may read from the disk.
type ReadAllowance interface {
	MayRead() bool
	Spend(budget.Work)
}

// standing, like an echo, is given only for what is synced, has been checked here and has no rival here.
// Unless it may read the disk, it returns ErrWouldWait if it would have to.
func (s *StreamState) standing(asked *agree.Vote, isMarked, mayRead bool, bill *budget.Work) (agree.Standing, error) {
	epoch, index := asked.Position.Epoch, asked.Position.Index
	b := s.ballotFor(asked)
	isVoted := b != nil && b.vote == *asked && b.wasChecked && b.has(isSynced)
	if !isVoted && epoch > s.highestEpoch || s.checkCut(epoch, nil) != nil {
		return agree.Silent, nil
	}
	if !mayRead && s.loaded[epoch] == nil {
		return agree.Silent, ErrWouldWait
	}
	e, err := s.load(epoch, bill) // a backlog brings many questions about one epoch
	if err != nil || e.isStale {
		return agree.Silent, err
	}
	isTaken := e.candidates(index) > 0
	if !isVoted && !isTaken {
		return agree.Silent, nil
	}
	if isUnread := index > 0 && e.fingerprints.count(index) < e.candidates(index); isUnread {
		if !mayRead {
			return agree.Silent, ErrWouldWait
		}
		if err := s.readFingerprints(e, chain.Range{First: index, Last: index + headersReadAhead}, bill); err != nil {
			return agree.Silent, err
		}
	}

	var rival *obstacle
	switch {
	case isMarked && e.outline.Holds(asked.Checkpoint, index):
		// A marked record is held only if it is agreed, so it is enough to compare the names.
		rival, err = s.rivalAtPosition(e, asked, bill)
	case s.voteAgainst(asked) != nil:
		return agree.Silent, nil
	case !mayRead && !s.isComparedInMemory(e, asked):
		return agree.Silent, ErrWouldWait
	default:
		rival, err = s.findRival(e, asked, bill)
		if rival == nil && err == nil {
			err = s.checkUnseen(e, asked, bill)
		}
	}

	lastDurable := s.ledger.committer.LastDurable()
	switch {
	case rival != nil || err != nil:
		return agree.Silent, err
	case !isTaken:
		return agree.Voted, nil
	case index < e.unsynced.durableBelow(lastDurable) && e.outline.Holds(asked.Checkpoint, 0):
		return agree.Stored, nil
	case e.lastUnvotedGroup > lastDurable:
		return agree.Silent, nil // a crash could leave neither the record nor a vote
	}
	return agree.Queued, nil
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
	defer s.unlock()
	if b := s.voteEqualTo(asked); b != nil {
		// A vote from the file is vouched for even before it is synced again. The asker only copies it, which is no echo.
		if b.has(isSynced) || b.has(isLoaded) {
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

func (s *StreamState) voteEqualTo(v *agree.Vote) *ballot {
	for _, b := range s.ballotsNear(v) {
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
