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
	silent      contact = iota // it has not answered yet, or has stopped answering
	overflowing                // its list had more doubts than may be kept of one peer
	heard                      // all of its latest list has been compared
)

// A falseAlarm is the epochs of a stream in which an exam has found nothing lacking.
//
// Stretches show that two servers differ, but not which of them has more. So a server
// that holds more of a stolen host's fragments than its peers finds the same epochs in
// doubt in every list. It looks at them again only now and then, and does not call
// itself behind meanwhile. This never settles a stream of the frontier.
type falseAlarm struct {
	epochs    Ranges
	recheckAt time.Duration
}

// A hole is a stream that four peers put in doubt.
type hole struct {
	stream  chain.Stream
	exam    *Exam // nil between exams; it belongs to the turn while one is running
	running bool
	dueAt   time.Duration

	// asked is the peers whose claims have been in any of its exams.
	asked disperse.Set
	// isRecheck says that it has only the epochs of a false alarm.
	isRecheck bool
	// hasFetched says that some turn has stored something.
	hasFetched bool

	// These count the turns since the last that fetched something and failed at nothing.
	failedTurns, fruitlessTurns int
	failedExams                 int

	// These describe the epochs that the last exam, or the present one, has failed at.
	failedEpochs uint64
	failedForNow bool
}

// isSetAside reports whether the turns at a hole have stopped leading anywhere.
//
// A stolen host can leave batches on four servers that can never be rebuilt, or so
// many fragments that comparing them takes hours. Such streams share a few turns.
func (h *hole) isSetAside() bool {
	return h.failedTurns >= maxFailedTurns || h.fruitlessTurns >= maxFruitlessTurns
}

// hasBeenTried reports whether the server has tried and failed to fill a hole (R24).
//
// While fetching succeeds the server really is behind, and the host has paid for that
// from its allowance. But a thief could add a little that succeeds before each exam,
// to keep its stream from being set aside, so exams that fail are counted too.
func (h *hole) hasBeenTried() bool {
	return h.isSetAside() || h.failedExams >= maxFailedTurns
}

// startAfresh forgets a hole's failures, because a peer claims it that has not been asked
// yet. That happens once for each peer, so liars cannot use it to keep a hole fresh.
func (h *hole) startAfresh(now time.Duration) {
	h.failedTurns, h.fruitlessTurns, h.failedExams = 0, 0, 0
	h.dueAt = now
}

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

// An Event is something that a Tracker has to be told of.
type Event interface{ isEvent() }

// Paused says that the process has not run for a while, and so has missed writes.
type Paused struct{}

// FilesLost says that the server no longer holds something that it held.
type FilesLost struct{}

// ListRead gives all that a peer's latest list has left in doubt. The peer must have
// been asked for that list in the given round.
type ListRead struct {
	Round      uint64
	Peer       int
	Claims     map[chain.Stream]*Claim
	Overflowed bool // the list was not read to its end
}

// PeerFailed says that a peer has stopped answering, or answers nonsense.
type PeerFailed struct {
	Round uint64
	Peer  int
}

// TurnEnded hands a turn back.
type TurnEnded struct {
	Turn     *Turn
	Fetched  bool // something new was stored
	Failed   bool // an epoch of the page has failed
	OwnFault bool // this server could not read or store, so the page has to be done again
	HeldBack bool // the disk is nearly full, and this stream may not have more of it
	Over     bool // the exam has no more pages
}

// Tick says only that time has passed.
type Tick struct{}

func (Paused) isEvent()     {}
func (FilesLost) isEvent()  {}
func (ListRead) isEvent()   {}
func (PeerFailed) isEvent() {}
func (TurnEnded) isEvent()  {}
func (Tick) isEvent()       {}

// A Turn is the order to do the next page of an exam.
type Turn struct {
	Exam *Exam
	// Failures is how many turns in a row have failed before this one. The more there
	// were, the longer slow peers should be waited for.
	Failures int

	round    uint64
	hole     *hole
	setAside bool
}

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

// isFalseAlarm reports whether an exam has already found nothing lacking in any of the
// epochs of a stream that four peers put in doubt.
func (t *Tracker) isFalseAlarm(stream chain.Stream) bool {
	alarm, hasBeenOne := t.falseAlarms[stream]
	if !hasBeenOne {
		return false
	}
	doubted := AtLeast(disperse.Needed, t.doubtsOf(stream)...)
	return len(doubted.Without(alarm.epochs)) == 0
}

func (t *Tracker) addHole(stream chain.Stream) {
	h := &hole{stream: stream, isRecheck: t.isFalseAlarm(stream)}
	t.holes[stream] = h
	t.queue = append(t.queue, h)
}

// dropHole forgets a hole, unless a turn is at it. The queues pass over it later.
func (t *Tracker) dropHole(stream chain.Stream) {
	if !t.holes[stream].running {
		delete(t.holes, stream)
	}
}

func (t *Tracker) enqueue(h *hole) {
	if h.isSetAside() {
		t.setAsideQueue = append(t.setAsideQueue, h)
	} else {
		t.queue = append(t.queue, h)
	}
}

func (t *Tracker) wakeRested(now time.Duration) {
	var stillResting []*hole
	for _, h := range t.resting {
		if h.dueAt <= now {
			t.enqueue(h)
		} else {
			stillResting = append(stillResting, h)
		}
	}
	t.resting = stillResting
}

// nextTurns hands out turns in the order of the queues. A stream goes to the back
// after each page, so a long one delays the others by no more than a page.
func (t *Tracker) nextTurns() []*Turn {
	var turns []*Turn
	for t.running < Turns {
		var h *hole
		switch {
		case len(t.setAsideQueue) > 0 && t.runningSetAside < setAsideTurns:
			h, t.setAsideQueue = t.setAsideQueue[0], t.setAsideQueue[1:]
		case len(t.queue) > 0:
			h, t.queue = t.queue[0], t.queue[1:]
		default:
			return turns
		}
		if t.holes[h.stream] == h {
			turns = append(turns, t.beginTurn(h))
		}
	}
	return turns
}

func (t *Tracker) beginTurn(h *hole) *Turn {
	if h.exam == nil {
		h.exam = newExam(h.stream, t.claimsOf(h.stream))
	}
	t.joinLateClaims(h)
	h.running = true
	t.running++
	if h.isSetAside() {
		t.runningSetAside++
	}
	return &Turn{Exam: h.exam, Failures: h.failedTurns + h.failedExams, round: t.round, hole: h, setAside: h.isSetAside()}
}

// joinLateClaims gives a hole's exam the claims of the peers that it does not know of yet.
// It reports whether there were any, and whether one of those peers had never been asked.
func (t *Tracker) joinLateClaims(h *hole) (joined, hasNewPeer bool) {
	for peer, claim := range t.claimsOf(h.stream) {
		if claim != nil && h.exam.claims[peer] == nil {
			h.exam.join(peer, claim)
			joined = true
			hasNewPeer = hasNewPeer || !h.asked.Has(peer)
		}
		if h.exam.claims[peer] != nil {
			h.asked = h.asked.With(peer)
		}
	}
	return joined, hasNewPeer
}

func (t *Tracker) endTurn(end TurnEnded, now time.Duration) {
	h, exam := end.Turn.hole, end.Turn.Exam
	h.running = false
	t.running--
	if end.Turn.setAside {
		t.runningSetAside--
	}

	if end.HeldBack {
		t.tried[h.stream] = true // or a stolen host's flood would keep a small server unready
	}
	if end.OwnFault {
		t.rest(h, now+ownFaultRest)
		return
	}
	if end.Fetched || end.Failed {
		h.isRecheck = false
		delete(t.falseAlarms, h.stream)
	}
	h.hasFetched = h.hasFetched || end.Fetched
	switch {
	case end.Failed:
		h.failedTurns++
	case end.Fetched:
		h.failedTurns, h.fruitlessTurns = 0, 0
	default:
		h.fruitlessTurns++
	}
	// No failure counts until every peer that claims the stream has been asked.
	joined, hasNewPeer := t.joinLateClaims(h)
	if hasNewPeer {
		h.startAfresh(now)
	}
	isOver := end.Over && !joined
	if isOver && len(exam.failed) > 0 {
		h.failedExams++
	}
	if h.hasBeenTried() && !t.awaitsLists(now) {
		t.tried[h.stream] = true
	}

	if !isOver {
		h.failedEpochs = max(h.failedEpochs, exam.failed.Count())
		h.failedForNow = h.failedForNow || exam.failedForNow
		if h.isSetAside() || h.failedTurns > 0 {
			t.rest(h, now+firstRest)
		} else {
			t.enqueue(h)
		}
		return
	}

	h.exam = nil
	h.failedEpochs, h.failedForNow = exam.failed.Count(), exam.failedForNow
	t.takeFindings(exam)
	if h.failedEpochs > 0 && t.fourDoubt(h.stream) {
		t.rest(h, now+restAfter(h.failedTurns))
		return
	}
	delete(t.holes, h.stream)
	askedPeers := len(exam.examined) > 0
	if askedPeers && !h.hasFetched && h.failedExams == 0 {
		epochs := t.falseAlarms[h.stream].epochs.With(exam.doubtedAtFirst()...)
		if len(epochs) > maxFalseAlarmRanges {
			epochs = exam.doubtedAtFirst()
		}
		t.falseAlarms[h.stream] = falseAlarm{epochs: epochs, recheckAt: now + longestRest}
	}

	// Lists that were read during the exam can show a new hole.
	if t.fourDoubt(h.stream) && !t.isFalseAlarm(h.stream) {
		t.addHole(h.stream)
	}
	_, inFrontier := t.frontier[h.stream]
	if inFrontier && !t.awaitsLists(now) {
		t.tried[h.stream] = true // only the peers that are away can have what is left
	}
}

// awaitsLists reports whether more peers may be about to be heard. The holders of a
// saved batch may be just those that answer last, so they are given some time.
func (t *Tracker) awaitsLists(now time.Duration) bool {
	if !t.hasWitnesses() {
		return true
	}
	return t.unheard() > 0 && now-t.heardAt < lateLists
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

func (t *Tracker) rest(h *hole, until time.Duration) {
	h.dueAt = until
	t.resting = append(t.resting, h)
}

func restAfter(failedTurns int) time.Duration {
	const mostDoublings = 16
	doublings := min(max(failedTurns-1, 0), mostDoublings)
	return min(firstRest<<doublings, longestRest)
}

// takeFindings replaces the claims that an exam began with by what it has left of them.
func (t *Tracker) takeFindings(exam *Exam) {
	for peer, examined := range exam.claims {
		claims := t.peers[peer].claims
		if examined == nil || claims[exam.Stream] != examined {
			continue // the peer has listed again since
		}
		if len(exam.doubts[peer]) == 0 {
			delete(claims, exam.Stream)
		} else {
			claims[exam.Stream] = &Claim{Stretches: examined.Stretches, Doubts: exam.doubts[peer], Entries: examined.Entries}
		}
	}

	// A stream that is being written to may never be without some newer doubt. But the
	// exam has a claim of every peer that has one, read in this round, and those suffice.
	h, inFrontier := t.frontier[exam.Stream]
	if inFrontier && t.hasWitnesses() && isSettled(exam.doubts[:], t.unheard(), h) {
		delete(t.frontier, exam.Stream)
	}
}
