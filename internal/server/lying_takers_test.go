package server_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R44. Three liars keep asking each maker for pieces, and hang when it asks them for their shares.
func TestLyingTakersCannotTurnDelegationOff(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		p := &past{b: b}
		epochs := p.miss(all[:taker], 16, 100, 1000)
		story := &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
			if question.Kind() != wire.KindFetch {
				return nil
			}
			select {
			case <-time.After(30 * time.Second):
			case <-t.Context().Done():
			}
			return []wire.Message{}
		}}
		b.stories = map[int]*hostile.Story{0: story, 1: story, 2: story}
		p.start(all[:taker]...)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		for liar := range 3 {
			client := wire.NewClientOn(b.machine, b.Cluster, wire.AsServer(b.Servers[liar].Link()))
			defer client.Close()
			for _, maker := range slices.Repeat(all[3:taker], 4) {
				go func() {
					for ctx.Err() == nil {
						q := &wire.Fetch{Stream: chain.Stream{Host: "web-1", Life: 1}, Epochs: chain.Only(1), Indexes: chain.Range{First: 1, Last: 10}, Want: wire.Made}
						_ = client.Ask(ctx, maker, q, func(wire.Frame) error { return nil })
						time.Sleep(100 * time.Millisecond)
					}
				}()
			}
		}
		time.Sleep(time.Second)
		began := time.Now()
		if received := b.takeBack(epochs); received > 1.3 || time.Since(began) > 20*time.Second {
			t.Errorf("it has received %.2f bytes for each, in %v", received, time.Since(began))
		}
	})
}
