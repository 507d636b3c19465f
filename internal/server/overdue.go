package server

import (
	"math"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// watchOverdue keeps counting the lives that are overdue, for the alert that reminds an
// operator of expiry. If nobody signs, nothing else would notice before the disks fill (R33).
func (s *Server) watchOverdue() {
	var turn budget.Turn
	pay := func(work budget.Work) error { return s.pacer.Pay(s.ctx, &turn, work) }

	// A count reads every stream, so the first waits until the fleet has resumed its writes.
	for goesOn := s.rest(time.Duration(s.store.StreamCount()) * firstOverdueRestForLife); goesOn; goesOn = s.restAfterCount() {
		count, err := s.countOverdue(pay)
		if err == nil {
			s.counters.overdueLives.Store(count)
		} else if s.ctx.Err() == nil {
			s.log.Warn("cannot count the lives that are overdue", "error", err)
		}
	}
}

// restAfterCount goes by the streams that the next count would read, and not by those of the last. An empty
// server would otherwise read a whole fleet's just as they arrive. It reports false if the server has stopped.
func (s *Server) restAfterCount() bool {
	for rested := time.Duration(0); ; {
		due := time.Duration(s.store.StreamCount()) * overdueRestForLife
		due = min(max(due, shortestOverdueRest), longestOverdueRest)
		if rested >= due {
			return true
		}
		if !s.rest(due - rested) {
			return false
		}
		rested = due
	}
}

// countOverdue goes by the rule of the asking, so a life that is on hold is not overdue, nor
// is one that has only its last epoch left. One with a break in its chain is.
func (s *Server) countOverdue(pay func(budget.Work) error) (count int64, err error) {
	cluster, now := s.Cluster(), s.config.Now()
	date := now.Add(-cluster.Retention() - overdueAfter)
	q := &inquiry{server: s, cluster: cluster, date: date, now: now, charge: pay, aroundHolds: sightingsApart}
	for _, id := range s.store.KeptStreams() {
		last := uint64(s.store.Cut(id).FirstKept()) + overdueEpochs
		walk, err := q.walk(id, uint32(min(last, math.MaxUint32)))
		if err != nil {
			return 0, err
		}
		if walk.Reach().PassingOver == 0 {
			continue
		}
		isSpared, err := s.isSpared(id)
		if err != nil {
			return 0, err
		}
		if !isSpared {
			count++
		}
	}
	return count, nil
}

// isSpared reports whether the last expiry has left a life uncut for a quiet hold.
func (s *Server) isSpared(life chain.Stream) (bool, error) {
	holds := s.orders.Holds()
	if len(holds) == 0 {
		return false, nil
	}
	enrollments, err := s.holdersOf(life)
	return slices.ContainsFunc(enrollments, holds.Spare), err
}
