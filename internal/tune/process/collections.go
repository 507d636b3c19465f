//go:build linux

package process

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This file says when the server of a large fleet collects its garbage.
//
// While seven peers keep up, no save waits for it. It then collects in a turn of its own, and early, so that an outage finds
// most of its room free. Once it is needed, it puts collections off. If that lasts, it collects when the other six do.

const (
	// Collections begin at multiples of a time between these two, by the wall clock, or a server's turn later.
	shortestTerm = 15 * time.Second
	longestTerm  = 4 * shortestTerm
	turnLength   = shortestTerm / disperse.Servers

	// A server still counts as needed so long after it was, since faulty peers may keep up now and then.
	neededFor = 8 * time.Second
)

type collections struct {
	server      int
	neededSince time.Time // zero while it is not
	lastNeeded  time.Time
	allocated   []allocatedBy
}

type allocatedBy struct {
	moment time.Time
	bytes  int64
}

func (c *collections) note(moment time.Time, allocated int64, isNeeded bool) {
	c.allocated = append(c.allocated, allocatedBy{moment: moment, bytes: allocated})
	for moment.Sub(c.allocated[0].moment) > shortestTerm {
		c.allocated = c.allocated[1:]
	}
	if isNeeded {
		c.lastNeeded = moment
	}
	if moment.Sub(c.lastNeeded) > neededFor {
		c.neededSince = time.Time{}
	} else if c.neededSince.IsZero() {
		c.neededSince = moment
	}
}

// isDue is for the moment that was last noted. The heap has some room, and a collection would leave it wholeRoom.
func (c *collections) isDue(moment time.Time, room, wholeRoom int64) bool {
	usedInTerm := c.allocated[len(c.allocated)-1].bytes - c.allocated[0].bytes
	if room <= 0 {
		return true
	}
	if c.neededSince.IsZero() {
		isItsTurn := isMultiple(moment.Add(-time.Duration(c.server)*turnLength), shortestTerm)
		return isItsTurn && room-usedInTerm < wholeRoom/3*2
	}

	isInVain := usedInTerm > wholeRoom // the room will be used up before the next moment anyway
	if !isMultiple(moment, shortestTerm) || isInVain {
		return false
	}
	// The room has to last until the next moment. In a long outage that is the next one which is as round as this.
	// Servers under one load thus come to choose the same moments, whenever they have last collected.
	term := shortestTerm
	for moment.Sub(c.neededSince) >= longestTerm && term < longestTerm && isMultiple(moment, 2*term) {
		term *= 2
	}
	needed := usedInTerm * int64(term/shortestTerm)
	return room < needed+needed/8
}

func isMultiple(moment time.Time, term time.Duration) bool {
	return moment.Truncate(term).Equal(moment)
}
