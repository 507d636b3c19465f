package search

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

func checkInventory(inventory []string) error {
	for _, host := range inventory {
		if err := trust.CheckName(host); err != nil {
			return fmt.Errorf("in the inventory: %w", err)
		}
	}
	return nil
}

// A scope is the hosts of one slice that a question is about.
type scope struct {
	hosts        []string
	outsideGrant []string // of the inventory
	isComplete   bool     // seven servers have listed their hosts
}

func (s *Search) findScope(ctx context.Context, round fleet.Round) (*scope, error) {
	listed, isComplete, err := round.Investigator.HostNames(ctx)
	if err != nil {
		return nil, err
	}
	known := fleet.WithInventory(listed, s.question.Inventory)
	if isComplete && len(known) == 0 {
		return nil, fleet.NoHostsError(round.Investigator)
	}
	if err := fleet.CheckEachMatches(s.hosts, known, round.Investigator); isComplete && err != nil {
		return nil, err
	}

	found := &scope{isComplete: isComplete}
	for _, host := range known {
		switch {
		case !s.hosts.Matches(host) || !round.Slice.Has(host):
		case round.Investigator.Covers(host):
			found.hosts = append(found.hosts, host)
		default:
			found.outsideGrant = append(found.outsideGrant, host)
		}
	}
	return found, nil
}

// settleWindow gives a window that has only a beginning the latest end that every running host can prove.
// Without an end all running hosts would be open, and one that was killed would be lost among them.
// Entries after that end are searched too, as far as they have come.
func (s *Search) settleWindow(ctx context.Context, investigator *rebuild.Investigator, o *order) error {
	if o.Since.IsZero() || !o.Until.IsZero() {
		return nil
	}
	census, err := investigator.SomeHosts(ctx, s.hosts.Matches)
	if err != nil {
		return err
	}
	now := time.Now()
	var quietest *rebuild.Head
	for i, head := range census.Heads {
		isRunning := !head.Stopped && !head.Paused && !head.Revoked && head.Retired.IsZero() && now.Sub(head.Sealed).Abs() < longestSilence
		if isRunning && (quietest == nil || head.Sealed.Before(quietest.Sealed)) {
			quietest = &census.Heads[i]
		}
	}
	if quietest == nil {
		return nil
	}
	end := slices.MinFunc([]time.Time{quietest.Sealed, now}, time.Time.Compare).Add(-beforeLastSeal)
	o.Until = later(end, o.Since).UTC().Truncate(time.Microsecond)
	o.QuietestHost = quietest.Host
	return nil
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
