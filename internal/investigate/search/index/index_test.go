package index

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/search/match"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/rebuild"
)

var atoms = []string{
	"1", "10", "203", "0", "ab", "Evil", "db8", "k", "s", "K", "i", "\u212a", "\u017f", "\u0130", "\u0131", "é", "É", "中", "_", ".", ".", ".", ".", ":", ":", "::",
	" ", "-", "+", "\t", "\n", "\"", "\\", "/", "<", "&", "#011", "%20", "\xff", "\xe2", "\x1b[1m", "12345678901234567890", "7ms", "c0ffee", "10.0.0.1", "fe80::1:2:3",
}

var wrappings = []func(text string) string{
	func(text string) string {
		quoted, _ := json.Marshal(text)
		return `{"m":` + string(quoted) + `}`
	},
	strings.NewReplacer("\t", "#011", "\n", "#012").Replace,
	strings.NewReplacer("<", "&lt;", "&", "&amp;", `"`, "&quot;").Replace,
	strings.NewReplacer(`"`, `\x22`, `\`, `\x5C`, "\t", `\x09`, "é", `\xC3\xA9`).Replace,
	url.QueryEscape,
	func(text string) string { return fmt.Sprintf("type=PROCTITLE msg=audit(1.2:3): proctitle=%X", text) },
	func(text string) string {
		return `{"bytesValue":"` + base64.StdEncoding.EncodeToString([]byte(text)) + `"}`
	},
	func(text string) string {
		return `{"__CURSOR":"x","MESSAGE":` + strings.ReplaceAll(fmt.Sprint([]byte(text)), " ", ",") + `}`
	},
}

func TestWhateverTheMatcherFindsHasItsKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 73))
	checked := 0
	for range 60_000 {
		var message string
		for range 1 + random.IntN(14) {
			message += atoms[random.IntN(len(atoms))]
		}
		entry := message
		for range random.IntN(3) {
			entry = wrappings[random.IntN(len(wrappings))](entry)
		}
		k := new(Keys)
		k.AddEntry([]byte(entry))
		for range 4 {
			from := []string{message, entry, strings.ToUpper(message), strings.ToLower(message)}[random.IntN(4)]
			start := random.IntN(len(from))
			pattern := from[start : start+1+random.IntN(len(from)-start)]
			o := match.Options{Patterns: []string{pattern}, IgnoreCase: random.IntN(2) == 0, WholeWords: random.IntN(2) == 0}
			keys := keysOf(pattern, o)
			if len(keys) == 0 {
				continue
			}
			if m, err := match.New(o); err != nil || !m.Matches([]byte(entry)) {
				continue
			}
			checked++
			for _, key := range keys {
				if _, has := slices.BinarySearch(k.Sorted(), key); !has {
					t.Fatalf("%#v matches %q, which lacks one of its keys", o, entry)
				}
			}
		}
	}
	if checked < 10_000 {
		t.Errorf("only %d matches were checked", checked)
	}
}

func TestTheKeysAreThoseOfTheSpecification(t *testing.T) {
	for text, words := range map[string][]string{
		"Accepted key_1 for müller":          {"accepted", "key_1", "for", "m", "ller"},
		"4711 15ms 3des c0ffee deadbeef0123": {"3des"},
		"12345678901234567890 face":          {"12345678901234567890", "face"},
		"[203.0.113.66:443]":                 {"203.0.113.66"},
		"9:1.2.3.4.5":                        {"1.2.3.4", "2.3.4.5"},
		"2001:DB8::1:2":                      {"db8", "2001:db8::1:2"},
		"1.2.3 1.2.34567.8 1..2.3.4":         nil,
	} {
		got, want := new(Keys), new(Keys)
		got.addText([]byte(text))
		for _, word := range words {
			want.add([]byte(word))
		}
		if !slices.Equal(got.Sorted(), want.Sorted()) {
			t.Errorf("%q has %d keys, which are not those of %q", text, got.Held(), words)
		}
	}
}

func TestAPatternWithoutKeysIsRefusedByName(t *testing.T) {
	for name, o := range map[string]match.Options{
		`["4711"]`:         {Patterns: []string{"mallory", "4711"}, WholeWords: true},
		`["203.0.113.66"]`: {Patterns: []string{"203.0.113.66", "for mallory from"}},
		`["a b.* c"]`:      {Patterns: []string{"a b.* c"}, WholeWords: true, AreExpressions: true},
		`["İzmir"]`:        {Patterns: []string{"İzmir", "müller"}, WholeWords: true, IgnoreCase: true},
		"needs a pattern":  {},
	} {
		if _, err := NewQuery(o); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%+v gives %v", o, err)
		}
	}
}

// someCells have the words w0, w1 and so on, each of which lacks in one of the three.
func someCells(words int) (cells []Cell, patterns []string) {
	for cell := range 3 {
		k := new(Keys)
		for word := range words {
			if word%3 != cell {
				k.AddEntry(fmt.Appendf(nil, "w%d", word))
			}
		}
		cells = append(cells, Cell{Host: "web", Summary: []byte("{}"), Keys: k.Sorted()})
	}
	for word := range words {
		patterns = append(patterns, fmt.Sprint("w", word))
	}
	return cells, append(patterns, "w0 w1", "w0 absent")
}

func leadsIn(file []byte, lock Lock, q *Query) ([][]int, error) {
	f, err := Open(bytes.NewReader(file), lock)
	if err != nil {
		return nil, err
	}
	return q.Leads(f)
}

func TestAFileGivesEachCellsPatternsAndNoOthers(t *testing.T) {
	for _, words := range []int{3, 50_000} {
		cells, patterns := someCells(words)
		file, lock, _ := Encode(cells)
		q, _ := NewQuery(match.Options{Patterns: patterns, WholeWords: true})
		leads, err := leadsIn(file, lock, q)
		if err != nil || bytes.Contains(file, []byte("summary")) {
			t.Fatal("the file is unreadable, or not encrypted:", err)
		}
		for cell, got := range leads {
			var want []int
			for word := range words {
				if word%3 != cell {
					want = append(want, word)
				}
			}
			if cell == 2 {
				want = append(want, words)
			}
			if !slices.Equal(slices.Sorted(slices.Values(got)), want) {
				t.Errorf("of %d words, cell %d has %d, and not %d", words, cell, len(got), len(want))
			}
		}
	}
}

func TestEachChangedOrMissingByteIsAnError(t *testing.T) {
	cells, patterns := someCells(300)
	file, lock, _ := Encode(cells)
	q, _ := NewQuery(match.Options{Patterns: patterns, WholeWords: true})
	for at := range file {
		changed := bytes.Clone(file)
		changed[at] ^= 1
		for _, damaged := range [][]byte{changed, file[:at]} {
			if _, err := leadsIn(damaged, lock, q); err == nil {
				t.Fatalf("damage at byte %d of %d is not noticed", at, len(file))
			}
		}
	}
}

func TestOnlyRisingHoursThatHaveEndedCountAndNoneAfterAHole(t *testing.T) {
	day := time.Date(2027, 1, 31, 0, 0, 0, 0, time.UTC)
	var book Book
	seq := uint64(0)
	seal := func(hour, witnessed time.Duration, change func(*Ticket)) {
		ticket := NewTicket(day.Add(hour*time.Hour), Lock{})
		change(&ticket)
		data, _ := json.Marshal(ticket)
		seq++
		book.Take(rebuild.Entry{Life: 1, Seq: seq, Witnessed: day.Add(witnessed * time.Hour), Data: data})
	}
	asItIs := func(*Ticket) {}
	seal(1, 2, asItIs)
	seal(2, 3, asItIs)
	seal(2, 3, asItIs)
	seal(1, 3, asItIs)
	seal(3, 3, asItIs)
	seal(3, 4, func(t *Ticket) { t.File = "../" + t.File })
	seal(4, 5, func(t *Ticket) { t.Version++ })
	seal(3, 5, asItIs)
	seal(5, 6, asItIs)
	for want, findings := range map[string][]rebuild.Finding{
		"[1 2 2 5]": {{Kind: rebuild.OpenEnd, Life: 1, First: 2}, {Kind: rebuild.Stopped, Life: 1, First: 3}, {Kind: rebuild.Unavailable, Life: 1, First: 10}},
		"[1 2 2]":   {{Kind: rebuild.Gap, Life: 1, First: 7}},
		"[1]":       {{Kind: rebuild.OpenEnd, Life: 1, First: 2, Count: 1}},
		"[]":        {{Kind: rebuild.Unavailable}},
	} {
		var hours []int
		for _, ticket := range book.Tickets(&rebuild.Report{Findings: findings}) {
			hours = append(hours, ticket.Hour.Hour())
		}
		if fmt.Sprint(hours) != want {
			t.Errorf("with %+v, the hours %v count, and not %s", findings, hours, want)
		}
	}
}

// Only a thief on the indexer can seal such blocks.
func FuzzSealedBlocks(f *testing.F) {
	f.Add([]byte{1, 2, 0x80}, []byte(`[{"host":"web","summary":{}}]`), []byte{})
	f.Add([]byte{}, []byte(`[]`), bytes.Repeat([]byte{0xff}, refSize))
	q, _ := NewQuery(match.Options{Patterns: []string{"mallory", "trudy"}, WholeWords: true})
	fuzz.Limit{PerByte: 200, Fixed: 2 * maxBlock}.Run(f, func(t *testing.T, bucket, cells, moreTables []byte) {
		lock := Lock{Key: make([]byte, keySize)}
		e := new(encoder)
		e.cipher, _ = newCipher(lock.Key)
		tables := append(e.addBlock(nil, e.addBlock(nil, bucket)), moreTables...)
		lock.Head = e.addBlock(nil, fmt.Appendf(nil, `{"tables":%q,"cells":%s}`, base64.StdEncoding.EncodeToString(tables), cells))
		if leads, err := leadsIn(e.file, lock, q); err == nil && len(leads) > MaxCells {
			t.Errorf("a file has %d cells", len(leads))
		}
	})
}
