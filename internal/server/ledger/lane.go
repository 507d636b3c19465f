package ledger

import (
	"sync"
	"sync/atomic"
)

// A lane has all that the offers of some connections change outside their streams. Connections are read side
// by side, and a word of memory that two cores write in turn costs each of them as much as a hash does.
type lane struct {
	mu  sync.Mutex
	box *box // that is being filled, or nil
	pending

	_ [128]byte // keeps the next lane out of this one's cache lines
}

// pending is what waits in a lane for the next sync of votes.
type pending struct {
	proposals []Proposal
	newVotes  []byte // of those, as the file keeps them
}

// A total is a sum that each lane adds to by itself, and passes on in steps.
type total struct {
	step     int64
	passedOn atomic.Int64
	ofLane   [lanes]struct {
		_    [120]byte
		rest atomic.Int64
	}
}

func (t *total) add(lane int, amount int64) {
	rest := &t.ofLane[lane].rest
	sum := rest.Add(amount)
	if sum > t.step || sum < -t.step {
		t.passedOn.Add(rest.Swap(0))
	}
}

// roughly is off by at most one step for each lane.
func (t *total) roughly() int64 { return t.passedOn.Load() }

// exactly is right while nothing is being added.
func (t *total) exactly() int64 {
	sum := t.passedOn.Load()
	for lane := range t.ofLane {
		sum += t.ofLane[lane].rest.Load()
	}
	return max(0, sum)
}
