package server_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R24. The peers' lists are as long as those of 16,000 hosts, from which on they are furthest apart.
func TestALargeFleetsComparisonIsNeverOlderThanHalfAMinute(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		p, h := &past{b: b}, b.Enroll("web-1", 1)
		checkpoint := h.Begin()
		p.add(h, all[:7], checkpoint)
		var held chain.Holdings
		held.Add(checkpoint.Epoch, new(checkpoint.LinkedSpan()))
		listed := []wire.StreamStretches{{Stream: h.Stream(), Stretches: held.Stretches()}}
		part := &wire.Stretches{Streams: slices.Repeat(listed, wire.MaxStreamsListed)}
		b.stories = map[int]*hostile.Story{}
		for _, peer := range all[:7] {
			b.stories[peer] = &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
				if question.Kind() != wire.KindAskStretches {
					return nil
				}
				return slices.Repeat([]wire.Message{part}, 64)
			}}
		}
		p.start(all[:7]...)

		var oldest time.Duration
		for range 700 {
			time.Sleep(100 * time.Millisecond)
			oldest = max(oldest, b.servers[0].Status().ComparedAgo)
		}
		if oldest < 25*time.Second || oldest > 31*time.Second {
			t.Errorf("its comparison has been up to %v old", oldest)
		}
	})
}
