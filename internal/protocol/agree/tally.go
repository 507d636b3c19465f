package agree

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
)

// A tally counts for those places of one arrival of a parcel whose votes were synced together. That is
// usually the whole parcel. Items that had to wait get a tally of their own, and so does each further arrival.
//
// It has a place only for a ballot, and there is a ballot only for an offer that has passed all checks. So
// nothing that a server says or decides is owed to another arrival, or to an item that merely has the same name.
type tally[B any] struct {
	root     chain.Hash
	openedAt time.Duration
	places   parcel.Set
	seats    []seated[B] // in the order of the places
	number   uint64      // of the server's own claim to have voted for just those, or zero

	// All of these are among the places.
	agreed, secured parcel.Set
	storedHere      parcel.Set
	storedUnsaid    parcel.Set // of those, what TakeStored has yet to return
	late            parcel.Set // what has been handed on ahead of its turn

	votedAt, storedAt placesByPeer
	// All that storedAt has was said after storedSince.
	storedSince time.Duration
}

// A Seat is a place in a tally. A record that has come in several parcels has a seat in each, and is decided in any.
// So a carrier that garbles its own parcel cannot hold back a second copy.
type Seat struct {
	tally uint64 // no tally has the number zero
	place uint8
}

// A seated ballot leads to the seat that it had before.
type seated[B any] struct {
	ballot  B // or zero, once it is secured
	earlier Seat
}

func (t *tally[B]) seatAt(place int) *seated[B] { return &t.seats[rank(t.places, place)] }

// rank returns how many of some places come before one.
func rank(places parcel.Set, place int) int { return (places & parcel.First(place)).Len() }

func only(place int) parcel.Set { return parcel.Set(0).With(place) }

func (t *tally[B]) appendBallots(ballots []B, places parcel.Set) []B {
	for place := range places.All() {
		ballots = append(ballots, t.seatAt(place).ballot)
	}
	return ballots
}

// isOpen reports whether the tally may still find something agreed, and isOver whether it can find nothing secured any more.
func (t *tally[B]) isOpen(now time.Duration) bool { return now-t.openedAt < talliedFor }
func (t *tally[B]) isOver(now time.Duration) bool { return now-t.openedAt >= storedCountsFor }

// isNeeded reports whether the tally is worth a larger ring.
func (t *tally[B]) isNeeded(now time.Duration) bool {
	if t.secured == t.places {
		return now-t.openedAt < securedStaysFor
	}
	return t.isOpen(now) || t.agreed != t.secured && !t.isOver(now)
}

// placesByPeer has the places of which each peer has said something. A peer that repeats itself still counts once.
type placesByPeer struct {
	// ofAll has the peers that have said it of all the tally's places. Most do so at once, and a parcel of one knows no other way.
	ofAll  disperse.Set
	ofSome *[disperse.Servers]parcel.Set // the places of each other peer, or nil if there are none
}

func (p *placesByPeer) isEmpty() bool { return p.ofAll == 0 && p.ofSome == nil }

// add takes what a peer has said, and returns those of all the tally's places for which that is new.
func (p *placesByPeer) add(peer int, said, all parcel.Set) (news parcel.Set) {
	if p.ofAll.Has(peer) {
		return 0
	}
	var before parcel.Set
	if p.ofSome != nil {
		before = p.ofSome[peer]
	}
	after := before | said&all
	if after == all {
		p.ofAll = p.ofAll.With(peer)
		return after &^ before
	}
	if p.ofSome == nil {
		p.ofSome = new([disperse.Servers]parcel.Set)
	}
	p.ofSome[peer] = after
	return after &^ before
}

// sixPeers returns those of all the tally's places of which six peers have said it. It counts all 64 side by side.
func (p *placesByPeer) sixPeers(all parcel.Set) parcel.Set {
	if p.ofAll.Len() >= peersToEcho {
		return all
	}
	if p.ofSome == nil {
		return 0
	}
	// moreThan[k] has the places that are in more than k of the sets so far.
	var moreThan [peersToEcho]parcel.Set
	for peer, places := range p.ofSome {
		if p.ofAll.Has(peer) {
			places = all
		}
		for k := len(moreThan) - 1; k > 0; k-- {
			moreThan[k] |= moreThan[k-1] & places
		}
		moreThan[0] |= places
	}
	return moreThan[peersToEcho-1]
}
