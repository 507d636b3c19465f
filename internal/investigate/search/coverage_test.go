package search

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

// An answer is what one rebuild gives.
type answer struct {
	entries []rebuild.Entry
	report  rebuild.Report
	err     error
}

// A script gives its answers in turn, and present to every audit.
type script struct {
	prover  // for what only a search with an index asks
	answers []answer
	present rebuild.Report
}

func (*script) Covers(string) bool { return true }

func (s *script) AuditHeaders(context.Context, string, time.Time, time.Time) (*rebuild.Report, error) {
	return &s.present, nil
}

func (s *script) Rebuild(_ context.Context, request rebuild.Request, each func(rebuild.Entry) error) (*rebuild.Report, error) {
	next := s.answers[0]
	s.answers = s.answers[1:]
	for _, e := range next.entries {
		if !request.Until.IsZero() && e.Time.After(request.Until) {
			break
		}
		if err := each(e); err != nil {
			return nil, err
		}
	}
	report := &next.report
	report.Host, report.Since, report.Until = request.Host, request.Since, request.Until
	report.Verdict = report.Verdict.Worse(rebuild.Intact)
	report.Rebuilt = began.Add(24 * time.Hour)
	return report, next.err
}

// open opens a folder. If it asks for an end, it gets that of o.
func open(t *testing.T, dir string, o order) *folder {
	t.Helper()
	folder, err := openFolder(dir, o, func(settled *order) error {
		if settled.Until.IsZero() {
			settled.Until, settled.QuietestHost = o.Until, o.QuietestHost
		}
		return nil
	})
	check(t, err)
	return folder
}

// play searches one host for every entry, in a folder that may have an earlier run.
func play(t *testing.T, dir string, o order, s script) *Outcome {
	t.Helper()
	search, err := New(Question{})
	check(t, err)
	folder := open(t, dir, o)
	defer folder.close()
	r := &run{Search: search, investigator: &s, folder: folder, contextRoom: new(room), results: map[string]*hostResult{}, kept: map[string]bool{}}
	_, err = r.visit(t.Context(), "h")
	check(t, err)
	p := &part{Order: folder.order, Hosts: []*hostResult{r.results["h"]}, Kept: len(r.kept)}
	check(t, folder.finish(p))
	return newOutcome(p)
}

func entryAt(seq uint64, after time.Duration, text string) rebuild.Entry {
	return rebuild.Entry{Host: "h", Life: 1, Seq: seq, Time: began.Add(after), Source: "http 127.0.0.1:8080", Data: []byte(text)}
}

func TestEveryReservationOfARebuildIsABlindSpot(t *testing.T) {
	reports := map[string]rebuild.Report{
		"a late start":               {Lives: []rebuild.Life{{Life: 1, Began: began.Add(time.Minute)}}},
		"a purge outside the window": {Purges: []rebuild.PurgeOrder{{Life: 1, FromEpoch: 90}}},
	}
	for _, kind := range []rebuild.Kind{rebuild.Source, rebuild.Refused, rebuild.Clock, rebuild.Expired} {
		reports[string(kind)] = rebuild.Report{Findings: []rebuild.Finding{{Kind: kind}}}
	}
	o := order{Since: began, Until: began.Add(time.Hour)}
	for name, report := range reports {
		report.Since, report.Until = o.Since, o.Until
		want := report.Reservations()[0].Kind
		got := play(t, t.TempDir(), o, script{answers: []answer{{report: report}}}).Report
		if got.HostsCovered != 0 || len(got.BlindSpots) != 1 || got.BlindSpots[0].Kind != want {
			t.Errorf("with %s, %d hosts are covered, and the blind spots are %+v", name, got.HostsCovered, got.BlindSpots)
		}
	}
}

func TestASearchWithoutAWindowNamesAStoppedHost(t *testing.T) {
	stopped := rebuild.Report{Lives: []rebuild.Life{{Life: 1, Stopped: true, StoppedAt: began}}}
	got := play(t, t.TempDir(), order{}, script{answers: []answer{{report: stopped}}}).Report
	if got.HostsCovered != 0 || len(got.BlindSpots) != 1 || got.BlindSpots[0].Since != began {
		t.Errorf("the report is %+v", got)
	}
}

var tooFewServers = rebuild.Report{Verdict: rebuild.Incomplete, Findings: []rebuild.Finding{{Kind: rebuild.Unavailable}}}

func TestAHostThatIsUnknownOnlyAtTheSecondQuestionHasAResult(t *testing.T) {
	o := order{Since: began, Until: began.Add(time.Hour), QuietestHost: "other"}
	got := play(t, t.TempDir(), o, script{answers: []answer{{report: tooFewServers}, {err: rebuild.ErrUnknownHost}}}).Report
	if got.Hosts != 1 || got.Verdict != rebuild.Incomplete {
		t.Errorf("the report is %+v", got)
	}
}

func TestASearchOverExpiredEntriesProvesNothingOfThem(t *testing.T) {
	dir := t.TempDir()
	expired := rebuild.Report{Findings: []rebuild.Finding{{Kind: rebuild.Expired, Life: 1, First: 1, Last: 2}}}
	searched := play(t, dir, order{}, script{answers: []answer{{report: expired}}})
	merged, err := Merge(dir)
	check(t, err)
	for _, outcome := range []*Outcome{searched, merged} {
		var page bytes.Buffer
		check(t, outcome.NewPage().Write(&page))
		if outcome.Report.Verdict != rebuild.Open || strings.Contains(page.String(), "Nothing else") {
			t.Errorf("the verdict is %s, or the page says that nothing else matches", outcome.Report.Verdict)
		}
	}
}

func TestARepeatedSearchLosesNoHit(t *testing.T) {
	both := []rebuild.Entry{entryAt(1, 0, "first"), entryAt(2, 0, "second")}
	for _, c := range []struct {
		later []rebuild.Entry
		files int
	}{{both[1:], 1}, {nil, 1}, {both, 0}, {append(slices.Clone(both), entryAt(3, 0, "third")), 0}} {
		dir := t.TempDir()
		play(t, dir, order{}, script{answers: []answer{{entries: both, report: tooFewServers}}})
		got := play(t, dir, order{}, script{answers: []answer{{entries: c.later}}}).Report
		files, err := filepath.Glob(filepath.Join(dir, EarlierDir, "*.jsonl"))
		check(t, err)
		if len(files) != c.files || got.SetAside != c.files {
			t.Fatalf("with %d hits left, the report counts %d of the files %q", len(c.later), got.SetAside, files)
		}
		for _, file := range files {
			if text, _ := os.ReadFile(file); !bytes.Contains(text, []byte(`"message":"first"`)) {
				t.Errorf("the earlier hits are %s", text)
			}
		}
	}
}

func TestAnEarlierResultIsKeptOnlyWhileItIsTrue(t *testing.T) {
	lives := []rebuild.Life{{Life: 1}}
	purged := rebuild.Report{Verdict: rebuild.Damaged, Lives: lives, Purges: []rebuild.PurgeOrder{{Life: 1, FromEpoch: 1}}}
	asked := order{Since: began, Until: began.Add(time.Hour)}
	chosen := order{Since: began, Until: began.Add(time.Hour), QuietestHost: "h"}
	first := answer{entries: []rebuild.Entry{entryAt(1, 0, "first")}}
	news := answer{entries: []rebuild.Entry{entryAt(2, 2*time.Hour, "second")}}
	for name, c := range map[string]struct {
		order   order
		again   script
		verdict rebuild.Verdict
		hits    uint64
	}{
		"no change":       {asked, script{present: rebuild.Report{Lives: lives}}, rebuild.Intact, 1},
		"a purge":         {asked, script{present: purged, answers: []answer{{report: purged}}}, rebuild.Damaged, 0},
		"too few servers": {asked, script{present: tooFewServers, answers: []answer{{report: tooFewServers}}}, rebuild.Incomplete, 1},
		"a later entry":   {chosen, script{present: rebuild.Report{Lives: lives}, answers: []answer{first, news}}, rebuild.Intact, 2},
	} {
		dir := t.TempDir()
		play(t, dir, c.order, script{answers: []answer{first, {}}})
		if got := play(t, dir, c.order, c.again).Report; got.Verdict != c.verdict || got.Hits != c.hits {
			t.Errorf("after %s, the search is %s with %d hits", name, got.Verdict, got.Hits)
		}
	}
}

var running = rebuild.Report{Lives: []rebuild.Life{{Life: 1}}}

func TestAnInterruptedRepeatStillFindsWhatWasSavedSince(t *testing.T) {
	dir := t.TempDir()
	o := order{Since: began, Until: began.Add(time.Hour), QuietestHost: "h"}
	play(t, dir, o, script{answers: []answer{{}, {}}})
	open(t, dir, o).close()

	news := answer{entries: []rebuild.Entry{entryAt(1, 2*time.Hour, "new")}}
	if got := play(t, dir, o, script{present: running, answers: []answer{{}, news}}).Report; got.Hits != 1 {
		t.Errorf("the report is %+v", got)
	}
}

func TestARepeatedSearchChoosesItsEndAgain(t *testing.T) {
	dir := t.TempDir()
	play(t, dir, order{Since: began, Until: began.Add(time.Hour), QuietestHost: "h"}, script{answers: []answer{{}, {}}})

	stopped := rebuild.Report{Lives: []rebuild.Life{{Life: 1, Stopped: true, StoppedAt: began.Add(2 * time.Hour)}}}
	got := play(t, dir, order{Since: began}, script{present: stopped, answers: []answer{{report: stopped}, {report: stopped}}}).Report
	if got.HostsCovered != 0 || len(got.BlindSpots) != 1 || got.BlindSpots[0].Kind != rebuild.Stopped {
		t.Errorf("the report is %+v", got)
	}
}

func TestNoHostIsCoveredByAnEarlierReleasesResult(t *testing.T) {
	dir := t.TempDir()
	o := order{Since: began, Until: began.Add(time.Hour)}
	old := &hostResult{Host: "h", Verdict: rebuild.Intact, IsFinal: true}
	check(t, os.Mkdir(filepath.Join(dir, hostsDir), 0o700))
	check(t, writeJSON(filepath.Join(dir, orderFile), o))
	check(t, writeJSON(hostPath(dir, "h", resultSuffix), old))
	check(t, writeJSON(filepath.Join(dir, partFile), part{Order: o, Hosts: []*hostResult{old}}))

	merged, err := Merge(dir)
	check(t, err)
	late := rebuild.Report{Lives: []rebuild.Life{{Life: 1, Began: began.Add(time.Minute)}}}
	repeated := play(t, dir, o, script{present: running, answers: []answer{{report: late}}})
	if merged.Report.HostsCovered != 0 || repeated.Report.HostsCovered != 0 {
		t.Errorf("the merge covers %d hosts, and the repeat %d", merged.Report.HostsCovered, repeated.Report.HostsCovered)
	}
}

func TestALineThatASenderBringsAfterAPauseIsFoundOrDoubted(t *testing.T) {
	stop := rebuild.Report{Findings: []rebuild.Finding{{Kind: rebuild.Stopped, Since: began, Until: began.Add(time.Second)}}}
	late := entryAt(1, 2*leastBacklog, "logged during the stop")
	o := order{Since: began, Until: began.Add(5 * time.Second)}
	got := play(t, t.TempDir(), o, script{answers: []answer{{report: stop}, {entries: []rebuild.Entry{late}}, {entries: []rebuild.Entry{late}}}}).Report
	if got.Hits == 0 && got.Verdict == rebuild.Intact {
		t.Error("the search is intact, and lacks a stored line of its window")
	}
}

func TestABacklogThatOutlastsTheReadingLeavesItsHostOpen(t *testing.T) {
	stop := rebuild.Report{Findings: []rebuild.Finding{{Kind: rebuild.Stopped, Since: began, Until: began.Add(time.Second)}}}
	for drainedIn, want := range map[time.Duration]rebuild.Verdict{time.Minute: rebuild.Intact, leastBacklog: rebuild.Open} {
		var backlog []rebuild.Entry
		for after := 10 * time.Second; after < drainedIn; after += time.Second {
			backlog = append(backlog, entryAt(uint64(len(backlog)+1), after, "late"))
		}
		o := order{Since: began, Until: began.Add(5 * time.Second)}
		if got := play(t, t.TempDir(), o, script{answers: []answer{{report: stop}, {entries: backlog}, {}}}).Report; got.Verdict != want {
			t.Errorf("with a sender that is busy for %v, the search is %s", drainedIn, got.Verdict)
		}
	}
}

func TestAHostWithoutSendersIsNotReadToThePresent(t *testing.T) {
	stop := rebuild.Report{
		Findings: []rebuild.Finding{{Kind: rebuild.Stopped, Since: began, Until: began.Add(time.Second)}},
		Inputs:   []rebuild.Input{{Name: "follow /var/log/auth.log"}, {Name: "journal"}},
	}
	o := order{Since: began, Until: began.Add(5 * time.Second)}
	if got := play(t, t.TempDir(), o, script{answers: []answer{{report: stop}, {}}}).Report; got.Verdict != rebuild.Intact {
		t.Errorf("the search is %s", got.Verdict)
	}
}

func TestAHostThatBeganAfterTheChosenEndIsNotCalledAbsent(t *testing.T) {
	absent := rebuild.Report{Verdict: rebuild.Absent, Findings: []rebuild.Finding{{Kind: rebuild.HostAbsent}}}
	young := rebuild.Report{Verdict: rebuild.Open, Lives: []rebuild.Life{{Life: 1, Began: began.Add(time.Hour + time.Second)}}}
	o := order{Since: began, Until: began.Add(time.Hour), QuietestHost: "h"}
	got := play(t, t.TempDir(), o, script{answers: []answer{{report: absent}, {report: young}}}).Report
	if got.Verdict != rebuild.Intact || len(got.BlindSpots) != 1 || !got.BlindSpots[0].Until.Equal(young.Lives[0].Began) {
		t.Errorf("the report is %+v", got)
	}
}

// The third entry was sealed after the chosen end, by a clock that had been put back. Only a reading without that end gives it.
func TestAClockThatIsPutBackAfterTheChosenEndLeavesItsHostOpen(t *testing.T) {
	first, second, third := entryAt(1, time.Minute, "x"), entryAt(2, 2*time.Hour, "x"), entryAt(3, 2*time.Minute, "x")
	backwards := rebuild.Report{Verdict: rebuild.Open, Findings: []rebuild.Finding{{Kind: rebuild.Clock, Life: 1, First: 3}}}
	o := order{Since: began, Until: began.Add(time.Hour), QuietestHost: "h"}
	outcome := play(t, t.TempDir(), o, script{answers: []answer{
		{entries: []rebuild.Entry{first}},
		{entries: []rebuild.Entry{second}, report: backwards},
		{entries: []rebuild.Entry{first, second, third}, report: backwards},
	}})
	expectHits(t, outcome, 1, 2, 3)
	if got := outcome.Report; got.Verdict != rebuild.Open || len(got.BlindSpots) != 1 || got.BlindSpots[0].Kind != rebuild.Clock {
		t.Errorf("the report is %+v", got)
	}
}

func TestAPauseAfterTheChosenEndLeavesItsHostIntact(t *testing.T) {
	paused := rebuild.Report{Verdict: rebuild.Open, Findings: []rebuild.Finding{{Kind: rebuild.Clock, Cause: rebuild.MaybePaused}}}
	o := order{Since: began, Until: began.Add(time.Hour), QuietestHost: "h"}
	if got := play(t, t.TempDir(), o, script{answers: []answer{{}, {report: paused}}}).Report; got.Verdict != rebuild.Intact {
		t.Errorf("the report is %+v", got)
	}
}

// The window has withheld the second entry, and has given a later one.
func TestAStrayOfTheChosenEndIsAHitWhereverItLies(t *testing.T) {
	first, stray, third := entryAt(1, time.Minute, "x"), entryAt(2, 2*time.Minute, "x"), entryAt(3, 3*time.Minute, "x")
	window := rebuild.Report{Verdict: rebuild.Open, Withheld: 1, Lives: []rebuild.Life{{Life: 1, Proven: []rebuild.Stretch{{First: 1, Last: 1}, {First: 3, Last: 3}}}}}
	o := order{Since: began, Until: began.Add(time.Hour), QuietestHost: "h"}
	expectHits(t, play(t, t.TempDir(), o, script{answers: []answer{
		{entries: []rebuild.Entry{first, third}, report: window},
		{entries: []rebuild.Entry{first, stray, third}},
	}}), 1, 2, 3)
}

func expectHits(t *testing.T, outcome *Outcome, want ...uint64) {
	t.Helper()
	var got []uint64
	check(t, outcome.Each(t.Context(), t.TempDir(), func(hit *Hit) error {
		got = append(got, hit.Seq)
		return nil
	}))
	if count := uint64(len(want)); !slices.Equal(got, want) || outcome.Report.Hits != count || outcome.Report.Entries != count {
		t.Errorf("the hits are %v, want %v; the report is %+v", got, want, outcome.Report)
	}
}

func TestABlindSpotNeverEndsBeforeItBegins(t *testing.T) {
	report := &rebuild.Report{Since: time.Unix(100, 0), Until: time.Unix(200, 0)}
	spot := spotOf(rebuild.Finding{Kind: rebuild.Unavailable, Time: time.Unix(269, 0)}, report)
	if !spot.Since.Equal(report.Since) || !spot.Until.Equal(report.Until) {
		t.Errorf("it lasts from %v to %v", spot.Since, spot.Until)
	}
}
