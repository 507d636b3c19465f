package server_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R24. All nine peers list an epoch with a hole, of which the server has the first three batches.
func TestPeersWithHolesAreAskedAboutAMarkedEpochOnlyIfTheyHaveGotFurther(t *testing.T) {
	for name, c := range map[string]struct {
		isOld, isRestarted bool
		peersBatch         int
		isAsked            bool
	}{
		"marked":           {peersBatch: 3},
		"after a restart":  {peersBatch: 3, isRestarted: true},
		"further":          {peersBatch: 4, isAsked: true},
		"from an old host": {peersBatch: 3, isOld: true, isAsked: true},
	} {
		t.Run(name, func(t *testing.T) {
			onSimulatedTime(t, func(t *testing.T, b *bench) {
				if c.isOld {
					b.withOldHosts()
				}
				h := b.Enroll("web-1", 1)
				items := epoch(h, 4, chain.More)
				checkpoint := items[0].(*chain.Checkpoint)
				var withHole chain.Holdings
				withHole.Add(checkpoint.Epoch, new(checkpoint.LinkedSpan()))
				withHole.Add(checkpoint.Epoch, new(items[c.peersBatch].(*chain.Batch).Span()))
				list := &wire.Stretches{Streams: []wire.StreamStretches{{Stream: h.Stream(), Stretches: withHole.Stretches()}}}

				var isListed, wasAsked atomic.Bool
				b.playPeers(func(question wire.Kind) []wire.Message {
					if question == wire.KindAskOutlines {
						wasAsked.Store(true)
					}
					if question == wire.KindAskStretches && isListed.Load() {
						return []wire.Message{list}
					}
					return nil
				})
				b.start(0)
				b.write(h, []int{0}, items[:4]...)
				if c.isRestarted {
					b.stop(0)
					b.start(0)
					b.write(h, []int{0}, checkpoint)
				}
				isListed.Store(true)
				time.Sleep(10 * time.Second)
				if wasAsked.Load() != c.isAsked {
					t.Errorf("it has asked for outlines: %v", wasAsked.Load())
				}
			})
		})
	}
}
