package ledger

import (
	"math"
	"math/rand/v2"
	"testing"
)

// R41. Records come in any order, and the disk falls any number of groups behind.
func TestNothingUnsyncedIsCalledDurable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const last = 99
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
			durableBelow := e.unsynced.durableBelow(lastDurable)
			isExact := mostBehind == 2
			if durableBelow > lowestUnsynced || isExact && durableBelow < lowestUnsynced {
				t.Fatalf("it calls all below %d durable, and the lowest that is not is %d", durableBelow, lowestUnsynced)
			}
		}
	}
}
