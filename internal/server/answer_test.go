package server_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A peer that opens many fetches gets few at once, and holds up nobody else (R17).
func TestAPeerGetsFewFetchesAtOnce(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all[:7]...)
		b.ready(all[:7]...)
		h := b.Enroll("web-1", 1)
		var items []any
		for range 4 { // more than a connection buffers, so an answer that is not read stays under way
			items = append(items, h.Begin())
			for range 14 {
				items = append(items, h.Batch(chain.More, make([]byte, chain.MaxEntry)))
			}
		}
		b.write(h, []int{0}, items...)

		question := &wire.Fetch{Stream: h.Stream(), Epochs: chain.Everything, Indexes: chain.Everything, Want: wire.Headers | wire.Data}
		liar := wire.NewClientOn(b.machine, b.Cluster, wire.AsServer(b.Servers[9].Link()))
		defer liar.Close()
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		var begun atomic.Int32
		for range 12 {
			go liar.Ask(ctx, 0, question, func(wire.Frame) error {
				begun.Add(1)
				<-ctx.Done()
				return ctx.Err()
			})
			// A host's first read may take one of the kept places, and would if four others overtook it.
			b.eventually("the first answer has begun", func() bool { return begun.Load() > 0 })
		}
		b.eventually("four answers have begun", func() bool { return begun.Load() >= 4 })
		other := wire.NewClientOn(b.machine, b.Cluster, wire.AsServer(b.Servers[8].Link()))
		defer other.Close()
		if err := other.Ask(t.Context(), 0, question, func(wire.Frame) error { return nil }); err != nil {
			t.Errorf("another peer: %v", err)
		}
		if time.Sleep(200 * time.Millisecond); begun.Load() != 4 {
			t.Errorf("%d answers are under way for one peer, want 4", begun.Load())
		}
		hangUp()
		if err := liar.Ask(t.Context(), 0, question, func(wire.Frame) error { return nil }); err != nil {
			t.Errorf("after hanging up: %v", err)
		}
	})
}
