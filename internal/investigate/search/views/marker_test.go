package views

import (
	"bytes"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

func FuzzAMarkerIsFoundWhereCutFindsIt(f *testing.F) {
	for _, text := range []string{"", "=", " argc=", "argc=", "= argc", "a=1 argc=2 argc=3", "====== argc= argc="} {
		f.Add([]byte(text))
	}
	fuzz.Run(f, func(t *testing.T, text []byte) {
		for _, rare := range []byte(" g=") {
			_, want, has := bytes.Cut(text, []byte(" argc="))
			if got, isFound := newMarker(" argc=", rare).after(text); isFound != has || !bytes.Equal(got, want) {
				t.Errorf("by %q, %q has %q after it (%t), want %q", rare, text, got, isFound, want)
			}
		}
	})
}
