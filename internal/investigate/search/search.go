// Package search looks for patterns in the proven entries of many hosts, and says what it could not see.
//
// Each host is rebuilt, with the full proof, and its verdict is never better than that rebuild's. So if
// every host is intact and there is no hit, nothing that those hosts sealed in the window matches.
// A host that is known to have refused or lost entries is not intact either, since those may have matched.
//
// With an index, the hours that lack the patterns' words were proven when they were indexed, and are not read again.
package search

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/glob"
	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/investigate/search/index"
	"github.com/shardwitness/shardwitness/internal/investigate/search/match"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A Question says what to look for, and where.
type Question struct {
	match.Options
	match.Conditions
	Context int // how many entries to give before and after each hit

	Hosts     []string // patterns; none means all that the grant covers
	Sources   []string // likewise
	Inventory []string // the hosts that ought to have written

	Since, Until time.Time
	// WindowAsTyped tells a search that is resumed from another one. The times cannot, since "6h" gives others each time.
	WindowAsTyped string

	// Index, unless it is nil, says in which hours nothing can match.
	Index *Index
}

// A Search is a question that is ready to be asked.
type Search struct {
	// OnWait, unless it is nil, is told that nothing has matched so far, and how many hosts have yet to show that they are running.
	OnWait func(hosts int)

	question Question
	matcher  *match.Selector
	hosts    glob.Set
	sources  glob.Set
	expected fleet.Expected
	query    *index.Query // nil without an index
	filtered filtered
}

// New checks a question.
func New(q Question) (*Search, error) {
	matcher, err := match.NewSelector(q.Options, q.Conditions)
	if err != nil {
		return nil, err
	}
	if err := checkInventory(q.Inventory); err != nil {
		return nil, err
	}
	hosts, hostsErr := fleet.CompileHosts(q.Hosts)
	sources, sourcesErr := glob.Compile(q.Sources)
	s := &Search{question: q, matcher: matcher, hosts: hosts, sources: sources, expected: fleet.Expect(q.Hosts, q.Inventory)}
	if q.Index != nil && len(q.Networks) > 0 {
		return nil, errors.New("the index cannot serve --ip, since it knows addresses only as words: give them with -w and -e, or search without --index")
	}
	if q.Index != nil {
		// The other conditions only take hits away, so the patterns still say which hours have none.
		s.query, err = index.NewQuery(q.Options)
	}
	return s, errors.Join(hostsErr, sourcesErr, err)
}

// A prover is what a run needs of a rebuild.Investigator.
type prover interface {
	Covers(host string) bool
	Rebuild(ctx context.Context, request rebuild.Request, each func(rebuild.Entry) error) (*rebuild.Report, error)
	RebuildPart(ctx context.Context, request rebuild.Request, each func(rebuild.Entry) error) (report *rebuild.Report, doubtsClock bool, err error)
	IsEmpty(ctx context.Context, request rebuild.Request) (bool, error)
	AuditHeaders(ctx context.Context, host string, since, until time.Time) (*rebuild.Report, error)
}

// A run is one search on its way through the hosts.
type run struct {
	*Search
	investigator prover
	folder       *folder
	contextRoom  *room
	plan         *plan // nil without an index
	hostCount    int   // roughly, in all slices, since those may be merged

	mu      sync.Mutex
	results map[string]*hostResult
	kept    map[string]bool
}

// Run searches the hosts of round's slice, and keeps what it finds in dir. If an earlier run of
// the same search has left results there, it goes on from those.
func (s *Search) Run(ctx context.Context, round fleet.Round, dir string) (*Outcome, error) {
	return s.carryOut(ctx, s.newOrder(round), round, dir)
}

// RunOnce is Run for a temporary folder. Only the outcome can read the hits in that.
func (s *Search) RunOnce(ctx context.Context, round fleet.Round, dir string) (*Outcome, error) {
	wanted := s.newOrder(round)
	wanted.key = newScratchKey()
	return s.carryOut(ctx, wanted, round, dir)
}

func (s *Search) carryOut(ctx context.Context, wanted order, round fleet.Round, dir string) (*Outcome, error) {
	scope, err := s.findScope(ctx, round)
	if err != nil {
		return nil, err
	}
	folder, err := openFolder(dir, wanted, func(o *order) error { return s.settleWindow(ctx, round.Investigator, o) })
	if err != nil {
		return nil, err
	}
	defer folder.close()

	r := &run{Search: s, investigator: round.Investigator, folder: folder, contextRoom: new(room), results: map[string]*hostResult{}, kept: map[string]bool{}}
	r.hostCount = len(scope.hosts) * int(max(round.Slice.Of, 1))
	part := &part{Order: folder.order, Unlisted: !scope.isComplete, Grant: round.Investigator.Patterns()}
	part.Cluster = clusterID(round.Investigator.Servers().Cluster())
	part.Question = s.question.digest("", nil, folder.order.FromImages)
	if !s.namesEachHost() {
		part.LeftOutUpTo = fleet.LeftOutOf(folder.order.Since, round.Investigator)
	}
	// A host that was listed before counts, whatever the servers say now.
	hosts, err := folder.withEarlierHosts(slices.Concat(scope.hosts, scope.outsideGrant))
	if err != nil {
		return nil, err
	}
	if s.question.Index != nil {
		if r.plan, err = s.makePlan(ctx, round.Investigator, folder.order.commonWindow(), hosts); err != nil {
			return nil, err
		}
		part.UnusableFiles, part.OutdatedFiles = r.plan.files.unusable, r.plan.files.outdated
	}
	if part.Hosts, part.GivenUpOn, err = r.searchEach(ctx, round, hosts); err != nil {
		return nil, err
	}
	if r.awaitsThePresent(newOutcome(part)) {
		if err := r.reachThePresent(ctx, round); err != nil {
			return nil, err
		}
		part.Order = folder.order
		for i, earlier := range part.Hosts {
			part.Hosts[i] = r.results[earlier.Host]
		}
	}
	part.Kept = len(r.kept)
	if err := folder.finish(part); err != nil {
		return nil, err
	}
	return newOutcome(part), nil
}

// searchEach returns exactly one result for each host, and the servers that were given up on.
func (r *run) searchEach(ctx context.Context, round fleet.Round, hosts []string) (results []*hostResult, givenUpOn []int, err error) {
	slices.Sort(hosts)
	hosts = slices.Compact(hosts)
	round.Hosts = nil
	for _, host := range hosts {
		if r.investigator.Covers(host) {
			round.Hosts = append(round.Hosts, host)
		} else {
			r.results[host] = unseen(host, rebuild.Unavailable, sayOutsideGrant, &r.folder.order)
		}
	}
	if len(round.Hosts) > 0 {
		if givenUpOn, err = round.Visit(ctx, r.visit); err != nil {
			return nil, nil, err
		}
	}
	for _, host := range hosts {
		if r.results[host] == nil {
			return nil, nil, fmt.Errorf("the host %s was not searched: run the search again", host)
		}
		results = append(results, r.results[host])
	}
	return results, givenUpOn, nil
}

// visit searches one host, unless that has been done. It returns only as much of a report as a round goes by.
func (r *run) visit(ctx context.Context, host string) (*rebuild.Report, error) {
	result := r.folder.load(host)
	isKept, err := r.canKeep(ctx, result)
	if err != nil {
		return nil, err
	}
	if isKept {
		result.listLastStop(time.Now().UTC(), &r.folder.order)
	} else if result, err = r.searchAndKeep(ctx, host, result); err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if isKept {
		r.kept[host] = true
	}
	r.results[host] = result
	return result.brief(), nil
}

// searchAndKeep puts a new result in the place of an earlier one, unless too few servers have answered to get as far.
func (r *run) searchAndKeep(ctx context.Context, host string, earlier *hostResult) (*hostResult, error) {
	hits := r.folder.newHitsFile(host)
	defer hits.discard()
	result, err := r.searchHost(ctx, host, hits)
	if err != nil {
		return nil, err
	}
	if earlier != nil && result.LacksServers && result.Entries < earlier.Entries {
		earlier.markNotRenewed(&r.folder.order)
		return earlier, nil
	}
	return result, r.folder.keep(ctx, result, hits, earlier)
}

func (r *run) searchHost(ctx context.Context, host string, hits *hitsFile) (*hostResult, error) {
	o := r.folder.order.forHost(host)
	result := &hostResult{Host: host, among: r.hostCount}
	scanner := &scanner{Search: r.Search, result: result, hits: hits, room: r.contextRoom}
	defer scanner.forgetContext()

	request := rebuild.Request{Host: host, Since: o.Since, Until: o.Until, Apart: scanner.takeApart, SkipWitnessed: true}
	report, err := r.readWindow(ctx, request, scanner)
	if errors.Is(err, rebuild.ErrUnknownHost) {
		return unseen(host, rebuild.OpenEnd, fleet.SayNeverWrote, o), nil
	}
	if err != nil {
		return nil, err
	}
	result.IsExcused = r.expected.Excuses(host, report.Verdict)
	if result.IsExcused {
		report.Findings = slices.DeleteFunc(report.Findings, fleet.SaysOnlyGone)
	}
	result.judge(report, o)
	scanner.meetInputs(report.Inputs)

	if o.hasChosenItsEnd() {
		err = r.readToTheEnd(ctx, o, request, report, scanner)
	} else {
		err = r.readBacklog(ctx, o, request, report, scanner)
	}
	if errors.Is(err, rebuild.ErrUnknownHost) { // too few servers had answered to say so before
		result.addDoubt(rebuild.OpenEnd, fleet.SayNeverWrote, o)
	} else if err != nil {
		return nil, err
	}
	result.conclude(o)
	return result, nil
}

// readToTheEnd follows the reading of a window whose end the search has chosen. Afterwards the hits are those of a rebuild without that end.
//
// The end divides a stream in two only while its clock is right (R23). Otherwise what was asked for is read again, in one piece.
func (r *run) readToTheEnd(ctx context.Context, o *order, request rebuild.Request, window *rebuild.Report, scanner *scanner) (err error) {
	result := scanner.result
	request.Since, request.Until = o.Until.Add(time.Microsecond), time.Time{}
	var further *rebuild.Report
	if window.Withheld == 0 {
		if further, err = r.investigator.Rebuild(ctx, request, scanner.take); err != nil {
			return err
		}
	}
	last := further
	isWrongFurtherOn := further != nil && further.ShowsAWrongClock()
	if window.Withheld > 0 || isWrongFurtherOn {
		scanner.beginAgain()
		request.Since = o.Since
		if last, err = r.investigator.Rebuild(ctx, request, scanner.take); err != nil {
			return err
		}
	}
	result.judgeNewcomer(last, o)
	result.judgeFurther(last)
	if isWrongFurtherOn {
		result.doubtClock(further)
	}
	return nil
}

// readBacklog follows the reading of any other window, and goes on for as long as the host may have sealed what was logged in it.
func (r *run) readBacklog(ctx context.Context, o *order, request rebuild.Request, window *rebuild.Report, scanner *scanner) error {
	result := scanner.result
	backAt := lastReturn(window)
	request.Since, request.Until = o.Until.Add(time.Microsecond), result.readsOnUntil(o)
	last := window
	for readsOn := request.Until.After(o.Until); readsOn; {
		further, err := r.investigator.Rebuild(ctx, request, scanner.take)
		if err != nil {
			return err
		}
		if mayHaveFiles(window) {
			backAt = result.prolongBacklog(backAt, further, o)
		}
		result.judgeFurther(further)
		last = further
		readsOn = o.wasAskedToEnd() && result.readsOnUntil(o).After(request.Until) && request.Until.Before(further.Rebuilt)
		if readsOn {
			request.Since, request.Until = request.Until.Add(time.Microsecond), result.readsOnUntil(o)
		}
	}
	readUntil := later(o.Until, request.Until)
	if !o.wasAskedToEnd() {
		return nil
	}
	if !readUntil.Before(window.Rebuilt) { // the extra time has not ended yet, so the reading has ended at the present
		isRunning := len(last.Lives) > 0 && !last.CurrentLife().Stopped
		if isRunning && result.mayBeUndrained(window.Rebuilt) {
			result.doubtAfter(o.Until, sayStillDraining)
		}
		return nil
	}
	if result.mayBeUndrained(readUntil) {
		result.doubtAfter(readUntil, sayUndrained)
	}
	if mayHaveSenders(window) && len(result.Backlogs) > 0 && result.Verdict == rebuild.Intact {
		return scanner.lookForLateMatch(ctx, r.investigator, readUntil)
	}
	return nil
}
