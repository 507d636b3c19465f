package attack

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/investigate/search"
	"github.com/shardwitness/shardwitness/internal/investigate/search/index"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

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
	if report.Index.Unread != want || report.Index.UnreadHours != uint64(len(hours)) {
		t.Errorf("%q from %v: %d entries in %d hours are unread, and not %d in %d", q.Patterns, q.Since, report.Index.Unread, report.Index.UnreadHours, want, len(hours))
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
		for _, honest := range x.files(t) {
			check(t, x.disk.Remove(honest))
		}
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

// Version 1 has the same files. Its indexer tried fewer views, and so saw no "mallory" in this entry.
func TestAnIndexOfAnEarlierReleaseGivesLeadsAndHidesNoHit(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		h := s.beginHistory(t, 3*time.Hour)
		web, x := h.newComputer(t, "web"), h.newIndexer(t)
		web.start(t)
		h.leapTo(t, h.hour(1).Add(30*time.Minute))
		web.log(t, "stdin", "q=%2523011mallory&by=trudy")
		h.leapTo(t, h.hour(2).Add(6*time.Minute))
		v := s.newInvestigator(t)
		defer v.Close()

		var keys index.Keys
		keys.AddEntry([]byte("q 011mallory by trudy all is well"))
		entries := v.rebuild(t, rebuild.Request{Host: "web", Since: h.hour(1), Until: h.hour(2).Add(-time.Microsecond)}).Lives[0].Proven[0]
		summary := fmt.Appendf(nil, `{"life":1,"first":%d,"last":%d}`, entries.First, entries.Last)
		file, lock, err := index.Encode([]index.Cell{{Host: "web", Summary: summary, Keys: keys.Sorted()}})
		check(t, err)
		ticket := index.NewTicket(h.hour(1), lock)
		ticket.Version = 1
		check(t, x.disk.MkdirAll(indexDir))
		check(t, durable.WriteFile(x.disk, filepath.Join(indexDir, ticket.File), file))
		sealed, err := json.Marshal(ticket)
		check(t, err)
		x.log(t, "stdin", string(sealed))
		x.stop(t)

		end := h.hour(2).Add(-time.Microsecond)
		if report := x.leaves(t, v, asking(h.hour(1), end, "mallory")); report.Hits != 1 || report.Index.OutdatedFiles != 1 || report.Index.UnusableFiles != 0 {
			t.Errorf("the search has %d hits, with %+v", report.Hits, report.Index)
		}
		leads, err := search.New(x.withIndex(asking(h.hour(1), end, "trudy")))
		check(t, err)
		report, err := leads.Leads(t.Context(), roundOf(v), func(search.Lead) error { return nil })
		check(t, err)
		if report.Leads != 1 || len(report.BlindSpots) != 1 {
			t.Errorf("the leads' report is %+v", report)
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

// Promise 43. The servers go away when the hour has been read, and only its ticket is left to save.
func TestAnIndexerWithAnEndGivesUpInAnOutage(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		h := s.beginHistory(t, time.Hour+10*time.Minute)
		web, x := h.newComputer(t, "web"), h.newIndexer(t)
		web.start(t)
		h.leapTo(t, h.hour(1).Add(6*time.Minute))
		web.stop(t)
		v := s.newInvestigator(t)
		defer v.Close()

		x.start(t)
		round := roundOf(v)
		stopFour := sync.OnceFunc(func() { s.stop(servers(0, 1, 2, 3)) })
		round.Progress = func(done, total int) {
			if done == total {
				stopFour()
			}
		}
		indexer := search.Indexer{Round: round, Emitter: x.emitter, Disk: x.disk, Dir: indexDir, Since: h.first, Until: h.hour(1), Log: slog.New(slog.DiscardHandler)}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		if verdict, err := indexer.Run(ctx); verdict != rebuild.Incomplete || err != nil || len(x.files(t)) != 1 {
			t.Errorf("it ends with %q, %v, and has written %q", verdict, err, x.files(t))
		}
	})
}
