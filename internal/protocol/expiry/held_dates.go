package expiry

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file dates the cuts that a hold has stopped. With the plan's date, a rebuild would report the held period as expired.

// dateByLastingHolds goes by the servers' consents. A hold that lasts until the plan's date stops the [Walk] of each
// life that it covers. One that ended earlier may have ended before the life began, which only sightings can tell.
func (p *Plan) dateByLastingHolds() {
	for _, hold := range p.Cluster.Holds {
		if !hold.Until.IsZero() && hold.Until.Before(p.Date) {
			continue
		}
		for i := range p.Cuts {
			if hold.Covers(p.Cuts[i].Host) {
				p.dateByHold(&p.Cuts[i], hold.Since)
			}
		}
	}
}

// dateByHold gives a cut the last second before a hold as its date, if that is earlier.
func (p *Plan) dateByHold(cut *trust.Cut, heldSince time.Time) {
	before := heldSince.Add(-time.Nanosecond).Truncate(time.Second)
	if heldSince.Before(cut.Date) && before.Unix() > 0 {
		cut.Backdate(p.Cluster, before)
	}
}
