package exhibits

import (
	"bytes"
	"cmp"
	"fmt"
	"html"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/shardwitness/shardwitness/internal/investigate/search"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

func TestListsAsPeopleSaveThem(t *testing.T) {
	const hit = `{"host":"web-1","life":1,"seq":7,"message":"x"}`
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(hit + "\r\n")
	for list, want := range map[string]string{
		hit:                                     "[web-1/1:7]",
		utf16:                                   "[web-1/1:7]",
		"\ufeff" + hit + "\r\n\r\n":             "[web-1/1:7]",
		`{"host":"web-1","life":"1","seq":"7"}`: "[web-1/1:7]",
		"# mine\n web-1/1:7 \n10/2:3\n":         "[web-1/1:7 10/2:3]",
		"2027-01-31T09:00:00.000000Z  web-1/1:7 (context)  [stdin]  db-1/1:9": "[web-1/1:7]",
		`{"host":"web-1","life":1,"seq":4611686018427387905}`:                 "[web-1/1:4611686018427387905]",

		hit + "\n" + strings.Replace(hit, `"x"`, `"y"`, 1): "line 2",
		`{"host":"web-1","seq":7}`:                         "line 1",
		`{"host":"../x","life":1,"seq":7}`:                 "line 1",
		"{\n\"host\": \"web-1\"":                           "line 1",
		"web-1/1:7 web-1/1:8":                              "line 1",
		"web-1/1:0":                                        "line 1",
		"web-1/1:7-9":                                      "line 1",
		"web-1/4294967297:7":                               "line 1",
	} {
		var c Choice
		err := c.AddList(strings.NewReader(list))
		got := fmt.Sprint(c.Places)
		if err != nil {
			got, _, _ = strings.Cut(err.Error(), ":")
		}
		if got != want {
			t.Errorf("%q gives %v (%v), want %s", list, c.Places, err, want)
		}
	}
}

var sealedAt = time.Date(2027, 1, 31, 9, 0, 0, 0, time.UTC)

func exhibitOf(texts ...string) *rebuild.Exhibit {
	x := &rebuild.Exhibit{Cluster: &trust.Cluster{Name: "karst"}, Grant: &trust.Grant{Holder: "halden"}, Case: "case 42", Program: "maker v1"}
	for i, text := range texts {
		entry := rebuild.Entry{Host: "web-1", Life: 1, Seq: uint64(i + 1), Time: sealedAt, Witnessed: sealedAt, Source: "follow auth.log", Data: []byte(text)}
		x.Entries = append(x.Entries, rebuild.ExhibitEntry{Entry: entry, IsChosen: true})
	}
	return x
}

func pageOf(t *testing.T, x *rebuild.Exhibit) string {
	var page strings.Builder
	if err := WritePage(&page, x, NewReport(x, "verifier v2")); err != nil {
		t.Fatal(err)
	}
	return page.String()
}

func TestTextStaysTextOnAnExhibitsPage(t *testing.T) {
	const attack = `</pre></title><script>alert("x")</script>&lt;`
	x := exhibitOf(attack, "one\n2. two", "<kbd>U+000A</kbd>", "\u202egnp.exe\xff\ufffd\u3164 é")
	x.Case, x.Program, x.Entries[0].Source, x.Entries[0].Sender = attack, attack, attack, attack+"\u202e"
	page := pageOf(t, x)
	if strings.Contains(page, "<script") || strings.Contains(page, "\u202e") {
		t.Error("the page has a script, or a mark that turns its text around")
	}
	shown := regexp.MustCompile(`(?s)<pre>(.*?)</pre>`).FindAllStringSubmatch(page, -1)
	boxes := strings.NewReplacer("<kbd>", "⟦", "</kbd>", "⟧")
	for i, want := range []string{attack, "one⟦U+000A⟧2. two", "<kbd>U+000A</kbd>", "⟦U+202E⟧gnp.exe⟦byte FF⟧\ufffd⟦U+3164⟧ é"} {
		if got := html.UnescapeString(boxes.Replace(shown[i][1])); got != want {
			t.Errorf("line %d is shown as %q, want %q", i+1, got, want)
		}
	}
}

func TestAnExhibitsPageShowsOnlyWhatWasChosenAndNamesItsDoubts(t *testing.T) {
	x := exhibitOf("chosen", "private", "backdated", "undated", "dated by stolen keys")
	x.Entries[4].DateIsInDoubt = true
	x.RevokedLives = []trust.LifeName{{Host: "web-1", Life: 1}}
	x.RetiredLives = []trust.LifeName{{Host: "web-1", Life: 2}}
	x.Entries[1].IsChosen = false
	x.Entries[2].Time = sealedAt.Add(-time.Hour)
	x.Entries[3].Witnessed = time.Time{}
	x.SignerRevoked, x.RetiredKeys = true, 0b101
	page := pageOf(t, x)
	for text, want := range map[string]int{
		"private": 0, "4 log lines from 1 computer": 1, "1 other line": 1, "time not borne out": 3, "the time of 3 lines": 1, "follow auth.log": 4,
		"revoked the keys of web-1/1": 1, "has retired web-1/2": 1, "For 1 of the lines": 1,
		"revoked the key of halden": 1, "servers [0 2]": 1, "case 42": 2, "maker v1": 1, "verifier v2": 1, "What this does not prove": 1,
	} {
		if got := strings.Count(page, text); got != want {
			t.Errorf("%q is on the page %d times, want %d", text, got, want)
		}
	}
}

// Whatever search writes of an entry, in either format, passes for that entry and for no longer one.
func FuzzListedText(f *testing.F) {
	for _, text := range []string{"", "password=x", "a  [b]  c \t", "\xff\xe2\x80 \u202e\u00a0", "one\r\ntwo\U000e0041\\"} {
		f.Add(text)
	}
	// A byte can take six when it is escaped, and each line is copied several times.
	fuzz.Limit{PerByte: 200, Fixed: 1 << 20}.Run(f, func(t *testing.T, text string) {
		x := exhibitOf(text)
		hit, encoder := &search.Hit{Entry: x.Entries[0].Entry, IsAfterStop: true}, new(search.Encoder)
		for _, line := range [][]byte{encoder.AppendJSON(nil, hit), encoder.AppendText(nil, hit)} {
			var c Choice
			if err := cmp.Or(c.AddList(bytes.NewReader(line)), c.CheckTexts(x)); err != nil {
				t.Errorf("%q: %v", line, err)
			}
			if c.CheckTexts(exhibitOf(text+" hunter2")) == nil {
				t.Errorf("%q passes for an entry that has more", line)
			}
		}
	})
}

func TestEveryMemberThatGivesATextIsCompared(t *testing.T) {
	for members, isTheSame := range map[string]bool{
		`"claimed_message":"a\ufffd"`:                 true,
		`"claimed_message":"a clone's"`:               false,
		`"message":"a\ufffd","message_base64":"Yf8="`: true,
		`"message":"a\ufffd","message_base64":"Yf4="`: false,
		`"claimed_message_base64":"Yf4="`:             false,
	} {
		var c Choice
		if err := c.AddList(strings.NewReader(`{"host":"web-1","life":1,"seq":1,` + members + "}")); err != nil {
			t.Fatal(err)
		}
		if err := c.CheckTexts(exhibitOf("a\xff")); (err == nil) != isTheSame {
			t.Errorf("%s gives %v", members, err)
		}
	}
}
