package commit

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/server/beat"
)

// chooseBeat follows each group.
func (c *Committer) chooseBeat() {
	if c.config.BusyShare == nil {
		return
	}
	records := c.open.pace.Usual(c.config.Uptime(), beat.Short)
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
