package search

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/glob"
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

// namesEachHost reports whether the question needs no list to say which hosts it is about.
func (s *Search) namesEachHost() bool {
	return len(s.question.Hosts) > 0 && !slices.ContainsFunc(s.question.Hosts, glob.HasWildcard)
}

// settleWindow gives each host its own end of a window that has only a beginning. Without an end all
// running hosts would be open, and one that was killed would be lost among them.
//
// A running host's end is the latest moment that it can prove. That of any other host is the present, so
// its silence is a blind spot. No host shortens the window of another.
func (s *Search) settleWindow(ctx context.Context, investigator *rebuild.Investigator, o *order) error {
	if o.Since.IsZero() || !o.Until.IsZero() {
		return nil
	}
	now := time.Now()
	heads, err := headsAt(ctx, now, investigator.SomeHosts, s.hosts.Matches)
	if err != nil {
		return err
	}
	o.chooseEnds(heads, now)
	return nil
}

// A censusTaker is the method SomeHosts of a rebuild.Investigator.
type censusTaker func(ctx context.Context, isWanted func(host string) bool) (*rebuild.Census, error)

// headsAt takes a census. It asks again about the hosts whose next epoch was due by now, until that
// has come or is overdue. So a host whose timer or link is a little late is not taken for a dead one.
func headsAt(ctx context.Context, now time.Time, take censusTaker, isWanted func(host string) bool) (heads []rebuild.Head, err error) {
	for {
		askedAt := time.Now()
		census, err := take(ctx, isWanted)
		if err != nil {
			return nil, err
		}
		heads = slices.DeleteFunc(heads, func(head rebuild.Head) bool { return isWanted(head.Host) })
		heads = append(heads, census.Heads...)

		awaited := map[string]bool{}
		for _, head := range census.Heads {
			if !hasEnded(head) && now.Sub(head.Opened) > usualEpoch && askedAt.Sub(head.Opened) <= longestEpoch {
				awaited[head.Host] = true
			}
		}
		if len(awaited) == 0 {
			return heads, nil
		}
		isWanted = func(host string) bool { return awaited[host] }
		if err := sleep(ctx, betweenCensuses); err != nil {
			return nil, err
		}
	}
}

// chooseEnds leaves the window without an end if no host is running.
func (o *order) chooseEnds(heads []rebuild.Head, now time.Time) {
	provableAt := func(sealed time.Time) time.Time {
		end := earlier(sealed, now).Add(-beforeLastSeal)
		return later(end, o.Since).UTC().Truncate(time.Microsecond)
	}
	ends := map[string]time.Time{}
	for _, head := range heads {
		end := provableAt(head.Sealed)
		ofOtherLife, hasOtherLife := ends[head.Host]
		if !seemsToRun(head, now) || hasOtherLife && ofOtherLife.Before(end) {
			continue
		}
		ends[head.Host] = end
		if o.QuietestHost == "" || end.Before(ends[o.QuietestHost]) {
			o.QuietestHost = head.Host
		}
	}
	if len(ends) > 0 {
		o.Until, o.Ends = provableAt(now), ends
	}
}

// seemsToRun reports whether a life has not ended, and its next epoch is not due yet.
// A host that was killed in its current minute looks like one that has had nothing to log.
func seemsToRun(head rebuild.Head, now time.Time) bool {
	return !hasEnded(head) && now.Sub(head.Opened).Abs() <= usualEpoch
}

func hasEnded(head rebuild.Head) bool {
	return head.Stopped || head.Paused || head.Revoked || !head.Retired.IsZero()
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
