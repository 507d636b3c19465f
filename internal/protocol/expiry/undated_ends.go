package expiry

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// KeepUndatedEnds leaves a life its last epoch, unless that life is shown to have been over by the date of its whole cut (R33).
//
// A rebuild counts such a life as stopped from that date. But a host that was cut off can seal entries until it is
// revoked, and the servers' dates do not say when that was. A clean stop does, as does the date of a retirement
// (IsOverSince). Otherwise it takes a dated sighting in which the life was already revoked.
func (p *Plan) KeepUndatedEnds(sightings Sightings) error {
	if !slices.ContainsFunc(p.Cuts, func(cut trust.Cut) bool { return p.hasUndatedEnd(&cut) }) {
		return nil
	}
	revokedBy := map[trust.Digest]time.Time{}
	for sighting, err := range sightings {
		if err != nil {
			return err
		}
		for _, seen := range sighting.Cuts {
			earliest, isKnown := revokedBy[seen.Enrollment]
			isDatedEnd := seen.Epoch == trust.WholeLife && !sighting.Taken.Equal(Undated)
			if isDatedEnd && (!isKnown || sighting.Taken.Before(earliest)) {
				revokedBy[seen.Enrollment] = sighting.Taken
			}
		}
	}

	var cuts []trust.Cut
	for _, cut := range p.Cuts {
		sighted, isSighted := revokedBy[cut.Enrollment]
		if !p.hasUndatedEnd(&cut) || isSighted && !sighted.After(cut.Date) {
			cuts = append(cuts, cut)
		} else if lower, isAgreed := p.beforeWhole[chain.StreamOf(&cut)]; isAgreed {
			lower.Date = cut.Date // which a hold may have made earlier
			cuts = append(cuts, lower)
		}
	}
	p.Cuts = cuts
	return nil
}

func (p *Plan) hasUndatedEnd(cut *trust.Cut) bool {
	// A purge may have been published long after its date, and hides what was saved meanwhile, even after a stop.
	_, isPurged := p.Cluster.PurgeOf(cut.Enrollment)
	hasStopped := trust.EndingIn(cut.Checkpoint) == trust.EndIsStop
	// The servers have compared a retirement with the plan's date, and not with an earlier one that a hold gave the cut.
	wasRetired := p.Cluster.HasRegistrars() && !cut.Date.Before(p.Date)
	return cut.Epoch == trust.WholeLife && (isPurged || !hasStopped && !wasRetired)
}
