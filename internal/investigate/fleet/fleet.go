// Package fleet audits or rebuilds many hosts side by side, and sums them up.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

const sayUnsaved = "a server showed a checkpoint that this host signed, and seven hold nothing of it: it was never saved, or all of it is lost"

// A Round goes through some hosts.
type Round struct {
	Investigator *rebuild.Investigator
	Hosts        []string // none means all that the grant covers
	Jobs         int      // hosts at a time
	// Progress is called after each host, by one goroutine at a time.
	Progress func(done, total int)
}

// A Summary is the outcome of a round.
type Summary struct {
	Verdict rebuild.Verdict         `json:"verdict"` // the worst
	Tally   map[rebuild.Verdict]int `json:"hosts_by_verdict"`
	Entries uint64                  `json:"entries"`
	// Reservations counts the hosts that have each kind of reservation (R25).
	Reservations map[rebuild.Kind]int `json:"hosts_by_reservation"`
	// Unlisted means that all hosts were asked for, and too few servers listed theirs.
	Unlisted bool     `json:"hosts_may_be_missing"`
	Unknown  []string `json:"unknown_hosts,omitempty"` // named, and held by no server
	// Kept counts the hosts that an earlier round had rebuilt, and PurgedSince those that
	// it had rebuilt before a purge. The latter were rebuilt again.
	Kept        int               `json:"kept_from_before,omitzero"`
	PurgedSince int               `json:"purged_since_then,omitzero"`
	Reports     []*rebuild.Report `json:"hosts"` // by name, and abridged
}

// NewSummary returns the summary of no hosts.
func NewSummary() *Summary {
	return &Summary{
		Verdict:      rebuild.Intact,
		Tally:        map[rebuild.Verdict]int{},
		Reservations: map[rebuild.Kind]int{},
		Reports:      []*rebuild.Report{},
	}
}

// NoHostsError is for a census that seven servers completed, and that is empty. An
// empty answer with exit code 0 would pass for a fleet in which nothing is wrong.
func NoHostsError(investigator *rebuild.Investigator) error {
	return fmt.Errorf("no server holds a host that the grant covers, which is %.200q: check the grant, and that the hosts have emitted",
		strings.Join(investigator.Patterns(), " "))
}

// Audit audits each host for a period.
func (r Round) Audit(ctx context.Context, since, until time.Time) (*Summary, error) {
	return r.run(ctx, nil, func(ctx context.Context, host string) (*rebuild.Report, error) {
		return r.Investigator.Audit(ctx, host, since, until)
	})
}

// A reporter audits or rebuilds one host.
type reporter func(ctx context.Context, host string) (*rebuild.Report, error)

// run reports on every host. Known hosts count among all, whether or not servers still
// list them, or four liars could drop a host from the second run of a round.
func (r Round) run(ctx context.Context, known []string, reportOn reporter) (*Summary, error) {
	s := NewSummary()
	wereNamed := len(r.Hosts) > 0
	hosts := slices.Clone(r.Hosts)
	if !wereNamed {
		census, err := r.Investigator.Hosts(ctx)
		if err != nil {
			return nil, err
		}
		if !census.Complete {
			s.Unlisted = true
			s.Verdict = rebuild.Incomplete
		}
		hosts = known
		for _, head := range census.Heads {
			hosts = append(hosts, head.Host)
		}
	}
	slices.Sort(hosts)
	hosts = slices.Compact(hosts)
	if len(hosts) == 0 && !s.Unlisted {
		return nil, NoHostsError(r.Investigator)
	}

	reports, err := r.reportOnEach(ctx, hosts, reportOn)
	if err != nil {
		return nil, err
	}
	for i, report := range reports {
		switch {
		case report != nil:
			s.Add(report)
		case wereNamed:
			s.Unknown = append(s.Unknown, hosts[i])
		default:
			s.Add(standIn(hosts[i], rebuild.OpenEnd, sayUnsaved))
		}
	}
	return s, nil
}

// Add counts a host. Its reservations are those that a rebuild of it alone would give,
// so that no summary can leave out a kind.
func (s *Summary) Add(report *rebuild.Report) {
	s.Reports = append(s.Reports, report)
	s.Verdict = s.Verdict.Worse(report.Verdict)
	s.Entries += report.Entries
	s.Tally[report.Verdict]++
	counted := map[rebuild.Kind]bool{}
	for _, reservation := range report.Reservations() {
		if !counted[reservation.Kind] {
			counted[reservation.Kind] = true
			s.Reservations[reservation.Kind]++
		}
	}
}

// reportOnEach returns the hosts' reports, with nil for one that is unknown.
func (r Round) reportOnEach(ctx context.Context, hosts []string, reportOn reporter) ([]*rebuild.Report, error) {
	for _, host := range hosts {
		if err := trust.CheckName(host); err != nil { // names become paths
			return nil, err
		}
	}
	r.Investigator.Among = min(r.Jobs, len(hosts))
	group, working := errgroup.WithContext(ctx)
	group.SetLimit(r.Jobs)
	reports := make([]*rebuild.Report, len(hosts))
	var mu sync.Mutex // for done, and so that Progress is called by one at a time
	done := 0
	for i := 0; i < len(hosts) && working.Err() == nil; i++ {
		group.Go(func() error {
			report, err := reportOn(working, hosts[i])
			if err == nil {
				reports[i] = abridge(report)
			} else if !errors.Is(err, rebuild.ErrUnknownHost) {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			done++
			r.Progress(done, len(hosts))
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return reports, context.Cause(ctx)
}

// standIn is the report of something that could not be rebuilt.
func standIn(name string, kind rebuild.Kind, detail string) *rebuild.Report {
	return &rebuild.Report{
		Host:     name,
		Verdict:  kind.Verdict(),
		Findings: []rebuild.Finding{{Kind: kind, Detail: detail}},
		Lives:    []rebuild.Life{},
		Rebuilt:  time.Now().UTC(),
	}
}

func mostKept(kind rebuild.Kind) int {
	if kind.Verdict() != rebuild.Intact || kind == rebuild.Stopped || kind == rebuild.Source {
		return maxDeciding
	}
	return maxRemarks
}

// abridge bounds a report, so that tens of thousands fit into memory. The bound is
// for each kind, so a long row of crashes cannot push out a gap.
func abridge(r *rebuild.Report) *rebuild.Report {
	kept := []rebuild.Finding{}
	counts := map[rebuild.Kind]int{}
	for _, f := range r.Findings {
		counts[f.Kind]++
		if counts[f.Kind] <= mostKept(f.Kind) {
			kept = append(kept, f)
			continue
		}
		if r.Omitted == nil {
			r.Omitted = map[rebuild.Kind]uint64{}
		}
		r.Omitted[f.Kind]++
	}
	r.Findings = kept
	r.Servers = nil
	return r
}
