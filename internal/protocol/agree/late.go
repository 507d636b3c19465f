package agree

import (
	"math"
	"sort"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
)

// This file hands on the votes that echoes have not secured, so that the peers are asked about them. Every vote
// of a tally is secured or handed on. When that happens is only tuning.

type lateness struct {
	isQueueing bool // see NoteQueueing
	// unexamined is how many of the newest tallies TakeLate has yet to look at.
	unexamined uint64
	// lastSecuredAt is when something was last secured, and usualTime is how long the last few tallies had been open by then.
	lastSecuredAt, usualTime time.Duration
	// newestSecured is when the newest tally was opened that echoes have secured something of.
	newestSecured time.Duration
	// probesUsed fades in about a second, and is negative if more have been earned.
	probesUsed     float64
	probedNewestAt time.Duration
	probedLives    map[any]bool // in the present round of probeNewest
	lookedAt       time.Duration
}

// undecided returns the places that are neither secured nor handed on.
func (t *tally[B]) undecided() parcel.Set { return t.places &^ t.secured &^ t.late }

// TakeLate returns the votes that are not secured after a while, once for each seat. They may still be agreed or secured here.
func (c *Count[B]) TakeLate(now time.Duration) []B {
	l := &c.lateness
	l.probesUsed *= math.Exp(-(now - l.lookedAt).Seconds())
	l.lookedAt = now
	for l.unexamined > 0 {
		oldest := c.tallyBeforeNewest(int(l.unexamined) - 1)
		votes := oldest.undecided().Len()
		age := now - oldest.openedAt
		awaitsOnlyCommits := l.isQueueing && oldest.undecided()&^oldest.agreed == 0 && age < queuedCommitsTake
		if votes > 0 && (awaitsOnlyCommits || !l.takeIfLate(votes, age, now)) {
			c.probeNewest(now)
			break
		}
		c.examine(oldest)
	}
	late := c.late
	c.late = nil
	return late
}

// NoteQueueing says whether work queues at the servers that a save needs. Echoes then come late and in bursts, and a
// question that happens to pass them only takes their time. So no vote is handed on while echoes can still decide it.
func (c *Count[B]) NoteQueueing(isQueueing bool) { c.lateness.isQueueing = isQueueing }

func (c *Count[B]) tallyBeforeNewest(steps int) *tally[B] {
	return &c.tallies.at(c.tallies.newest - uint64(steps)).item
}

// takeIfLate reports whether it is worth asking the peers about some votes of one age. That may use up probes.
//
// While others take about as long, their echoes are queued and not lost. A question would wait in
// the same queue, and has far more bytes. So it would turn a full link into a jammed one.
// If nothing is secured, a peer has probably stalled. A few probes find out whether questions would help.
// If they have helped, they also go on with the votes that later ones have overtaken, as after a lost link.
func (l *lateness) takeIfLate(votes int, age, now time.Duration) bool {
	nothingMoves := now-l.lastSecuredAt >= lateAfter
	// Its age counts only up to the last that was secured, or all would be late just after a peer has paused.
	hasFallenBehind := l.lastSecuredAt-(now-age) >= lateAtTimesUsual*l.usualTime
	isOvertaken := l.newestSecured-(now-age) >= lateAfter
	switch {
	case age < lateAfter || l.isQueueing && age < talliedFor:
		return false
	case age >= talliedFor || !nothingMoves && hasFallenBehind:
		return true
	case nothingMoves && l.probesUsed+1 <= probesAtOnce || isOvertaken && l.probesUsed+1 <= 0:
		l.probesUsed += float64(votes)
		return true
	}
	return false
}

// probeNewest hands on the youngest vote that may be late, if nothing is being secured. A thief's
// hopeless votes can use up all other probes. So lives take turns here, and his hold up another's only by one turn.
func (c *Count[B]) probeNewest(now time.Duration) {
	l := &c.lateness
	if l.isQueueing || now-l.lastSecuredAt < lateAfter || now-l.probedNewestAt < probeNewestEvery {
		return
	}
	l.probedNewestAt = now
	youngest := sort.Search(int(l.unexamined), func(steps int) bool { return now-c.tallyBeforeNewest(steps).openedAt >= lateAfter })
	for steps := youngest; steps < int(l.unexamined); steps++ {
		t := c.tallyBeforeNewest(steps)
		for place := range t.undecided().All() {
			ballot := t.seatAt(place).ballot
			if !l.probedLives[c.LifeOf(ballot)] {
				l.probedLives[c.LifeOf(ballot)] = true
				t.late = t.late.With(place)
				c.late = append(c.late, ballot)
				return
			}
		}
	}
	clear(l.probedLives)
}

func (l *lateness) noteSecuredAfter(took, now time.Duration) {
	if now-l.lastSecuredAt >= lateAfter {
		l.usualTime = took // a stall may have ended, and all behind it are as old
	}
	l.usualTime += (took - l.usualTime) / usualOf
	l.lastSecuredAt = now
	l.newestSecured = max(l.newestSecured, now-took)
}

// NoteAnswered says that questions have decided so many votes, each of which earns further probes.
//
// They earn none while a needed peer may only have paused. Liars who answer, and do not echo, would otherwise have
// everything asked about, and those questions would meet the peer just when it has its own queue to work off.
func (c *Count[B]) NoteAnswered(votes int) {
	l := &c.lateness
	if stalledFor := l.lookedAt - l.lastSecuredAt; lateAfter <= stalledFor && stalledFor < longestPause {
		return
	}
	l.probesUsed = max(l.probesUsed-float64(probesForAnswered*votes), -questionsPerSecond)
}

// examine is for the oldest of the unexamined tallies.
func (c *Count[B]) examine(oldest *tally[B]) {
	c.lateness.unexamined--
	c.late = oldest.appendBallots(c.late, oldest.undecided())
}

// IsIdle reports whether TakeLate will return nothing before more tallies are opened.
func (c *Count[B]) IsIdle() bool { return c.lateness.unexamined == 0 && len(c.late) == 0 }
