package chain_test

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// branch continues from tip with n batches, which salt sets apart from others.
func branch(tip chain.Span, n int, salt byte) (spans []chain.Span) {
	for range n {
		h := chain.SignedHeader{Header: chain.Header{Checkpoint: tip.Checkpoint, Index: tip.Indexes.Last + 1, FirstSeq: tip.NextSeq, Count: 2,
			MinTime: tip.MaxTime, MaxTime: tip.MaxTime + 1, Prev: tip.Tip, Root: chain.Hash{salt}}}
		h.Fingerprint = h.Sum()
		tip = h.Span()
		spans = append(spans, tip)
	}
	return spans
}

func outlineOf(parts []chain.Span, random *rand.Rand) (o chain.Outline) {
	for _, i := range random.Perm(len(parts)) {
		o.Add(parts[i])
	}
	return o
}

func TestWithoutRivalsEqualHoldingsGiveEqualOutlines(t *testing.T) {
	start := fixture.New().Enroll("web-1", 1).Begin().Span()
	all, random := append([]chain.Span{start}, branch(start, 7, 0)...), rand.New(rand.NewPCG(1, 2))
	seen := map[string]bool{}
	for held := range 1 << len(all) {
		var parts []chain.Span
		for i, s := range all {
			if held>>i&1 == 1 {
				parts = append(parts, s)
			}
		}
		o := outlineOf(parts, random)
		for range 5 {
			if again := outlineOf(parts, random); !reflect.DeepEqual(o, again) {
				t.Fatalf("holding %08b: the order of arrival shows", held)
			}
		}
		for i := range all {
			if o.Holds(start.Checkpoint, uint32(i)) != (held>>i&1 == 1) {
				t.Fatalf("holding %08b: wrong about index %d", held, i)
			}
		}
		seen[string(o.Append(nil))] = true
	}
	if len(seen) != 1<<len(all) {
		t.Fatal("different holdings share an outline")
	}
}

func TestAnOutlineNeitherLosesNorMixesRivals(t *testing.T) {
	start := fixture.New().Enroll("web-1", 1).Begin().Span()
	otherStart := fixture.New().Enroll("web-1", 1).Begin().Span()
	trunk := branch(start, 5, 0)
	parts := slices.Concat([]chain.Span{start, otherStart}, trunk, branch(trunk[1], 3, 1), branch(trunk[1], 2, 2), branch(otherStart, 2, 3))
	random := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		o, left := outlineOf(parts, random), map[chain.Hash]chain.Span{}
		for _, p := range parts {
			left[p.Tip] = p
		}
		// Walking back from each tip must use up every part exactly once.
		for _, s := range o.Spans {
			at := s.Tip
			for index := int(s.Indexes.Last); index >= int(s.Indexes.First); index-- {
				p, ok := left[at]
				if !ok || p.Indexes != chain.Only(uint32(index)) || p.Checkpoint != s.Checkpoint {
					t.Fatalf("span %v claims something at %d that was not added", s.Indexes, index)
				}
				delete(left, at)
				at = p.Prev
			}
		}
		sorted := slices.IsSortedFunc(o.Spans, func(a, b chain.Span) int {
			return cmp.Or(cmp.Compare(a.Indexes.First, b.Indexes.First), bytes.Compare(a.Tip[:], b.Tip[:]))
		})
		if len(left) != 0 || len(o.Spans) != 4 || !sorted {
			t.Fatalf("%d parts lost, %d spans for four branches, sorted is %v", len(left), len(o.Spans), sorted)
		}
	}
}
