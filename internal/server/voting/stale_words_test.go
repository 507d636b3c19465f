package voting_test

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R41. Six peers have said that they store a batch, but one is long gone when server 0 has synced its own.
func TestAWordThatARecordIsStoredDoesNotWaitForASlowDisk(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		for i := 7; i <= 9; i++ {
			c.check(c.nodes[i].halt())
		}
		host := c.Enroll("web-1", 1)
		seven := c.dial(host, 0, 6)
		seven.offer(wire.Live, host.Begin())
		seven.expect(t, byEchoes, "receipt:1")

		release := c.holdCommits(0)
		seven.offer(wire.Live, nil, batches(host, 1, 100)...)
		time.Sleep(byQuestions)
		c.check(c.nodes[6].halt())
		time.Sleep(quorum.PeerFreshFor)
		release()
		seven[:6].expect(t, pastExpiry, "later:1")
	})
}
