//go:build slow

package attack

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/investigate/search"
	"github.com/shardwitness/shardwitness/internal/investigate/search/index"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

var indexSeeds = flag.Uint64("index-seeds", 1, "how many schedules a search with an index is compared with a scan under")

// R56. Real emitters write for hours, stop, crash, lose entries, are reinstalled and backdate. Three servers
// lie to the indexer and to the searches, and files of the index are damaged.
func TestASearchWithAnIndexAnswersAsAScanDoes(t *testing.T) {
	for seed := range *indexSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) { compareIndexWithScan(t, s, seed) })
		})
	}
}

const hoursCompared = 6

var (
	indexedInputs = []string{"stdin", "syslog tcp://a", "follow /var/log/a.log"}
	needles       = []string{"mallory", "203.0.113.66", "evil.example", "trudy"}
)

func compareIndexWithScan(t *testing.T, s *site, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 56))
	h := s.beginHistory(t, hoursCompared*time.Hour+15*time.Minute)
	x := h.newIndexer(t)
	var hosts []*computer
	for i := range 5 {
		hosts = append(hosts, h.newComputer(t, fmt.Sprint("web-", i)))
	}
	amongLiars := func() *investigator {
		v := s.newInvestigator(t)
		t.Cleanup(func() { v.Close() })
		how := hostile.Hows[random.IntN(len(hostile.Hows))]
		for server := range accomplices.All() {
			v.hears(servers(server), s.named(t, how, server))
		}
		return v
	}

	first, end := h.first, h.hour(hoursCompared)
	anyTime := func() time.Time { return first.Add(time.Duration(random.Int64N(int64(h.now().Sub(first))))) }
	for indexedAt := h.now(); h.now().Before(end); {
		if random.IntN(4) == 0 {
			h.leap(time.Duration(50_000+random.IntN(9_000)) * time.Millisecond)
		}
		c := hosts[random.IntN(len(hosts))]
		input := indexedInputs[random.IntN(len(indexedInputs))]
		needle := needles[random.IntN(len(needles))]
		switch dice := random.IntN(1000); {
		case dice < 12:
			c.log(t, input, fmt.Sprintf(`{"message":"seen\t%s"}`, needle))
		case dice < 20:
			c.stop(t)
		case dice < 23:
			c.crash()
		case dice < 28:
			c.start(t).Refused(2)
		case dice < 33:
			c.input(t, input).Report(emitter.SourceCut, 0)
		case dice < 38:
			c.input(t, input).Report(emitter.SourceUnreadable, random.Uint64N(600))
		case dice < 39:
			c.stop(t)
			c.reinstall(t)
		case dice < 40:
			c.crash()
			s.amend(t, everyone, func(file *trust.Cluster) { file.Revoked = append(file.Revoked, c.link) })
			c.reinstall(t)
		case dice < 41:
			c.sealAt(t, anyTime(), "backdated "+needle)
		case dice < 60 && h.now().Sub(indexedAt) > time.Hour:
			x.index(t, amongLiars(), first)
			indexedAt = h.now()
		default:
			c.log(t, input, fmt.Sprint("all is well in request r", random.Int()))
		}
	}
	for _, c := range hosts {
		c.start(t)
	}
	h.leapTo(t, end.Add(6*time.Minute))
	x.index(t, amongLiars(), first)
	hosts[0].sealAt(t, anyTime(), "backdated after indexing: "+needles[0])
	for h.lag.Load() > 0 {
		h.leap(55 * time.Second)
	}

	var unread uint64
	for n := range 16 {
		if n == 12 {
			files := x.files(t)
			check(t, x.disk.Remove(files[1]))
			damaged, err := durable.ReadFile(x.disk, files[3])
			check(t, err)
			damaged[random.IntN(len(damaged))] ^= 1
			check(t, durable.WriteFile(x.disk, files[3], damaged))
		}
		since := []time.Time{{}, first, first.Add(time.Hour), first.Add(2 * time.Hour), first.Add(time.Duration(random.IntN(120)) * time.Minute)}[random.IntN(5)]
		until := []time.Time{{}, end.Add(-time.Microsecond), end.Add(-time.Hour), end.Add(-time.Duration(random.IntN(120)) * time.Minute)}[random.IntN(4)]
		q := asking(since, until, append([]string{"absent"}, needles[:random.IntN(3)]...)...)
		q.Context = random.IntN(2) * random.IntN(60)
		q.Sources = [][]string{nil, nil, {"follow"}, {"stdin", "relp"}}[random.IntN(4)]
		unread += x.compare(t, amongLiars(), q).Index.Unread
	}
	if unread == 0 {
		t.Error("the index has spared no reading")
	}
	t.Log(unread, "entries were left unread")
}

// fourIndexedHours has one host, which begins in hour 0, is stopped and refuses entries in the middle of hour 2, and sees mallory in hour 3.
func (s *site) fourIndexedHours(t *testing.T) (*leapingSite, *computer, *indexer, *investigator) {
	h := s.beginHistory(t, 5*time.Hour)
	web, x := h.newComputer(t, "web"), h.newIndexer(t)
	web.start(t)
	h.leapTo(t, h.hour(2).Add(20*time.Minute))
	web.stop(t)
	h.leapTo(t, h.hour(2).Add(25*time.Minute))
	web.start(t).Refused(3)
	h.leapTo(t, h.hour(3).Add(30*time.Minute))
	web.log(t, "stdin", "Accepted publickey for mallory")
	h.leapTo(t, h.hour(4).Add(6*time.Minute))
	v := s.newInvestigator(t)
	t.Cleanup(func() { v.Close() })
	x.index(t, v, h.first)
	return h, web, x, v
}

// leaves demands a scan's answer, and that just the entries of some hours are left unread.
func (x *indexer) leaves(t *testing.T, v *investigator, q search.Question, hours ...time.Time) *search.Report {
	t.Helper()
	var want uint64
	for _, hour := range hours {
		want += v.rebuild(t, rebuild.Request{Host: "web", Since: hour, Until: hour.Add(time.Hour - time.Microsecond)}).Entries
	}
	report := x.compare(t, v, q)
	if report.Index.Unread != want {
		t.Errorf("%q from %v: %d entries are unread, and not %d", q.Patterns, q.Since, report.Index.Unread, want)
	}
	return report
}

func TestAnIndexSparesThePlainHoursAndNoOthers(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		h, web, x, v := s.fourIndexedHours(t)
		end := h.hour(4).Add(-time.Microsecond)
		x.leaves(t, v, asking(h.first, end, "trudy"), h.hour(1), h.hour(2), h.hour(3))
		x.leaves(t, v, asking(h.hour(3), end, "trudy"), h.hour(3))
		x.leaves(t, v, asking(h.hour(1).Add(time.Minute), end.Add(-time.Minute), "trudy"), h.hour(2))
		mallory := asking(h.hour(1), end, "trudy", "mallory")
		if report := x.leaves(t, v, mallory, h.hour(1), h.hour(2)); report.Hits != 1 || report.Verdict != rebuild.Open {
			t.Errorf("one hit, and refused entries, give %+v", report)
		}
		withContext := mallory
		withContext.Context = 50
		x.leaves(t, v, withContext, h.hour(1))

		leads, err := search.New(x.withIndex(asking(h.first, h.hour(5), "trudy", "mallory")))
		check(t, err)
		var got []search.Lead
		report, err := leads.Leads(t.Context(), roundOf(v), func(lead search.Lead) error {
			got = append(got, lead)
			return nil
		})
		check(t, err)
		if len(got) != 1 || got[0].Pattern != "mallory" || !got[0].Hour.Equal(h.hour(3)) || len(report.BlindSpots) != 1 || !report.BlindSpots[0].Since.Equal(h.hour(4)) {
			t.Errorf("the leads are %+v, with %+v", got, report)
		}

		// The index tells a grant nothing of the hours that it does not open.
		narrow := s.newNarrowInvestigator(t, trust.Narrowing{Since: h.hour(2).Add(-time.Minute)})
		defer narrow.Close()
		_, want := ask(t, narrow, asking(h.hour(1), end, "trudy"))
		if _, got := ask(t, narrow, x.withIndex(asking(h.hour(1), end, "trudy"))); !slices.Equal(got, want) {
			t.Errorf("under a narrow grant the index gives\n%s\nand a scan\n%s", got, want)
		}

		check(t, x.disk.Remove(x.files(t)[3]))
		h.leapTo(t, h.hour(5).Add(-2*time.Minute))
		if report := x.leaves(t, v, mallory, h.hour(1), h.hour(2)); report.Index.UnusableFiles != 1 {
			t.Errorf("a missing file gives %+v", report.Index)
		}

		// What is backdated later, inside the window or beyond it, is in no cell.
		web.sealAt(t, h.hour(1).Add(time.Minute), "backdated by trudy")
		for _, until := range []time.Time{{}, h.hour(2), end} {
			x.leaves(t, v, asking(h.hour(1), until, "trudy"))
		}
	})
}

func TestAThiefOnTheIndexerCannotHideAnEarlierHit(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		h := s.beginHistory(t, 4*time.Hour)
		web, x := h.newComputer(t, "web"), h.newIndexer(t)
		web.start(t)
		h.leapTo(t, h.hour(1).Add(30*time.Minute))
		web.log(t, "stdin", "mallory")
		h.leapTo(t, h.hour(3).Add(6*time.Minute))
		v := s.newInvestigator(t)
		defer v.Close()
		x.index(t, v, h.first)

		hidden := v.rebuild(t, rebuild.Request{Host: "web", Since: h.hour(1), Until: h.hour(2).Add(-time.Microsecond)}).Lives[0].Proven[0]
		summary := fmt.Appendf(nil, `{"life":1,"first":%d,"last":%d}`, hidden.First, hidden.Last)
		file, lock, err := index.Encode([]index.Cell{{Host: "web", Summary: summary}})
		check(t, err)
		ticket := index.NewTicket(h.hour(1), lock)
		check(t, x.disk.Remove(x.files(t)[1]))
		check(t, durable.WriteFile(x.disk, filepath.Join(indexDir, ticket.File), file))
		sealed, err := json.Marshal(ticket)
		check(t, err)
		x.start(t)
		check(t, x.emitter.WaitOpened(t.Context()))
		x.log(t, "stdin", string(sealed))
		x.stop(t)
		if report := x.leaves(t, v, asking(h.hour(1), h.hour(3), "mallory")); report.Hits != 1 {
			t.Errorf("the search has %d hits", report.Hits)
		}
	})
}

// The indexer's disk fails at each step in turn, and then the servers are away.
func TestAnIndexerGoesOnWhereItWasStopped(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		h := s.beginHistory(t, 3*time.Hour+10*time.Minute)
		web, x := h.newComputer(t, "web"), h.newIndexer(t)
		web.start(t)
		h.leapTo(t, h.hour(3).Add(6*time.Minute))
		v := s.newInvestigator(t)
		defer v.Close()

		v.hears(servers(0, 1, 2, 3), down)
		if verdict, err := x.run(t.Context(), t, v, h.first, h.hour(3)); verdict != rebuild.Incomplete || err != nil {
			t.Errorf("with six servers it ends with %q, %v", verdict, err)
		}
		v.hears(everyone, nil)
		failures := 0
		for ; ; failures++ {
			x.disk.Fail(faultfs.Fault{Step: failures + 1})
			if _, err := x.run(t.Context(), t, v, h.first, h.hour(2)); err == nil {
				break
			}
			x.disk = x.disk.Crash(faultfs.LoseAll, 0)
			x.crash()
		}
		if failures == 0 {
			t.Error("no step has failed")
		}
		x.disk = x.disk.Crash(faultfs.LoseAll, 0)

		// Without an end it waits for the servers, catches up, and deletes only its expired files.
		expired := index.NewTicket(h.first.Add(-s.Cluster.Retention()-time.Hour), index.Lock{}).File
		for _, name := range []string{expired, "notes.txt"} {
			check(t, durable.WriteFile(x.disk, filepath.Join(indexDir, name), nil))
		}
		v.hears(servers(0, 1, 2, 3), down)
		time.AfterFunc(30*time.Second, func() { v.hears(everyone, nil) })
		running, stop := context.WithTimeout(t.Context(), 2*time.Minute)
		defer stop()
		if _, err := x.run(running, t, v, h.first, time.Time{}); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("without an end it ends with %v", err)
		}
		if files := x.files(t); slices.Contains(files, filepath.Join(indexDir, expired)) || !slices.Contains(files, filepath.Join(indexDir, "notes.txt")) {
			t.Errorf("the folder has %q", files)
		}
		if tickets := v.rebuild(t, rebuild.Request{Host: x.name}).Entries; tickets != 3 {
			t.Errorf("three hours have %d tickets", tickets)
		}
		x.leaves(t, v, asking(h.first, h.hour(3), "trudy"), h.hour(1), h.hour(2))
	})
}
