package voting_test

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Six servers' echoes of a checkpoint are too old when the seventh is offered it. No vote is late before 250 ms.
func TestAMissedCheckpointIsAskedAboutOnceABatchOfItIsAgreed(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		host := c.Enroll("web-1", 1)
		checkpoint := host.Begin()
		made := batches(host, 3, 100)
		seven := c.dial(host, 0, 6)
		seven[:6].offer(wire.Live, checkpoint)
		time.Sleep(6 * time.Second)

		seven[6:].offer(wire.Live, checkpoint, made...)
		seven[:6].offer(wire.Live, nil, made...)
		time.Sleep(150 * time.Millisecond)
		if standing := c.standing(6, agree.ForBatch(host.Stream(), 1, &made[2].SignedHeader)); standing != agree.Stored {
			t.Fatalf("the standing of the last batch is %d", standing)
		}
		seven.expect(t, time.Second, "receipt:4")
	})
}
