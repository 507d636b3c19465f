// Package fleet audits or rebuilds many hosts side by side, and sums them up.
package fleet

import (
	"cmp"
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

// SayNeverWrote is the finding for a host that only an inventory knows.
const SayNeverWrote = "seven servers hold nothing of this host: it has never saved anything"

const sayUnsaved = "some servers have listed this host, and seven hold nothing of it: it was never saved, or all of it is lost"

// A Round goes through some hosts.
type Round struct {
	Investigator *rebuild.Investigator
	Hosts        []string // names and globs; none means all that the grant covers
	Inventory    []string // those of them that ought to exist
	Slice        Slice    // of those
	Jobs         int      // hosts at a time
	// Progress is called after each host, by one goroutine at a time.
	Progress func(done, total int)
}

// A Summary is the outcome of a round.
type Summary struct {
	Verdict rebuild.Verdict         `json:"verdict"` // the worst, apart from the hosts in Gone
	Tally   map[rebuild.Verdict]int `json:"hosts_by_verdict"`
	Entries uint64                  `json:"entries"`
	Gone
	// Since and Until are the window of a folder's hosts.
	Since time.Time `json:"since,omitzero"`
	Until time.Time `json:"until,omitzero"`
	// Slice is set if the summary speaks only of the hosts in it.
	Slice Slice `json:"slice,omitzero"`
	// Reservations counts the hosts that have each kind of reservation (R25).
	Reservations map[rebuild.Kind]int `json:"hosts_by_reservation"`
	// MaybePaused counts those of the kind Clock whose findings a pause of the machine explains as well.
	MaybePaused int `json:"-"`
	// BlindSpots names the hosts that have each caveat about what an audit could not check.
	BlindSpots map[string][]string `json:"hosts_by_caveat,omitempty"`
	// WithHoles names the hosts that lack something which may still be on its way (R35).
	WithHoles []string `json:"hosts_with_holes,omitempty"`
	// Unlisted means that all hosts were asked for, and too few servers listed theirs.
	Unlisted bool     `json:"hosts_may_be_missing"`
	Unknown  []string `json:"unknown_hosts,omitempty"` // named, and held by no server
	// LeftOutUpTo is set if lives that expired by then are no longer listed, and may have recorded in the window.
	LeftOutUpTo time.Time `json:"lives_left_out_up_to,omitzero"`
	// UnusedReceipts names the hosts of which receipts were left out, as false or as outside the
	// grant. UnreadableReceipts counts the blocks that name no host.
	UnusedReceipts     []string `json:"hosts_with_unused_receipts,omitempty"`
	UnreadableReceipts int      `json:"unreadable_receipts,omitzero"`
	// GivenUpOn has the servers that the round stopped waiting for, if it has left hosts unfinished.
	GivenUpOn []int `json:"servers_given_up_on,omitempty"`
	// Kept counts the hosts that an earlier round had rebuilt, and PurgedSince those that
	// it had rebuilt before a purge. The latter were rebuilt again. KeptBehind counts the kept ones that have saved more since.
	Kept        int               `json:"kept_from_before,omitzero"`
	KeptBehind  int               `json:"kept_and_behind,omitzero"`
	PurgedSince int               `json:"purged_since_then,omitzero"`
	Reports     []*rebuild.Report `json:"hosts"` // by name, and abridged

	isAudit     bool
	isFromLists bool // not all its hosts were named
	expected    Expected
}

// Excuses reports whether a host is among those in Gone.
func (s *Summary) Excuses(r *rebuild.Report) bool { return s.expected.Excuses(r.Host, r.Verdict) }

// Best returns the best verdict that a host of this round can have.
func (s *Summary) Best() rebuild.Verdict {
	if s.isAudit {
		return rebuild.Unbroken
	}
	return rebuild.Intact
}

// NewSummary returns the summary of no hosts.
func NewSummary() *Summary {
	return &Summary{
		Verdict:      rebuild.Intact,
		Tally:        map[rebuild.Verdict]int{},
		Reservations: map[rebuild.Kind]int{},
		BlindSpots:   map[string][]string{},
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
	audit := func(ctx context.Context, host string) (*rebuild.Report, error) {
		return r.Investigator.Audit(ctx, host, since, until)
	}
	summary, err := r.run(ctx, nil, nil, work{first: audit, again: audit, settle: func() error { return nil }})
	if err != nil {
		return nil, err
	}
	summary.isAudit = true
	summary.doubtLeftOut(since, r.Investigator)
	summary.Verdict = summary.Verdict.Worse(rebuild.Unbroken)
	return summary, nil
}

// LookBack reads each host's headers from a time on: see rebuild.Investigator.LookBack.
func (r Round) LookBack(ctx context.Context, since time.Time) (*Summary, error) {
	audit := func(ctx context.Context, host string) (*rebuild.Report, error) {
		return r.Investigator.LookBack(ctx, host, since)
	}
	return r.run(ctx, nil, nil, work{first: audit, again: audit, settle: func() error { return nil }})
}

// A reporter audits or rebuilds one host.
type reporter func(ctx context.Context, host string) (*rebuild.Report, error)

// work is what a round does with its hosts.
type work struct {
	admit  func(hosts []string) error // if not nil, it may refuse the round
	first  reporter
	again  reporter     // for a host that was left unfinished; it may give no report
	settle func() error // waits for whatever the reporters have left to do in the background
}

// run reports on every host.
//
// Those that are in the folder always count. Otherwise four liars could drop a host from the second
// run of a round, and a run that names one host would sum up the whole folder by it. Those that
// have receipts count among all, whether or not servers still list them.
func (r Round) run(ctx context.Context, inFolder, withReceipts []string, w work) (*Summary, error) {
	s := NewSummary()
	s.Slice = r.Slice
	s.expected = Expect(r.Hosts, r.Inventory)
	names, globs, err := r.namesAndGlobs()
	if err != nil {
		return nil, err
	}
	hosts := slices.Concat(names, inFolder)
	seen := setOf(inFolder)
	if len(names) == 0 || len(globs) > 0 {
		listed, areAll, err := ListHosts(ctx, r.Investigator, globs)
		if err != nil {
			return nil, err
		}
		s.isFromLists = true
		if !areAll {
			s.Unlisted = true
			s.Verdict = rebuild.Incomplete
		}
		hosts = slices.Concat(hosts, listed, globs.Filter(withReceipts))
		hosts = WithInventory(hosts, globs.Filter(r.Inventory))
		seen = setOf(slices.Concat(inFolder, listed))
	}
	slices.Sort(hosts)
	hosts = slices.Compact(hosts)
	if len(hosts) == 0 && !s.Unlisted {
		return nil, NoHostsError(r.Investigator)
	}
	hosts = slices.DeleteFunc(hosts, func(host string) bool { return !r.Slice.Has(host) })
	if w.admit != nil {
		if err := w.admit(hosts); err != nil {
			return nil, err
		}
	}

	reports, err := r.reportOnEach(ctx, hosts, w.first)
	if err := cmp.Or(err, w.settle()); err != nil {
		return nil, err
	}
	givenUpOn := r.Investigator.GivenUpOn()
	err = r.retryUnfinished(ctx, reports, w.again)
	if err := cmp.Or(err, w.settle()); err != nil {
		return nil, err
	}
	named := setOf(names)
	for i, report := range reports {
		switch {
		case report != nil:
			s.Add(report)
			if unfinished(report) {
				s.GivenUpOn = givenUpOn
			}
		case named[hosts[i]]:
			s.Unknown = append(s.Unknown, hosts[i])
			s.Verdict = s.Verdict.Worse(rebuild.Incomplete)
		case seen[hosts[i]]:
			s.Add(standIn(hosts[i], rebuild.OpenEnd, sayUnsaved))
		case s.expected.Has(hosts[i]):
			s.Add(standIn(hosts[i], rebuild.OpenEnd, SayNeverWrote))
		default:
			// Only receipts speak of this host, and sound ones would have had it reported as truncated.
			s.UnusedReceipts = append(s.UnusedReceipts, hosts[i])
		}
	}
	s.Verdict = s.Gone.Settle(s.Verdict, len(s.Reports))
	return s, nil
}

func setOf(hosts []string) map[string]bool {
	set := map[string]bool{}
	for _, host := range hosts {
		set[host] = true
	}
	return set
}

// retryUnfinished replaces the reports for which too few servers answered, if enough do now.
//
// With three servers out, a fourth that restarts leaves thousands of hosts unfinished within
// seconds. But if the servers are still away, trying them all again would only double the
// round. So the groups begin small, and grow for as long as half of each is finished.
func (r Round) retryUnfinished(ctx context.Context, reports []*rebuild.Report, again reporter) error {
	var left []int
	for i, report := range reports {
		if report != nil && unfinished(report) {
			left = append(left, i)
		}
	}
	// Hosts that a thief has ruined may have similar names, and must not fill the first group.
	slices.SortFunc(left, func(a, b int) int { return cmp.Compare(scatter(reports[a].Host), scatter(reports[b].Host)) })
	r.Investigator.Forgive()
	r.Progress = func(int, int) {}

	for size := firstRetries; len(left) > 0; size *= 8 {
		group := left[:min(size, len(left))]
		left = left[len(group):]
		var hosts []string
		for _, i := range group {
			hosts = append(hosts, reports[i].Host)
		}
		second, err := r.reportOnEach(ctx, hosts, again)
		if err != nil {
			return err
		}
		finished := 0
		for n, report := range second {
			if report != nil && !unfinished(report) {
				reports[group[n]] = report
				finished++
			}
		}
		if 2*finished < len(group) {
			break
		}
	}
	return nil
}

// Add counts a host. Its reservations are those that a rebuild of it alone would give,
// so that no summary can leave out a kind.
func (s *Summary) Add(report *rebuild.Report) {
	s.Reports = append(s.Reports, report)
	if s.Excuses(report) {
		s.Gone.Note(report.Host, report.Verdict)
	} else {
		s.Verdict = s.Verdict.Worse(report.Verdict)
	}
	s.Entries += report.Entries
	s.Tally[report.Verdict]++
	if report.AwaitsItsHost() {
		s.WithHoles = append(s.WithHoles, report.Host)
	}
	if report.FalseReceipts > 0 {
		s.UnusedReceipts = append(s.UnusedReceipts, report.Host)
	}
	for _, caveat := range report.Caveats {
		if rebuild.IsOfAnAuditsBlindSpot(caveat) {
			s.BlindSpots[caveat] = append(s.BlindSpots[caveat], report.Host)
		}
	}
	if report.Count(rebuild.Clock) > 0 && !report.ShowsAWrongClock() {
		s.MaybePaused++
	}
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
	for _, i := range scatteredOrder(hosts) {
		if working.Err() != nil {
			break
		}
		group.Go(func() error {
			report, err := reportOn(working, hosts[i])
			if err != nil && !errors.Is(err, rebuild.ErrUnknownHost) {
				return err
			}
			if report != nil {
				reports[i] = abridge(report)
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

// scatteredOrder returns the order in which to begin some hosts. Those with similar names are often
// of a similar size. Large ones run out of memory before they fill the cores, and small ones do the opposite.
func scatteredOrder(hosts []string) []int {
	order := make([]int, len(hosts))
	places := make([]uint64, len(hosts))
	for i, host := range hosts {
		order[i] = i
		places[i] = scatter(host)
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(places[a], places[b]) })
	return order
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
// for each kind, so a long row of crashes cannot push out a gap. Holes that may be
// on their way are open ends like those crashes, and have a bound of their own.
// So have jumps of the clock that a pause explains, or they could hide that it was also proven wrong.
func abridge(r *rebuild.Report) *rebuild.Report {
	type class struct {
		kind       rebuild.Kind
		isHole     bool
		mayBePause bool
	}
	kept := []rebuild.Finding{}
	counts := map[class]int{}
	for _, f := range r.Findings {
		its := class{kind: f.Kind, isHole: f.MayBeOnItsWay(), mayBePause: f.Cause == rebuild.MaybePaused}
		counts[its]++
		if counts[its] <= mostKept(f.Kind) {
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

// FirstHosts lists as many names as fit into a message, and counts the rest.
func FirstHosts(names []string) string {
	if len(names) <= HostsNamed {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:HostsNamed], ", "), len(names)-HostsNamed)
}
