package cli

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

func TestSizes(t *testing.T) {
	for text, want := range map[string]bytesValue{
		"0": 0, "1048576": 1 << 20, "64MiB": 64 << 20, "2GB": 2e9, "": -1, "-1": -1, "MiB": -1, "1.5GiB": -1, "9999999TiB": -1,
	} {
		got := bytesValue(-1)
		if err := got.Set(text); got != want || (err != nil) != (want < 0) {
			t.Errorf("%q gives %d, %v", text, got, err)
		}
	}
}

func FuzzParseRequests(f *testing.F) {
	f.Add([]byte(`{"role":"host","name":"a","link":"00000000000000000000000000000000000000000000000000000000000000ff"} {}`))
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
