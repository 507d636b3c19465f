package voting

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/server/commit"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
)

// This file says which of a group of synced proposals are echoed, and does that parcel by parcel (R46).
//
// Each place of an echo is judged by its own ballot, at the moment of echoing. No place is
// echoed because of another, or because it was in an earlier echo.

// An arrival has those proposals of a group that came in one parcel.
type arrival struct {
	parcel *commit.Parcel
	places parcel.Set
	// byPlace has the index of each place's proposal in the group.
	byPlace [parcel.MaxItems]int32
}

// A sorter sorts a group of proposals by their parcels. It only keeps memory for that.
type sorter struct {
	arrivals []arrival
	indexOf  map[*commit.Parcel]int
	// lastClaims is how many the last group had, which the next will have about too.
	lastClaims int
}

// sort returns the arrivals of those proposals that have come in parcels. They are valid until the next call.
func (s *sorter) sort(proposals []ledger.Proposal) []arrival {
	if s.indexOf == nil {
		s.indexOf = map[*commit.Parcel]int{}
	}
	clear(s.indexOf)
	s.arrivals = s.arrivals[:0]
	var last *arrival
	for i := range proposals {
		p := &proposals[i]
		if p.Parcel == nil {
			continue
		}
		if last == nil || last.parcel != p.Parcel {
			last = s.arrivalOf(p.Parcel)
		}
		last.places = last.places.With(int(p.Place))
		last.byPlace[p.Place] = int32(i)
	}
	return s.arrivals
}

func (s *sorter) arrivalOf(p *commit.Parcel) *arrival {
	index, isKnown := s.indexOf[p]
	if !isKnown {
		index = len(s.arrivals)
		s.indexOf[p] = index
		s.arrivals = append(s.arrivals, arrival{parcel: p})
	}
	return &s.arrivals[index]
}

// A finding is what the server may say of some places of one parcel.
type finding struct {
	voted, stored parcel.Set
	// waiting are those of the voted places whose offers wait, and ballots are theirs, in order.
	waiting parcel.Set
	ballots []ledger.Ballot
}

// add judges a proposal that is synced, at an uptime. Places have to come in order.
//
// An offer that no longer waits may have met a rival, and is not echoed. One that waits is, if it has a vote. A marked
// record needs none once it is stored. But the disk may lose it, so that is said only soon after it was found there (R36).
func (f *finding) add(p *ledger.Proposal, uptime time.Duration) {
	b := p.Ballot
	isWaiting := b.IsWaiting()
	isStored := b.IsStored() && uptime-p.OfferedAt < agree.EchoedWithin/2
	mayEcho := isWaiting && b.IsVoted() || isStored && b.IsKnownAsMarked()
	if !mayEcho {
		return
	}
	place := int(p.Place)
	f.voted = f.voted.With(place)
	if isStored {
		f.stored = f.stored.With(place)
	}
	if isWaiting {
		f.waiting = f.waiting.With(place)
		f.ballots = append(f.ballots, b)
	}
}

// echoAndCount is for proposals that are synced.
//
// It holds the count's lock throughout, as countStored does. So a record is either found stored here, or
// has its seat by the time that it is counted as stored there.
func (v *Voter) echoAndCount(proposals []ledger.Proposal, s *sorter) {
	arrivals := s.sort(proposals)
	said := utterance{voted: make([]agree.Claim, 0, s.lastClaims)}
	f := finding{ballots: make([]ledger.Ballot, 0, parcel.MaxItems)}

	now := v.lockCount()
	foundAt := v.config.Uptime()
	conclude := func(claim agree.Claim) {
		if f.waiting != 0 {
			v.count.Open(&claim.Root, f.waiting, f.stored, f.ballots, now)
		}
		if f.stored != 0 {
			claim.Places = f.stored
			said.stored = append(said.stored, claim)
		}
		if f.voted != 0 {
			claim.Places = f.voted
			v.count.Number(&claim)
			said.voted = append(said.voted, claim)
		}
		f = finding{ballots: f.ballots[:0]}
	}
	for i := range arrivals {
		a := &arrivals[i]
		for place := range a.places.All() {
			f.add(&proposals[a.byPlace[place]], foundAt)
		}
		conclude(agree.Claim{Root: a.parcel.Root})
	}
	for i := range proposals {
		if p := &proposals[i]; p.Parcel == nil {
			f.add(p, foundAt)
			conclude(agree.Claim{Root: p.Name})
		}
	}
	v.unlockCount()
	s.lastClaims = len(said.voted)

	// Half of the time is for what was found stored when it was offered.
	if said.len() > 0 && v.config.Uptime()-foundAt < agree.EchoedWithin/2 {
		v.speakers.send(said, v.ledger.IsCommitting())
	}
}
