package fanout

import (
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// newRigWithRoll tells server 0 the roll, and returns two hosts whose checkpoints that server has.
func newRigWithRoll(t *testing.T) (r *rig, one, other *rigHost) {
	r = newRig(t)
	r.d.roll = newRoll()
	r.d.links[0].connection.roll = r.d.roll
	one, other = r.newHost("web-1"), r.newHost("web-2")
	for _, h := range []*rigHost{one, other} {
		h.checkpoint.Marked = true
		h.offerCheckpoint()
	}
	r.serve(7)
	return r, one, other
}

// expectRoll checks that some messages give consecutive places to the names of the batches, and give no place two names.
func (r *rig) expectRoll(messages []written, batches ...*chain.Batch) {
	r.t.Helper()
	told := map[uint64]chain.Hash{}
	for _, m := range messages {
		names := m.names
		if m.part == share && m.serial != 0 {
			names = []chain.Hash{m.batch.Name()}
		}
		for i, name := range names {
			if before, wasTold := told[m.serial+uint64(i)]; wasTold && before != name {
				r.t.Fatal("a place has two names")
			}
			told[m.serial+uint64(i)] = name
		}
	}
	for i, batch := range batches {
		if told[r.d.roll.first+uint64(i)] != batch.Name() {
			r.t.Fatalf("the server has not been told the name of batch %d", i)
		}
	}
}

func TestAServerIsToldTheNamesOfSharesThatHaveToWait(t *testing.T) {
	t.Parallel()
	r, refused, honest := newRigWithRoll(t)
	batches := []*chain.Batch{refused.offerBatch(100), honest.offerBatch(100)}
	sent := r.write(0)
	r.expectParts(sent, share, share)
	r.refuse(0, wire.CodeLater, sent[0])

	batches = append(batches, refused.offerBatch(100), honest.offerBatch(100), refused.offerBatch(100))
	meanwhile := r.write(0)
	r.expectParts(meanwhile, bareNames, share, bareNames)
	r.expectRoll(slices.Concat(sent, meanwhile), batches...)

	r.pass(longestRest)
	again := r.write(0)
	r.expectParts(again, share)
	r.expectRoll(again, batches[0])
}

func TestALoudShareThatPassesOthersOnAFullLinkCostsThemNoNames(t *testing.T) {
	t.Parallel()
	r, loudHost, quietHost := newRigWithRoll(t)
	batches := []*chain.Batch{loudHost.offerBatch(8 * loudAfter)}
	sent := r.write(0)

	c := r.d.links[0].connection
	c.unanswered[quiet] += windows[quiet]
	batches = append(batches, quietHost.offerBatch(100), loudHost.offerBatch(100))
	ahead := r.write(0)
	r.expectParts(ahead, share)

	c.unanswered[quiet] -= windows[quiet]
	rest := r.write(0)
	r.expectParts(rest, share, bareNames)
	r.expectRoll(slices.Concat(sent, ahead, rest), batches...)
}
