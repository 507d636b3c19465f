package agree

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
)

// A Count matches the peers' echoes with one server's own synced votes, in whichever order they come.
// B stands for a vote. All times are from one clock that never goes back.
//
// An echo is admitted to a tally only within admittedFor of the making of its nonce, and a tally is open only
// for talliedFor. So whatever is agreed was agreed on echoes that were all younger than the sum of those.
// Outside a tally, only echoes of one age are merged, and nothing makes a tally younger. So a later echo of a
// parcel cannot keep an earlier one fresh, nor can an earlier one shorten a later one's time.
//
// Whatever a Count forgets only costs time, since a vote that it has not decided is handed on as late. And no peer
// can make it forget another's echoes, or a vote: each has a ring of its own.
type Count[B Seatable] struct {
	// LifeOf says whose a vote is. Its results must be comparable. At first, each vote counts as of a life of its own.
	LifeOf func(B) any

	room     int
	links    [disperse.Servers]link
	tallies  ring[tally[B]]
	seats    int      // that they have
	lots     []lot[B] // from which those were taken, oldest first
	numbered uint64
	help     help
	opened   int // how many votes, since TakePromptPeers was last called

	lateness lateness

	agreed, secured, late []B
	newlyStored           []uint64 // the tallies with places that TakeStored has yet to return
}

// A Seatable is a vote as a Count sees it.
type Seatable interface {
	comparable
	// Seat returns memory that belongs to the Count, and is zero at first.
	Seat() *Seat
}

// A link is what a Count knows of one peer.
type link struct {
	echoer *Echoer // nil until it is first connected
	nonces []madeNonce
	early  ring[heardEcho] // each with those of its places that have found no tally

	promptWords int // see TakePromptPeers

	heardAt time.Duration // when the newest nonce was made that it has quoted
	isHeard bool
}

type madeNonce struct {
	nonce Nonce
	at    time.Duration
}

// A heardEcho is an echo with all that its frame has said of it.
type heardEcho struct {
	tag      uint64
	places   parcel.Set
	nonceAt  coarseTime
	isStored bool // it is from Frame.Stored
}

func (e *heardEcho) counts(now time.Duration) bool {
	return e.places != 0 && now-e.nonceAt.duration() < admittedFor
}

// A coarseTime takes half the memory of a time.Duration. It is rounded down, which only makes an echo seem older.
type coarseTime uint32

const coarseUnit = 1 << 27 * time.Nanosecond // about an eighth of a second, which lasts for 18 years

func coarse(t time.Duration) coarseTime { return coarseTime(t / coarseUnit) }

func (t coarseTime) duration() time.Duration { return time.Duration(t) * coarseUnit }

// NewCount returns a Count with room for so many early echoes of each peer, and so many tallies. The salt must be random.
func NewCount[B Seatable](room int, salt uint64) *Count[B] {
	c := &Count[B]{room: room, tallies: newRing[tally[B]](salt)}
	c.LifeOf = func(ballot B) any { return ballot }
	c.lateness.probedLives = map[any]bool{}
	for peer := range c.links {
		c.links[peer].early = newRing[heardEcho](salt)
	}
	return c
}

// Connect begins a new link to a peer. Echoes under its earlier key match nothing any more.
func (c *Count[B]) Connect(peer int, key Key) {
	l := &c.links[peer]
	l.echoer = NewEchoer(key)
	l.nonces = nil
}

// NoteNonce is called before a new nonce is sent to a peer that is connected.
func (c *Count[B]) NoteNonce(peer int, nonce Nonce, now time.Duration) {
	l := &c.links[peer]
	l.nonces = slices.DeleteFunc(l.nonces, func(made madeNonce) bool { return now-made.at >= admittedFor })
	l.nonces = append(l.nonces, madeNonce{nonce: nonce, at: now})
}

// Hears returns the peers whose echoes would be counted.
func (c *Count[B]) Hears(now time.Duration) (peers disperse.Set) {
	for peer := range c.links {
		l := &c.links[peer]
		if l.isHeard && now-l.heardAt < admittedFor {
			peers = peers.With(peer)
		}
	}
	return peers
}

// HasQuotedLastNonce is for a peer that has been sent a nonce on its present link.
func (c *Count[B]) HasQuotedLastNonce(peer int) bool {
	l := &c.links[peer]
	return l.isHeard && l.heardAt == l.nonces[len(l.nonces)-1].at
}

// Open begins a tally for some places of a parcel, which the server may echo. Their ballots are in the order
// of the places. The server has synced the records in those places that are also among stored.
// It may overwrite the ballots.
func (c *Count[B]) Open(root *chain.Hash, places, stored parcel.Set, ballots []B, now time.Duration) {
	places, ballots = c.withoutSeated(root, places, ballots, now)
	if places == 0 {
		return
	}
	c.makeRoomForTally(now)
	t := c.tallies.add(locatorOf(root))
	*t = tally[B]{root: *root, openedAt: now, places: places, storedHere: stored & places}
	t.seats = c.seat(ballots, places)
	c.opened += len(ballots)
	c.lateness.unexamined++

	for peer := range c.links {
		l := &c.links[peer]
		for echo := range l.early.withLocator(locatorOf(root), mostEarlySearched) {
			if echo.places&places != 0 && echo.counts(now) && echo.tag == l.echoer.tag(root) {
				echo.places &^= c.credit(t, peer, echo, now)
			}
		}
	}
}

// Number gives the next number to a claim of the server's own that it has voted. It comes after the claim's Open, if any.
func (c *Count[B]) Number(claim *Claim) {
	c.numbered++
	claim.Number = c.numbered
	newest := c.tallyBeforeNewest(0)
	if newest.root == claim.Root && newest.places == claim.Places {
		newest.number = claim.Number
	}
}

// withoutSeated leaves out the ballots that have those very places in an open tally. Whoever has one item in
// another's parcel can send that parcel again and again, and would otherwise bury its tally under his own.
func (c *Count[B]) withoutSeated(root *chain.Hash, places parcel.Set, ballots []B, now time.Duration) (parcel.Set, []B) {
	for t := range c.tallies.withLocator(locatorOf(root), mostTalliesSearched) {
		if t.root != *root || !t.isOpen(now) {
			continue
		}
		for place := range (t.places & places).All() {
			if at := rank(places, place); ballots[at] == t.seatAt(place).ballot {
				ballots = slices.Delete(ballots, at, at+1)
				places &^= only(place)
			}
		}
	}
	return places, ballots
}

// seat gives some ballots their places in the newest tally.
func (c *Count[B]) seat(ballots []B, places parcel.Set) []seated[B] {
	seats := c.takeSeats(len(ballots))
	c.seats += len(ballots)
	for place := range places.All() {
		ballot := ballots[len(seats)]
		seats = append(seats, seated[B]{ballot: ballot, earlier: *ballot.Seat()})
		*ballot.Seat() = Seat{tally: c.tallies.newest, place: uint8(place)}
	}
	return seats
}

// A lot has the seats of some tallies that follow each other. It is used again once the last of those is dropped.
type lot[B any] struct {
	seats     []seated[B]
	lastTally uint64
}

// takeSeats returns room for so many, for the newest tally.
func (c *Count[B]) takeSeats(count int) []seated[B] {
	if len(c.lots) == 0 || len(c.lots[len(c.lots)-1].seats)+count > seatsAtOnce {
		c.beginLot()
	}
	newest := &c.lots[len(c.lots)-1]
	start := len(newest.seats)
	newest.seats = newest.seats[:start+count]
	newest.lastTally = c.tallies.newest
	return newest.seats[start:start:len(newest.seats)]
}

func (c *Count[B]) beginLot() {
	var memory []seated[B]
	for len(c.lots) > 0 && !c.tallies.has(c.lots[0].lastTally) {
		memory = c.lots[0].seats
		c.lots = slices.Delete(c.lots, 0, 1)
	}
	clear(memory)
	c.lots = append(c.lots, lot[B]{seats: slices.Grow(memory[:0], seatsAtOnce)})
}

// makeRoomForTally grows the ring before it pushes out a tally that is needed. If it cannot, those votes are late.
func (c *Count[B]) makeRoomForTally(now time.Duration) {
	for c.tallies.count > c.lateness.unexamined && c.tallies.oldest().isOver(now) {
		c.dropOldestTally() // or it would keep its ballots from the collector
	}
	for c.seats > seatsForTally*c.room+seatsAtOnce {
		c.dropOldestTally()
	}
	if !c.tallies.isFull() || c.tallies.oldest().isNeeded(now) && c.tallies.growWithin(c.room) {
		return
	}
	c.dropOldestTally()
}

func (c *Count[B]) dropOldestTally() {
	oldest := c.tallies.oldest()
	if c.lateness.unexamined == c.tallies.count {
		c.examine(oldest)
	}
	c.seats -= len(oldest.seats)
	c.tallies.dropOldest()
}

// Hear counts a frame of a peer's echoes, unless the nonce that it quotes is unknown or old.
func (c *Count[B]) Hear(peer int, frame *Frame, now time.Duration) {
	l := &c.links[peer]
	known := slices.IndexFunc(l.nonces, func(made madeNonce) bool { return made.nonce == frame.Nonce })
	if known < 0 || now-l.nonces[known].at >= admittedFor {
		return
	}
	nonceAt := l.nonces[known].at
	l.heardAt = max(l.heardAt, nonceAt)
	l.isHeard = true

	c.hearAll(peer, frame.Voted, heardEcho{nonceAt: coarse(nonceAt)}, now)
	c.hearAll(peer, frame.Stored, heardEcho{nonceAt: coarse(nonceAt), isStored: true}, now)
}

// hearAll is hear for some echoes of one kind and age. Their searches wait for memory side by side.
func (c *Count[B]) hearAll(peer int, echoes []Echo, heard heardEcho, now time.Duration) {
	for some := range slices.Chunk(echoes, warmAtOnce) {
		for i := range some {
			c.tallies.warmHead(some[i].Locator)
		}
		for i := range some {
			c.tallies.warmItem(some[i].Locator)
		}
		for _, echo := range some {
			heard.tag = echo.Tag
			heard.places = echo.Places
			c.hear(peer, echo.Locator, heard, now)
		}
	}
}

// hear credits each place of an echo to the newest tally of its root that takes it, and keeps the other places.
func (c *Count[B]) hear(peer int, locator uint32, echo heardEcho, now time.Duration) {
	l := &c.links[peer]
	var root *chain.Hash // that the echo fits, once that is known
	tags := 0
	for t := range c.tallies.withLocator(locator, mostTalliesSearched) {
		if t.places&echo.places == 0 {
			continue
		}
		if root == nil && tags < mostTagsForEcho {
			tags++
			if echo.tag == l.echoer.tag(&t.root) {
				root = &t.root
			}
		}
		if root != nil && t.root == *root {
			echo.places &^= c.credit(t, peer, &echo, now)
		}
		if echo.places == 0 {
			return
		}
	}
	l.keep(locator, echo, c.room, now)
}

// keep adds an early echo. A peer that has used up its room loses older echoes of its own.
func (l *link) keep(locator uint32, echo heardEcho, room int, now time.Duration) {
	for other := range l.early.withLocator(locator, mostEarlySearched) {
		if other.tag == echo.tag && other.isStored == echo.isStored && other.nonceAt == echo.nonceAt {
			other.places |= echo.places
			return
		}
	}
	if l.early.isFull() && l.early.oldest().counts(now) {
		l.early.growWithin(room)
	}
	*l.early.add(locator) = echo
}

// credit counts an echo of a tally's root, and returns the places for which it need not be kept.
func (c *Count[B]) credit(t *tally[B], peer int, echo *heardEcho, now time.Duration) (taken parcel.Set) {
	if echo.isStored {
		return c.creditStored(t, peer, echo, now)
	}
	if !t.isOpen(now) {
		return t.agreed
	}
	if news := t.votedAt.add(peer, echo.places, t.places); news&^t.agreed != 0 {
		agreed := t.votedAt.sixPeers(t.places) &^ t.agreed
		t.agreed |= agreed
		c.agreed = t.appendBallots(c.agreed, agreed)
	}
	return t.places
}

// TakeAgreed returns the votes that have been agreed since the last call. They are valid until the next call of any method.
// A vote comes once for each of its seats in which it is agreed.
func (c *Count[B]) TakeAgreed() []B {
	agreed := c.agreed
	c.agreed = c.agreed[:0]
	return agreed
}
