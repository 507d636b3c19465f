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
}

// Estimate opens no entry. It takes each life to have written evenly, with an epoch for each minute up to its last seal.
func (s *Search) Estimate(ctx context.Context, round fleet.Round) (*Estimate, error) {
	scope, err := s.findScope(ctx, round)
	if err != nil {
		return nil, err
	}
	census, err := round.Investigator.SomeHosts(ctx, func(host string) bool { return round.Slice.Has(host) && s.hosts.Matches(host) })
	if err != nil {
		return nil, err
	}
	e := &Estimate{Hosts: len(scope.hosts), Unlisted: !scope.isComplete || !census.Complete}
	for _, head := range census.Heads {
		epochs := epochsWithin(head, s.question.Since, s.question.Until)
		e.Epochs += uint64(math.Ceil(epochs))
		e.Entries += uint64(float64(head.LastSeq) * epochs / float64(max(head.Epoch, 1)))
	}
	e.Bytes = e.Entries*usualEntry + e.Epochs*bytesOfAnEpoch
	e.CoreSeconds = float64(e.Entries)/provenInACoresSecond + float64(e.Epochs)*workForAnEpoch.Seconds() + float64(e.Hosts)*workForAHost.Seconds()
	return e, nil
}

func epochsWithin(head rebuild.Head, since, until time.Time) float64 {
	// Both are in minutes before the last seal.
	from := min(float64(head.Epoch), head.Sealed.Sub(since).Minutes())
	to := max(0, head.Sealed.Sub(cmp.Or(until, head.Sealed)).Minutes())
	return max(0, from-to)
}
