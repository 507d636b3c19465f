package chain

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/recording"
)

func originOfEach(o *Origins, entries int) (each []Origin) {
	for origin, n := range o.Runs(entries) {
		each = append(each, slices.Repeat([]Origin{origin}, n)...)
	}
	return each
}

func TestEachEntryGetsItsOriginBackWithinThePromisedRoom(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	var recent recentOrigins
	var earlier []func()
	for range 2000 {
		var w OriginsWriter
		var given []Origin
		promised, kinds := 0, 1+dice.IntN(30)
		for range 1 + dice.IntN(200) {
			var origin Origin
			if k := dice.IntN(kinds); k > 0 || kinds == 2 {
				origin = NewOrigin(fmt.Sprint("follow /var/log/", k/2), strings.Repeat("u", k%2*150))
			}
			promised += w.Cost(origin)
			w.Add(origin)
			given = append(given, origin)
		}
		encoded := (&LaterNotes{Origins: w.Origins}).append(nil, nil)
		if len(encoded) > promised {
			t.Fatalf("%d origins take %d bytes, and %d were promised", len(given), len(encoded), promised)
		}
		var notes Notes
		notes.read(codec.NewReader(append(encoded, 0, 0, 0)), uint32(len(given)), &recent)
		earlier = append(earlier, func() {
			if got := originOfEach(&notes.Later.Origins, len(given)); notes.Later.Malformed || !slices.Equal(got, given) {
				t.Fatalf("sealed %q, and read %q", given, got)
			}
		})
	}
	for _, check := range earlier { // only now, since batches share their lists
		check()
	}
}

func TestAnyNameBecomesAnOriginThatReadersTake(t *testing.T) {
	for given, want := range map[string]string{
		"follow /var/log/журнал.log": "follow /var/log/журнал.log",
		"a\nb\x1b[2J\u0085\u202e":    "a?b?[2J??",
		"caf\xe9":                    "caf\ufffd",
	} {
		if got := NewOrigin(given, given); got != (Origin{want, want}) {
			t.Errorf("%q became %q", given, got)
		}
	}
	long := NewOrigin("a"+strings.Repeat("ж", 5000)+".log", strings.Repeat("€", 5000))
	if len(long.Name) > MaxOriginName || len(long.Sender) > MaxOriginSender || !isOriginText(long.Name) || !isOriginText(long.Sender) || !strings.HasSuffix(long.Name, "ж.log") {
		t.Errorf("a long name became %q", long)
	}
}

func TestLaterNotesComeBackWithinTheirBounds(t *testing.T) {
	sealed := Notes{
		Refused: 3,
		Sources: []SourceNote{{Trouble: SourceCut, Source: "a"}, {Trouble: SourceUnreadable, Count: 12, Source: "b", Cause: NoSender}},
		Later: LaterNotes{
			Inputs: &Inputs{Undecided: math.MaxUint32, Unlisted: math.MaxUint32, List: slices.Repeat([]ListedInput{{strings.Repeat("n", MaxSourceName), true}}, MaxListedInputs)},
			Uptime: &recording.Uptime{Run: 7, AtCheckpoint: maxUptime, Cut: -1, AtCut: maxUptime, Save: &recording.Save{Witnessed: 5, AtOffer: maxUptime, AtAnswer: maxUptime}},
			Looks:  &Looks{Gaps: slices.Repeat([]LookGap{{math.MinInt64, math.MaxInt64}}, MaxLookGaps)},
		},
	}
	var read Notes
	read.read(codec.NewReader(sealed.Later.append(sealed.append(nil), sealed.Sources)), 0, new(recentOrigins))
	if !reflect.DeepEqual(read, sealed) {
		t.Errorf("read %+v", read)
	}
	if size := len(appendNote(nil, noteUptime, appendUptime(nil, sealed.Later.Uptime))); size > MaxUptimeNote {
		t.Errorf("an uptime takes %d bytes", size)
	}
	if size := len(appendNote(nil, noteLooks, sealed.Later.Looks.append(nil))); size > MaxLooksNote {
		t.Errorf("the gaps take %d bytes", size)
	}
	if size := 1 + len(appendNote(nil, noteInputs, sealed.Later.Inputs.append(nil))); size > sealed.Later.Inputs.Size() {
		t.Errorf("the inputs take %d bytes, and not %d", size, sealed.Later.Inputs.Size())
	}
}

func TestAnyNumberOfGapsStaysCoveredWithinTheBound(t *testing.T) {
	dice := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		var looks Looks
		var added []LookGap
		var now int64
		for range 1 + dice.IntN(30) {
			now += dice.Int64N(100) - 10 // the clock may be put back
			added = append(added, LookGap{Since: now - dice.Int64N(60), Until: now})
			looks.Add(added[len(added)-1])
		}
		for _, gap := range added {
			covers := func(kept LookGap) bool { return kept.Since <= gap.Since && gap.Until <= kept.Until }
			if len(looks.Gaps) > MaxLookGaps || !slices.ContainsFunc(looks.Gaps, covers) {
				t.Fatalf("%v became %v", added, looks.Gaps)
			}
		}
	}
}

func TestVectorsOfLaterNotes(t *testing.T) {
	file, err := os.ReadFile("../../../testdata/later.json")
	if err != nil {
		t.Fatal(err)
	}
	var vectors []struct {
		Name, Bytes, Expect string
		Count               int
		Result              map[string]any
	}
	if err := json.Unmarshal(file, &vectors); err != nil || len(vectors) == 0 {
		t.Fatalf("%d vectors: %v", len(vectors), err)
	}
	for _, v := range vectors {
		plaintext, err := hex.DecodeString(v.Bytes)
		if err != nil {
			t.Fatal(err)
		}
		var notes Notes
		notes.read(codec.NewReader(plaintext), uint32(v.Count), new(recentOrigins))
		got, _ := json.Marshal(resultOf(&notes, v.Count))
		want, _ := json.Marshal(v.Result)
		if string(got) != string(want) || notes.Later.Malformed != (v.Expect == "malformed") {
			t.Errorf("%s: got %s (malformed: %v), want %s", v.Name, got, notes.Later.Malformed, want)
		}
	}
}

func resultOf(notes *Notes, entries int) map[string]any {
	result := map[string]any{"refused": notes.Refused}
	add := func(field string, values ...any) {
		list, _ := result[field].([]any)
		result[field] = append(list, values...)
	}
	later := &notes.Later
	if later.Origins.list != nil {
		for _, origin := range originOfEach(&later.Origins, entries) {
			add("origins", []string{origin.Name, origin.Sender})
		}
	}
	for _, note := range notes.Sources {
		add("causes", note.Cause)
	}
	if in := later.Inputs; in != nil {
		var listed []any
		for _, input := range in.List {
			listed = append(listed, []any{input.Name, input.IsRead})
		}
		add("inputs", in.Undecided, listed, in.Unlisted)
	}
	for _, mark := range later.Bookmarks {
		add("bookmarks", []any{mark.File, mark.Lines, mark.Digest, mark.Resumed})
	}
	for _, place := range later.Refusals {
		add("refusals", []any{place.Before, place.Count})
	}
	for _, drop := range later.Drops {
		add("drops", []any{drop.Before, drop.Source})
	}
	if later.Looks != nil {
		result["seals_gaps"] = true
		for _, gap := range later.Looks.Gaps {
			add("gaps", []any{gap.Since, gap.Until})
		}
	}
	if weak := later.WeaklyStored; weak.First > 0 {
		add("weakly_stored", weak.First, weak.Last)
	}
	if later.RunsOn {
		result["runs_on"] = true
	}
	if u := later.Uptime; u != nil {
		add("uptime", u.Run, u.AtCheckpoint, u.Cut, u.AtCut)
		if u.Save != nil {
			add("uptime", u.Save.Witnessed, u.Save.AtOffer, u.Save.AtAnswer)
		}
	}
	return result
}

// BenchmarkOrigins is what the sources add to sealing and to opening a batch of five entries.
func BenchmarkOrigins(b *testing.B) {
	for _, sources := range []int{1, 3} {
		var origins []Origin
		for i := range 5 {
			origins = append(origins, NewOrigin(fmt.Sprintf("follow /var/log/app-%d.log", i%sources), ""))
		}
		seal := func() []byte {
			var w OriginsWriter
			for _, origin := range origins {
				w.Cost(origin)
				w.Add(origin)
			}
			return (&LaterNotes{Origins: w.Origins}).append(nil, nil)
		}
		b.Run(fmt.Sprint("seal/", sources), func(b *testing.B) {
			for b.Loop() {
				seal()
			}
			b.ReportMetric(float64(len(seal())), "bytes")
		})
		b.Run(fmt.Sprint("open/", sources), func(b *testing.B) {
			var recent recentOrigins
			for sealed := seal(); b.Loop(); {
				new(Notes).read(codec.NewReader(sealed), 5, &recent)
			}
		})
	}
}

func BenchmarkNewOrigin(b *testing.B) {
	for b.Loop() {
		NewOrigin("", "203.0.113.66")
	}
}
