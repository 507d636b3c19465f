package catchup

import (
	"iter"
	"maps"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// A Probation decides when a server stops being a fault after a start, a pause or a loss (R36).
// Package quorum says why it has two waits.
//
// It goes by the life, so that one life that cannot be settled does not keep the server a fault for
// all others. The invariant is this. Once a life has left Faulty, the server has every record of it
// that was saved, and every vote that was agreed, with the help of what it said before this probation.
// It also had those a whole second wait ago, when it drew a new term.
type Probation struct {
	// LapsedAt is the end of the first wait. Only lists that are asked for since then count.
	LapsedAt time.Duration
	// Lacking is the lives for which no such comparison has succeeded yet. It only shrinks.
	Lacking Lives
	// Faulty is those, and the lives whose second wait is not over.
	Faulty Lives

	secondWait     time.Duration
	secondWaitEnds time.Duration
	lackingInTerm  Lives // as Lacking was when the present term was drawn
}

// NewProbation begins a probation. Its length is quorum.Probation, except in tests.
func NewProbation(now, length time.Duration) Probation {
	const partOfSecondWait = float64(quorum.SecondWait) / float64(quorum.Probation)
	secondWait := time.Duration(partOfSecondWait * float64(length))
	return Probation{LapsedAt: now + length - secondWait, secondWait: secondWait}
}

// Review goes by what a tracker knows now, and by the lives of which the server has had no room for
// all the votes that it needs. If it reports true, the server must draw a new term at once.
//
// A new term has all peers read this server's list again. So lives that are settled one by one
// wait for each other, and only the last begins its second wait while another is under way.
func (p *Probation) Review(t *Tracker, withoutRoom []chain.Stream) (needsNewTerm bool) {
	if !p.Lacking.IsNone() {
		p.Lacking = p.Lacking.within(t.mayLackByListsSince(p.LapsedAt).with(withoutRoom))
	}
	p.endSecondWait(t.now)

	hasGained := p.Lacking.isLessThan(p.lackingInTerm)
	isWaiting := t.now < p.secondWaitEnds
	if !hasGained || isWaiting && !p.Lacking.IsNone() {
		return false
	}
	p.lackingInTerm = p.Lacking
	p.secondWaitEnds = t.now + p.secondWait
	p.endSecondWait(t.now)
	return true
}

func (p *Probation) endSecondWait(now time.Duration) {
	if now >= p.secondWaitEnds {
		p.Faulty = p.lackingInTerm
	}
}

// mayLackByListsSince returns the lives of which the server may lack a record that was saved, or
// a vote that was agreed, before some time.
func (t *Tracker) mayLackByListsSince(since time.Duration) Lives {
	listers := t.listers()
	for peer := range listers.All() {
		if t.peers[peer].askedAt < since {
			listers = listers.Without(peer)
		}
	}
	if t.State() != chain.Ready || listers.Len() < Witnesses {
		return Lives{}
	}

	lives := Lives{areNamed: true, streams: map[chain.Stream]bool{}, hasAwaited: t.mayLackAwaited(listers)}
	for stream := range t.unsettledStreams(listers) {
		lives.streams[stream] = true
	}
	for peer := range listers.All() {
		for stream := range t.peers[peer].undecided {
			if t.mayLackAgreedVote(stream, listers) {
				lives.streams[stream] = true
			}
		}
	}
	return lives
}

// mayLackAgreedVote is for a life of which some peer has listed a vote that stayed undecided (R16).
//
// Four sound peers have whatever was agreed. Each of them that is among the listers has listed
// the vote, and that is undecided for it too, or else has listed the record, and so is a doubter.
func (t *Tracker) mayLackAgreedVote(stream chain.Stream, listers disperse.Set) bool {
	var holders disperse.Set
	if l := t.lags[stream]; l != nil {
		holders = l.doubters & listers
	}
	for peer := range listers.All() {
		if _, isUndecided := t.peers[peer].undecided[stream]; isUndecided {
			holders = holders.With(peer)
		}
	}
	return holders.Len()+unheard(listers) >= disperse.Needed
}

// Unanswering returns the peers whose answers would decide the votes that keep some lives unsettled.
func (t *Tracker) Unanswering(lives Lives) disperse.Set {
	var peers disperse.Set
	for peer := range t.listers().All() {
		for stream, unanswering := range t.peers[peer].undecided {
			if lives.streams[stream] {
				peers |= unanswering
			}
		}
	}
	return peers
}

// Lives is a set of lives. The zero value stands for all. A value is never changed.
type Lives struct {
	areNamed bool
	streams  map[chain.Stream]bool
	// hasAwaited adds those of which peers await missing objects, which may not be known by name.
	hasAwaited bool
}

// IsAll reports whether no life has been taken out yet.
func (l Lives) IsAll() bool { return !l.areNamed }

// IsNone reports whether the set is empty.
func (l Lives) IsNone() bool { return l.Count() == 0 }

// Has reports whether a life is among them.
func (l Lives) Has(stream chain.Stream) bool { return l.IsAll() || l.streams[stream] }

// Named yields those that are known by name, in no order.
func (l Lives) Named() iter.Seq[chain.Stream] { return maps.Keys(l.streams) }

// Count returns how many there are at least.
func (l Lives) Count() uint64 {
	if l.IsAll() {
		return 1
	}
	if l.hasAwaited {
		return max(1, uint64(len(l.streams)))
	}
	return uint64(len(l.streams))
}

func (l Lives) with(streams []chain.Stream) Lives {
	if l.IsAll() {
		return l
	}
	l.streams = maps.Clone(l.streams)
	for _, stream := range streams {
		l.streams[stream] = true
	}
	return l
}

func (l Lives) within(other Lives) Lives {
	if l.IsAll() {
		return other
	}
	if other.IsAll() {
		return l
	}
	both := Lives{areNamed: true, streams: map[chain.Stream]bool{}, hasAwaited: l.hasAwaited && other.hasAwaited}
	for stream := range l.streams {
		if other.streams[stream] {
			both.streams[stream] = true
		}
	}
	return both
}

// isLessThan is for a set that is part of the other.
func (l Lives) isLessThan(whole Lives) bool {
	return l.areNamed != whole.areNamed || l.hasAwaited != whole.hasAwaited || len(l.streams) < len(whole.streams)
}
