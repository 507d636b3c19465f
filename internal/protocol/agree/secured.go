package agree

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
)

// This file counts who has stored the records of a tally (R41).
//
// A tally remembers the oldest nonce that any peer's word has come with, and secures nothing once that is storedCountsFor
// old. So all six words are fresh at the moment at which the server has its own copy, however slow its disk is.

func (c *Count[B]) creditStored(t *tally[B], peer int, echo *heardEcho, now time.Duration) (taken parcel.Set) {
	if t.isOver(now) {
		return 0
	}
	isFirst := t.storedAt.isEmpty()
	news := t.storedAt.add(peer, echo.places, t.places)
	if news == 0 {
		return t.places
	}
	if isFirst || echo.nonceAt.duration() < t.storedSince {
		t.storedSince = echo.nonceAt.duration()
	}
	c.help.words[peer] += float64(news.Len())
	if now-t.openedAt < promptWithin {
		c.links[peer].promptWords += news.Len()
	}
	c.secureWhatSevenHave(t, now)
	return t.places
}

func (c *Count[B]) secureWhatSevenHave(t *tally[B], now time.Duration) {
	waiting := t.storedHere &^ t.secured
	if waiting == 0 || now-t.storedSince >= storedCountsFor {
		return
	}
	secured := waiting & t.storedAt.sixPeers(t.places)
	if secured == 0 {
		return
	}
	c.secured = t.appendBallots(c.secured, secured)
	t.secured |= secured
	t.agreed |= secured
	var none B
	for place := range secured.All() {
		t.seatAt(place).ballot = none
	}
	c.lateness.noteSecuredAfter(now-t.openedAt, now)
}

// NoteStored says that this server has synced a record, and its checkpoint. The caller goes on to TakeStored before it opens
// another tally. It reports whether the ballot is sure to come out of TakeSecured or TakeLate. If it is not, the caller has to ask the peers.
func (c *Count[B]) NoteStored(ballot B) (isLookedAfter bool) {
	for seat := *ballot.Seat(); c.tallies.has(seat.tally); {
		t := &c.tallies.at(seat.tally).item
		place := only(int(seat.place))
		if t.storedUnsaid == 0 {
			c.newlyStored = append(c.newlyStored, seat.tally)
		}
		t.storedHere |= place
		t.storedUnsaid |= place
		isUnexamined := c.tallies.newest-seat.tally < c.lateness.unexamined
		isLookedAfter = isLookedAfter || isUnexamined && t.late&place == 0
		seat = t.seatAt(int(seat.place)).earlier
	}
	return isLookedAfter
}

// TakeStored counts the records of the last calls of NoteStored, and returns what to tell the peers of them.
func (c *Count[B]) TakeStored(now time.Duration) []Claim {
	claims := make([]Claim, 0, len(c.newlyStored))
	for _, serial := range c.newlyStored {
		t := &c.tallies.at(serial).item
		claim := Claim{Root: t.root, Places: t.storedUnsaid}
		if claim.Places == t.places {
			claim.Number = t.number
		}
		claims = append(claims, claim)
		t.storedUnsaid = 0
		c.secureWhatSevenHave(t, now)
	}
	c.newlyStored = c.newlyStored[:0]
	return claims
}

// TakeSecured is TakeAgreed for the records that seven servers have stored.
func (c *Count[B]) TakeSecured() []B {
	secured := c.secured
	c.secured = c.secured[:0]
	return secured
}

// Opened returns how many votes have got a seat since TakePromptPeers was last called.
func (c *Count[B]) Opened() int { return c.opened }

// TakePromptPeers returns the peers that have promptly said of most votes since the last call that they have stored the record.
// A liar can say that too, so it is only for tuning.
func (c *Count[B]) TakePromptPeers() (peers disperse.Set) {
	for peer := range c.links {
		l := &c.links[peer]
		if l.promptWords > c.opened*3/4 {
			peers = peers.With(peer)
		}
		l.promptWords = 0
	}
	c.opened = 0
	return peers
}
