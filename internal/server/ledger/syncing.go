package ledger

import (
	"context"
	"slices"
	"sync"
)

// This file follows each ballot that has ended until what has taken its place is on the disk.

type syncingBallot struct {
	ballot Ballot
	group  uint64
}

type syncingBallots struct {
	wake chan struct{} // has an element if there were none, and now are some

	mu       sync.Mutex
	ballots  []syncingBallot
	earliest uint64 // of their groups
	loans    []loan
}

// followToDisk takes a ballot whose successor is durable with the given commit. If that is its record, so is the checkpoint.
func (s *StreamState) followToDisk(b *ballot, group uint64) {
	d := s.desk()
	d.syncing = append(d.syncing, syncingBallot{ballot: s.handleOf(b), group: group})
}

func (s *syncingBallots) add(more []syncingBallot, loans []loan) {
	if len(more) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.ballots) == 0 {
		signal(s.wake)
	}
	for _, next := range more {
		s.push(next)
	}
	s.loans = append(s.loans, loans...)
}

func (s *syncingBallots) push(next syncingBallot) {
	if len(s.ballots) == 0 || next.group < s.earliest {
		s.earliest = next.group
	}
	s.ballots = append(s.ballots, next)
}

func (s *syncingBallots) earliestGroup() (group uint64, isAny bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.earliest, len(s.ballots) > 0
}

// takeDurable appends the ballots of the commits up to one, and ends their loans.
func (s *syncingBallots) takeDurable(taken []Ballot, lastDurable uint64) []Ballot {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := s.ballots
	s.ballots = all[:0]
	for _, next := range all {
		if next.group <= lastDurable {
			taken = append(taken, next.ballot)
		} else {
			s.push(next)
		}
	}
	clear(all[len(s.ballots):])

	s.loans = slices.DeleteFunc(s.loans, func(l loan) bool {
		isOver := l.group <= lastDurable
		if isOver {
			l.box.release()
		}
		return isOver
	})
	return taken
}

// IsCommitting reports whether records are being written at this moment.
func (l *Ledger) IsCommitting() bool { return l.committer.Writing() != 0 }

// AwaitStored waits for a commit that settles a ballot. It returns those whose records have been synced since the
// last call, in exchange for a slice that the caller is done with. One goroutine has to call it again and again.
func (l *Ledger) AwaitStored(ctx context.Context, spare []Ballot) (stored []Ballot, err error) {
	s := &l.syncing
	next, isAny := s.earliestGroup()
	for !isAny {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		next, isAny = s.earliestGroup()
	}
	if err := l.committer.AwaitDurable(next); err != nil {
		return nil, err
	}

	settled := s.takeDurable(spare[:0], l.committer.LastDurable())
	stored = settled[:0]
	for some := range slices.Chunk(settled, warmedAtOnce) {
		for _, b := range some {
			b.warm()
		}
		for _, b := range some {
			b.set(isOnDisk)
			if b.IsQueued() {
				stored = append(stored, b)
			}
		}
	}
	return stored, nil
}
