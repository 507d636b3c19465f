package search

import (
	"cmp"
	"context"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/rebuild"
)

// An Estimate says roughly what a search would cost.
type Estimate struct {
	Hosts       int     `json:"hosts"`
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
	census, err := round.Investigator.Hosts(ctx)
	if err != nil {
		return nil, err
	}
	e := &Estimate{Hosts: len(scope.hosts), Unlisted: !scope.isComplete || !census.Complete}
	for _, head := range census.Heads {
		if s.hosts.Matches(head.Host) && round.Slice.Has(head.Host) {
			e.Entries += entriesWithin(head, s.question.Since, s.question.Until)
		}
	}
	e.Bytes = e.Entries * usualEntry
	e.CoreSeconds = float64(e.Entries) / provenInACoresSecond
	return e, nil
}

func entriesWithin(head rebuild.Head, since, until time.Time) uint64 {
	if head.Epoch == 0 {
		return 0
	}
	minutes := float64(head.Epoch)
	// Both are in minutes before the last seal.
	from := min(minutes, head.Sealed.Sub(since).Minutes())
	to := max(0, head.Sealed.Sub(cmp.Or(until, head.Sealed)).Minutes())
	return uint64(float64(head.LastSeq) * max(0, from-to) / minutes)
}
