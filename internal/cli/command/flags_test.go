package command

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

func TestSizes(t *testing.T) {
	for text, want := range map[string]bytesValue{
		"0": 0, "1048576": 1 << 20, "64MiB": 64 << 20, "2GB": 2e9, "": -1, "-1": -1, "MiB": -1, "1.5GiB": 3 << 29, "64 MiB": 64 << 20, "010": 10, "1.5": -1, "1,5GB": -1, "9999999TiB": -1,
		"512M": 512 << 20, "1G": 1 << 30, "512Mi": 512 << 20, "64KB": 64e3, "10Mb": -1,
	} {
		got := bytesValue(-1)
		if err := got.Set(text); got != want || (err != nil) != (want < 0) {
			t.Errorf("%q gives %d, %v", text, got, err)
		}
	}
}

func TestAListKeepsEveryName(t *testing.T) {
	for _, values := range [][]string{{"a,b,c"}, {"a\nb\nc\n"}, {"\uFEFFa\r\n\r\n b ,\r\nc"}, {`"a","b"`, "c"}, {"a\rb", "", "\tc\u00a0"}} {
		var list listValue
		for _, value := range values {
			if err := list.Set(value); err != nil {
				t.Error(err)
			}
		}
		if !slices.Equal(list, []string{"a", "b", "c"}) {
			t.Errorf("%q gives %q", values, list)
		}
	}
	if new(listValue).Set(" , ") == nil {
		t.Error("commas pass for a list")
	}
}

func FuzzParseRequests(f *testing.F) {
	f.Add([]byte(`{"role":"host","name":"a","link":"00000000000000000000000000000000000000000000000000000000000000ff"} {}`))
	for _, length := range []int{100, 4000, 1 << 16} {
		longName := `{"` + strings.Repeat("\xff", length) + `":""}`
		f.Add([]byte(strings.Repeat(longName, 1+(1<<15)/length)))
	}
	fuzz.Run(f, func(t *testing.T, b []byte) {
		requests, err := parseRequests(b)
		if err != nil {
			return
		}
		b = nil
		for _, r := range requests {
			line, _ := json.Marshal(r)
			b = append(b, line...)
		}
		if again, err := parseRequests(b); err != nil || !slices.Equal(again, requests) {
			t.Errorf("%v came back as %v, %v", requests, again, err)
		}
	})
}

// Requests come from hosts, and one may be stolen. Each brace used to cost the authority's machine a decoder.
func TestAFileOfBracesCostsLittleToRefuse(t *testing.T) {
	const request = `{"role":"host","name":"a","link":"00000000000000000000000000000000000000000000000000000000000000ff"}`
	for _, junk := range []string{"{", "{}", "{}x", `{"name":`} {
		file := []byte(strings.Repeat(junk, 1<<16) + request)
		var requests []identity.Request
		var unreadable []error
		allocated := fuzz.AllocatedBy(func() { requests, unreadable = ParseEachRequest(file) })
		if len(requests) != 1 || len(unreadable) != 1 || allocated > 32*uint64(len(file)) {
			t.Errorf("%s: %d requests, %d refusals, and %d bytes allocated for %d", junk, len(requests), len(unreadable), allocated, len(file))
		}
	}
}

func TestTheMessageAboutABadRequestIsShort(t *testing.T) {
	_, unreadable := ParseEachRequest([]byte(`{"` + strings.Repeat("x", 1<<16) + `":""}`))
	if len(unreadable) != 1 || len(unreadable[0].Error()) > 400 {
		t.Errorf("got %.500v", unreadable)
	}
}
