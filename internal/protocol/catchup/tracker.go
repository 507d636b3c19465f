package catchup

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A Tracker is all that a server knows of how it compares with its peers. Its one
// owner feeds it events, runs the visits that it hands out, and publishes its views.
// Times are those of a clock that never jumps, and are only subtracted from each other.
//
// Its knowledge belongs to a round. A new round begins at every moment at which the
// server may have missed writes or lost data: a start, a pause, a loss of files, or
// a loss of touch with its peers. Nothing that was heard before then counts in it.
type Tracker struct {
	round uint64
	self  int
	now   time.Duration // of the latest event

	// started is set once six peers have answered since the process began.
	started bool

	peers [disperse.Servers]peerState
	// hasWitnesses is set once the lists of six peers have counted together in this round, at heardAt.
	hasWitnesses bool
	heardAt      time.Duration
	frontier     map[chain.Stream]uint32 // has the head of each stream
	// owed is the streams of the frontier that keep the server from being ready. It is
	// filled once in a round, and then only shrinks.
	owed map[chain.Stream]bool
	// hasNewLists says that some peer's claims have changed since excuseAllTried last looked.
	hasNewLists bool

	lags    map[chain.Stream]*lag
	lanes   [2]lane // see laneFor
	resting []*lag

	progress Progress // summed over the lags
	// behindBefore is how many entries it was behind when the last round ended. It stands in
	// until six peers are heard.
	behindBefore uint64

	// view is the last that was made, or nil if anything but the time has changed since.
	view *View
}

// A peerState is how one peer has answered in this round.
type peerState struct {
	contact contact
	// wasHeard says that a whole list has been read, even if the peer has since fallen silent.
	wasHeard bool
	// askedAt is when it was asked for the latest list that has been read to its end.
	askedAt time.Duration
	// term is that list's, and renewedAt when the peer last stood by it: see term.go.
	term      Term
	renewedAt time.Duration
	named     namedTerm // the latest
	// undecided is as in ListRead.
	undecided map[chain.Stream]disperse.Set
	// inObjects is what that list has said of the peer's missing objects.
	inObjects Awaited
	// freshAt is when its list was last believed as it came, whatever had been cleared before.
	freshAt time.Duration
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
	t := &Tracker{self: self, frontier: map[chain.Stream]uint32{}}
	t.beginRound()
	return t
}

// Round returns the number of the present round. Once it has changed, all that is
// under way for an earlier one can be given up, and every peer has to be asked anew.
func (t *Tracker) Round() uint64 { return t.round }

// Streams returns how many streams some peer has a claim on.
func (t *Tracker) Streams() int { return len(t.lags) }

// Step takes in an event, and returns the visits that are to be begun.
func (t *Tracker) Step(event Event, now time.Duration) []*Visit {
	t.now = now
	switch event.(type) {
	case Tick, TermNamed:
		// Most of these change nothing. The others come to conclude, excuseAllTried or nextVisits.
	default:
		t.view = nil
	}
	switch e := event.(type) {
	case Paused, FilesLost:
		t.beginRound()
	case ListRead:
		if e.Round == t.round {
			t.takeList(e)
		}
	case TermNamed:
		if e.Round == t.round {
			t.noteTerm(e)
		}
	case PeerFailed:
		if e.Round == t.round && t.peers[e.Peer].contact != silent {
			t.setPeer(e.Peer, silent, nil, now)
		}
	case VisitEnded:
		if e.Visit.round == t.round {
			t.endVisit(e.Visit, e.Outcome, now)
		}
	case Tick:
		t.wakeRested(now)
		t.excuseAllTried(now)
	}
	return t.nextVisits(now)
}

func (t *Tracker) takeList(list ListRead) {
	for _, claim := range list.Claims {
		claim.term = list.Term
	}
	if list.Overflowed {
		t.setPeer(list.Peer, overflowing, list.Claims, t.now)
		return
	}
	p := &t.peers[list.Peer]
	p.askedAt, p.inObjects, p.undecided = list.AskedAt, list.Awaited, list.Undecided
	p.term, p.renewedAt = list.Term, list.AskedAt
	p.renew()
	t.setPeer(list.Peer, heard, list.Claims, t.now)
}

// beginRound forgets everything but the frontier, which only a comparison may lower.
func (t *Tracker) beginRound() {
	t.round++
	t.behindBefore = max(t.behindBefore, t.progress.BehindEntries)
	t.peers = [disperse.Servers]peerState{}
	t.hasWitnesses = false
	t.owed = map[chain.Stream]bool{}
	t.lags = map[chain.Stream]*lag{}
	t.lanes = [2]lane{{room: Visits, width: Visits}, {room: retryVisits, width: retryVisits}}
	t.resting = nil
	t.progress.BehindEntries, t.progress.BehindStreams = 0, 0
}

// peersThatAre returns the peers that are in some state of contact.
func (t *Tracker) peersThatAre(c contact) disperse.Set {
	var set disperse.Set
	for peer := range t.peers {
		if peer != t.self && t.peers[peer].contact == c {
			set = set.With(peer)
		}
	}
	return set
}

// awaitsLists reports whether more peers may be about to be heard. The holders of a
// saved batch may be just those that answer last, so they are given some time.
func (t *Tracker) awaitsLists(now time.Duration) bool {
	if !t.hasWitnesses {
		return true
	}
	waited := now - t.heardAt
	if t.peersThatAre(awaited) != 0 {
		return waited < slowLists
	}
	return unheard(t.peersThatAre(heard)) > 0 && waited < lateLists
}

// setPeer replaces what is known of one peer, and draws the consequences.
func (t *Tracker) setPeer(peer int, c contact, claims map[chain.Stream]*Claim, now time.Duration) {
	t.peers[peer].contact = c
	t.hasNewLists = true
	if t.hasWitnesses && t.peersThatAre(heard).Len() < Witnesses {
		// It may be this server that is cut off, from the emitters too.
		t.beginRound()
		return
	}
	answering := t.peersThatAre(heard) | t.peersThatAre(overflowing)
	if answering.Len() >= Witnesses {
		t.started = true
	}

	t.replaceClaims(peer, claims, now)
	t.peers[peer].wasHeard = t.peers[peer].wasHeard || c == heard
	t.conclude()
}

// conclude goes by the lists that count now. It draws or lowers the frontier, and has the streams visited that need it.
func (t *Tracker) conclude() {
	t.view = nil
	listers := t.listers()
	if !t.hasWitnesses && listers.Len() >= Witnesses {
		t.hasWitnesses = true
		t.heardAt = t.now
		t.behindBefore = 0
		t.raiseFrontier()
	}
	for stream := range t.frontier {
		t.lowerHead(stream, listers)
		t.settle(stream, t.lags[stream].doubts(), listers)
	}

	// The order of names is the same in every run, and is that of the peers' segments.
	var unscheduled []*lag
	for _, l := range t.lags {
		if !l.isScheduled {
			unscheduled = append(unscheduled, l)
		}
	}
	unscheduled = slices.DeleteFunc(unscheduled, func(l *lag) bool { return !t.needsVisit(l) })
	slices.SortFunc(unscheduled, func(a, b *lag) int { return a.stream.Compare(b.stream) })
	for _, l := range unscheduled {
		t.enqueue(l)
	}
}

// replaceClaims puts a peer's claims in the place of its earlier ones.
//
// What was cleared of the earlier ones stays cleared where the peer holds no more. But a peer
// may have denied something while it had lost it, so now and then its list is believed afresh.
func (t *Tracker) replaceClaims(peer int, claims map[chain.Stream]*Claim, now time.Duration) {
	isFresh := now-t.peers[peer].freshAt >= believeAfreshEvery
	if isFresh {
		t.peers[peer].freshAt = now
	}
	for stream := range claims {
		if t.lags[stream] == nil {
			t.lags[stream] = &lag{stream: stream}
		}
	}
	for stream, l := range t.lags {
		earlier, later := l.claims[peer], claims[stream]
		if earlier != nil && later != nil {
			later = later.following(earlier, isFresh)
		}
		switch {
		case later != nil && !t.peers[peer].wasHeard:
			l.firstDoubts[peer] = later.Doubts
		case later == nil && t.peers[peer].contact == heard:
			l.firstDoubts[peer] = nil
		}
		if earlier != nil || later != nil {
			l.claims[peer] = later
			t.refresh(l)
		}
		if l.claims == [disperse.Servers]*Claim{} && !l.isScheduled {
			delete(t.lags, stream)
		}
	}
}
