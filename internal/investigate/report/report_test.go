package report

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

// at is the time of an entry of a host that writes ten a second.
func at(seq uint64) time.Time {
	return time.Date(2026, 11, 3, 2, 0, 0, 0, time.UTC).Add(time.Duration(seq) * 100 * time.Millisecond)
}

func provenStretch(first, last uint64) rebuild.Stretch {
	return rebuild.Stretch{First: first, Last: last, Entries: last - first + 1, FirstTime: at(first), LastTime: at(last),
		FirstWitnessed: at(first).Truncate(time.Minute), LastWitnessed: at(last).Truncate(time.Minute)}
}

func intact(name string) *rebuild.Report {
	r := &rebuild.Report{Host: name, Verdict: rebuild.Intact, Entries: 10000, Cluster: "karst", Investigator: "halden",
		Authority: strings.Repeat("a1", 32), EvidenceSHA256: strings.Repeat("e2", 32), Rebuilt: at(900000),
		Output:  &rebuild.Output{Format: "raw", Bytes: 3000000, SHA256: strings.Repeat("03", 32)},
		Caveats: []string{"That nothing follows the clean stop rests on the servers' statements."},
		Lives:   []rebuild.Life{{Life: 1, Entries: 10000, Stopped: true, Proven: []rebuild.Stretch{provenStretch(1, 10000)}}}}
	for i := range 10 {
		r.Servers = append(r.Servers, rebuild.Server{Index: i, Site: "east", State: "ready"})
	}
	return r
}

// damaged has a quarter missing from the middle, one altered entry and an open end.
func damaged(name string) *rebuild.Report {
	r := intact(name)
	r.Verdict, r.Entries, r.Servers[3].State = rebuild.Damaged, 7499, "silent"
	r.Lives = []rebuild.Life{{Life: 1, Entries: 7499, Proven: []rebuild.Stretch{provenStretch(1, 2500), provenStretch(5001, 7500), provenStretch(7502, 10000)}}}
	r.Findings = []rebuild.Finding{
		{Kind: rebuild.RejectedShare, Life: 1, First: 900, Last: 950, Count: 3, Time: at(899), Detail: "3 shares did not match"},
		{Kind: rebuild.Gap, Life: 1, First: 2501, Last: 5000, Time: at(2500), Detail: "no server has them"},
		{Kind: rebuild.Altered, Life: 1, First: 7501, Last: 7501, Time: at(7500), Detail: "its tag fails"},
		{Kind: rebuild.OpenEnd, Life: 1, First: 10001, Time: at(10000), Detail: "the epoch has no close"},
	}
	return r
}

func fleet(n int) (all []*rebuild.Report) {
	for i := range n {
		if name := fmt.Sprintf("web-%04d", i); i%250 == 249 {
			all = append(all, damaged(name))
		} else {
			all = append(all, intact(name))
		}
	}
	return all
}

const attack = "<script>document.title='pwned'</script><img src=x>\"'><b class=pwned>\x1b[2J\u202e\x00\xff"

// poisoned has the attack in every string, also in those added after this test.
func poisoned() *rebuild.Report {
	r := damaged("")
	r.Omitted = map[rebuild.Kind]uint64{attack: 1}
	var poison func(reflect.Value)
	poison = func(v reflect.Value) {
		switch v.Kind() {
		case reflect.String:
			v.SetString(attack)
		case reflect.Pointer:
			if v.CanSet() && !v.IsNil() {
				poison(v.Elem())
			}
		case reflect.Slice:
			for i := range v.Len() {
				poison(v.Index(i))
			}
		case reflect.Struct:
			for i := range v.NumField() {
				poison(v.Field(i))
			}
		}
	}
	poison(reflect.ValueOf(r).Elem())
	r.Findings[1].Kind = rebuild.Gap
	return r
}

func render(t *testing.T, reports ...*rebuild.Report) string {
	t.Helper()
	var b strings.Builder
	if err := WriteHTML(&b, reports...); err != nil {
		t.Fatal(err)
	}
	if strings.Contains(b.String(), "ZgotmplZ") || strings.Contains(b.String(), "NaN") {
		t.Fatal("a value could not be rendered")
	}
	return b.String()
}

func TestThePageSaysWhatTheReportSays(t *testing.T) {
	r := damaged("web-1")
	r.From = 1
	got := render(t, r)
	for _, want := range []string{"The record is damaged.", "web-1", "The verdict covers only the entries from number 1.", "7,499", "2,501 – 5,000", "at 10,001", "Its tag fails",
		"2026-11-03 02:04:10", "2026-11-03 02:04:00", "10.0 s", "halden", "2026-11-04 03:00:00", r.Authority, r.EvidenceSHA256, r.Output.SHA256,
		"rests on the servers", "silent", "(3 shares)", "shardwitness verify --cluster cluster.json EVIDENCE --format raw"} {
		if !strings.Contains(got, want) {
			t.Errorf("the page lacks %q", want)
		}
	}
}

func TestNoTextInjectsMarkupOrHidesItself(t *testing.T) {
	for _, got := range []string{render(t, poisoned()), render(t, poisoned(), poisoned())} {
		for _, bad := range []string{"<script", "<img", "<b class=pwned", "\"'>", "\x1b", "\u202e", "\x00", "\xff"} {
			if strings.Contains(got, bad) {
				t.Errorf("the page has %q", bad)
			}
		}
	}
}

func TestAFleetHasTheVerdictOfItsWorstHost(t *testing.T) {
	unfinished := &rebuild.Report{Host: "db-1"}
	for want, reports := range map[rebuild.Verdict][]*rebuild.Report{
		rebuild.Intact: fleet(3), rebuild.Damaged: append(fleet(1000), unfinished), rebuild.Incomplete: append(fleet(3), unfinished),
	} {
		if p := (Round{}).newPage(reports); p.Verdict != want || p.Hosts[0].Verdict != want || !strings.Contains(render(t, reports...), verdictWording[want].Headline) {
			t.Errorf("the verdict is %s, want %s", p.Verdict, want)
		}
	}
}

func TestOnlyHostsThatNeedALookGetASection(t *testing.T) {
	running := damaged("db-1")
	running.Verdict, running.Findings = rebuild.Open, slices.Delete(running.Findings, 1, 3)
	got := render(t, running, damaged("web-1"), intact("web-2"))
	if strings.Count(got, "<article") != 1 || !strings.Contains(got, "open end at 10,001, rejected share") || !strings.Contains(got, "Its tag fails") {
		t.Fatal("the damaged host needs a section, and the running one only its row")
	}
}

func TestStretchesAreDrawnWhereTheyAre(t *testing.T) {
	line := newHost(damaged("web-1"), maxRowsAlone).Timeline[0]
	for _, blocks := range [][]block{line.ByNumber, line.ByTime} {
		for percent, want := range map[float64]look{0: proven, 23: proven, 24: missing, 46.5: missing, 47.5: proven, 70.6: missing, 71.5: proven, 93.5: proven, 94.5: open, 99.9: open} {
			var got look
			for _, b := range blocks {
				if b.Left <= percent && percent < b.Left+b.Width {
					got = b.Look
				}
			}
			if got != want {
				t.Errorf("at %v%% the bar is %q, want %q", percent, got, want)
			}
		}
	}
}

func TestNoiseCannotPushDamageOffThePage(t *testing.T) {
	r := damaged("web-1")
	r.Findings = append(slices.Repeat(r.Findings[:1], 50000), r.Findings...)
	for i := range uint64(5000) {
		r.Findings = append(r.Findings, rebuild.Finding{Kind: rebuild.Unavailable, Life: 1, First: 2 * (i + 1), Last: 2 * (i + 1)})
	}
	got := render(t, r)
	if !strings.Contains(got, "No server has them") || !strings.Contains(got, "54,004 more findings") || len(got) > 1<<20 {
		t.Fatalf("the gap or the count is missing from a page of %d bytes", len(got))
	}
}

func TestAnyNumbersAndTimesStayOnTheBar(t *testing.T) {
	past, future := time.UnixMicro(math.MinInt64), time.UnixMicro(math.MaxInt64)
	for _, proven := range [][]rebuild.Stretch{nil, {provenStretch(7, 7)}, {{First: 1, Last: 1 << 62, FirstTime: future, LastTime: past, LastWitnessed: future}}} {
		for kind := range kindWording {
			for _, f := range []rebuild.Finding{{}, {Life: 1}, {Life: 1, First: 1}, {Life: 1, First: 9, Last: 3, Time: past}, {Life: 2, First: 8, Last: math.MaxUint64}} {
				f.Kind = kind
				r := &rebuild.Report{Lives: []rebuild.Life{{Life: 1, Proven: proven}}, Findings: []rebuild.Finding{f}}
				render(t, r)
				for _, line := range newHost(r, 1).Timeline {
					for _, b := range slices.Concat(line.ByNumber, line.ByTime) {
						if !(b.Left >= 0 && b.Width > 0 && b.Left+b.Width <= 100.01) {
							t.Fatalf("%+v is drawn as %+v", f, b)
						}
					}
				}
			}
		}
	}
}

// silenced is intact, and was stopped for the second quarter of its time.
func silenced(name string) *rebuild.Report {
	r := intact(name)
	r.NotRecording = rebuild.Interruptions{Stops: 1, Seconds: 250}
	r.Findings = []rebuild.Finding{
		{Kind: rebuild.Stopped, Life: 1, First: 2501, Time: at(2500), Since: at(2500), Until: at(5000),
			SinceWitnessed: at(2400), UntilWitnessed: at(5001), Detail: "the emitter was stopped"},
		{Kind: rebuild.Source, Life: 1, First: 7501, Time: at(7500), Source: "follow /var/log/auth.log", Detail: "an input was truncated"},
	}
	return r
}

func TestAStopChangesTheHeadline(t *testing.T) {
	for name, c := range map[string]struct {
		reports []*rebuild.Report
		wants   []string
	}{
		"alone": {[]*rebuild.Report{silenced("web-1")},
			[]string{"The host was not recording for 4m10s (stopped once).", "trouble with a source once", "from 2026-11-03 02:04:10 to 2026-11-03 02:08:20"}},
		"in a fleet": {[]*rebuild.Report{intact("web-1"), silenced("web-2")},
			[]string{"1 host: not recording at times.", "1 host: trouble with an input."}},
	} {
		page := render(t, c.reports...)
		if strings.Contains(page, "The record is intact.") {
			t.Errorf("%s: the headline is the plain one", name)
		}
		for _, want := range append(c.wants, "there are times with no recording", `class="stopped" style="left:24.99%;width:25%"`) {
			if !strings.Contains(page, want) {
				t.Errorf("%s: the page lacks %q", name, want)
			}
		}
	}
}

// holed lacks three entries that may still be on their way, and has no other open end.
func holed(name string) *rebuild.Report {
	r := intact(name)
	r.Verdict = rebuild.Open
	r.Findings = []rebuild.Finding{{Kind: rebuild.OpenEnd, Life: 1, First: 2501, Count: 3, Detail: "these entries are missing"}}
	return r
}

func TestAHoleThatMayBeOnItsWayIsNotCalledSound(t *testing.T) {
	for name, c := range map[string]struct {
		reports []*rebuild.Report
		wants   []string
	}{
		"alone":      {[]*rebuild.Report{holed("web-1")}, []string{"The stream has a hole that the host may yet fill."}},
		"in a fleet": {[]*rebuild.Report{silenced("web-1"), holed("web-2")}, []string{"1 host: a hole that may yet be filled.", `<a href="#host-0">web-2</a>`}},
	} {
		page := render(t, c.reports...)
		if strings.Contains(page, "The record is sound") {
			t.Errorf("%s: the headline is that of any running host", name)
		}
		for _, want := range append(c.wants, "<h2>The record has a hole, which may yet be filled.</h2>") {
			if !strings.Contains(page, want) {
				t.Errorf("%s: the page lacks %q", name, want)
			}
		}
	}

	page := render(t, holed("web-1"), damaged("web-2"))
	if !strings.Contains(page, "<h2>The record is damaged.</h2>") {
		t.Error("a hole has taken the headline from damage")
	}
}

// A thief has dropped 500 entries from the middle of a window, and nothing shows yet that they were saved (R35).
func TestAHoleIsNotPassedOffAsARunningHost(t *testing.T) {
	r := intact("web-1")
	r.Verdict = rebuild.Open
	r.Findings = []rebuild.Finding{{Kind: rebuild.OpenEnd, Life: 1, First: 101, Count: 500, Detail: "these entries are missing"}}

	if strings.Contains(render(t, r), "The record is sound") {
		t.Error(`the headline is "The record is sound"`)
	}
	if h := newHost(r, maxRowsAlone); h.Unproven != 500 {
		t.Errorf("the page counts %d entries as not proven, and 500 are missing", h.Unproven)
	}
	if routine(r) {
		t.Error("in a fleet's page, the host gets no section")
	}
	if len(r.Reservations()) == 0 {
		t.Error("the last line of rebuild, and that of rebuild --all, say no more than of any running host")
	}
}
