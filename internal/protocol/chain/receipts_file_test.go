package chain_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A thief's file is cut off at any byte, or begins at any byte, and lies on both sides of an honest one.
func TestNothingAroundABlockOfReceiptsHidesIt(t *testing.T) {
	world := fixture.New()
	fileOf := func(name string) []byte {
		h := world.Enroll(name, 1)
		saved := chain.LastSaved{Checkpoint: h.Begin()}
		saved.Header = h.Batch(chain.More, []byte("one")).SignedHeader
		return saved.PEM()
	}
	stolen, honest := fileOf("stolen"), fileOf("web-1")
	edges := func(n int) bool { return n < 100 || n > len(stolen)-100 }
	for n := range len(stolen) {
		if !edges(n) {
			continue
		}
		for _, junk := range [][]byte{stolen[:n], stolen[n:], append(bytes.Clone(stolen[:n]), ' ')} {
			byHost, _ := chain.SalvageReceiptsFile(slices.Concat(junk, honest, junk))
			if len(byHost["web-1"]) != 1 {
				t.Fatalf("%q hides the honest block", junk)
			}
		}
	}
	for name, damaged := range map[string][]byte{"its end": stolen[:200], "its beginning": stolen[200:]} {
		if _, err := chain.ParseReceiptsFile(slices.Concat(honest, damaged)); err == nil {
			t.Errorf("a block without %s is no error", name)
		}
	}
}
