package chain

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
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
			Uptime: &Uptime{Run: 7, AtCheckpoint: maxUptime, Cut: -1, AtCut: maxUptime, Save: &Save{Witnessed: 5, AtOffer: maxUptime, AtAnswer: maxUptime}},
		},
	}
	var read Notes
	read.read(codec.NewReader(sealed.Later.append(sealed.append(nil), sealed.Sources)), 0, new(recentOrigins))
	if !reflect.DeepEqual(read, sealed) {
		t.Errorf("read %+v", read)
	}
	if size := len(appendNote(nil, noteUptime, sealed.Later.Uptime.append(nil))); size > MaxUptimeNote {
		t.Errorf("an uptime takes %d bytes", size)
	}
	if size := 1 + len(appendNote(nil, noteInputs, sealed.Later.Inputs.append(nil))); size > sealed.Later.Inputs.Size() {
		t.Errorf("the inputs take %d bytes, and not %d", size, sealed.Later.Inputs.Size())
	}
}

func TestAMalformedLaterNoteVoidsOnlyTheLaterNotes(t *testing.T) {
	good := appendNote(nil, noteOrigins, []byte{1, 1, 'a', 0, 1, 0, 2})
	for name, c := range map[string]struct {
		later       []byte
		isMalformed bool
	}{
		"good":                    {good, false},
		"an unknown kind":         {appendNote(slices.Clone(good), 200, []byte("later")), false},
		"a kind twice":            {slices.Concat(good, good), true},
		"a body that is cut":      {append(slices.Clone(good), noteUptime, 100, 1), true},
		"too few entries":         {appendNote(nil, noteOrigins, []byte{1, 1, 'a', 0, 1, 0, 1}), true},
		"too many entries":        {appendNote(nil, noteOrigins, []byte{1, 1, 'a', 0, 2, 0, 2, 0, 1}), true},
		"an empty run":            {appendNote(nil, noteOrigins, []byte{1, 1, 'a', 0, 2, 0, 2, 0, 0}), true},
		"an origin not listed":    {appendNote(nil, noteOrigins, []byte{1, 1, 'a', 0, 1, 1, 2}), true},
		"no origin":               {appendNote(nil, noteOrigins, []byte{0, 0}), true},
		"a control character":     {appendNote(nil, noteOrigins, []byte{1, 1, 0x1b, 0, 1, 0, 2}), true},
		"a name that is not text": {appendNote(nil, noteOrigins, []byte{1, 1, 0xff, 0, 1, 0, 2}), true},
		"a cause for no note":     {appendNote(slices.Clone(good), noteCauses, []byte{1}), true},
	} {
		var notes Notes
		r := codec.NewReader(slices.Concat(Notes{Refused: 3}.append(nil), []byte{0}, c.later))
		notes.read(r, 2, new(recentOrigins))
		want := Origin{Name: "a"}
		if c.isMalformed {
			want = Origin{}
		}
		if got := originOfEach(&notes.Later.Origins, 2); notes.Refused != 3 || notes.Later.Malformed != c.isMalformed || !slices.Equal(got, []Origin{want, want}) {
			t.Errorf("%s: %+v", name, notes)
		}
	}
}
