package trust

import (
	"cmp"
	"encoding/binary"
	"slices"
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

// RetiredBy returns a date by which c's life was retired, if c shows one.
func (c *Cut) RetiredBy(cluster *Cluster) (date time.Time, isShown bool) {
	if c.FirstKept() != WholeLife || !cluster.HasRegistrars() {
		return time.Time{}, false
	}
	if seconds := binary.BigEndian.Uint64(c.Checkpoint[:]); seconds != 0 {
		return time.Unix(int64(seconds), 0), true
	}
	// Earlier releases left that out. Their cut has waited for a retirement if it cannot be older than the first registrar.
	life := LifeName{Host: c.Host, Life: c.Life}
	return c.Date, !cluster.mayHaveRevokedBeforeRegistrars(life)
}

// mayHaveRevokedBeforeRegistrars is for a file with registrars, and a life whose keys are not known.
func (c *Cluster) mayHaveRevokedBeforeRegistrars(life LifeName) bool {
	first := slices.MinFunc(c.Registrars, func(a, b Registrar) int { return cmp.Compare(a.Since, b.Since) })
	laterOrders := map[string]bool{}
	for i := range c.Revocations {
		order := &c.Revocations[i]
		switch {
		case order.Since >= first.Since:
			laterOrders[order.ID] = true
		case order.namesLife(life), order.namesHost(life.Host):
			return true
		}
	}
	return slices.ContainsFunc(c.Revoked, func(key Key) bool { return !laterOrders[orderIDOf(key)] })
}
