package chain

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// A placedSpan is one checkpoint or one batch of a made-up chain.
type placedSpan struct {
	epoch uint32
	span  Span
}

const batchesInEpoch = 3

// madeUpChain returns the parts of one chain, in order.
func madeUpChain(epochs uint32) (parts []placedSpan) {
	var tip Hash
	for epoch := uint32(1); epoch <= epochs; epoch++ {
		checkpoint := Hash{1, byte(epoch), byte(epoch >> 8)}
		for index := range uint32(1 + batchesInEpoch) {
			span := Span{Checkpoint: checkpoint, Indexes: Only(index), Prev: tip, Tip: checkpoint, FirstSeq: 1, NextSeq: 1}
			span.Tip[3] = byte(index)
			parts, tip = append(parts, placedSpan{epoch, span}), span.Tip
		}
	}
	return parts
}

func holdingsOf(parts []placedSpan) *Holdings {
	h := new(Holdings)
	for i := range parts {
		h.Add(parts[i].epoch, &parts[i].span)
	}
	return h
}

func outlineOf(parts []placedSpan, epoch uint32) Outline {
	o := Outline{Epoch: epoch}
	for _, p := range parts {
		if p.epoch == epoch {
			o.Add(p.span)
		}
	}
	return o
}

func lacking(parts []placedSpan, epoch, index uint32) []placedSpan {
	return slices.DeleteFunc(slices.Clone(parts), func(p placedSpan) bool { return p.epoch == epoch && p.span.Indexes.Has(index) })
}

// shapeOf lists the epochs of the whole stretches, and then those of the others.
func shapeOf(h *Holdings) (shape [2][]Range) {
	for _, s := range h.Stretches() {
		if s.Whole {
			shape[0] = append(shape[0], s.Epochs)
		} else {
			shape[1] = append(shape[1], s.Epochs)
		}
	}
	return shape
}

func TestStretchesDependOnWhatIsHeldAndNotOnItsOrder(t *testing.T) {
	t.Parallel()
	whole := madeUpChain(9)
	for name, c := range map[string]struct {
		parts []placedSpan
		shape [2][]Range
	}{
		"everything":               {whole, [2][]Range{{{1, 9}}}},
		"a hole":                   {lacking(whole, 5, 2), [2][]Range{{{1, 4}, {6, 9}}, {{5, 5}}}},
		"no checkpoint":            {lacking(whole, 1, 0), [2][]Range{{{2, 9}}, {{1, 1}}}},
		"no last batch in epoch 5": {lacking(whole, 5, batchesInEpoch), [2][]Range{{{1, 5}, {6, 9}}}},
	} {
		want := holdingsOf(c.parts)
		if got := shapeOf(want); !reflect.DeepEqual(got, c.shape) {
			t.Errorf("%s: got %v, want %v", name, got, c.shape)
		}
		for seed := range uint64(200) {
			parts := slices.Clone(c.parts)
			rand.New(rand.NewPCG(seed, 0)).Shuffle(len(parts), reflect.Swapper(parts))
			var decoded Holdings
			decoded.Read(codec.NewReader(holdingsOf(parts).Append(nil)))
			if !slices.Equal(decoded.Stretches(), want.Stretches()) {
				t.Fatalf("%s, seed %d: got %v, want %v", name, seed, decoded.Stretches(), want.Stretches())
			}
		}
	}
}

func TestARivalInsideAChainIsNeverCalledWhole(t *testing.T) {
	t.Parallel()
	parts := madeUpChain(9)
	rival := parts[4*(1+batchesInEpoch)+2]
	rival.span.Tip[4] = 1
	parts = append(parts, rival)
	h := holdingsOf(parts)
	for _, s := range h.Stretches() {
		if s.Epochs.Has(5) && (s.Whole || s.Tip != Hash{}) {
			t.Fatalf("an epoch in doubt is in %+v", s)
		}
	}

	if h.Remove(Only(5), outlineOf(lacking(parts, 4, 1), 4), outlineOf(parts, 6)) {
		t.Fatal("a chain now ends in an epoch with a hole")
	}
	h.Remove(Only(5), outlineOf(parts, 4), outlineOf(parts, 6))
	h.Put(outlineOf(parts, 5))
	withHole := holdingsOf(lacking(madeUpChain(9), 5, 2)).Stretches()
	got := h.Stretches()
	if len(got) != 3 || got[0] != withHole[0] || got[2] != withHole[2] {
		t.Fatalf("got %v", got)
	}
	if got[1].Whole || got[1].Tip == (Hash{}) || got[1].Tip == withHole[1].Tip {
		t.Fatalf("the epoch with the rival is %+v", got[1])
	}
}

func TestADigestOfManyStretchesTellsThemApart(t *testing.T) {
	t.Parallel()
	const epochs = 3 * MaxStretches
	isLastBatch := func(p placedSpan) bool { return p.span.Indexes.Has(batchesInEpoch) }
	broken := slices.DeleteFunc(madeUpChain(epochs), isLastBatch)
	one := holdingsOf(broken).Stretches()
	other := holdingsOf(lacking(broken, epochs/2, 1)).Stretches()
	if len(one) != MaxStretches || slices.Equal(one, other) {
		t.Fatalf("%d stretches, or a missing batch does not show in them", len(one))
	}

	h := holdingsOf(broken)
	late := madeUpChain(epochs)[epochs/2*(1+batchesInEpoch)-1]
	h.Add(late.epoch, &late.span)
	if middle := h.Stretches()[MaxStretches/2]; middle.Tip != (Hash{}) || len(h.Undigested()) != 1 {
		t.Fatalf("the digest outlives a change: %+v", middle)
	}
}

// A server's consent to a cut passes over a whole stretch without looking at its numbers (R33).
func TestNumbersNeverGoBackInAWholeStretch(t *testing.T) {
	for firstSeq, stretches := range map[uint64]int{5: 1, 4: 2} {
		var held Holdings
		held.Add(1, &Span{Tip: Hash{1}, FirstSeq: 1, NextSeq: 5})
		held.Add(2, &Span{Prev: Hash{1}, Tip: Hash{2}, FirstSeq: firstSeq, NextSeq: 9})
		held.Add(3, &Span{Prev: Hash{2}, Tip: Hash{3}, FirstSeq: 9, NextSeq: 10})
		if got := held.Stretches(); len(got) != stretches {
			t.Errorf("with epoch 2 from entry %d, the stretches are %+v", firstSeq, got)
		}
	}
}

func TestADividedChainEndsLikeOneThatWasPurged(t *testing.T) {
	t.Parallel()
	const lastKept = 3
	for _, epochs := range []uint32{5, 3 * MaxStretches} {
		isInFlood := func(p placedSpan) bool { return p.epoch > 5 && p.span.Indexes.Has(batchesInEpoch) }
		parts := slices.DeleteFunc(madeUpChain(epochs), isInFlood)
		divided := DivideAfter(holdingsOf(parts).Stretches(), outlineOf(parts, lastKept))
		if purged := holdingsOf(madeUpChain(lastKept)).Stretches(); divided[0] != purged[0] || len(divided) > MaxStretches {
			t.Fatalf("the first of %d stretches is %+v", len(divided), divided[0])
		}
		next := uint32(1)
		for _, s := range divided {
			if s.Epochs.First != next || s.Tip == (Hash{}) {
				t.Fatalf("%+v stands at epoch %d", s, next)
			}
			next = s.Epochs.Last + 1
		}
		if next != epochs+1 {
			t.Errorf("they end before epoch %d", next)
		}
	}
}

func TestACopyOfHoldingsTakesSpansAsACloneDoesAndLeavesTheOriginal(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var room HoldingsCopy
	for range 200 {
		parts := madeUpChain(1 + random.Uint32N(2*roomyEpochs))
		random.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
		original := holdingsOf(parts[:random.IntN(len(parts))])
		before := original.Append(nil)
		copied, clone := room.Of(original), original.Clone()
		for _, p := range parts[random.IntN(len(parts)):] {
			copied.Add(p.epoch, &p.span)
			clone.Add(p.epoch, &p.span)
		}
		if !slices.Equal(copied.Append(nil), clone.Append(nil)) || !slices.Equal(original.Append(nil), before) {
			t.Fatalf("the copy is %+v, the clone %+v, and the original %+v", copied, clone, original)
		}
	}
}

// This is what a server that relays have skipped does for each stream of each list.
func TestACopyOfHoldingsTakesHolesWithoutAllocating(t *testing.T) {
	parts := madeUpChain(4)
	original := holdingsOf(parts[:2])
	room := new(HoldingsCopy)
	allocations := testing.AllocsPerRun(10, func() {
		copied := room.Of(original)
		for i := 3; i < len(parts); i += 2 {
			copied.Add(parts[i].epoch, &parts[i].span)
		}
	})
	if allocations > 0 {
		t.Errorf("it takes %v allocations", allocations)
	}
}
