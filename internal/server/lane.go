package server

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file is R26 behind a relay: nothing that one stream does may hold up the others on
// its connection.
//
// The connection's goroutine takes only those shares that wait for nothing. Every other
// request is set aside in its stream's lane, whose own goroutine may wait: for the disk, for
// a commit, for room in one, or for the stream's debts to be paid. Whatever the stream brings
// meanwhile lines up behind. When its lane is full, that is refused unread.

// A lane is one stream's part of a connection.
//
// At most one goroutine works on a lane: its own while it is busy, and otherwise the
// connection's. Only the connection's goroutine makes it busy. So the stream's requests are
// taken in order, and its bindings need no lock.
type lane struct {
	tab *budget.Tab
	// nextWordAt is the uptime from which a refusal may have a signed word again. It belongs
	// to whoever is working on the lane.
	nextWordAt time.Duration

	busy atomic.Bool // changes only while mu is held

	mu      sync.Mutex
	waiting []*request
	bytes   int // of the requests that are waiting or being worked on
}

var errLaneFull = &wire.Error{Code: wire.CodeLater, Text: "too much of this host is waiting here"}

// laneOf returns the lane of a stream that a checkpoint claims to be of. A carrier that makes
// up names has to pay for their lanes.
func (in *intake) laneOf(stream chain.Stream) (*lane, error) {
	if l := in.lanes[stream]; l != nil {
		return l, nil
	}
	if err := in.from.meter.Hold(price.LaneMemory); err != nil {
		return nil, err
	}
	l := &lane{tab: in.from.account.NewTab()}
	in.lanes[stream] = l
	return l, nil
}

// hasOneStream reports whether a stream that waits would hold up no other.
func (in *intake) hasOneStream() bool { return in.from.isHost() && len(in.lanes) == 1 }

// setAside hands a request to a goroutine that may wait, and reports whether there was room.
// The request has been paid for.
//
// Where the connection has only one stream, that goroutine is the connection's own. A flood
// then waits in its socket, and takes no memory here.
func (in *intake) setAside(r *request) bool {
	if in.hasOneStream() {
		isFirstCopy := in.takePatiently(r)
		in.broughtFirstCopy = in.broughtFirstCopy || isFirstCopy
		return true
	}
	l := r.binding.lane
	isDeepInDebt := l.tab.Debt(in.burst.Uptime) > maxLaneDebt
	if isDeepInDebt && l.busy.Load() {
		return false
	}
	if !in.makeRoomInLane(l, r.size()) {
		return false
	}
	wasBusy := l.push(r.clone())
	if !wasBusy {
		in.running.Go(func() { in.workOn(l) })
	}
	return true
}

// makeRoomInLane has the connection charged for so many more bytes in a lane, if it may have them.
// Each lane may have a few. Those that want more share a larger room, so a flood cannot take
// what a quiet host needs for its next checkpoint.
func (in *intake) makeRoomInLane(l *lane, bytes int) bool {
	l.mu.Lock()
	inLane := l.bytes + bytes
	l.mu.Unlock()
	inAllLanes := in.bytesInLanes.Load() + int64(bytes)

	isSmall := inLane <= smallLane
	fitsAsLarge := inLane <= largeLane && inAllLanes <= allLargeLanes
	if !isSmall && !fitsAsLarge {
		return false
	}
	if err := in.from.meter.Hold(bytes); err != nil {
		return false
	}
	in.bytesInLanes.Add(int64(bytes))
	return true
}

// workOn takes a lane's requests in order, until it has none.
func (in *intake) workOn(l *lane) {
	for r := l.next(); r != nil; r = l.next() {
		in.takePatiently(r)
		bytes := r.size()
		l.release(bytes)
		in.bytesInLanes.Add(-int64(bytes))
		in.from.meter.Release(bytes)
	}
}

func (l *lane) push(r *request) (wasBusy bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, r)
	l.bytes += r.size()
	return l.busy.Swap(true)
}

// next returns the oldest request. If there is none, it hands the lane back to the connection.
func (l *lane) next() *request {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 {
		l.waiting = nil
		l.busy.Store(false)
		return nil
	}
	r := l.waiting[0]
	l.waiting[0] = nil
	l.waiting = l.waiting[1:]
	return r
}

func (l *lane) release(bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bytes -= bytes
}

// size returns the memory that a request takes while it is set aside.
func (r *request) size() int {
	if r.kind == wire.KindOfferCheckpoint {
		return price.RequestMemory + chain.MaxCheckpoint
	}
	return price.RequestMemory + len(r.offered.Share.Data)
}

// clone returns a copy of r that outlasts the frame which r came in.
func (r *request) clone() *request {
	c := *r
	c.offered.Path = slices.Clone(r.offered.Path)
	c.offered.Share.Data = slices.Clone(r.offered.Share.Data)
	return &c
}
