package attack

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/investigate/search"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/pipes"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A leapingSite is one whose servers and hosts begin some hours behind the test's clock, and catch up in leaps.
// Ten idle servers would take a quarter of an hour of a processor to live through six hours.
type leapingSite struct {
	*site
	first     time.Time // the hour in which it has begun
	lag       atomic.Int64
	computers []*computer
}

func (s *site) beginHistory(t *testing.T, length time.Duration) *leapingSite {
	h := &leapingSite{site: s, first: time.Now().Truncate(time.Hour)}
	time.Sleep(length)
	h.lag.Store(int64(length))
	s.now = func() time.Time { return time.Now().Add(-time.Duration(h.lag.Load())) }
	s.startAll(t)
	return h
}

func (h *leapingSite) hour(n int) time.Time { return h.first.Add(time.Duration(n) * time.Hour) }

// leap lets all be saved, moves the clocks on by less than a minute, and has each running host begin an epoch.
func (h *leapingSite) leap(by time.Duration) {
	const forSaves = 50 * time.Millisecond
	time.Sleep(forSaves)
	h.lag.Store(max(h.lag.Load()-int64(by), 0))
	for _, c := range h.computers {
		if c.emitter != nil {
			c.emitter.Hosts()[0].Turn()
		}
	}
	time.Sleep(forSaves)
}

// leapTo has each running host log a line after each leap.
func (h *leapingSite) leapTo(t *testing.T, end time.Time) {
	for h.now().Before(end) {
		h.leap(59 * time.Second)
		for _, c := range h.computers {
			if c.emitter != nil && c.name != "indexer" {
				c.log(t, "stdin", "all is well")
			}
		}
	}
}

// A leapingMachine has an uptime that leaps too. Any other would show each leap as a pause.
type leapingMachine struct {
	*pipes.Machine
	site *site
}

func (m leapingMachine) SteadyNow() time.Time { return m.site.now() }

// A computer runs the real emitter on a disk of its own, so that it can crash.
type computer struct {
	site    *site
	name    string
	life    uint32
	link    trust.Key
	machine *pipes.Machine
	behind  time.Duration // its clock, from its next start on

	emitter *emitter.Emitter // nil while it is not running
	inputs  map[string]*emitter.Input
}

func (h *leapingSite) newComputer(t *testing.T, name string) *computer {
	c := &computer{site: h.site, name: name}
	h.computers = append(h.computers, c)
	c.reinstall(t)
	t.Cleanup(c.crash)
	return c
}

// reinstall begins the next life.
func (c *computer) reinstall(t *testing.T) {
	c.machine = c.site.newMachine()
	c.life++
	id, request, err := identity.CreateOn(c.machine.Disk(), "/identity", identity.Host, c.name)
	check(t, err)
	e := &trust.Enrollment{Host: c.name, Life: c.life, Root: request.Root, Link: request.Link}
	check(t, e.Sign(c.site.Cluster, c.site.Authority))
	check(t, id.Install(identity.EncodeEnrollment(e)))
	c.link = request.Link
}

func (c *computer) start(t *testing.T) *emitter.Host {
	if c.emitter == nil {
		check(t, durable.WriteFile(c.machine.Disk(), "/identity/cluster.json", c.site.Cluster.Marshal()))
		behind := c.behind
		var err error
		c.emitter, err = emitter.Open(t.Context(), emitter.Config{ClusterFile: "/identity/cluster.json", Identities: []string{"/identity"}, Machine: leapingMachine{c.machine, c.site},
			Logger: slog.New(slog.DiscardHandler), Now: func() time.Time { return c.site.now().Add(-behind) }})
		check(t, err)
		c.inputs = map[string]*emitter.Input{}
	}
	return c.emitter.Hosts()[0]
}

func (c *computer) input(t *testing.T, name string) *emitter.Input {
	host := c.start(t)
	if c.inputs[name] == nil {
		c.inputs[name] = host.Input(name)
		c.inputs[name].List()
	}
	return c.inputs[name]
}

func (c *computer) log(t *testing.T, input, line string) {
	_, err := c.input(t, input).AppendWait(patient(t), []byte(line))
	check(t, err)
}

func (c *computer) stop(t *testing.T) {
	if c.emitter != nil {
		check(t, c.emitter.Close(patient(t)))
		c.emitter = nil
	}
}

func (c *computer) crash() {
	if c.emitter == nil {
		return
	}
	left := c.machine.FS.Crash(faultfs.LoseAll, 0)
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	_ = c.emitter.Close(ended) // its disk is gone, so this only lets go
	c.emitter, c.machine = nil, c.site.newMachine()
	c.machine.FS = left
}

// sealAt seals one line with a clock that is put back, and then goes on with a right one.
func (c *computer) sealAt(t *testing.T, claimed time.Time, line string) {
	c.stop(t)
	c.behind = c.site.now().Sub(claimed)
	c.log(t, "stdin", line)
	c.stop(t)
	c.behind = 0
	c.start(t)
}

const indexDir = "/index"

// An indexer has its folder on a disk that the searches share.
type indexer struct {
	*computer
	disk *faultfs.FS
}

func (h *leapingSite) newIndexer(t *testing.T) *indexer {
	return &indexer{computer: h.newComputer(t, "indexer"), disk: faultfs.New()}
}

func roundOf(v *investigator) fleet.Round {
	return fleet.Round{Investigator: v.Investigator, Hosts: []string{"web*"}, Jobs: 8, Progress: func(int, int) {}}
}

func (x *indexer) run(ctx context.Context, t *testing.T, v *investigator, since, until time.Time) (rebuild.Verdict, error) {
	x.start(t)
	indexer := search.Indexer{Round: roundOf(v), Emitter: x.emitter, Disk: x.disk, Dir: indexDir, Since: since, Until: until, Log: slog.New(slog.DiscardHandler)}
	return indexer.Run(ctx)
}

// index indexes the hours that have ended.
func (x *indexer) index(t *testing.T, v *investigator, since time.Time) {
	t.Helper()
	_, err := x.run(t.Context(), t, v, since, x.site.now().Add(-5*time.Minute))
	check(t, err)
	x.stop(t)
}

func (x *indexer) files(t *testing.T) (paths []string) {
	names, err := x.disk.List(indexDir)
	check(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		paths = append(paths, filepath.Join(indexDir, name))
	}
	return paths
}

func (x *indexer) withIndex(q search.Question) search.Question {
	q.Index = &search.Index{Disk: x.disk, Dir: indexDir, Indexer: x.name}
	return q
}

func asking(since, until time.Time, patterns ...string) search.Question {
	q := search.Question{Since: since, Until: until, Hosts: []string{"web*"}}
	q.Patterns, q.WholeWords = patterns, true
	return q
}

// ask returns a search's report, and all that must not depend on an index, line by line.
func ask(t *testing.T, v *investigator, q search.Question) (report *search.Report, lines []string) {
	t.Helper()
	s, err := search.New(q)
	check(t, err)
	dir := t.TempDir()
	outcome, err := s.RunOnce(t.Context(), roundOf(v), dir)
	check(t, err)
	check(t, outcome.Each(t.Context(), dir, func(hit *search.Hit) error {
		lines = append(lines, string(new(search.Encoder).AppendJSON(nil, hit)))
		return nil
	}))
	r := &outcome.Report
	for _, spot := range r.BlindSpots {
		if spot.Until.After(time.Now().Add(-settling)) {
			spot.Until = time.Time{} // it lasts until the moment of the search
		}
		lines = append(lines, fmt.Sprintf("%+v\n", spot))
	}
	return r, append(lines, fmt.Sprintf("%s: %d hits in %d of %d entries; %d hosts covered; unmet %q; %s\n",
		r.Verdict, r.Hits, r.Searched, r.Entries, r.HostsCovered, r.SourcesUnmet, r.Looking()))
}

// settling is how long nothing has happened when searches are compared.
const settling = 3 * time.Minute

// compare demands a scan's answer of a search with the index, and returns the latter's report.
func (x *indexer) compare(t *testing.T, v *investigator, q search.Question) *search.Report {
	t.Helper()
	honest := x.site.newInvestigator(t)
	defer honest.Close()
	_, want := ask(t, honest, q)
	report, got := ask(t, v, x.withIndex(q))
	if !slices.Equal(got, want) {
		t.Errorf("%q from %v to %v, of the sources %q, with a context of %d: the index gives\n%s\nand a scan\n%s",
			q.Patterns, q.Since, q.Until, q.Sources, q.Context, strings.Join(got, ""), strings.Join(want, ""))
	}
	return report
}
