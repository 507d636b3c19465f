package expiry

import (
	"maps"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// RaiseTo cuts each life at least as far as a sighting that is old by the authority's clock and by seven
// servers' (R33). So a date that a server once gave a record, however late, puts off no expiry.
//
// Such a sighting is a consent that was given in advance. All that is ever saved below it existed when it was
// taken: see [Sighting]. Seven servers signed then that it was no later than the plan's date, and seven sign now that
// this date is a retention ago. To delete early still takes a wrong clock on the authority and on four honest servers.
//
// A sighting ignores holds, so a life that any hold names is left to the servers' consent.
//
// Entries that claim a time after the date would leave the windows that have them without a finding, since a
// rebuild goes by the cut's date. So their life waits, but only for one more retention: a thief can claim any time.
func (p *Plan) RaiseTo(sightings Sightings, today *Sighting) error {
	if p.Answered.Len() < disperse.Quorum {
		return nil
	}
	// A life that today's sighting lacks has nothing left to cut.
	mayRise := map[trust.Digest]bool{}
	for _, seen := range today.Cuts {
		mayRise[seen.Enrollment] = !slices.ContainsFunc(p.Cluster.Holds, func(h trust.Hold) bool { return h.Covers(seen.Host) })
	}
	claimsLater, raised := map[chain.Stream]bool{}, map[chain.Stream]bool{}
	for _, obstacle := range p.Obstacles {
		claimsLater[obstacle.Stream] = obstacle.Stop == AtClaim
	}
	highest := map[chain.Stream]trust.Cut{}
	for _, cut := range p.Cuts {
		highest[chain.StreamOf(&cut)] = cut
	}
	for sighting, err := range sightings {
		if err != nil {
			return err
		}
		if sighting.Taken.Equal(Undated) || sighting.Taken.After(p.Date) {
			continue
		}
		for _, seen := range sighting.Cuts {
			life := chain.StreamOf(&seen)
			if claimsLater[life] && sighting.Taken.After(p.dateForClaims()) {
				continue
			}
			if seen.LacksEnding() {
				continue // as in a plan
			}
			if mayRise[seen.Enrollment] && !seen.Date.After(p.Date) && seen.Epoch > highest[life].Epoch {
				seen.Date, seen.ClusterFile = p.Date, p.Cluster.Digest()
				highest[life] = seen
				raised[life] = true
			}
		}
	}
	p.setCuts(highest)
	p.Obstacles = slices.DeleteFunc(p.Obstacles, func(o Obstacle) bool { return raised[o.Stream] && (o.Stop == AtClaim || o.Stop == AtLate) })
	return nil
}

func (p *Plan) dateForClaims() time.Time { return p.Date.Add(-p.Cluster.Retention()) }

// EarliestDate returns the earliest by which the plan wants a sighting to have been taken, apart from holds.
func (p *Plan) EarliestDate() time.Time {
	if slices.ContainsFunc(p.Obstacles, func(o Obstacle) bool { return o.Stop == AtClaim }) {
		return p.dateForClaims()
	}
	return p.Date
}

func (p *Plan) setCuts(byLife map[chain.Stream]trust.Cut) {
	p.Cuts = nil
	for _, life := range slices.SortedFunc(maps.Keys(byLife), chain.Stream.Compare) {
		p.Cuts = append(p.Cuts, byLife[life])
	}
}
