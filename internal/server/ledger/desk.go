package ledger

import (
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

// This file makes the ledger's shared parts cost one lock for a parcel, and not several for each item.
//
// Whatever a visit to a stream changes outside that stream is put on a desk, which belongs to one goroutine, and
// takes effect when the desk is handed in. That is as the stream is unlocked, unless the visitor has brought a
// desk for a series of visits. A desk has nothing by which an offer is judged: that is all in the stream.

// A desk has the results of some visits, and the memory that they need.
type desk struct {
	proposals []Proposal
	newVotes  []byte // of those, as the file keeps them
	isUrgent  bool   // one of those
	syncing   []syncingBallot
	loans     []loan // each for the commit of one of those

	// These are to be added to the ledger's totals.
	waitingBytes, openBallots int64

	box   *box // that is being filled, or nil
	spare []*ballot
}

// idleDesks are those that nobody has.
type idleDesks struct {
	mu    sync.Mutex
	desks []*desk
	spare []*ballot
}

// totals are those of all streams, apart from what is still on desks.
type totals struct{ waitingBytes, openBallots atomic.Int64 }

// takeDesk returns one with spare ballots for a parcel, if there are so many.
func (l *Ledger) takeDesk() *desk {
	idle := &l.idle
	idle.mu.Lock()
	defer idle.mu.Unlock()
	if len(idle.desks) == 0 {
		idle.desks = append(idle.desks, new(desk))
	}
	d := idle.desks[len(idle.desks)-1]
	idle.desks = idle.desks[:len(idle.desks)-1]
	moveLast(&idle.spare, &d.spare, parcel.MaxItems-len(d.spare))
	return d
}

// moveLast moves at most so many ballots from the end of one list to that of another.
func moveLast(from, to *[]*ballot, most int) {
	left := len(*from) - min(max(most, 0), len(*from))
	*to = append(*to, (*from)[left:]...)
	clear((*from)[left:])
	*from = (*from)[:left]
}

// handIn passes on all that is on a desk, which the caller must not use again.
func (l *Ledger) handIn(d *desk) {
	l.totals.waitingBytes.Add(d.waitingBytes)
	l.totals.openBallots.Add(d.openBallots)
	l.unsyncedBytes.add(memoryOf(d.proposals))
	l.proposals.add(d.proposals, d.newVotes, d.isUrgent, l.uptime)
	l.syncing.add(d.syncing, d.loans)
	clear(d.proposals)
	clear(d.syncing)
	clear(d.loans)
	*d = desk{proposals: d.proposals[:0], newVotes: d.newVotes[:0], syncing: d.syncing[:0], loans: d.loans[:0], box: d.box, spare: d.spare}

	idle := &l.idle
	idle.mu.Lock()
	defer idle.mu.Unlock()
	moveLast(&d.spare, &idle.spare, len(d.spare)-parcel.MaxItems)
	if len(idle.desks) < maxIdleDesks {
		idle.desks = append(idle.desks, d)
	} else {
		d.box.release()
	}
}

// dropSpareBallots leaves them to the collector, and with them the connections that they still point to.
func (idle *idleDesks) dropSpareBallots() {
	idle.mu.Lock()
	defer idle.mu.Unlock()
	clear(idle.spare)
	idle.spare = idle.spare[:0]
	for _, d := range idle.desks {
		d.spare = nil
	}
}

// spareBallot returns memory whose use has not begun.
func (d *desk) spareBallot() *ballot {
	last := len(d.spare) - 1
	if last < 0 {
		return new(ballot)
	}
	b := d.spare[last]
	d.spare[last] = nil
	d.spare = d.spare[:last]
	if last%warmedAtOnce == warmedAtOnce-1 {
		for _, next := range d.spare[max(0, last-warmedAtOnce):] {
			prefetch.Value(next)
		}
	}
	return b
}

// tryLockWith is for a visitor who has brought a desk, and goes on to leave.
func (s *StreamState) tryLockWith(d *desk) bool {
	if !s.mu.TryLock() {
		return false
	}
	s.visitors = d
	return true
}

func (s *StreamState) leave() {
	s.visitors = nil
	s.mu.Unlock()
}

// desk returns that of the visitor who holds the lock.
func (s *StreamState) desk() *desk {
	if s.visitors == nil {
		s.visitors = s.ledger.takeDesk()
	}
	return s.visitors
}

// unlock ends a visit that has brought no desk.
func (s *StreamState) unlock() {
	if s.visitors != nil {
		s.ledger.handIn(s.visitors)
	}
	s.leave()
}
