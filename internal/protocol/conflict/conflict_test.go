package conflict_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/conflict"
)

// A written is one part of a model chain, with all that its writer knows of it.
type written struct {
	conflict.Part
	checkpoint conflict.Part
	header     *chain.SignedHeader // nil for a checkpoint
	numbers    []uint64            // of its entries
	used       []uint64            // by it, and by all before it in its chain
}

func (w *written) String() string {
	return fmt.Sprintf("{epoch %d, index %d, hash %x, entries %v, next %d}", w.Position.Epoch, w.Position.Index, w.Hash[:2], w.numbers, w.NextSeq)
}

// A history is a chain that a host, or a copy of it, could have written.
type history []*written

// everyHistory returns each chain of up to so many parts after its first checkpoint.
// At every step a writer may begin an epoch in two ways, pass over an epoch, or add a
// batch. Any two of them are therefore a host and a copy that was made at some moment.
func everyHistory(steps int) []history {
	var all []history
	var grow func(history)
	grow = func(h history) {
		all = append(all, h)
		if len(h) > steps {
			return
		}
		last := h[len(h)-1]
		epoch := last.Position.Epoch
		next := []*written{begin(last, epoch+1, "a"), begin(last, epoch+1, "b"), begin(last, epoch+2, "a")}
		if last.header == nil || last.header.End == chain.More {
			next = append(next, batch(last, 0, chain.More), batch(last, 1, chain.More), batch(last, 2, chain.More), batch(last, 1, chain.Turn))
		}
		for _, part := range next {
			grow(append(slices.Clip(h), part))
		}
	}
	grow(history{begin(&written{Part: conflict.Part{NextSeq: 1}}, 1, "a")})
	return all
}

func begin(last *written, epoch uint32, variant string) *written {
	hash := sha256.Sum256(fmt.Append(nil, last.Hash, epoch, variant))
	part := conflict.OfCheckpoint(epoch, hash, last.NextSeq)
	return &written{Part: part, checkpoint: part, used: last.used}
}

func batch(last *written, count uint32, end chain.End) *written {
	header := &chain.SignedHeader{Header: chain.Header{
		Checkpoint: last.Checkpoint,
		Index:      last.Position.Index + 1,
		FirstSeq:   last.NextSeq,
		Count:      count,
		End:        end,
		Prev:       last.Hash,
	}}
	header.Fingerprint = header.Sum()
	w := &written{Part: conflict.OfBatch(last.Position.Epoch, header), checkpoint: last.checkpoint, header: header}
	for i := range uint64(count) {
		w.numbers = append(w.numbers, header.FirstSeq+i)
	}
	w.used = slices.Concat(last.used, w.numbers)
	return w
}

func everyPair(histories []history, check func(a, b history)) {
	for _, a := range histories {
		for _, b := range histories {
			check(a, b)
		}
	}
}

// rivalsInWords is R9 as the protocol states it, over sets of numbers.
func rivalsInWords(a, b *written) bool {
	if a.Position.Epoch == b.Position.Epoch {
		twoCheckpoints := a.checkpoint != b.checkpoint
		twoAtOnePosition := a.Position == b.Position && a != b
		return twoCheckpoints || twoAtOnePosition
	}
	if a.Position.Epoch > b.Position.Epoch {
		a, b = b, a
	}
	isFreeForLater := func(number uint64) bool { return !slices.Contains(b.used, number) }
	return slices.ContainsFunc(a.used, isFreeForLater)
}

func TestRivalsAreWhatTheRuleSaysInEitherOrder(t *testing.T) {
	t.Parallel()
	seen := map[conflict.Kind]int{}
	everyPair(everyHistory(3), func(first, second history) {
		a, b := first[len(first)-1], second[len(second)-1]
		kind := conflict.Between(a.Part, b.Part)
		seen[kind]++
		if kind != conflict.Between(b.Part, a.Part) {
			t.Fatalf("the order of %v and %v matters", a, b)
		}
		if conflict.Rivals(a.Part, b.Part) != rivalsInWords(a, b) {
			t.Fatalf("%v and %v: kind %d", a, b, kind)
		}
	})
	if len(seen) != 4 {
		t.Errorf("not every kind came up: %v", seen)
	}
}

func TestNothingInOneChainIsARivalOrACopy(t *testing.T) {
	t.Parallel()
	for _, h := range everyHistory(5) {
		last := h[len(h)-1]
		for _, other := range h {
			if conflict.Rivals(last.Part, other.Part) {
				t.Fatalf("%v and %v are rivals", last, other)
			}
			newest := last.Position.Epoch
			if ownOf(last, newest).CannotHaveWritten(other.Part, other.header) || ownOf(other, newest).CannotHaveWritten(last.Part, last.header) {
				t.Fatalf("a host that wrote %v and %v would stop", last, other)
			}
		}
	}
}

func ownOf(w *written, newest uint32) conflict.Own {
	return conflict.Own{Checkpoint: w.checkpoint, Header: w.header, NewestEpoch: newest}
}

func TestAnEmitterKnowsEveryRivalAndEveryBrokenLink(t *testing.T) {
	t.Parallel()
	everyPair(everyHistory(3), func(mine, theirs history) {
		own, shown := mine[len(mine)-1], theirs[len(theirs)-1]
		isLater := shown.Position.Epoch > own.Position.Epoch
		isNeighbour := shown.Position == chain.Position{Epoch: own.Position.Epoch, Index: own.Position.Index - 1}
		isBrokenLink := isNeighbour && !slices.Contains(mine, shown)
		mustStop := isLater || isBrokenLink || rivalsInWords(own, shown)
		if mustStop && !ownOf(own, own.Position.Epoch).CannotHaveWritten(shown.Part, shown.header) {
			t.Fatalf("the writer of %v takes %v for its own", own, shown)
		}
	})
}

func TestEvidenceCountsOnlyAsFarAsItIsSigned(t *testing.T) {
	t.Parallel()
	world := fixture.New()
	host := world.Enroll("web-1", 1)
	checkpoint := host.Begin()
	header := host.Batch(chain.More, []byte("an entry")).SignedHeader
	badHeader := header
	badHeader.Signature[0] ^= 1
	badCheckpoint := *checkpoint
	badCheckpoint.Signature[0] ^= 1
	ofAnotherHost := world.Enroll("web-2", 1).Begin()

	otherEpochOne := conflict.OfCheckpoint(1, chain.Hash{1}, 1)
	reusesEntryOne := conflict.OfCheckpoint(2, chain.Hash{2}, 1)
	followsEntryOne := conflict.OfCheckpoint(2, chain.Hash{2}, 2)
	for _, c := range []struct {
		name       string
		checkpoint *chain.Checkpoint
		header     *chain.SignedHeader
		against    conflict.Part
		want       bool
	}{
		{"a second checkpoint", checkpoint, nil, otherEpochOne, true},
		{"a second checkpoint, with a bad header beside it", checkpoint, &badHeader, otherEpochOne, true},
		{"a badly signed checkpoint", &badCheckpoint, nil, otherEpochOne, false},
		{"another host's checkpoint", ofAnotherHost, nil, otherEpochOne, false},
		{"a header with the same number", checkpoint, &header, reusesEntryOne, true},
		{"a badly signed header", checkpoint, &badHeader, reusesEntryOne, false},
		{"a header under a badly signed checkpoint", &badCheckpoint, &header, reusesEntryOne, false},
		{"the host's own past", checkpoint, &header, followsEntryOne, false},
	} {
		evidence := conflict.Evidence{Checkpoint: c.checkpoint, Header: c.header}
		own := conflict.Own{Checkpoint: c.against, NewestEpoch: 2}
		if got := evidence.ShowsACopy(world.Cluster, host.Stream(), own); got != c.want {
			t.Errorf("%s: ShowsACopy is %v", c.name, got)
		}
	}
}
