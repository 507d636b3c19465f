package server_test

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Promise 33. A snapshot is restored after the original has saved only batches without entries.
func TestACheckpointThatLeavesOutAnEmptyBatchGetsNoVote(t *testing.T) {
	for name, history := range map[string]struct {
		before      int
		after       []chain.End
		isRestarted bool
	}{
		"a clean stop":                    {before: 2, after: []chain.End{chain.Stop}},
		"a crash":                         {before: 2, after: []chain.End{chain.More, chain.More}},
		"a crash, and the servers' start": {before: 40, after: []chain.End{chain.More, chain.More}, isRestarted: true},
		"an epoch without entries":        {after: []chain.End{chain.More}},
	} {
		t.Run(name, func(t *testing.T) {
			onSimulatedTime(t, func(t *testing.T, b *bench) {
				b.start(all...)
				h := b.Enroll("web-1", 1)
				items := epoch(h, history.before, chain.More)
				snapshot := clone(h)
				for _, end := range history.after {
					items = append(items, h.Batch(end))
				}
				b.write(h, all, items...)
				if history.isRestarted {
					b.stop(all...)
					b.start(all...)
				}
				ofCopy := snapshot.Begin()
				for _, i := range all {
					b.dial(h, i).refuses(wire.CodeRival, ofCopy)
				}
				b.write(h, all, h.Begin())
			})
		})
	}
}

// The server has missed the empty batch that ends the epoch, which is no sign of a copy.
func TestACheckpointThatFollowsAMissedEmptyBatchGetsAVote(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		h := b.Enroll("web-1", 1)
		b.write(h, all, append(epoch(h, 2, chain.More), h.Batch(chain.More))...)
		h.Batch(chain.Turn)
		b.write(h, all, h.Begin())
	})
}
