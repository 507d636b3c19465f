package search

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

func TestNoHostShortensTheWindowOfAnother(t *testing.T) {
	now := began.Add(time.Hour)
	ago := func(seconds int) time.Time { return now.Add(-time.Duration(seconds) * time.Second) }
	o := order{Since: began}
	o.chooseEnds([]rebuild.Head{
		{Host: "busy", Opened: ago(30), Sealed: ago(0)},
		{Host: "idle", Opened: ago(59), Sealed: ago(59)},
		{Host: "overdue", Opened: ago(61), Sealed: ago(40)},
		{Host: "stopped", Opened: ago(30), Sealed: ago(20), Stopped: true},
		{Host: "two lives", Opened: ago(30), Sealed: ago(20)},
		{Host: "two lives", Opened: ago(30), Sealed: ago(10)},
	}, now)
	want := map[string]time.Time{"busy": ago(1), "idle": ago(60), "overdue": ago(1), "stopped": ago(1), "two lives": ago(21), "unknown": ago(1)}
	p := &part{Order: o}
	for host := range want {
		p.Hosts = append(p.Hosts, &hostResult{Host: host})
	}
	if got := newOutcome(p).Report; !maps.Equal(got.UntilByHost, want) || got.QuietestHost != "idle" || got.Until != want["idle"] {
		t.Errorf("the report is %+v", got)
	}
}

func TestAHostWhoseEpochIsDueIsAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		now := time.Now()
		due := now.Add(-61 * time.Second)
		take := func(_ context.Context, isWanted func(string) bool) (*rebuild.Census, error) {
			heads := []rebuild.Head{{Host: "late", Opened: due, Sealed: due}, {Host: "killed", Opened: due, Sealed: due}, {Host: "busy", Opened: now, Sealed: now}}
			if time.Since(now) > 3*time.Second {
				heads[0].Opened, heads[0].Sealed = now, now
			}
			return &rebuild.Census{Heads: slices.DeleteFunc(heads, func(head rebuild.Head) bool { return !isWanted(head.Host) })}, nil
		}
		heads, err := headsAt(t.Context(), now, take, func(string) bool { return true })
		check(t, err)
		o := order{Since: now.Add(-time.Hour)}
		o.chooseEnds(heads, now)
		if running := slices.Sorted(maps.Keys(o.Ends)); len(heads) != 3 || !slices.Equal(running, []string{"busy", "late"}) {
			t.Errorf("of %d hosts, %q are taken to run", len(heads), running)
		}
	})
}

var (
	wiped      = rebuild.Finding{Kind: rebuild.Source, Trouble: rebuild.SourceCut, Life: 1, First: 9}
	unreadable = rebuild.Finding{Kind: rebuild.Source, Trouble: rebuild.SourceUnreadable}
	refused    = rebuild.Finding{Kind: rebuild.Refused, Life: 1, First: 9, Count: 3}
	crashed    = rebuild.Finding{Kind: rebuild.OpenEnd, Life: 1, First: 9, Since: began.Add(2 * time.Hour), Until: began.Add(3 * time.Hour)}
)

func reportOf(findings ...rebuild.Finding) rebuild.Report {
	report := rebuild.Report{Findings: findings}
	for _, f := range findings {
		report.Verdict = report.Verdict.Worse(f.Kind.Verdict())
	}
	return report
}

func TestAHostThatHasRefusedOrLostEntriesIsOpen(t *testing.T) {
	for name, c := range map[string]struct {
		findings []rebuild.Finding
		want     rebuild.Verdict
	}{
		"refused":                     {[]rebuild.Finding{refused}, rebuild.Open},
		"cut":                         {[]rebuild.Finding{wiped}, rebuild.Open},
		"lost":                        {[]rebuild.Finding{{Kind: rebuild.Source, Trouble: rebuild.SourceLost}}, rebuild.Open},
		"dropped":                     {[]rebuild.Finding{{Kind: rebuild.Source, Trouble: rebuild.SourceDropped}}, rebuild.Open},
		"cut after many lesser notes": {append(slices.Repeat([]rebuild.Finding{unreadable}, 2*maxSpotsOfAKind), wiped), rebuild.Open},
		"a pipe's unended last line":  {[]rebuild.Finding{{Kind: rebuild.Source, Trouble: rebuild.SourceDropped, Source: "stdin"}}, rebuild.Intact},
		"only late":                   {slices.Repeat([]rebuild.Finding{unreadable}, 2*maxSpotsOfAKind), rebuild.Intact},
	} {
		dir := t.TempDir()
		searched := play(t, dir, order{}, script{answers: []answer{{report: reportOf(c.findings...)}}})
		merged, err := Merge(dir)
		check(t, err)
		for _, outcome := range []*Outcome{searched, merged} {
			var page bytes.Buffer
			check(t, outcome.NewPage().Write(&page))
			if outcome.Report.Verdict != c.want || strings.Contains(page.String(), `badge intact`) != (c.want == rebuild.Intact) {
				t.Errorf("%s: the verdict is %s, or the page has another", name, outcome.Report.Verdict)
			}
		}
	}
}

func TestEveryTimeThatCanHaveHitsHasItsBlindSpots(t *testing.T) {
	stop := rebuild.Finding{Kind: rebuild.Stopped, Life: 1, First: 1, Since: began, Until: began.Add(time.Hour)}
	tail := rebuild.Finding{Kind: rebuild.OpenEnd, Life: 1, First: 20}
	for name, o := range map[string]order{
		"after a chosen end": {Since: began, Until: began.Add(time.Hour), QuietestHost: "h"},
		"in a backlog":       {Since: began, Until: began.Add(time.Hour)},
	} {
		for _, later := range []rebuild.Finding{wiped, refused, crashed} {
			answers := []answer{{report: reportOf(stop)}, {report: reportOf(stop, later, tail)}, {}, {}}
			got := play(t, t.TempDir(), o, script{answers: answers}).Report
			if got.Verdict != rebuild.Open || len(got.BlindSpots) != 2 || got.BlindSpots[1].First != later.First {
				t.Errorf("%s, with a finding %s, the report is %+v", name, later.Kind, got)
			}
		}
	}
}

func TestTheChartPaintsOnlyWhatWasSearched(t *testing.T) {
	o := order{Since: began, Until: began.Add(time.Hour)}
	hit, lateHit := entryAt(1, time.Minute, "x"), entryAt(1, 2*time.Hour, "x")
	stop := reportOf(rebuild.Finding{Kind: rebuild.Stopped, Since: began, Until: began.Add(2 * time.Hour)})
	steady := play(t, t.TempDir(), o, script{answers: []answer{{entries: []rebuild.Entry{hit}}}}).hosts[0]
	stopped := play(t, t.TempDir(), o, script{answers: []answer{{report: stop}, {entries: []rebuild.Entry{lateHit}}, {}}}).hosts[0]
	steady.Host, stopped.Host = "steady", "stopped"
	page := newOutcome(&part{Order: o, Hosts: []*hostResult{steady, stopped, unseen("unknown", rebuild.OpenEnd, "", &o)}}).NewPage()

	for host, want := range map[string][]block{"steady": {blockOf(0, barColumns/2)}, "stopped": {blockOf(0, barColumns-1)}, "unknown": nil} {
		if got := page.rowOf[host].Read; !slices.Equal(got, want) {
			t.Errorf("%s is painted in %+v, and was searched in %+v", host, got, want)
		}
	}
}

func TestLateStartsTakeOneLineAndTheWorstComesFirst(t *testing.T) {
	p := &part{Order: order{Since: began, Until: began.Add(time.Hour)}}
	add := func(host string, report rebuild.Report) {
		report.Host, report.Since, report.Until, report.Verdict = host, p.Order.Since, p.Order.Until, report.Verdict.Worse(rebuild.Intact)
		result := &hostResult{Host: host}
		result.judge(&report, &p.Order)
		p.Hosts = append(p.Hosts, result)
	}
	for i := range 60 {
		add(fmt.Sprint("a-", i), rebuild.Report{Lives: []rebuild.Life{{Life: 1, Began: began.Add(time.Minute)}}})
	}
	add("b-short", reportOf(rebuild.Finding{Kind: rebuild.Stopped, Since: began, Until: began.Add(time.Second)}))
	add("c-long", reportOf(rebuild.Finding{Kind: rebuild.Stopped, Since: began, Until: began.Add(time.Minute)}))
	add("d-unreadable", reportOf(unreadable))
	add("e-crashed", reportOf(crashed))
	add("f-wiped", reportOf(wiped))
	add("g-damaged", reportOf(rebuild.Finding{Kind: rebuild.Gap}))

	page := newOutcome(p).NewPage()
	var hosts []string
	for _, spot := range page.Spots {
		hosts = append(hosts, spot.Host)
	}
	if got := strings.Join(hosts, " "); got != "g-damaged f-wiped e-crashed d-unreadable c-long b-short" || len(page.Rows) != len(hosts) {
		t.Errorf("the page has %d rows, and the blind spots of %s", len(page.Rows), got)
	}
	if late := page.LateStarts(); !strings.HasPrefix(late, "60 hosts began") || len(page.BlindSpots) != 66 {
		t.Errorf("of %d blind spots, the late starts are %q", len(page.BlindSpots), late)
	}
}

func TestAResultByEarlierRulesIsSearchedAgain(t *testing.T) {
	dir := t.TempDir()
	o := order{Since: began, Until: began.Add(time.Hour)}
	old := play(t, dir, o, script{answers: []answer{{}}}).hosts[0]
	old.Rules = 0
	check(t, writeJSON(hostPath(dir, "h", resultSuffix), old))
	found := answer{entries: []rebuild.Entry{entryAt(1, time.Minute, "x")}}
	if got := play(t, dir, o, script{present: running, answers: []answer{found}}).Report; got.Hits != 1 {
		t.Errorf("the report is %+v", got)
	}
}

func TestASearchStatesTheGapsInTheLookingOnce(t *testing.T) {
	o := order{Since: began, Until: began.Add(time.Hour), QuietestHost: "h"}
	across := rebuild.LookGap{Life: 1, Since: o.Until.Add(-time.Second), Until: o.Until.Add(time.Second)}
	after := rebuild.LookGap{Life: 1, Since: o.Until.Add(5 * time.Second), Until: o.Until.Add(6 * time.Second)}
	inputs := []string{"follow /var/log/auth.log"}
	page := play(t, t.TempDir(), o, script{answers: []answer{
		{report: rebuild.Report{Scope: &rebuild.Scope{Inputs: inputs, Gaps: []rebuild.LookGap{across}, GapCount: 1, GapSeconds: 2}}},
		{report: rebuild.Report{Scope: &rebuild.Scope{Inputs: inputs, Gaps: []rebuild.LookGap{across, after}, GapCount: 2, GapSeconds: 3}}},
	}}).NewPage()
	var text bytes.Buffer
	check(t, page.Write(&text))
	scope := page.ScopeByHost["h"]
	if page.Verdict != rebuild.Intact || len(scope.Inputs) != 1 || len(scope.Gaps) != 2 || !strings.Contains(text.String(), "2 gaps in the looking, of 3.0 s") {
		t.Errorf("the search is %s, and says %q of %+v", page.Verdict, page.Looking(), scope)
	}
}
