package expiry

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file dates the cuts that a hold has stopped. With the plan's date, a rebuild would report the held period as expired.

// dateByLastingHolds goes by the servers' consents. A hold that lasts until the plan's date stops the [Walk] of each
// life that it covers. One that ended earlier may have ended before the life began, which takes a further consent, or sightings, to tell.
func (p *Plan) dateByLastingHolds() {
	for _, hold := range p.Cluster.Holds {
		if hasEndedBefore(hold, p.Date) {
			continue
		}
		for i := range p.Cuts {
			if hold.Covers(p.Cuts[i].Host) {
				p.dateByHold(&p.Cuts[i], hold.Since)
			}
		}
	}
}

func hasEndedBefore(hold trust.Hold, date time.Time) bool {
	return !hold.Until.IsZero() && hold.Until.Before(date)
}

// EndedHolds returns the holds whose periods lie before a date. For the cuts of their hosts, the
// asker also collects the servers' consents with the hold's start for a date.
func EndedHolds(cluster *trust.Cluster, date time.Time) []trust.Hold {
	return slices.DeleteFunc(slices.Clone(cluster.Holds), func(hold trust.Hold) bool {
		return date.Equal(SightingDate) || hold.Since.Unix() <= 0 || !hasEndedBefore(hold, date)
	})
}

// dateByEndedHolds goes by those consents. Seven of them show, as for any date, that a cut takes nothing later.
func (p *Plan) dateByEndedHolds(answers *Answers) {
	for _, hold := range EndedHolds(p.Cluster, p.Date) {
		tally := NewTally(p.Cluster, hold.Since, answers.Moment)
		for i := range answers.Signed {
			_ = tally.Count(&answers.Signed[i]) // most are for other dates
		}
		for i := range p.Cuts {
			cut := &p.Cuts[i]
			earlier, isAgreed := tally.Agreed(Proposal{Stream: chain.StreamOf(cut), Epoch: cut.Epoch, PassesOver: cut.PassedOver})
			if isAgreed && earlier.Enrollment == cut.Enrollment && hold.Covers(cut.Host) {
				p.dateByHold(cut, hold.Since)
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
