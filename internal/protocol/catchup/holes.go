package catchup

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A falseAlarm is, for each peer, the epochs of a stream in which an exam has found that
// the peer has nothing that this server lacks. It says nothing of any other peer: liars
// can raise one by listing an epoch, and then denying that they have it.
//
// Stretches show that two servers differ, but not which of them has more. So a server
// that holds more of a stolen host's fragments than its peers finds the same epochs in
// doubt in every list. It looks at them again only now and then, and does not call
// itself behind meanwhile. None of this applies to a stream of the frontier.
type falseAlarm struct {
	cleared   [disperse.Servers]Ranges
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

// isFalseAlarm reports whether fewer than four peers put any epoch of a stream in doubt,
// if the doubts that an exam has already cleared are left out.
func (t *Tracker) isFalseAlarm(stream chain.Stream) bool {
	alarm, hasBeenOne := t.falseAlarms[stream]
	_, inFrontier := t.frontier[stream]
	if !hasBeenOne || inFrontier {
		return false
	}
	var uncleared []Ranges
	for peer, claim := range t.claimsOf(stream) {
		if claim != nil {
			uncleared = append(uncleared, claim.Doubts.Without(alarm.cleared[peer]))
		}
	}
	return len(AtLeast(disperse.Needed, uncleared...)) == 0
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

// endTurn takes a turn back, and decides when its hole gets the next one, if ever.
func (t *Tracker) endTurn(end TurnEnded, now time.Duration) {
	h := end.Turn.hole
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
		delete(t.falseAlarms, h.stream)
	}
	h.count(end)

	// No failure counts until every peer that claims the stream has been asked.
	joined, hasNewPeer := t.joinLateClaims(h)
	if hasNewPeer {
		h.startAfresh(now)
	}
	isOver := end.Over && !joined
	if isOver && len(h.exam.failed) > 0 {
		h.failedExams++
	}
	if h.hasBeenTried() && !t.awaitsLists(now) {
		t.tried[h.stream] = true
	}

	if isOver {
		t.endExam(h, now)
		return
	}
	h.failedEpochs = max(h.failedEpochs, h.exam.failed.Count())
	h.failedForNow = h.failedForNow || h.exam.failedForNow
	if h.isSetAside() || h.failedTurns > 0 {
		t.rest(h, now+firstRest)
	} else {
		t.enqueue(h)
	}
}

// count notes what one turn has come to.
func (h *hole) count(end TurnEnded) {
	h.hasFetched = h.hasFetched || end.Fetched
	switch {
	case end.Failed:
		h.failedTurns++
		h.isRecheck = false
	case end.Fetched:
		h.failedTurns, h.fruitlessTurns = 0, 0
		h.isRecheck = false
	default:
		h.fruitlessTurns++
	}
}

// endExam closes a hole whose exam has been through all of it, unless some epochs failed.
func (t *Tracker) endExam(h *hole, now time.Duration) {
	exam := h.exam
	h.exam = nil
	h.failedEpochs = exam.failed.Count()
	h.failedForNow = exam.failedForNow
	t.takeFindings(exam)
	if h.failedEpochs > 0 && t.fourDoubt(h.stream) {
		t.rest(h, now+restAfter(h.failedTurns))
		return
	}
	delete(t.holes, h.stream)

	askedPeers := len(exam.examined) > 0
	if askedPeers && !h.hasFetched && h.failedExams == 0 {
		t.noteFalseAlarm(exam, now)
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

func (t *Tracker) noteFalseAlarm(exam *Exam, now time.Duration) {
	alarm := t.falseAlarms[exam.Stream]
	for peer, claim := range exam.claims {
		if claim == nil {
			continue
		}
		if len(alarm.cleared[peer]) > maxFalseAlarmRanges {
			alarm.cleared[peer] = nil
		}
		alarm.cleared[peer] = alarm.cleared[peer].With(claim.Doubts...).Without(exam.doubts[peer])
	}
	alarm.recheckAt = now + longestRest
	t.falseAlarms[exam.Stream] = alarm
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
