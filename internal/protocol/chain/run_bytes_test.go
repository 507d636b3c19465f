package chain_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// unevenShares has batches of many sizes, and a clock that steps both ways.
func unevenShares(count int) (shares []chain.Share) {
	h := fixture.New().Enroll("web-1", 1)
	h.Begin()
	for i := range count {
		h.Now += int64(i%7-3) * 1e9
		shares = append(shares, fixture.ShareOf(h.Batch(chain.More, make([]byte, i*37%900), []byte("entry")), 6))
	}
	return shares
}

func TestJoinedRunsAreTheRunOfAllTheirShares(t *testing.T) {
	shares := unevenShares(200)
	var joiner chain.RunJoiner
	for _, length := range []int{1, 2, 7, 127, 128, 200} {
		for some := range slices.Chunk(shares, length) {
			if err := joiner.Add(chain.AppendRun(nil, some)); err != nil {
				t.Fatal(err)
			}
		}
		parts := joiner.Take()
		if !bytes.Equal(slices.Concat(parts[:]...), chain.AppendRun(nil, shares)) {
			t.Errorf("runs of %d are joined wrongly", length)
		}
	}
}

func FuzzRunWithoutData(f *testing.F) {
	run := chain.AppendRun(nil, unevenShares(3))
	f.Add(run)
	f.Add(run[:len(run)-1])
	f.Add(run[:100])
	fuzz.Run(f, func(t *testing.T, run []byte) {
		headers, cutErr := chain.RunWithoutData(run)
		shares, err := chain.ParseRun(nil, run)
		if err != nil {
			return
		}
		for i := range shares {
			shares[i].Data = nil
		}
		if cutErr != nil || !bytes.Equal(headers, chain.AppendRun(nil, shares)) {
			t.Errorf("a sound run is cut wrongly (%v)", cutErr)
		}
	})
}
