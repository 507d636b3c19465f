package voting_test

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestAnIdleServerShrinksItsFilesOfVotesAndKeepsThoseThatAreOpen(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		const setAside = 2 * 256 << 10
		size := func() (both int64) {
			for _, name := range []string{"/data/votes-a", "/data/votes-b"} {
				found, err := c.nodes[0].disk.Stat(name)
				c.check(err)
				both += found.Size
			}
			return both
		}
		host := c.Enroll("web-1", 1)
		checkpoint := host.Begin()
		all := c.dial(host, 0, 9)
		all.offer(wire.Live, checkpoint)
		for _, batch := range batches(host, 100, 100) {
			time.Sleep(20 * time.Millisecond)
			all.offer(wire.Live, nil, batch)
		}
		all.expect(t, byEchoes, "receipt:101")
		open := batches(host, 1, 100)[0]
		all[:1].offer(wire.Live, nil, open)
		if busy := size(); busy <= setAside {
			t.Fatalf("the files have not grown: they have %d bytes", busy)
		}
		time.Sleep(3 * time.Second)
		if idle := size(); idle > setAside {
			t.Errorf("the files of an idle server have %d bytes", idle)
		}

		c.cutPower(0)
		time.Sleep(2 * time.Second)
		alone := c.dial(host, 0, 0)
		alone.offer(wire.Live, checkpoint, c.rivalOf(checkpoint, open))
		alone.expect(t, byEchoes, "receipt:1 rival:1")
	})
}
