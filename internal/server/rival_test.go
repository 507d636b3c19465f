package server_test

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A batch and the next checkpoint claim the same sequence number. Four servers take
// each, and repair then gives both to all. If holding one were enough for a receipt,
// both could be saved, and the lower epoch would displace the other's saved entries.
func TestRepairDoesNotEarnAReceiptForNumbersThatAreTaken(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	h := b.Enroll("web-1", 1)
	common := epoch(h, 1, chain.More)
	b.write(h, all, common...)
	copied := clone(h)
	batch, checkpoint := h.Batch(chain.More, []byte("the host goes on")), copied.Begin()
	b.write(h, all[:4], common[0], batch)
	b.write(h, all[4:8], checkpoint)
	b.eventually("repair", func() bool {
		return b.missing(0, h.Stream(), []any{checkpoint})+b.missing(4, h.Stream(), []any{batch}) == 0
	})

	b.dial(h, 0).refuses(wire.CodeRival, checkpoint)
	l := b.dial(h, 4)
	l.takes(common...)
	l.refuses(wire.CodeRival, batch)
}

func TestACheckpointCannotStartBeyondALaterOne(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	thief := clone(h)
	thief.Tip.NextSeq = 100
	h.Begin()
	b.write(h, []int{0}, h.Begin())
	b.dial(h, 0).refuses(wire.CodeRival, thief.Begin())
}
