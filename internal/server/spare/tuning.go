package spare

import "time"

// None of these values is part of the protocol. journal/spare-link.md has the measurements.

// Looking at the link.
const (
	// While the grants are used, and for busyLasts afterwards, the peers are pinged at each look.
	busyLookEvery = 20 * time.Millisecond
	busyLasts     = 500 * time.Millisecond
	idleLookEvery = 100 * time.Millisecond
	idlePingEvery = time.Second

	pingPatience = 5 * time.Second
	// farthestPeer is the most of a ping that is put down to distance. A satellite takes less.
	farthestPeer = time.Second

	// These are about how far back the rates of a source and of live writes look.
	usedMemory = 60 * time.Millisecond
	liveMemory = 500 * time.Millisecond
	// After liveLull without a live write, there is none to give way to.
	liveLull = 300 * time.Millisecond

	// A grant outlasts the time when the next is due by grantSlack.
	grantSlack = 150 * time.Millisecond
	// askedAhead is how long the answers that have been asked for may take, beyond two round trips.
	askedAhead = 500 * time.Millisecond
)

// Valves.
const (
	// A turn is for what the rate brings in pieceTime, and at least for leastPiece.
	pieceTime  = 2 * time.Millisecond
	leastPiece = 1400
	// A valve saves up what the rate brings in savedTime, since a timer is often that late, and at least leastSaved.
	savedTime  = 4 * time.Millisecond
	leastSaved = 4 << 10
	// A valve lets trickle bytes a second through whatever it is told, so that an answer is seen to move.
	trickle = 2 << 10
	// What is sent to a caller that has granted nothing for so long is not held back.
	grantsEndAfter = 30 * time.Second

	// A carrier's resent bytes take turns of resentTurn. Its answer waits for longestKeptBack at most, which is half of its patience.
	resentTurn      = 64 << 10
	longestKeptBack = 10 * time.Second
)
