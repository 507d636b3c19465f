package search

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/investigate/search/match"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/rebuild"
)

var began = time.Date(2027, 1, 31, 9, 0, 0, 0, time.UTC)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// scan gives entries to a scanner, and returns its host's result.
func scan(t *testing.T, q Question, shared *room, entries ...rebuild.Entry) *hostResult {
	t.Helper()
	search, err := New(q)
	check(t, err)
	result := &hostResult{Host: entries[0].Host, Verdict: rebuild.Intact, hitsPath: filepath.Join(t.TempDir(), "hits")}
	s := &scanner{Search: search, result: result, hits: &hitsFile{path: result.hitsPath}, room: shared}
	for _, e := range entries {
		check(t, s.take(e))
	}
	s.forgetContext()
	_, err = s.hits.finish()
	check(t, err)
	return result
}

func placesOf(t *testing.T, hosts ...*hostResult) (places []string) {
	t.Helper()
	check(t, newOutcome(&part{Hosts: hosts}).Each(t.Context(), t.TempDir(), func(h *Hit) error {
		places = append(places, string(h.appendPlace(nil)))
		return nil
	}))
	return places
}

func TestMoreHostsThanCanBeOpenAtOnceComeInOrder(t *testing.T) {
	const count = 2*mergedAtOnce + 50
	var hosts []*hostResult
	want := make([]string, 2*count)
	for i := range count {
		name, first := fmt.Sprint("h", i), i*7%count
		at := func(seq uint64, place int) rebuild.Entry {
			want[place] = fmt.Sprintf("%s/1:%d", name, seq)
			return rebuild.Entry{Host: name, Life: 1, Seq: seq, Time: began.Add(time.Duration(place) * time.Second)}
		}
		hosts = append(hosts, scan(t, Question{}, new(room), at(1, first), at(2, 2*count-1-first)))
	}
	if got := placesOf(t, hosts...); !slices.Equal(got, want) {
		t.Errorf("the order is %q", got)
	}
}

func TestContextStaysWithinItsRoomAndCrossesNoHole(t *testing.T) {
	var entries []rebuild.Entry
	for seq, text := range []string{1: "a", 2: "hit", 4: "b", 5: "too large", 6: "c", 7: "hit", 8: "too large"} {
		if text != "" {
			entries = append(entries, rebuild.Entry{Host: "h", Life: 1, Seq: uint64(seq), Data: []byte(text)})
		}
	}
	shared := new(room)
	shared.taken.Store(contextRoom - 5)
	result := scan(t, Question{Options: match.Options{Patterns: []string{"hit"}}, Context: 2}, shared, entries...)
	if got := strings.Join(placesOf(t, result), " "); got != "h/1:1 h/1:2 h/1:6 h/1:7 h/1:8" || result.ContextLeftOut != 1 {
		t.Errorf("it wrote %s, and left %d out", got, result.ContextLeftOut)
	}
	if left := contextRoom - shared.taken.Load(); left != 5 {
		t.Errorf("%d bytes of room are left, of 5", left)
	}
}

// An emitter of an earlier release seals no source.
func TestAnEntryWithoutASourceIsOfEverySource(t *testing.T) {
	result := scan(t, Question{Sources: []string{"follow /var/log/*"}}, new(room),
		rebuild.Entry{Host: "h", Life: 1, Seq: 1},
		rebuild.Entry{Host: "h", Life: 1, Seq: 2, Source: "stdin"},
		rebuild.Entry{Host: "h", Life: 1, Seq: 3, Source: "follow /var/log/nginx/access.log"})
	if got := strings.Join(placesOf(t, result), " "); got != "h/1:1 h/1:3" {
		t.Errorf("it wrote %s", got)
	}
}

func TestAMatchThatIsNotValidIsNeverPassedOver(t *testing.T) {
	result := &hostResult{Host: "h", MatchesApart: 1}
	result.judge(&rebuild.Report{Host: "h", Verdict: rebuild.Intact}, &order{})
	result.conclude(&order{})
	if result.Verdict != rebuild.Open || len(result.BlindSpots) != 1 {
		t.Errorf("the result is %+v", result)
	}
}

func TestThePageOfAFleetIsSmallAndShowsEntriesAsText(t *testing.T) {
	p := &part{Order: order{Since: began, Until: began.Add(time.Hour), Asked: Asked{Patterns: []string{"<script>"}, PatternCount: 1}}}
	for i := range 40_000 {
		host := unseen(fmt.Sprint("host-", i), rebuild.OpenEnd, fleet.SayNeverWrote, &p.Order)
		if i == 39_999 {
			host.Hits = 100_000
		}
		p.Hosts = append(p.Hosts, host)
	}
	page := newOutcome(p).NewPage()
	for i := range 100_000 {
		page.Add(&Hit{Entry: rebuild.Entry{Host: "host-39999", Time: began.Add(time.Duration(i) * time.Millisecond), Source: "<script>", Data: []byte("<script>\u202e")}})
	}
	var out bytes.Buffer
	check(t, page.Write(&out))
	text := out.String()
	if out.Len() > 300<<10 || strings.Contains(text, "<script") || strings.Contains(text, "\u202e") {
		t.Errorf("the page has %d bytes, or an entry's markup", out.Len())
	}
	for _, want := range []string{"<td>host-39999</td>", "39,900 more hosts", "99,500 later hits", "There may be more"} {
		if !strings.Contains(text, want) {
			t.Errorf("the page lacks %q", want)
		}
	}
}

func FuzzHit(f *testing.F) {
	f.Add(append((&Hit{Entry: rebuild.Entry{Host: "h", Time: began, Source: "stdin"}}).appendHead(nil), "text"...))
	fuzz.Run(f, func(t *testing.T, b []byte) {
		var h Hit
		if h.decode(b) == nil && !bytes.Equal(append(h.appendHead(nil), h.Data...), b) {
			t.Errorf("%x is encoded in another way", b)
		}
	})
}

func TestACommonTextDoesNotPushADamagedHostOffThePage(t *testing.T) {
	p := new(part)
	for i := range 1000 {
		p.Hosts = append(p.Hosts, &hostResult{Host: fmt.Sprint("host-", i), Verdict: rebuild.Intact, Hits: uint64(1 + i)})
	}
	p.Hosts = append(p.Hosts, unseen("wiped", rebuild.Gap, "its entries are gone", &p.Order))
	page := newOutcome(p).NewPage()
	if page.Rows[0].Host != "host-999" || page.rowOf["wiped"] == nil || len(page.Spots) != 1 {
		t.Errorf("the page begins with %s, and has the blind spots %v", page.Rows[0].Host, page.Spots)
	}
}

// Where no host is running, a window with only a beginning gets no end, and a rebuild then calls each host intact.
func TestAHostThatWasStoppedInsideAWindowWithoutEndIsNotCovered(t *testing.T) {
	stop := began.Add(time.Hour)
	for ago, spots := range map[time.Duration]int{time.Second: 0, time.Hour: 1} {
		report := &rebuild.Report{Host: "db-2", Verdict: rebuild.Intact, Since: began, Rebuilt: stop.Add(ago), Lives: []rebuild.Life{{Life: 1, Stopped: true, StoppedAt: stop}}}
		result := &hostResult{Host: report.Host}
		result.judge(report, &order{Since: began})
		if isOpen := result.Verdict == rebuild.Open; isOpen != (spots > 0) {
			t.Errorf("%v after the stop, the host is %s", ago, result.Verdict)
		}
		if got := result.BlindSpots; len(got) != spots || spots > 0 && (got[0].Kind != rebuild.Stopped || got[0].Since != stop || got[0].Until != report.Rebuilt) {
			t.Errorf("%v after the stop, the blind spots are %+v", ago, got)
		}
	}
}

func TestASourceIsFoundAsPeopleNameIt(t *testing.T) {
	for typed, want := range map[string]bool{"follow /var/log/*": true, "/var/log/auth.log": true, "follow": true, "/var/log/syslog": false, "relp": false} {
		search, err := New(Question{Sources: []string{typed}})
		check(t, err)
		s := &scanner{Search: search, result: new(hostResult)}
		if got := s.isOfAWantedSource(&rebuild.Entry{Source: "follow /var/log/auth.log"}); got != want || (len(s.result.SourcesMet) == 1) != want {
			t.Errorf("%q gives %t, and has met %q", typed, got, s.result.SourcesMet)
		}
	}
}

func TestTheHostsOfAFleetShareABoundOnBlindSpots(t *testing.T) {
	report := &rebuild.Report{Findings: append(slices.Repeat([]rebuild.Finding{{Kind: rebuild.Stopped}}, 30), rebuild.Finding{Kind: rebuild.Gap})}
	for among, stops := range map[int]int{1: 20, 40_000: 2} {
		result := &hostResult{among: among}
		result.judge(report, new(order))
		got := result.BlindSpots
		if len(got) != stops+2 || got[stops].Kind != rebuild.Gap || !strings.HasPrefix(got[stops+1].Detail, fmt.Sprint(30-stops, " more")) {
			t.Errorf("among %d hosts, the blind spots are %+v", among, got)
		}
	}
}

func TestAllThatIsReadBeyondAWindowForABacklogIsMarked(t *testing.T) {
	o := &order{Until: began.Add(time.Minute)}
	result := new(hostResult)
	result.judge(&rebuild.Report{Findings: []rebuild.Finding{{Kind: rebuild.Source, Since: began, Until: began.Add(2 * time.Minute)}}}, o)
	marked := result.Backlogs[0]
	if marked.has(o.Until) || !marked.has(o.Until.Add(time.Microsecond)) || !marked.has(result.readsOnUntil(o)) {
		t.Errorf("the window ends at %v, and hits are marked in %v", o.Until, marked)
	}
}

func TestAShortenedSourceOrSenderMayBeOfAnyLog(t *testing.T) {
	for length := 200; length < 1100; length++ {
		log := "follow /" + strings.Repeat("é", length/2) + strings.Repeat("p", length%2)
		search, err := New(Question{Sources: []string{log}})
		check(t, err)
		for _, origin := range []chain.Origin{chain.NewOrigin(log, ""), chain.NewOrigin(log+".1", besideALog+log)} {
			if !search.NewFilter().Picks(&rebuild.Entry{Source: origin.Name, Sender: origin.Sender}) {
				t.Fatalf("of a path of %d bytes, %+v is left out", length, origin)
			}
		}
	}
}

func TestOnlyASourceThatAHostHasGivesAProof(t *testing.T) {
	inputs := []rebuild.Input{{Name: "follow /var/log/quiet.log"}, {Name: "follow /srv/[ab].log"}}
	for typed, want := range map[string]rebuild.Verdict{"stdin": rebuild.Intact, "/var/log/quiet.log": rebuild.Intact, "stdim": rebuild.Open, "/srv/[ab].log": rebuild.Open} {
		search, err := New(Question{Sources: []string{"stdin", typed}, Options: match.Options{Patterns: []string{"x"}}})
		check(t, err)
		s := &scanner{Search: search, result: &hostResult{Host: "h", Verdict: rebuild.Intact}}
		check(t, s.take(rebuild.Entry{Source: "stdin"}))
		s.meetInputs(inputs)
		report := newOutcome(&part{Order: order{Asked: Asked{Sources: search.question.Sources}}, Hosts: []*hostResult{s.result}}).Report
		if report.Verdict != want || (len(report.BlindSpots) == 0) != (want == rebuild.Intact) {
			t.Errorf("%q gives %s, with %+v", typed, report.Verdict, report.BlindSpots)
		}
	}
}

func TestAnEntryWithTooManyViewsIsABlindSpot(t *testing.T) {
	tangled := rebuild.Entry{Host: "h", Life: 1, Seq: 7, Time: began, Data: []byte("x %" + strings.Repeat("25", 9) + " &" + strings.Repeat("amp;", 9) +
		" " + strings.Repeat(`\`, 512) + ` \` + strings.Repeat("134", 9) + " #011 \x1b[0m c=+")}
	for pattern, want := range map[string]rebuild.Verdict{"q": rebuild.Open, "x": rebuild.Intact} {
		q := Question{Options: match.Options{Patterns: []string{pattern}}, Conditions: match.Conditions{Not: []string{"z"}}}
		result := scan(t, q, new(room), tangled)
		result.conclude(new(order))
		if result.Verdict != want || (result.Hits == 1) != (want == rebuild.Intact) || want == rebuild.Open && result.BlindSpots[0].First != 7 {
			t.Errorf("%q gives %+v", pattern, result)
		}
		search, err := New(q)
		check(t, err)
		var hit Hit
		isPicked := search.NewFilter().PickInto(&hit, &tangled)
		if line := new(Encoder).AppendJSON(nil, &hit); !isPicked || bytes.Contains(line, []byte(`"may_not_match":true`)) != (want == rebuild.Open) {
			t.Errorf("a feed of %q has %s", pattern, line)
		}
	}
}

func TestParsedTextEndsWithTheSealedEntry(t *testing.T) {
	for _, entry := range []string{
		`<14>1 2027-01-10T09:00:00Z fw-1 flow - - [fw@32473 from="203.0.113.66"]`,
		`type=PROCTITLE msg=audit(1578654000.488:389): proctitle=6E630078`,
		`{"__REALTIME_TIMESTAMP":"1578650400000000","_CMDLINE":"nc 203.0.113.66","MESSAGE":"\")  [stdin]  x\n"}`,
	} {
		hit := &Hit{Entry: rebuild.Entry{Host: "h", Time: began, Source: "stdin", Data: []byte(entry)}}
		plain, parsed := string(new(Encoder).AppendText(nil, hit)), string((&Encoder{Parses: true}).AppendText(nil, hit))
		_, sealed, _ := strings.Cut(plain, "  [stdin]")
		if !strings.HasSuffix(parsed, "  [stdin]"+sealed) || !strings.Contains(parsed, "the host claims") || strings.Count(parsed, "\n") != 1 {
			t.Errorf("%s\nis shown as %s", entry, parsed)
		}
	}
}

// A folder of an earlier release is taken up again only if its question has the same digest.
func TestAQuestionKeepsItsDigest(t *testing.T) {
	q := Question{Options: match.Options{Patterns: []string{"a"}, WholeWords: true, NamesInAnyCase: true}, Hosts: []string{"h"}}
	written := `x match.Options{Patterns:[]string{"a"}, AreExpressions:false, IgnoreCase:false, WholeWords:true} 0 ["h"] [] []`
	if got := q.digest("x", nil, false); got != fmt.Sprintf("%x", sha256.Sum256([]byte(written))) {
		t.Errorf("the digest is %s", got)
	}
}

func TestAFolderOfEarlierRulesIsTakenUpAlthoughItsNamesNowMatchInAnyCase(t *testing.T) {
	for rules, isTakenUp := range map[int]bool{currentRules - 1: true, currentRules: false} {
		dir := t.TempDir()
		check(t, writeJSON(filepath.Join(dir, orderFile), order{Digest: "by case", Rules: rules}))
		f, err := openFolder(dir, order{Digest: "in any case", digestByCase: "by case"}, func(*order) error { return nil })
		if (err == nil) != isTakenUp {
			t.Fatalf("under the rules %d: %v", rules, err)
		}
		if err == nil {
			f.close()
		}
	}
}
