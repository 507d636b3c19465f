package commit

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/server/beat"
)

// chooseBeat follows each group, and is given the number of its records.
func (c *Committer) chooseBeat(records int) {
	if c.config.BusyShare == nil {
		return
	}
	busyShare := c.config.BusyShare()
	c.open.areBeatsDear = beat.IsTooDear(records, busyShare)
	c.open.areAllBeatsLong.Store(beat.ForFleet(records, busyShare) == beat.Long)
}

// Beat returns the least length of a beat, for all of the server's steps.
func (c *Committer) Beat() time.Duration {
	if c.open.areAllBeatsLong.Load() {
		return beat.Long
	}
	return beat.Short
}

// betweenSignatures is from the beginning of one to that of the next. It ends early enough for the next beat's echoes.
func (c *Committer) betweenSignatures() time.Duration {
	if c.open.areAllBeatsLong.Load() {
		return beat.Long - signEvery/2
	}
	return signEvery
}
