package trust

import (
	"encoding/binary"
	"time"
)

// This file says what the cut of a whole life tells of that life's end, and whether it stands for its retirement (R51).
//
// With registrars, such a cut waits until the life's order of retirement is old, and the servers then drop that order.
// Without them it takes any revoked life, however lately that was revoked. A file's digest does not show which kind it
// was. So the first kind says by when the life was retired, in the place of the checkpoint that it does not have.

// An Ending says how a life that is cut whole had ended. Each tells all that the one before it does.
type Ending uint8

// The endings.
const (
	EndUnsaid Ending = iota // as in each cut of an earlier release
	EndIsOld                // the life's last epoch claims no time after the cut's date, or a sighting of it is that old
	EndIsStop               // its last batch is a clean stop
)

// endingAt is the place of an Ending among the bytes that a whole life has for a checkpoint. It follows the date of the retirement.
const endingAt = 8

// AsCheckpoint returns what a consent or a cut has for the checkpoint of a whole life.
func (e Ending) AsCheckpoint() (checkpoint [32]byte) {
	checkpoint[endingAt] = byte(e)
	return checkpoint
}

// EndingIn is the inverse of AsCheckpoint.
func EndingIn(checkpoint [32]byte) Ending { return min(Ending(checkpoint[endingAt]), EndIsStop) }

// noteRetirement is for a cut that still has the date to which the servers have consented.
func (c *Cut) noteRetirement(cluster *Cluster) {
	if c.Epoch == WholeLife && cluster.HasRegistrars() && binary.BigEndian.Uint64(c.Checkpoint[:]) == 0 {
		binary.BigEndian.PutUint64(c.Checkpoint[:], uint64(c.Date.Unix()))
	}
}

// Backdate gives an unsigned cut an earlier date, by which all that it takes is known to have begun.
func (c *Cut) Backdate(cluster *Cluster, date time.Time) {
	c.noteRetirement(cluster)
	c.Date = date
}

// LacksEnding reports whether c takes a whole life, and does not say how that had ended. The authority no longer signs
// such a cut. Nobody has compared its dates with the life's own times, so it shows only that the life was deleted, and not when it ran.
func (c *Cut) LacksEnding() bool {
	return c.FirstKept() == WholeLife && EndingIn(c.Checkpoint) == EndUnsaid
}

// RetiredBy returns a date by which c's life was retired, if c says one.
func (c *Cut) RetiredBy() (date time.Time, isShown bool) {
	if c.FirstKept() != WholeLife {
		return time.Time{}, false
	}
	seconds := binary.BigEndian.Uint64(c.Checkpoint[:])
	return time.Unix(int64(seconds), 0), seconds != 0
}
