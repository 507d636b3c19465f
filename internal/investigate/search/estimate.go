package search

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/rebuild"
)

// An Estimate says roughly what a search would cost.
type Estimate struct {
	Hosts       int     `json:"hosts"`
	Epochs      uint64  `json:"epochs"`
	Entries     uint64  `json:"entries"`
	Bytes       uint64  `json:"bytes"` // to be fetched
	CoreSeconds float64 `json:"core_seconds"`
	// Unlisted means that too few servers have answered, so that there may be more.
	Unlisted bool `json:"hosts_may_be_missing"`
	// WithoutIndex is set if the figures above are for a search with one.
	WithoutIndex *Estimate `json:"without_index,omitzero"`
}

// Estimate opens no entry but an index's tickets. It takes each life to have written evenly, with an epoch for each minute up to its last seal.
func (s *Search) Estimate(ctx context.Context, round fleet.Round) (*Estimate, error) {
	scope, err := s.findScope(ctx, round)
	if err != nil {
		return nil, err
	}
	census, err := round.Investigator.SomeHosts(ctx, func(host string) bool { return round.Slice.Has(host) && s.hosts.Matches(host) })
	if err != nil {
		return nil, err
	}
	scan := &Estimate{Hosts: len(scope.hosts), Unlisted: !scope.isComplete || !census.Complete}
	indexed := *scan
	window := span{Since: s.question.Since, Until: s.question.Until}
	scan.add(census.Heads, window, new(plan))
	if s.question.Index == nil {
		return scan, nil
	}
	plan, err := s.makePlan(ctx, round.Investigator, window, scope.hosts)
	if err != nil {
		return nil, err
	}
	indexed.add(census.Heads, window, plan)
	indexed.WithoutIndex = scan
	return &indexed, nil
}

func (e *Estimate) add(heads []rebuild.Head, window span, plan *plan) {
	for _, head := range heads {
		epochs := epochsWithin(head, window.Since, window.Until)
		for _, s := range plan.skips[head.Host] {
			epochs -= max(0, epochsWithin(head, s.since, s.before)-epochsAtASkip)
		}
		e.Epochs += uint64(math.Ceil(epochs))
		e.Entries += uint64(float64(head.LastSeq) * epochs / float64(max(head.Epoch, 1)))
	}
	e.Bytes = e.Entries*usualEntry + e.Epochs*bytesOfAnEpoch
	e.CoreSeconds = float64(e.Entries)/provenInACoresSecond + float64(e.Epochs)*workForAnEpoch.Seconds() + float64(e.Hosts)*workForAHost.Seconds()
}

func epochsWithin(head rebuild.Head, since, until time.Time) float64 {
	// Both are in minutes before the last seal.
	from := min(float64(head.Epoch), head.Sealed.Sub(since).Minutes())
	to := max(0, head.Sealed.Sub(cmp.Or(until, head.Sealed)).Minutes())
	return max(0, from-to)
}
