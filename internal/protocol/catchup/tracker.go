package catchup

import (
	"maps"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A Tracker is all that a server knows of how it compares with its peers. Its one
// owner feeds it events, runs the turns that it hands out, and publishes its views.
// Times are those of a clock that never jumps, and are only subtracted from each other.
//
// Its knowledge belongs to a round. A new round begins at every moment at which the
// server may have missed writes or lost data: a start, a pause, a loss of files, or
// a loss of touch with its peers. Nothing that was heard before then counts in it.
type Tracker struct {
	round uint64

	// started is set once six peers have answered since the process began.
	started bool
	// mayHaveForgotten is set from a start or a loss of files until the frontier is known.
	mayHaveForgotten bool

	peers    [disperse.Servers]peerState
	self     int
	heardAt  time.Duration // when the sixth peer was heard in this round
	frontier map[chain.Stream]head

	holes map[chain.Stream]*hole
	// tried has the streams that the server has tried and failed to fill in this round.
	// They stay in it, or a thief could make the server unready again and again.
	tried       map[chain.Stream]bool
	falseAlarms map[chain.Stream]falseAlarm
	// The holes that are due for a turn, in the order in which they get it.
	queue, setAsideQueue []*hole
	resting              []*hole
	running              int
	runningSetAside      int
}

// A peerState is what one peer has said in this round.
type peerState struct {
	contact contact
	claims  map[chain.Stream]*Claim
}

type contact uint8

const (
	awaited     contact = iota // its first list is on the way
	silent                     // it does not answer
	overflowing                // its list had more doubts than may be kept of one peer
	heard                      // all of its latest list has been compared
)

// NewTracker returns the tracker of server number self, which has just started.
func NewTracker(self int) *Tracker {
	t := &Tracker{self: self, mayHaveForgotten: true, frontier: map[chain.Stream]head{}}
	t.beginRound()
	return t
}

// Round returns the number of the present round. Once it has changed, all that is
// under way for an earlier one can be given up, and every peer has to be asked anew.
func (t *Tracker) Round() uint64 { return t.round }

// Holes returns how many streams are being worked on.
func (t *Tracker) Holes() int { return len(t.holes) }

// Step takes in an event, and returns the turns that are to be begun.
func (t *Tracker) Step(event Event, now time.Duration) []*Turn {
	switch e := event.(type) {
	case Paused:
		t.beginRound()
	case FilesLost:
		t.mayHaveForgotten = true
		t.beginRound()
	case ListRead:
		if e.Round == t.round {
			t.takeList(e, now)
		}
	case PeerFailed:
		if e.Round == t.round {
			t.setPeer(e.Peer, peerState{contact: silent}, now)
		}
	case TurnEnded:
		if e.Turn.round == t.round {
			t.endTurn(e, now)
		}
	case Tick:
		t.wakeRested(now)
		t.stopAwaitingHolders(now)
	}
	return t.nextTurns()
}

// beginRound forgets everything but the frontier, which only a comparison may lower.
func (t *Tracker) beginRound() {
	t.round++
	t.peers = [disperse.Servers]peerState{}
	t.holes = map[chain.Stream]*hole{}
	t.tried = map[chain.Stream]bool{}
	t.falseAlarms = map[chain.Stream]falseAlarm{}
	t.queue, t.setAsideQueue, t.resting = nil, nil, nil
	t.running, t.runningSetAside = 0, 0
}

// count returns how many peers are in some state of contact.
func (t *Tracker) count(c contact) int {
	n := 0
	for peer := range t.peers {
		if peer != t.self && t.peers[peer].contact == c {
			n++
		}
	}
	return n
}

// unheard returns how many peers may hold things that their claims do not show.
func (t *Tracker) unheard() int { return disperse.Servers - 1 - t.count(heard) }

func (t *Tracker) hasWitnesses() bool { return t.count(heard) >= Witnesses }

func (t *Tracker) takeList(list ListRead, now time.Duration) {
	state := peerState{contact: heard, claims: list.Claims}
	if list.Overflowed {
		state.contact = overflowing
	}
	t.setPeer(list.Peer, state, now)
}

// setPeer replaces what is known of one peer, and draws the consequences.
func (t *Tracker) setPeer(peer int, state peerState, now time.Duration) {
	hadWitnesses := t.hasWitnesses()
	earlier := t.peers[peer].claims
	t.peers[peer] = state

	if hadWitnesses && !t.hasWitnesses() {
		// It may be this server that is cut off, from the emitters too.
		t.beginRound()
		return
	}
	if t.count(heard)+t.count(overflowing) >= Witnesses {
		t.started = true
	}
	if !hadWitnesses && t.hasWitnesses() {
		t.heardAt = now
		t.raiseFrontier()
		t.mayHaveForgotten = false
	}

	for stream := range earlier {
		if t.holes[stream] != nil && !t.fourDoubt(stream) {
			t.dropHole(stream)
		}
	}
	var found []chain.Stream
	for stream := range state.claims {
		h := t.holes[stream]
		if h == nil && t.fourDoubt(stream) {
			found = append(found, stream)
		}
		if h != nil && !h.running && !h.asked.Has(peer) {
			h.startAfresh(now)
		}
	}
	slices.SortFunc(found, chain.Stream.Compare)
	for _, stream := range found {
		if !t.isFalseAlarm(stream) || now >= t.falseAlarms[stream].recheckAt {
			t.addHole(stream)
		}
	}

	if t.hasWitnesses() {
		unheard := t.unheard()
		maps.DeleteFunc(t.frontier, func(stream chain.Stream, h head) bool {
			return isSettled(t.doubtsOf(stream), unheard, h)
		})
	}
}

func (t *Tracker) claimsOf(stream chain.Stream) [disperse.Servers]*Claim {
	var claims [disperse.Servers]*Claim
	for peer := range t.peers {
		claims[peer] = t.peers[peer].claims[stream]
	}
	return claims
}

// doubtsOf returns the doubts of each peer that has any about a stream.
func (t *Tracker) doubtsOf(stream chain.Stream) []Ranges {
	var doubts []Ranges
	for _, claim := range t.claimsOf(stream) {
		if claim != nil {
			doubts = append(doubts, claim.Doubts)
		}
	}
	return doubts
}

// fourDoubt reports whether four peers put one and the same epoch of a stream in doubt.
func (t *Tracker) fourDoubt(stream chain.Stream) bool {
	doubts := t.doubtsOf(stream)
	return len(doubts) >= disperse.Needed && len(AtLeast(disperse.Needed, doubts...)) > 0
}

// awaitsLists reports whether more peers may be about to be heard. The holders of a
// saved batch may be just those that answer last, so they are given some time.
func (t *Tracker) awaitsLists(now time.Duration) bool {
	if !t.hasWitnesses() {
		return true
	}
	waited := now - t.heardAt
	if t.count(awaited) > 0 {
		return waited < slowLists
	}
	return t.unheard() > 0 && waited < lateLists
}

// stopAwaitingHolders counts a stream of the frontier as tried if fewer than four peers
// put it in doubt, or if all that do have failed. Only another peer can change that.
func (t *Tracker) stopAwaitingHolders(now time.Duration) {
	if t.awaitsLists(now) {
		return
	}
	for stream := range t.frontier {
		h := t.holes[stream]
		if h == nil || !h.running && h.hasBeenTried() {
			t.tried[stream] = true
		}
	}
}
