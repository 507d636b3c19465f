package agree

import (
	"iter"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

// This file counts runs of echoes (R46). A run waits until the server has its names. Once its tag has passed,
// each of its echoes counts as it would have alone, and for no longer.

// A roll is what a Count knows of one relay's names. No relay or peer can make it forget what another has said.
type roll struct {
	// lines has the newest names, by the low bits of their serial numbers. Its length is a power of two.
	lines []line
	next  uint32 // follows the serial number that was last learnt
	// waiting has each peer's runs whose last name has yet to come, oldest first.
	waiting [disperse.Servers][]heardRun
	// digests are of the last few runs, since most peers echo the same ones. Each goes when a name in it may change.
	digests []knownDigest
}

type knownDigest struct {
	first, length uint32
	digest        RunDigest
}

type line struct {
	name     chain.Hash
	learntAt time.Duration
	serial   uint32
	// tally is only a hint: where its tally was last seen, or if it had none, which was the newest then.
	tally      uint32
	hadNoTally bool
	isLearnt   bool
	wasOffered bool // and not only named

	// early has the peers whose echoes have found no tally, and earlyNumbers the numbers of those echoes.
	early        disperse.Set
	earlyNumbers [disperse.Servers]uint32
}

type heardRun struct {
	Run
	firstNumber uint32
	countsUntil coarseTime
}

func (run *Run) lastSerial() uint32 { return run.First.Serial + uint32(run.Length) - 1 }

func (r *roll) at(serial uint32) *line { return &r.lines[int(serial)&(len(r.lines)-1)] }

// find returns nil if the name was never learnt, or is forgotten.
func (r *roll) find(serial uint32) *line {
	if l := r.at(serial); l.isLearnt && l.serial == serial {
		return l
	}
	return nil
}

func (r *roll) isYetToCome(serial uint32) bool { return serial-r.next < furthestAhead }

// digestOf reports false unless the roll has all names of a run.
func (r *roll) digestOf(run *Run) (digest RunDigest, hasAll bool) {
	first, length := run.First.Serial, uint32(run.Length)
	for i := range length {
		if r.find(first+i) == nil {
			return RunDigest{}, false
		}
	}
	for _, known := range r.digests {
		if known.first == first && known.length == length {
			return known.digest, true
		}
	}
	var names [MaxRun]chain.Hash
	for i := range length {
		names[i] = r.at(first + i).name
	}
	digest = DigestOf(names[:length])
	if len(r.digests) == digestsKept {
		r.digests = slices.Delete(r.digests, 0, 1)
	}
	r.digests = append(r.digests, knownDigest{first: first, length: length, digest: digest})
	return digest, true
}

func (r *roll) forgetDigests(first, length uint32) {
	r.digests = slices.DeleteFunc(r.digests, func(known knownDigest) bool {
		return known.first-first < length || first-known.first < known.length
	})
}

func (r *roll) double() {
	old := r.lines
	r.lines = make([]line, 2*len(old))
	for i := range old {
		if old[i].isLearnt {
			*r.at(old[i].serial) = old[i]
		}
	}
}

// KeepRolls says which rolls there are. They share the room evenly.
func (c *Count[B]) KeepRolls(ids iter.Seq[RollID]) {
	kept := map[RollID]*roll{}
	for id := range ids {
		kept[id] = c.rolls[id]
		if kept[id] == nil {
			kept[id] = &roll{lines: make([]line, 1)}
		}
	}
	c.rolls = kept
}

func (c *Count[B]) roomOfRoll() int { return max(2*c.room/len(c.rolls), 4*MaxRun) }

// Learn takes the names that a relay gives to some consecutive places in its roll, with their shares or bare.
func (c *Count[B]) Learn(first Place, names []chain.Hash, areOffered bool, now time.Duration) {
	r := c.rolls[first.Roll]
	if r == nil {
		return
	}
	r.forgetDigests(first.Serial, uint32(len(names)))
	for i := range names {
		l := c.learn(r, first.Serial+uint32(i), &names[i], now)
		l.wasOffered = l.wasOffered || areOffered
	}
	r.next = first.Serial + uint32(len(names))
	for peer, waiting := range r.waiting {
		for len(waiting) > 0 {
			oldest := &waiting[0]
			if r.isYetToCome(oldest.lastSerial()) && now < oldest.countsUntil.duration() {
				break
			}
			c.checkRun(peer, r, oldest, now)
			waiting = waiting[1:]
		}
		r.waiting[peer] = waiting
	}
}

func (c *Count[B]) learn(r *roll, serial uint32, name *chain.Hash, now time.Duration) *line {
	l := r.at(serial)
	if l.isLearnt && l.serial == serial && l.name == *name {
		return l
	}
	isWorthKeeping := l.isLearnt && l.serial != serial && now-l.learntAt < namesKeptFor
	if isWorthKeeping && 2*len(r.lines) <= c.roomOfRoll() {
		r.double()
		l = r.at(serial)
	}
	if l.wasOffered {
		c.keepEarlyEchoes(l, now)
	}
	*l = line{name: *name, learntAt: now, serial: serial, isLearnt: true}
	return l
}

// keepEarlyEchoes is for a line that goes although its vote may still come.
func (c *Count[B]) keepEarlyEchoes(l *line, now time.Duration) {
	for peer := range l.early.All() {
		if echo := c.earlyEchoOn(l, peer, now); echo.counts(now) {
			c.keepByName(peer, &l.name, echo, now)
		}
	}
}

// IsRecent reports whether the peers probably still have the name in a place, or will have it soon.
func (c *Count[B]) IsRecent(place Place, now time.Duration) bool {
	r := c.rolls[place.Roll]
	if r == nil {
		return false
	}
	if l := r.find(place.Serial); l != nil {
		return now-l.learntAt < namesKeptFor/2
	}
	return r.isYetToCome(place.Serial)
}

// hearRun counts a run or has it wait. A peer that has used up its room loses older runs of its own.
func (c *Count[B]) hearRun(peer int, run *heardRun, now time.Duration) {
	r := c.rolls[run.First.Roll]
	if r == nil {
		return
	}
	if r.find(run.lastSerial()) != nil {
		c.checkRun(peer, r, run, now)
		return
	}
	if len(r.waiting[peer]) >= c.roomOfRoll()/linesForWaitingRun {
		r.waiting[peer] = r.waiting[peer][1:]
	}
	r.waiting[peer] = append(r.waiting[peer], *run)
}

// checkRun counts a run's echoes if its tag is that of the names which this server has in its places.
func (c *Count[B]) checkRun(peer int, r *roll, run *heardRun, now time.Duration) {
	if now >= run.countsUntil.duration() {
		return
	}
	c.warmTalliesOf(r, &run.Run)
	digest, hasAll := r.digestOf(&run.Run)
	if !hasAll || run.Tag != c.links[peer].echoer.TagOfRun(digest) {
		return
	}
	for i := range uint32(run.Length) {
		echo := earlyEcho{number: run.firstNumber + i, countsUntil: run.countsUntil}
		c.hearOnLine(peer, r.at(run.First.Serial+i), echo, now)
	}
}

// hearOnLine is hear for an echo that is known to be of a line's name.
func (c *Count[B]) hearOnLine(peer int, l *line, echo earlyEcho, now time.Duration) {
	t := c.tallyOn(l, now)
	switch {
	case t != nil:
		c.credit(t, peer)
		c.matchNumber(peer, echo.number, l.tally, now)
	case c.links[peer].isOlderThan(l):
		l.early = l.early.With(peer)
		l.earlyNumbers[peer] = echo.number
	default:
		c.keepByName(peer, &l.name, echo, now)
	}
}

// isOlderThan reports whether all that a line has of the peer is from its present link. Otherwise
// a number on that line might be of an earlier one, and stand for another echo now.
func (peer *link) isOlderThan(l *line) bool { return peer.connectedAt < l.learntAt }

func (c *Count[B]) keepByName(peer int, name *chain.Hash, echo earlyEcho, now time.Duration) {
	l := &c.links[peer]
	echo.tag = l.echoer.tag(name)
	c.keep(l, locatorOf(name), echo, now)
}

// tallyOn returns the tally that takes echoes of a line's name, or nil. It leaves its number in the line.
func (c *Count[B]) tallyOn(l *line, now time.Duration) *tally[B] {
	if l.hadNoTally && l.tally == c.tallies.newest {
		return nil
	}
	if c.tallies.has(l.tally) {
		if t := &c.tallies.at(l.tally).item; t.name == l.name && t.takesEchoes(now) {
			return t
		}
	}
	for serial, t := range c.tallies.withLocator(locatorOf(&l.name)) {
		if t.name == l.name && t.takesEchoes(now) {
			c.join(l, t, serial, now)
			return t
		}
	}
	l.tally = c.tallies.newest
	l.hadNoTally = true
	return nil
}

// earlyEchoOn returns what a line has of a peer's echo, without the tag. If that is forgotten, it does not count.
func (c *Count[B]) earlyEchoOn(l *line, peer int, now time.Duration) earlyEcho {
	number := l.earlyNumbers[peer]
	e := c.links[peer].numbered.find(number, now)
	if e == nil || !c.links[peer].isOlderThan(l) {
		return earlyEcho{}
	}
	return earlyEcho{number: number, countsUntil: coarse(e.nonceAt.duration() + admittedFor)}
}

// useEarlyRuns credits the newest tally with the echoes that have come for its place, if that has its name.
func (c *Count[B]) useEarlyRuns(t *tally[B], place Place, now time.Duration) {
	r := c.rolls[place.Roll]
	if r == nil {
		return
	}
	l := r.find(place.Serial)
	if l != nil && l.name == t.name {
		c.join(l, t, c.tallies.newest, now)
	}
}

// join credits a line's early echoes to a tally of the same name.
func (c *Count[B]) join(l *line, t *tally[B], serial uint32, now time.Duration) {
	l.tally = serial
	l.hadNoTally = false
	for peer := range l.early.All() {
		if echo := c.earlyEchoOn(l, peer, now); echo.counts(now) {
			c.credit(t, peer)
			c.matchNumber(peer, echo.number, l.tally, now)
		}
	}
	l.early = 0
}

// warmEarlyRuns has the processor load what useEarlyRuns will read for a place, and for those that probably follow it.
// At a server that is behind, every vote finds the early echoes of all peers.
func (c *Count[B]) warmEarlyRuns(first Place) {
	r := c.rolls[first.Roll]
	if r == nil {
		return
	}
	for i := range uint32(warmAtOnce) {
		prefetch.Value(r.at(first.Serial + i))
	}
	l := r.at(first.Serial)
	for peer := range l.early.All() {
		c.links[peer].numbered.warm(l.earlyNumbers[peer])
	}
}

// warmLines has the processor load the lines of a run.
func (c *Count[B]) warmLines(run *Run) {
	if r := c.rolls[run.First.Roll]; r != nil {
		at := int(run.First.Serial) & (len(r.lines) - 1)
		prefetch.ToRead(r.lines[at:min(at+run.Length, len(r.lines))])
	}
}

// warmTalliesOf has the processor load what tallyOn will read for the lines of a run.
func (c *Count[B]) warmTalliesOf(r *roll, run *Run) {
	var space [MaxRun]uint32
	locators := space[:0]
	for i := range uint32(run.Length) {
		switch l := r.at(run.First.Serial + i); {
		case !l.hadNoTally && c.tallies.has(l.tally):
			prefetch.Value(c.tallies.at(l.tally))
		case l.tally != c.tallies.newest:
			locators = append(locators, locatorOf(&l.name))
		}
	}
	c.tallies.warmHeads(locators)
	c.tallies.warmItems(locators)
}
