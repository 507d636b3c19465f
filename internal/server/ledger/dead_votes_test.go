package ledger

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// Promise 70. The votes of hosts that died in outages never end. Here they are only counted.
func TestDeadHostsVotesLeaveALivingHostSeveralBatchesAtATime(t *testing.T) {
	b := newBench(t)
	host := b.world.Enroll("web-1", 1)
	e := b.mustEnter(host.Stream(), checkpointOffer(host.Begin()))
	b.totals.openBallots.Add(b.waitingRoom / ballotMemory)

	knownbug.Expect(t, "all lives' votes share one room", func(t testing.TB) {
		for n := range 10 {
			offer := shareOffer(e, host.Batch(chain.More, []byte("an entry")))
			if _, err := b.propose(host.Stream(), offer, b.newBurst()); err != nil {
				t.Fatalf("with %d batches on their way, the next gets no vote: %v", n, err)
			}
		}
	})
}
