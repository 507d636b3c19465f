package catalogue

import (
	"math"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
)

// Repair can add a row to a chapter whose other rows release e74b3cf8 has listed.
func TestAKeyWithoutNumbersAdmitsAllWhateverIsAddedToIt(t *testing.T) {
	times := expiry.Times{FirstReceived: 1, LastReceived: 2, FirstSealed: 3, LastSealed: 4}
	added := Bounds{Times: times, FirstSeq: 50, NextSeq: 60}.encode()
	old := added[:32]
	for _, values := range [][2][]byte{{old, added}, {added, old}} {
		merger, err := boundsMerger.Merge(nil, values[0])
		if err != nil {
			t.Fatal(err)
		}
		if err := merger.MergeNewer(values[1]); err != nil {
			t.Fatal(err)
		}
		joined, _, _ := merger.Finish(true)
		if got := readBounds(codec.NewReader(joined)); got != (Bounds{Times: times, NextSeq: math.MaxUint64}) {
			t.Errorf("the bounds are %+v", got)
		}
	}
}
