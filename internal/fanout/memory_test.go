package fanout

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func TestOnlySavedBatchesUnderASavedCheckpointAreRemembered(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.d.disconnected(9)
	h := r.newHost("web-1")
	expectMisses := func(when string, due int) {
		t.Helper()
		misses := r.d.takeEffects().misses
		if len(misses) != due {
			t.Fatalf("%s, %d batches are remembered", when, len(misses))
		}
		for _, m := range misses {
			if !m.servers.Has(9) || m.servers.Has(0) {
				t.Fatalf("%s, a batch is remembered for the servers %010b", when, m.servers)
			}
		}
	}

	h.offerBatch(100)
	r.serve(9)
	expectMisses("before the checkpoint is saved", 0)
	h.offerCheckpoint()
	r.serve(9)
	h.offerBatch(100)
	r.serve(6)
	expectMisses("with six receipts", 0)
	r.serve(9)
	expectMisses("with seven", 1)
}

func TestAServerThatIsGoneLeavesRoomForOneThatRestarts(t *testing.T) {
	t.Parallel()
	const gone, restarting = 3, 4
	h := newRig(t).newHost("web-1")
	m := &memory{limit: 100 << 10}
	for i := range 200 {
		h.begin()
		missed := miss{checkpoint: h.checkpoint, batch: h.host.Batch(chain.More, make([]byte, 4000)), servers: only(gone)}
		if i == 0 {
			missed.servers = only(restarting)
		}
		m.keep(missed)
		if m.used() > m.limit {
			t.Fatalf("%d bytes are kept", m.used())
		}
	}
	if m.take(restarting) == nil {
		t.Error("the small backlog was dropped")
	}
	for m.take(gone) != nil {
	}
	if m.used() != 0 {
		t.Errorf("an empty memory counts %d bytes", m.used())
	}
}
