package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A bidQueue holds the bids that wait for a peer check, and serves the streams in turn (R26).
//
// An offer costs a stolen host next to nothing, and its peer check costs each peer up to
// three reads. With one line for all, a few thieves could keep every honest host from getting
// a receipt. So each stream has a line of its own, and only a few of its bids are being checked at a time.
// Once four peers have objected, the stream moves to a slow lane, where it delays only
// other forked streams. An honest emitter stops at its first rival (R7).
type bidQueue struct {
	mu      sync.Mutex
	lines   map[chain.Stream]*line // of the streams with bids that wait or are being checked
	waiting int
	// isForked has one entry for each stream in whose last turn a bid was refuted.
	isForked map[chain.Stream]bool

	ordinary, forked lane
}

// A line is the bids of one stream.
type line struct {
	bids []pendingBid
}

// turnLength returns how many bids the line's next turn may have. It ends with the first checkpoint.
// That costs the peers most, and once it is cleared the batches behind it will most likely need no check.
func (l *line) turnLength() int {
	length := min(len(l.bids), bidsAtATurn)
	for i := range length {
		if l.bids[i].bid.Position.Index == 0 {
			return i + 1
		}
	}
	return length
}

// A lane is the lines that wait for their turn. A line that is having it is in no lane.
type lane struct {
	lines []*line
	wake  chan struct{}

	maxBids int           // that are opened at once
	rest    time.Duration // after each opening
}

func newBidQueue() *bidQueue {
	return &bidQueue{
		lines:    map[chain.Stream]*line{},
		isForked: map[chain.Stream]bool{},
		ordinary: lane{wake: make(chan struct{}, 1), maxBids: wire.MaxBids, rest: ordinaryRest},
		forked:   lane{wake: make(chan struct{}, 1), maxBids: maxForkedBids, rest: forkedRest},
	}
}

// add reports false if the stream has too many bids waiting.
func (q *bidQueue) add(pending pendingBid) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	stream := pending.bid.Stream
	l := q.lines[stream]
	if l == nil {
		l = new(line)
		q.lines[stream] = l
		q.laneOf(stream).push(l)
	}
	limit := maxStreamBids
	if q.waiting >= maxPendingBids || q.isForked[stream] {
		limit = spareBids
	}
	if len(l.bids) >= limit {
		return false
	}
	l.bids = append(l.bids, pending)
	q.waiting++
	return true
}

func (q *bidQueue) laneOf(stream chain.Stream) *lane {
	if q.isForked[stream] {
		return &q.forked
	}
	return &q.ordinary
}

func (l *lane) push(waiting *line) {
	l.lines = append(l.lines, waiting)
	l.signal()
}

func (l *lane) signal() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// take waits for bids in a lane, and returns as many as one question may have, with
// those of each stream side by side. It returns nil once ctx has ended.
func (q *bidQueue) take(ctx context.Context, from *lane) []pendingBid {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-from.wake:
		}
		taken := q.takeWaiting(from)
		if len(taken) > 0 {
			return taken
		}
	}
}

func (q *bidQueue) takeWaiting(from *lane) []pendingBid {
	q.mu.Lock()
	defer q.mu.Unlock()
	var taken []pendingBid
	for len(from.lines) > 0 && len(taken) < from.maxBids {
		l := from.lines[0]
		from.lines = from.lines[1:]
		count := min(l.turnLength(), from.maxBids-len(taken))
		taken = append(taken, l.bids[:count]...)
		l.bids = l.bids[count:]
	}
	q.waiting -= len(taken)
	if len(from.lines) > 0 {
		from.signal()
	}
	return taken
}

// finish ends the turn of the streams whose bids have been decided.
func (q *bidQueue) finish(decided []pendingBid) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, bids := range byStream(decided) {
		stream := bids[0].bid.Stream
		// A peer also objects if it cannot read its disk, so an honest host must be able to leave the slow lane.
		if slices.ContainsFunc(bids, func(p pendingBid) bool { return p.refuted }) {
			q.isForked[stream] = true
		} else {
			delete(q.isForked, stream)
		}
		l := q.lines[stream]
		if len(l.bids) == 0 {
			delete(q.lines, stream)
		} else {
			q.laneOf(stream).push(l)
		}
	}
}
