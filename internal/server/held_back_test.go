package server_test

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R27. A host is held back long before the disk counts as full, so status has to be told apart from that.
func TestAServerCountsTheHostsThatItTurnsAwayUntilItTakesThemAgain(t *testing.T) {
	b := newBench(t)
	disk := faultfs.New()
	disk.SetCapacity(24 << 20)
	b.watch(func(c *server.Config) { c.Store.FS, c.Store.LogSize = disk, 1<<20 })
	b.start(all[:7]...)
	loud, quiet := b.Enroll("loud", 1), b.Enroll("quiet", 1)
	l := b.dial(loud, 0)
	var refusal *wire.Refusal
	var last any
	for refusal == nil {
		if loud.Epoch == nil || loud.Epoch.Sealer.LastBatch() {
			last = loud.Begin()
		} else {
			last = loud.Batch(chain.More, make([]byte, chain.MaxEntry))
		}
		refusal = l.offer(last)
	}
	b.write(quiet, []int{0}, epoch(quiet, 1, chain.Stop)...)
	counts := func(heldBack uint64) func() bool {
		return func() bool {
			v := b.servers[0].Voting()
			return v.LivesOffering == 2 && v.LivesHeldBack == heldBack
		}
	}
	b.eventually("it counts one of two as held back", counts(1))
	if b.servers[0].Status().DiskFull {
		t.Error("the disk counts as full, so the test shows nothing")
	}

	disk.SetCapacity(1 << 30)
	b.eventually("it takes the host again", func() bool { return l.offer(last) == nil })
	b.eventually("it counts none as held back", counts(0))
	if b.servers[0].Status().HostsHeldBack != 1 {
		t.Error("that took until the refusal was forgotten")
	}
}
