package ledger

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// R8, R36. Records come in any order, and the disk falls any number of groups behind.
func TestAWordThatGoesAtOnceListsNothingUnsynced(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const last = 99
	held := []chain.Span{{Indexes: chain.Range{Last: last}}}
	for range 1000 {
		var e EpochState
		var lastDurable uint64
		open := uint64(1)
		groupOf := map[uint32]uint64{}
		mostBehind := 2 + random.Uint64N(3)
		for range 50 {
			open += random.Uint64N(2)
			lastDurable = min(lastDurable+random.Uint64N(2), open-1)
			lastDurable = max(lastDurable+mostBehind, open) - mostBehind
			index := random.Uint32N(last + 1)
			e.unsynced.add(index, open, lastDurable)
			e.lastGroup = open
			groupOf[index] = open

			lowestUnsynced := uint32(math.MaxUint32)
			for index, group := range groupOf {
				if group > lastDurable {
					lowestUnsynced = min(lowestUnsynced, index)
				}
			}
			first := random.Uint32N(last + 1)
			spans, group := e.toListNow(held, chain.NewWordNonce(chain.Range{First: first, Last: last}), lastDurable)
			waits := group > lastDurable
			if waits && group != open || !waits && spans[0].Indexes.Last >= lowestUnsynced {
				t.Fatalf("it lists %v after group %d, and index %d is not durable", spans[0].Indexes, group, lowestUnsynced)
			}
			if mostBehind == 2 && waits && first < lowestUnsynced {
				t.Fatalf("a word about index %d waits, and all below %d is durable", first, lowestUnsynced)
			}
		}
	}
}
