package agree

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

// A Count matches the peers' echoes with one server's own synced votes, in whichever order they come.
// B stands for a vote, and means nothing here. All times are from one clock that never goes back.
//
// An echo is admitted to a tally only within admittedFor of the making of its nonce, and a tally is open only
// for talliedFor. So whatever is agreed was agreed on echoes that were all younger than the sum of those.
//
// Whatever a Count forgets only costs time, since a vote that it has not decided is handed on as late. And no peer
// can make it forget another's echoes, or a vote: each has rings of its own.
type Count[B comparable] struct {
	// LifeOf says whose a vote is. Its results must be comparable. At first, each vote counts as of a life of its own.
	LifeOf func(B) any

	room    int
	links   [disperse.Servers]link
	tallies ring[tally[B]]
	// unexamined is how many of the newest tallies TakeLate has yet to look at.
	unexamined uint32
	opened     int // since TakePromptPeers was last called
	// lastSecuredAt is when a tally was last secured, and usualTime is how long the last few had been open.
	lastSecuredAt, usualTime time.Duration
	// probesUsed fades in about a second, and is negative if more have been earned.
	probesUsed     float64
	probedNewestAt time.Duration
	probedLives    map[any]bool // in the present round of probeNewest
	lookedAt       time.Duration

	rolls map[RollID]*roll
	// earlyUntil says, for each of many classes of locators, until when some peer's early echo may count.
	// Most votes have none, and need not search each peer's rings.
	earlyUntil []coarseTime

	agreed, secured, late []B
}

// A link is what a Count knows of one peer.
type link struct {
	echoer      *Echoer // nil until it is first connected
	connectedAt time.Duration
	nonces      []madeNonce
	// Most early echoes find their votes at once. They stay in recent, which is small enough for the
	// processor's cache. Those that it pushes out unused go on to overdue, which has the peer's room.
	recent, overdue ring[earlyEcho]
	// wasted is how many echoes have gone to overdue and are still unused, less what time has forgiven.
	// Each costs a wait for memory, during which no other peer is heard. So a liar gets only so many.
	wasted   float64
	wastedAt time.Duration

	numbered    numberedEchoes
	promptWords int // see TakePromptPeers

	heardAt time.Duration // when the newest nonce was made that it has quoted
	isHeard bool
}

type madeNonce struct {
	nonce Nonce
	at    time.Duration
}

// An earlyEcho has found no tally.
type earlyEcho struct {
	tag         uint64
	number      uint32
	countsUntil coarseTime // zero once it has found its vote
}

func (e *earlyEcho) counts(now time.Duration) bool { return now < e.countsUntil.duration() }

// A coarseTime takes half the memory of a time.Duration. It is rounded down, which only makes an echo seem older.
type coarseTime uint32

const coarseUnit = 1 << 27 * time.Nanosecond // about an eighth of a second, which lasts for 18 years

func coarse(t time.Duration) coarseTime { return coarseTime(t / coarseUnit) }

func (t coarseTime) duration() time.Duration { return time.Duration(t) * coarseUnit }

type tally[B any] struct {
	name     chain.Hash
	openedAt time.Duration
	ballot   B
	echoed   disperse.Set
	isAgreed bool
	isLate   bool // it has been handed on ahead of its turn

	// stored has the peers that have said so, all of them after storedSince.
	stored       disperse.Set
	isStoredHere bool
	isSecured    bool
	storedSince  time.Duration
}

// isNeeded reports whether the tally is worth a larger ring.
func (t *tally[B]) isNeeded(now time.Duration) bool {
	return t.isOpen(now) || t.isAgreed && !t.isSecured && now-t.openedAt < storedCountsFor
}

func (t *tally[B]) takesEchoes(now time.Duration) bool { return t.isAgreed || t.isOpen(now) }

func (t *tally[B]) isOpen(now time.Duration) bool { return !t.isAgreed && now-t.openedAt < talliedFor }

// NewCount returns a Count with room for so many early echoes of each peer, and so many tallies. The salt must be random.
func NewCount[B comparable](room int, salt uint64) *Count[B] {
	c := &Count[B]{room: room, tallies: newRing[tally[B]](salt), earlyUntil: make([]coarseTime, 1+room/echoesForClass)}
	c.LifeOf = func(ballot B) any { return ballot }
	c.probedLives = map[any]bool{}
	for peer := range c.links {
		c.links[peer].recent = newRing[earlyEcho](salt)
		c.links[peer].overdue = newRing[earlyEcho](salt)
		c.links[peer].numbered = make(numberedEchoes, 1)
	}
	return c
}

// Connect begins a new link to a peer. Echoes under its earlier key match nothing any more.
func (c *Count[B]) Connect(peer int, key Key, now time.Duration) {
	l := &c.links[peer]
	l.connectedAt = now
	l.echoer = NewEchoer(key)
	l.nonces = nil
	clear(l.numbered) // a peer that has started again uses its numbers again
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

// Open begins a tally for each of some votes, which must be synced. Their names and places are in the same order.
// It returns the number of the first tally, and the others follow that.
func (c *Count[B]) Open(ballots []B, names []chain.Hash, places []Place, now time.Duration) (firstTally uint32) {
	firstTally = c.tallies.newest + 1
	c.opened += len(names)
	for i := range names {
		if i%warmAtOnce == 0 {
			c.warmToOpen(names[i:min(i+warmAtOnce, len(names))], now)
			c.warmEarlyRuns(places[i])
		}
		c.open(ballots[i], &names[i], places[i], now)
	}
	return firstTally
}

func (c *Count[B]) warmToOpen(names []chain.Hash, now time.Duration) {
	var space [warmAtOnce]uint32
	locators := space[:len(names)]
	for i := range names {
		locators[i] = locatorOf(&names[i])
		prefetch.Value(c.earlyUntilFor(locators[i]))
	}
	c.tallies.warmHeads(locators)
	locators = slices.DeleteFunc(locators, func(locator uint32) bool { return !c.mayHaveEarlyEcho(locator, now) })
	for peer := range c.links {
		c.links[peer].recent.warmHeads(locators)
		c.links[peer].overdue.warmHeads(locators)
	}
	for peer := range c.links {
		c.links[peer].recent.warmItems(locators)
		c.links[peer].overdue.warmItems(locators)
	}
}

func (c *Count[B]) open(ballot B, name *chain.Hash, place Place, now time.Duration) {
	c.makeRoomForTally(now)
	t := c.tallies.add(locatorOf(name))
	*t = tally[B]{name: *name, openedAt: now, ballot: ballot}
	c.unexamined++
	c.useEarlyRuns(t, place, now)
	if !c.mayHaveEarlyEcho(locatorOf(name), now) {
		return
	}
	for peer := range c.links {
		l := &c.links[peer]
		echo := l.useEarlyEcho(&l.recent, name, now)
		if echo == nil {
			echo = l.useEarlyEcho(&l.overdue, name, now)
			if echo == nil {
				continue
			}
			l.wasted = max(0, l.wasted-1)
		}
		c.credit(t, peer)
		c.matchNumber(peer, echo.number, c.tallies.newest, now)
	}
}

// makeRoomForTally grows the ring before it pushes out an open tally. If it cannot, that vote is late.
func (c *Count[B]) makeRoomForTally(now time.Duration) {
	oldest := c.tallies.nextToGo()
	if oldest == nil || oldest.item.isNeeded(now) && c.tallies.growWithin(c.room) {
		return
	}
	if c.unexamined == c.tallies.count {
		c.examine(&oldest.item)
	}
}

func (l *link) useEarlyEcho(early *ring[earlyEcho], name *chain.Hash, now time.Duration) *earlyEcho {
	for _, echo := range early.withLocator(locatorOf(name)) {
		if echo.counts(now) && echo.tag == l.echoer.tag(name) {
			echo.countsUntil = 0
			return echo
		}
	}
	return nil
}

func (c *Count[B]) credit(t *tally[B], peer int) {
	t.echoed = t.echoed.With(peer)
	if t.isAgreed || t.echoed.Len() < peersToEcho {
		return
	}
	c.agreed = append(c.agreed, t.ballot)
	t.isAgreed = true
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
	forgiven := float64(c.room) * float64(now-l.wastedAt) / float64(roomForgivenIn)
	l.wasted = max(0, l.wasted-forgiven)
	l.wastedAt = now

	var space [warmAtOnce]uint32
	number := frame.First
	for some := range slices.Chunk(frame.Echoes, warmAtOnce*EchoSize) {
		locators := space[:len(some)/EchoSize]
		for i := range locators {
			locators[i] = binary.BigEndian.Uint32(some[i*EchoSize:])
		}
		c.tallies.warmHeads(locators)
		l.recent.warmHeads(locators)
		c.tallies.warmItems(locators)
		for i, locator := range locators {
			echo := earlyEcho{tag: binary.BigEndian.Uint64(some[i*EchoSize+locatorSize:]), number: number, countsUntil: coarse(nonceAt + admittedFor)}
			l.numbered.add(number, nonceAt, now, c.room)
			c.hear(peer, locator, echo, now)
			number++
		}
	}
	for i, run := range frame.Runs {
		if i+1 < len(frame.Runs) {
			c.warmLines(&frame.Runs[i+1])
		}
		l.numbered.warm(number + uint32(run.Length))
		heard := heardRun{Run: run, firstNumber: number, countsUntil: coarse(nonceAt + admittedFor)}
		for range run.Length {
			l.numbered.add(number, nonceAt, now, c.room)
			number++
		}
		c.hearRun(peer, &heard, now)
	}
	c.hearStored(peer, frame.Stored, nonceAt, now)
}

// hear credits an echo to the tally whose name it fits, and otherwise keeps it.
func (c *Count[B]) hear(peer int, locator uint32, echo earlyEcho, now time.Duration) {
	l := &c.links[peer]
	for serial, t := range c.tallies.withLocator(locator) {
		if t.takesEchoes(now) && echo.tag == l.echoer.tag(&t.name) {
			c.credit(t, peer)
			c.matchNumber(peer, echo.number, serial, now)
			return
		}
	}
	c.keep(l, locator, echo, now)
}

// keep adds an early echo. A peer that has used up its room loses older echoes of its own.
func (c *Count[B]) keep(l *link, locator uint32, echo earlyEcho, now time.Duration) {
	pushedOut := l.recent.nextToGo()
	isOverdue := pushedOut != nil && pushedOut.item.counts(now) && !l.recent.growWithin(min(c.room, recentEchoes))
	if isOverdue && l.wasted < float64(c.room) {
		l.wasted++
		if oldest := l.overdue.nextToGo(); oldest != nil && oldest.item.counts(now) {
			l.overdue.growWithin(c.room)
		}
		*l.overdue.add(pushedOut.locator) = pushedOut.item
	}
	*l.recent.add(locator) = echo
	until := c.earlyUntilFor(locator)
	*until = max(*until, echo.countsUntil)
}

func (c *Count[B]) earlyUntilFor(locator uint32) *coarseTime {
	return &c.earlyUntil[bucketOf(locator, c.tallies.salt, len(c.earlyUntil))]
}

func (c *Count[B]) mayHaveEarlyEcho(locator uint32, now time.Duration) bool {
	return now < c.earlyUntilFor(locator).duration()
}

// TakeAgreed returns the votes that have been agreed since the last call. They are valid until the next call of any method.
func (c *Count[B]) TakeAgreed() []B {
	agreed := c.agreed
	c.agreed = c.agreed[:0]
	return agreed
}

// TakeLate returns the votes that are not secured after a while, each once. They may still be agreed or secured here.
func (c *Count[B]) TakeLate(now time.Duration) []B {
	c.probesUsed *= math.Exp(-(now - c.lookedAt).Seconds())
	c.lookedAt = now
	for c.unexamined > 0 {
		oldest := &c.tallies.at(c.tallies.newest - c.unexamined + 1).item
		isDone := oldest.isSecured || oldest.isLate || c.takeIfLate(oldest, now)
		if !isDone {
			c.probeNewest(now)
			break
		}
		c.examine(oldest)
	}
	late := c.late
	c.late = nil
	return late
}

// takeIfLate reports whether it is worth asking the peers about a tally. That may use up a probe.
//
// While others take about as long, its echoes are queued and not lost. A question would wait in
// the same queue, and has fifty times their bytes. So it would turn a full link into a jammed one.
// If nothing is secured, a peer has probably stalled. A few probes find out whether questions would help.
func (c *Count[B]) takeIfLate(t *tally[B], now time.Duration) bool {
	age := now - t.openedAt
	nothingMoves := now-c.lastSecuredAt >= lateAfter
	switch {
	case age < lateAfter:
		return false
	case age >= talliedFor || !nothingMoves && age >= lateAtTimesUsual*c.usualTime:
		return true
	case nothingMoves && c.probesUsed+1 <= probesAtOnce:
		c.probesUsed++
		return true
	}
	return false
}

// probeNewest hands on the youngest tally that may be late, if nothing is being secured. A thief's
// hopeless votes can use up all other probes. So lives take turns here, and his hold up another's only by one turn.
func (c *Count[B]) probeNewest(now time.Duration) {
	if now-c.lastSecuredAt < lateAfter || now-c.probedNewestAt < probeNewestEvery {
		return
	}
	back := func(steps int) *tally[B] { return &c.tallies.at(c.tallies.newest - uint32(steps)).item }
	youngest := sort.Search(int(c.unexamined), func(steps int) bool { return now-back(steps).openedAt >= lateAfter })
	c.probedNewestAt = now
	for steps := youngest; steps < int(c.unexamined); steps++ {
		t := back(steps)
		if t.isSecured || t.isLate || c.probedLives[c.LifeOf(t.ballot)] {
			continue
		}
		c.probedLives[c.LifeOf(t.ballot)] = true
		t.isLate = true
		c.late = append(c.late, t.ballot)
		return
	}
	clear(c.probedLives)
}

func (c *Count[B]) noteSecuredAfter(took, now time.Duration) {
	if now-c.lastSecuredAt >= lateAfter {
		c.usualTime = took // a stall may have ended, and all behind it are as old
	}
	c.usualTime += (took - c.usualTime) / usualOf
	c.lastSecuredAt = now
}

// NoteAnswered says that questions have decided so many votes, each of which earns further probes.
func (c *Count[B]) NoteAnswered(votes int) {
	c.probesUsed = max(c.probesUsed-float64(probesForAnswered*votes), -questionsPerSecond)
}

func (c *Count[B]) examine(oldest *tally[B]) {
	c.unexamined--
	if !oldest.isSecured && !oldest.isLate {
		c.late = append(c.late, oldest.ballot)
	}
}

// IsIdle reports whether TakeLate will return nothing before more tallies are opened.
func (c *Count[B]) IsIdle() bool { return c.unexamined == 0 && len(c.late) == 0 }
