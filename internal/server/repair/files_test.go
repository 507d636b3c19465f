package repair

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/pipes"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/spare"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A slowHolder has a disk that takes seconds to keep a cluster file.
type slowHolder struct {
	losingHolder
	adopted atomic.Int64
}

func (h *slowHolder) StreamCount() int { return 0 }

func (h *slowHolder) Adopt(*trust.Cluster) {
	time.Sleep(2 * pausedAfter)
	h.adopted.Add(1)
}

// A new file reaches all ten at once. If each took its slow disk for a pause, all would be on probation together.
func TestAClusterFileThatIsSlowToKeepIsNotTakenForAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world, holder := fixture.New(), new(slowHolder)
		client := wire.NewClientOn(new(pipes.Network).NewMachine(), world.Cluster, wire.AsServer(world.Servers[0].Link()))
		r := New(Config{Client: client, Link: spare.New(0, nil), Holder: holder, Logger: slog.New(slog.DiscardHandler)})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		running.Go(func() { r.Run(ctx) })

		time.Sleep(time.Second)
		before, _ := r.Token()
		time.Sleep(10 * pausedAfter)
		if after, isKnown := r.Token(); after != before || !isKnown || holder.adopted.Load() == 0 {
			t.Errorf("it has adopted %d files, and has begun another round", holder.adopted.Load())
		}
	})
}
