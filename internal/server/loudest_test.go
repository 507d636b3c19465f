package server_test

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R27. The loud host has taken 6 MiB of each disk, and 8 MiB are left.
func TestARestartDoesNotForgiveAFlood(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		loud, quiet := b.Enroll("loud", 1), b.Enroll("quiet", 1)
		for range 24 {
			b.write(loud, all, loud.Begin(), loud.Batch(chain.Turn, make([]byte, chain.MaxEntry)))
		}
		time.Sleep(30 * time.Second) // all logs are rewritten

		for range 2 {
			free := int64(b.servers[0].Status().DiskFree)
			b.stop(0)
			b.tune = func(_ int, c *server.Config) { c.Store.Reserve = free - 8<<20 }
			b.start(0)
			b.ready(0)
		}
		if refusal := b.dial(loud, 0).offer(loud.Begin()); refusal == nil || refusal.Reason.Code != wire.CodeLater {
			t.Errorf("the loud host gets %+v", refusal)
		}
		b.write(quiet, all, epoch(quiet, 1, chain.Stop)...)
	})
}
