package store

import (
	"reflect"
	"runtime"
	"runtime/debug"
	"testing"
	"unsafe"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// fragments returns epochs in which every other share is missing.
func (h *host) fragments(epochs, shares int) (records []Record) {
	for range epochs {
		records = append(records, h.begin(0))
		for range shares {
			h.share(1)
			records = append(records, h.share(1))
		}
	}
	return records
}

// R26. The spans that are listed have to be allocated, and little else.
func TestListingFragmentsAgainLeavesLittleToTheCollector(t *testing.T) {
	const epochs, shares = 64, 63
	s, thief := open(t, t.TempDir(), Options{manual: true}), newHost(0)
	must(t, s.Append(thief.fragments(epochs, shares)))
	settle(t, s)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))

	least := ^uint64(0) // the first listing allocates what the others use, and other goroutines may add to any
	for range 10 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		must(t, s.Outlines(thief.stream, chain.Everything, func(chain.Outline) error { return nil }))
		runtime.ReadMemStats(&after)
		least = min(least, after.TotalAlloc-before.TotalAlloc)
	}
	if ofSpans := epochs * (shares + 1) * uint64(unsafe.Sizeof(chain.Span{})); least > 2*ofSpans {
		t.Errorf("a listing allocates %d KiB, where its spans take %d", least>>10, ofSpans>>10)
	}
}

// The pieces of a large index outlive the memory that it was parsed in.
func TestALargeIndexSpoilsNoPiecesOfAnEarlierOne(t *testing.T) {
	s, known := open(t, t.TempDir(), Options{manual: true}), model{}
	first, second := newHost(0), newHost(2)
	for _, h := range []*host{first, second} {
		records := h.fragments(32, 63)
		must(t, s.Append(records))
		known.add(records...)
	}
	settle(t, s)

	firstPieces := func() []piece {
		parts, _, err := s.parts(first.stream, chain.Everything, chaptersStep)
		must(t, err)
		if len(parts) != 1 || parts[0].index.Length <= maxParsed {
			t.Fatalf("the stream has %d parts, where one with a large index was meant", len(parts))
		}
		pieces, err := s.untidyPieces(first.stream, parts, chain.Everything)
		must(t, err)
		return pieces
	}
	kept := firstPieces()
	where := kept[0].Extents[0]
	outlines(t, s, second.stream, chain.Everything)
	if kept[0].Extents[0] != where || !reflect.DeepEqual(kept, firstPieces()) {
		t.Error("listing the second stream has changed the pieces of the first")
	}
	known.check(t, s)
}

// R26. The epochs are in a log, in a segment, and in both. Sections lose and repeat nothing.
func TestAChapterOfFragmentsIsReadInSections(t *testing.T) {
	const shares = 63
	s, thief, known := open(t, t.TempDir(), Options{manual: true}), newHost(0), model{}
	for round := range 3 {
		records := thief.fragments(100, shares)
		must(t, s.Append(records))
		known.add(records...)

		most := 0
		must(t, s.walkPieces(thief.stream, chain.Everything, func(pieces []piece, _ *chain.Range) error {
			most = max(most, len(pieces))
			return nil
		}))
		if most == 0 || most > sectionEpochs*(shares+1) {
			t.Errorf("in round %d a read holds %d pieces at once", round, most)
		}
		for _, epochs := range []chain.Range{chain.Everything, {First: 31, Last: 97}, chain.Only(33)} {
			known.checkRange(t, s, thief.stream, epochs)
		}
		settle(t, s)
	}
	known.check(t, s)
}
