package search

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// This file makes a proof of absence reach up to the moment of the search.
//
// A running host is first searched up to its last seal. Until its next is due, one that was killed since then looks like an
// idle one. So a search that would say "nothing matches" waits for that seal. Any other has no such claim to make, and does not wait.

const saySilentSince = "the host's next seal is overdue, so nothing shows that it ran until the search"

// awaitsThePresent reports whether an outcome would be a proof of absence that ends before the search began, for some host.
func (r *run) awaitsThePresent(outcome *Outcome) bool {
	o := &r.folder.order
	return o.hasChosenItsEnd() && !o.FromImages && outcome.Report.Hits == 0 && outcome.Report.Verdict == rebuild.Intact
}

// reachThePresent gives all hosts the same end, and replaces the results that this changes.
func (r *run) reachThePresent(ctx context.Context, round fleet.Round) error {
	o := &r.folder.order
	ends := maps.Clone(o.Ends)
	maps.DeleteFunc(ends, func(host string, _ time.Time) bool { return r.results[host] == nil })
	hasRunOn, err := r.awaitSeals(ctx, round.Investigator.SomeHosts, setOf(slices.Collect(maps.Keys(ends))))
	if err != nil {
		return err
	}
	o.Ends = nil
	if len(ends) == 0 {
		return nil
	}

	round.Hosts = slices.Sorted(maps.Keys(ends))
	_, err = round.Visit(ctx, func(ctx context.Context, host string) (*rebuild.Report, error) {
		r.mu.Lock()
		result := r.results[host]
		r.mu.Unlock()
		isPlain, err := r.addsNothing(ctx, host, span{Since: ends[host], Until: o.Until})
		if err != nil {
			return nil, err
		}
		if isPlain && !result.LacksServers { // or else the round is asking again
			result.Read.Until = later(result.Read.Until, o.Until)
			return result.brief(), nil
		}
		if result, err = r.searchAndKeep(ctx, host, result); err != nil {
			return nil, err
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.results[host] = result
		return result.brief(), nil
	})
	for host := range ends {
		// Its last seal may have proven the end, which lies a moment before the search.
		if result := r.results[host]; !hasRunOn[host] && result.Verdict == rebuild.Intact {
			result.doubtAfter(o.Until, saySilentSince)
		}
	}
	return err
}

// awaitSeals returns once each of some hosts has run on beyond the search's end, has ended, or is overdue. It returns the first kind.
// Only a new seal, or a stop, shows that a host has run on: a clock that is ahead dates an earlier seal after that end.
func (r *run) awaitSeals(ctx context.Context, take censusTaker, awaited map[string]bool) (hasRunOn map[string]bool, err error) {
	hasRunOn = map[string]bool{}
	searchBegan, waitBegan := r.folder.order.Until.Add(beforeLastSeal), time.Now()
	firstSeen := map[trust.LifeName]time.Time{}
	for looks := 1; len(awaited) > 0; looks++ {
		askedAt := time.Now()
		census, err := take(ctx, func(host string) bool { return awaited[host] })
		if err != nil {
			return nil, err
		}
		awaited = map[string]bool{}
		for _, head := range census.Heads {
			life := trust.LifeName{Host: head.Host, Life: head.Life}
			if _, isKnown := firstSeen[life]; !isKnown {
				firstSeen[life] = head.Sealed
			}
			isNew := head.Sealed.After(firstSeen[life]) || head.Stopped
			isOverdue := askedAt.Sub(earlier(head.Opened, waitBegan)) > longestEpoch
			if isNew && !head.Sealed.Before(searchBegan) {
				hasRunOn[head.Host] = true
			} else if !hasEnded(head) && !isOverdue {
				awaited[head.Host] = true
			}
		}
		if len(awaited) == 0 {
			break
		}
		if looks == 3 && r.OnWait != nil { // a busy host has sealed again by then
			r.OnWait(len(awaited))
		}
		if err := sleep(ctx, min(time.Duration(looks)*betweenCensuses, mostBetweenCensuses)); err != nil {
			return nil, err
		}
	}
	return hasRunOn, nil
}

// addsNothing reports whether some time of a host is proven, and has no blind spot and no match.
func (r *run) addsNothing(ctx context.Context, host string, rest span) (bool, error) {
	hasMatch := false
	filter := r.NewFilter()
	request := rebuild.Request{Host: host, Since: rest.Since, Until: rest.Until, SkipWitnessed: true}
	report, err := r.investigator.Rebuild(ctx, request, func(e rebuild.Entry) error {
		hasMatch = hasMatch || filter.Picks(&e)
		return nil
	})
	if err != nil {
		return false, err
	}
	isProven := report.Verdict == rebuild.Intact && report.Apart == 0 && report.Withheld == 0
	return isProven && !hasMatch && len(hidingFindings(report)) == 0, nil
}

func sleep(ctx context.Context, length time.Duration) error {
	select {
	case <-time.After(length):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
