package catchup

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// The sweep visits the streams in turn, many at once. A visit does one page of a stream's
// pass, and the stream then goes to the back, so a long one delays the others by a page.
//
// Its invariant is this. Let b be a batch that was saved before the round began, has not
// been cut or purged, and is not on this server's disk. Then, once six peers have been heard:
//
//	(A) b's stream is unsettled.
//	(B) The server is not ready, unless it has tried that stream and failed.
//
// Four honest peers hold b (see Witnesses). Each of them puts b's epoch in doubt in every
// list of this round, and that doubt is never cleared while b is lacking. For a doubt of one
// peer is cleared only by comparing the disk with that same peer's list or outline, or by that
// same peer's answer that it holds nothing there, and it stays cleared only in epochs of which
// that peer holds no more (see unchangedEpochs). Neither a failure nor anything that another
// server says can clear it. The disk loses nothing within a round.
//
// One of the four is among the first six to be heard, so the stream enters the frontier. It
// leaves only through settle, which takes every peer that was not heard for a doubter, and so
// always finds those four. That is (A). R16 rests on it alone, and it does not depend on the
// order of visits, on their outcomes, or on any time. For the operator's margin, see margin.go.
//
// The stream enters the set of those that are owed a pass together with the frontier, and a
// server is not ready while any is owed. Being unsettled, the stream leaves that set only
// through excuseIfTried, which defines "tried and failed". That is (B).
//
// No thief and no three liars can keep a server unready for ever. Nothing is added to the
// set of owed streams. A pass has a fixed number of pages, and each page a fixed number of
// tries. And a stream needs another pass only for a peer that is new to it, so at most nine.

// A lag is what is known of a stream that some peer has a claim on.
type lag struct {
	stream chain.Stream
	claims [disperse.Servers]*Claim
	// firstDoubts is what is left of each peer's doubts in its first list of the round. It
	// only shrinks, and outlasts that peer's silence. See Visit.Refill.
	firstDoubts [disperse.Servers]Ranges

	// These follow from the claims and the attempt: see refresh.
	doubters disperse.Set // the peers that have any doubt
	wanted   Ranges       // the epochs that four peers put in doubt
	lacking  Ranges       // the same without rechecks; with any, the stream is behind
	entries  uint64

	attempt attempt
	// settledAt is the latest time for which a pass has settled the stream. See Level.
	settledAt time.Duration

	// A lag is scheduled while it is in a lane, is resting until dueAt, or is being visited.
	isScheduled bool
	dueAt       time.Duration
}

// An attempt is what has been done about a stream with one set of peers. When another peer
// puts the stream in doubt, a new attempt begins, and no earlier failure counts: the first
// to be heard may have been the liars.
type attempt struct {
	asked disperse.Set // the peers whose claims have been in a pass

	// The pass under way, if any, which belongs to the visit while one is running.
	pass *Pass

	// hasTried says that a pass has reached its end, has got stuck, or was held back.
	hasTried bool
	// hasFailures is as of the end of the last visit, since the pass may not be read while one is running.
	hasFailures bool
	// failedPasses counts those in a row that have ended with epochs that failed.
	failedPasses int
	// failed is the epochs that have failed in the last pass or in the present one.
	failed Ranges
	// finished is the last pass that has reached its end, if it has found junk.
	finished *Pass
	// endedAt is when the last pass did. The epochs that have failed are left out of any that begins before retryAt.
	endedAt, retryAt time.Duration
}

// doubts returns each peer's doubts. A nil lag has none.
func (l *lag) doubts() (doubts [disperse.Servers]Ranges) {
	if l == nil {
		return doubts
	}
	for peer, claim := range l.claims {
		if claim != nil {
			doubts[peer] = claim.Doubts
		}
	}
	return doubts
}

func (l *lag) isBehind() bool { return len(l.lacking) > 0 }

// hasNewDoubter reports whether some peer's doubts have not been in any pass.
func (l *lag) hasNewDoubter() bool { return l.doubters&^l.attempt.asked != 0 }

// tried returns the attempt, or an empty one if that was made without one of the doubters.
func (l *lag) tried() *attempt {
	if l.hasNewDoubter() {
		return new(attempt)
	}
	return &l.attempt
}

// refresh works out again what follows from a lag's claims and its attempt.
func (t *Tracker) refresh(l *lag) {
	doubts := l.doubts()
	var firmDoubts [disperse.Servers]Ranges
	var estimates [disperse.Servers]uint64
	l.doubters = 0
	for peer, claim := range l.claims {
		if claim == nil {
			continue
		}
		l.firstDoubts[peer] = l.firstDoubts[peer].Within(claim.Doubts)
		if len(claim.Doubts) > 0 {
			l.doubters = l.doubters.With(peer)
			firmDoubts[peer] = claim.firmDoubts()
			estimates[peer] = claim.Entries
		}
	}
	l.wanted = AtLeast(disperse.Needed, doubts[:]...)
	l.lacking = AtLeast(disperse.Needed, firmDoubts[:]...)
	if l.hasNewDoubter() {
		l.dueAt = 0 // it may be the holder that was missing
	}

	// An operator waits for this figure to fall to zero before touching another
	// server, so it stays up for as long as any epoch has not been tried.
	before := l.entries
	l.entries = 0
	if len(l.lacking.Without(l.tried().failed)) > 0 {
		l.entries = believedEntries(estimates)
	}
	t.progress.note(before, l.entries)
}

// needsVisit reports whether there is work on a stream. One that is unsettled and not behind
// is compared once more for each new doubter, whose list may be older than the last fetch.
func (t *Tracker) needsVisit(l *lag) bool {
	return len(l.wanted) > 0 || l.hasNewDoubter() && t.isUnsettled(l.stream)
}

// excuseIfTried lets the server be ready without an unsettled stream, once it has tried and
// failed (R24). The stream stays unsettled, and the sweep goes on visiting it.
//
// That needs every list to be in or overdue. Then either fewer than four peers put any epoch
// in doubt, so that only those that are away could help, or a pass has been tried with every
// peer that has a doubt. A stolen host can leave any number of epochs that fail, so a pass that
// is stuck counts too. It has by then been through all that the true host had saved.
func (t *Tracker) excuseIfTried(stream chain.Stream, now time.Duration) {
	l := t.lags[stream]
	hasTried := l == nil || !t.needsVisit(l) || l.tried().hasTried
	if hasTried && !t.awaitsLists(now) {
		delete(t.owed, stream)
	}
}

// excuseAllTried looks at every stream that is owed a pass. Only a list, or the end of the
// wait for one, can change the answer for a stream that no visit has ended on.
func (t *Tracker) excuseAllTried(now time.Duration) {
	if !t.hasNewLists || t.awaitsLists(now) {
		return
	}
	t.hasNewLists = false
	t.view = nil
	for stream := range t.owed {
		t.excuseIfTried(stream, now)
	}
}

// A lane is a queue of streams, of which only so many are visited at once.
type lane struct {
	ahead, queue []*lag // see enqueue
	room         int    // for more visits
	width        int    // its room when no visit is under way
}

// hasRoomForWave reports whether visits may begin. If each began when another ended, their
// parts would trickle out, and a slow server would put only a few into each question.
func (lane *lane) hasRoomForWave() bool {
	waiting := len(lane.ahead) + len(lane.queue)
	return lane.room >= min(waiting, lane.width/wavesInLane)
}

// take removes the next stream from the lane, if there is one and there is room to visit it.
func (lane *lane) take() *lag {
	from := &lane.queue
	if len(lane.ahead) > 0 {
		from = &lane.ahead
	}
	if lane.room == 0 || len(*from) == 0 {
		return nil
	}
	next := (*from)[0]
	*from = (*from)[1:]
	return next
}

// laneFor keeps the streams that have failed apart, so that stolen hosts cannot take all
// the visits. Their lane is wide too, since a fault of the peers can fail any number at once.
func (t *Tracker) laneFor(l *lag) *lane {
	if l.tried().hasTried {
		return &t.lanes[1]
	}
	return &t.lanes[0]
}

// enqueue puts a stream at the back of its lane. But one that has been visited goes ahead for
// a new doubter, whose list is often older than the fetch. The stream would otherwise count as
// behind until the whole queue had been through. That happens once for each peer.
func (t *Tracker) enqueue(l *lag) {
	l.isScheduled = true
	lane := t.laneFor(l)
	if l.attempt.asked != 0 && l.hasNewDoubter() {
		lane.ahead = append(lane.ahead, l)
	} else {
		lane.queue = append(lane.queue, l)
	}
}

func (t *Tracker) wakeRested(now time.Duration) {
	stillResting := t.resting[:0]
	for _, l := range t.resting {
		if l.dueAt <= now || l.hasNewEpochsToTry(now) {
			t.enqueue(l)
		} else {
			stillResting = append(stillResting, l)
		}
	}
	clear(t.resting[len(stillResting):])
	t.resting = stillResting
}

// hasNewEpochsToTry reports whether a stream that rests after a failed pass has more than what has failed.
// Such epochs count as behind. If they had to wait out the rest, a thief who keeps adding some would keep the server behind.
func (l *lag) hasNewEpochsToTry(now time.Duration) bool {
	a := &l.attempt
	return l.entries > 0 && a.pass == nil && a.failedPasses > 0 && now >= a.endedAt+restBeforeNewEpochs
}

// A Visit is the order to do the next page of a pass.
type Visit struct {
	Pass *Pass
	// Failures is how many tries and passes have failed before this one. The more there
	// were, the longer slow peers should be waited for.
	Failures int
	// Refill is the epochs that the peers held when the round began, as opposed to what a
	// host has written since (R27). Four peers have put them in doubt ever since their first
	// lists. One of the four is honest, so neither a thief nor three liars can add to them.
	Refill Ranges

	round uint64
	lag   *lag
	lane  *lane

	entriesBefore [disperse.Servers]uint64
}

func (t *Tracker) nextVisits(now time.Duration) []*Visit {
	var visits []*Visit
	for i := range t.lanes {
		lane := &t.lanes[i]
		if !lane.hasRoomForWave() {
			continue
		}
		for l := lane.take(); l != nil; l = lane.take() {
			t.view = nil
			if t.needsVisit(l) {
				visits = append(visits, t.beginVisit(l, lane, now))
			} else {
				l.unschedule()
			}
		}
	}
	return visits
}

// unschedule is for a stream on which there is no work just now. If that is because its
// holders have gone away, it is not to be taken for a thief's when they are back.
func (l *lag) unschedule() {
	l.isScheduled = false
	l.attempt = attempt{asked: l.attempt.asked}
}

func (t *Tracker) beginVisit(l *lag, lane *lane, now time.Duration) *Visit {
	a := &l.attempt
	if l.hasNewDoubter() {
		*a = attempt{asked: a.asked | l.doubters}
	}
	if a.pass == nil {
		a.pass = newPass(l.stream, l.claims, t.listers())
		a.pass.terms = t.terms()
		a.pass.listedAt = t.oldestListAt()
		if now < a.retryAt {
			a.pass.leaveOut(a.failed)
		}
	}
	lane.room--
	return &Visit{
		Pass:          a.pass,
		Failures:      a.failures(),
		Refill:        AtLeast(disperse.Needed, l.firstDoubts[:]...),
		round:         t.round,
		lag:           l,
		lane:          lane,
		entriesBefore: a.pass.entries,
	}
}

// endVisit takes a visit back, and decides when its stream gets the next one, if ever.
func (t *Tracker) endVisit(v *Visit, outcome Outcome, now time.Duration) {
	v.lane.room++
	l, pass := v.lag, v.Pass
	l.takeFindings(v)
	// The pass may have cleared more, and the tracker may since have heard more peers.
	t.settle(l.stream, pass.doubts, t.listersOf(pass))
	t.settle(l.stream, l.doubts(), t.listers())
	t.noteIfSettled(l, pass)
	l.dueAt = now + l.attempt.note(outcome, now)
	l.attempt.hasFailures = l.attempt.failures() > 0
	t.refresh(l)
	t.excuseIfTried(l.stream, now)

	switch {
	case !t.needsVisit(l):
		l.unschedule()
	case l.dueAt > now:
		t.resting = append(t.resting, l)
	default:
		t.enqueue(l)
	}
}

// takeFindings takes out of each peer's claim what a visit's pass has cleared for that peer.
func (l *lag) takeFindings(v *Visit) {
	pass := v.Pass
	for peer, examined := range pass.claims {
		latest := l.claims[peer]
		if examined == nil || latest == nil {
			continue
		}
		var rest *Claim
		if latest.isOfSameListAs(examined) {
			rest = &Claim{Stretches: latest.Stretches, Doubts: pass.doubts[peer], Entries: pass.entries[peer], term: latest.term}
		} else {
			unchanged := latest.unchangedSince(examined)
			cleared := unchanged.Without(pass.doubts[peer])
			gained := v.entriesBefore[peer] - min(v.entriesBefore[peer], pass.entries[peer])
			rest = latest.without(cleared, gained)
		}
		rest.Rechecks = latest.Rechecks.Without(pass.failed)
		l.claims[peer] = rest
	}
}

// failures counts what has gone wrong before the next visit. A pass in which something has
// failed asks all peers for each further page, since most of those get only one try.
func (a *attempt) failures() int {
	if a.pass == nil {
		return a.failedPasses
	}
	failures := a.pass.failedTries + a.failedPasses
	if len(a.pass.failed) > 0 {
		failures++
	}
	return failures
}

// note records how a visit has ended, and returns how long the stream should rest.
func (a *attempt) note(outcome Outcome, now time.Duration) (rest time.Duration) {
	pass := a.pass
	switch outcome {
	case OwnFault:
		return ownFaultRest
	case HeldBack:
		a.hasTried = true // or a stolen host's flood would keep a small server unready
		return ownFaultRest
	case Finished:
		a.pass = nil
		a.hasTried = true
		a.failed = pass.failed
		a.endedAt = now
		if pass.isPartial {
			return max(a.retryAt-now, 0)
		}
		a.finished = nil
		if len(pass.junk) > 0 {
			a.finished = pass
		}
		if len(pass.failed) == 0 {
			a.failedPasses = 0
			return 0
		}
		a.failedPasses++
		a.retryAt = now + restAfter(a.failedPasses)
		return a.retryAt - now
	}

	a.hasTried = a.hasTried || pass.isStuck()
	a.failed = a.failed.With(pass.failed...)
	if pass.isStuck() || pass.failedTries > 0 {
		return firstRest
	}
	return 0
}

// restAfter returns the rest after so many failed passes in a row.
func restAfter(failedPasses int) time.Duration {
	const mostDoublings = 16
	doublings := min(failedPasses, mostDoublings)
	return min(firstRest<<doublings, longestRest)
}
