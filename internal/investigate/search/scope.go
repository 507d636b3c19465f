package search

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// globs are patterns in which * stands for any characters and ? for one. They ignore case. None at all match everything.
type globs []*regexp.Regexp

func compileGlobs(patterns []string) (globs, error) {
	wildcards := strings.NewReplacer(`\*`, ".*", `\?`, ".")
	var compiled globs
	for _, pattern := range patterns {
		glob, err := regexp.Compile("(?is)^" + wildcards.Replace(regexp.QuoteMeta(pattern)) + "$")
		if err != nil {
			return nil, fmt.Errorf("the pattern %.200q: %w", pattern, err)
		}
		compiled = append(compiled, glob)
	}
	return compiled, nil
}

func (g globs) match(name string) bool {
	return len(g) == 0 || slices.ContainsFunc(g, func(glob *regexp.Regexp) bool { return glob.MatchString(name) })
}

func checkHosts(patterns, inventory []string) error {
	for _, pattern := range patterns {
		if err := trust.CheckPattern(strings.ReplaceAll(pattern, "?", "*")); err != nil {
			return err
		}
	}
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
	known := withInventory(listed, s.question.Inventory)
	if isComplete && len(known) == 0 {
		return nil, fleet.NoHostsError(round.Investigator)
	}
	// A mistyped name must not pass for a host on which nothing was found.
	for i, glob := range s.hosts {
		if isComplete && !slices.ContainsFunc(known, glob.MatchString) {
			return nil, fmt.Errorf("%q matches no host that has written, among those that the grant covers, which are %.200q: 'shardwitness hosts' lists them",
				s.question.Hosts[i], strings.Join(round.Investigator.Patterns(), " "))
		}
	}

	found := &scope{isComplete: isComplete}
	for _, host := range known {
		switch {
		case !s.hosts.match(host) || !round.Slice.Has(host):
		case round.Investigator.Covers(host):
			found.hosts = append(found.hosts, host)
		default:
			found.outsideGrant = append(found.outsideGrant, host)
		}
	}
	return found, nil
}

// withInventory adds to the listed hosts those of the inventory that are not among them, in any case of their letters.
func withInventory(listed, inventory []string) []string {
	all := slices.Clone(listed)
	isKnown := map[string]bool{}
	for _, host := range listed {
		isKnown[strings.ToLower(host)] = true
	}
	for _, host := range inventory {
		if !isKnown[strings.ToLower(host)] {
			isKnown[strings.ToLower(host)] = true
			all = append(all, host)
		}
	}
	return all
}

// settleWindow gives a window that has only a beginning the latest end that every running host can prove.
// Without an end all running hosts would be open, and one that was killed would be lost among them.
// Entries after that end are searched too, as far as they have come.
func (s *Search) settleWindow(ctx context.Context, investigator *rebuild.Investigator, o *order) error {
	if o.Since.IsZero() || !o.Until.IsZero() {
		return nil
	}
	census, err := investigator.Hosts(ctx)
	if err != nil {
		return err
	}
	now := time.Now()
	var quietest *rebuild.Head
	for i, head := range census.Heads {
		isRunning := !head.Stopped && !head.Revoked && now.Sub(head.Sealed).Abs() < longestSilence
		if isRunning && s.hosts.match(head.Host) && (quietest == nil || head.Sealed.Before(quietest.Sealed)) {
			quietest = &census.Heads[i]
		}
	}
	if quietest == nil {
		return nil
	}
	end := slices.MinFunc([]time.Time{quietest.Sealed, now}, time.Time.Compare).Add(-beforeLastSeal)
	o.Until = later(end, o.Since).UTC().Truncate(time.Microsecond)
	o.QuietestHost = quietest.Host
	o.ReadsUntil = now.Add(longestSilence).UTC()
	return nil
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
