package ledger

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R26. Each unmarked batch costs a signature, which is refunded only if its life covers it.
func TestALifeCoversOnlySoManyUnmarkedBatches(t *testing.T) {
	const flood = 5000
	b := newBench(t)
	for i, priority := range []wire.Priority{wire.Urgent, wire.Backfill} {
		stream := b.Stream(chain.Stream{Host: "web-1", Life: uint32(i + 1)})
		covered := 0
		for range flood {
			var offer Offer
			offer.Answer.Priority = priority
			stream.noteFirstCopy(&offer, &Burst{Carrier: b.carrier, Uptime: time.Minute})
			if offer.IsCovered {
				covered++
			}
		}
		if covered < 100 || covered > flood/5 {
			t.Errorf("with the priority %v, the life covers %d of %d batches at once", priority, covered, flood)
		}
	}
}
