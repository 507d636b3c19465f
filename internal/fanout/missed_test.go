package fanout

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// savedBySeven returns a relay whose one batch the servers 0 to 6 have saved.
func savedBySeven(t *testing.T, room int64, last func(r *rig)) *rig {
	r := newRig(t)
	r.d.packs = true
	r.d.lateSaves.room = room
	h := r.newHost("a")
	h.offerCheckpoint()
	h.offerBatch(100)
	last(r)
	for server := range disperse.Quorum {
		r.acknowledge(server, r.write(server)...)
	}
	return r
}

// R47.
func TestABatchIsMissedByThoseThatHaveNotSignedASecondAfterItsSave(t *testing.T) {
	var sent [disperse.Servers][]written
	r := savedBySeven(t, 1<<20, func(r *rig) { sent[7], sent[8] = r.write(7), r.write(8) })
	r.acknowledge(7, sent[7]...)
	r.acknowledge(8, sent[8][0])
	r.refuse(8, wire.CodeLater, sent[8][1])
	if missed := r.d.takeMissed(nil, r.now); len(missed) > 0 {
		t.Fatal("the last three have had no time")
	}
	r.pass(signsWithin)
	missed := r.d.takeMissed(nil, r.now)
	if len(missed) != 1 || missed[0].By != only(8)|only(9) || len(missed[0].Receipts) != disperse.Quorum {
		t.Fatalf("it has found %+v", missed)
	}
	if r.d.lateSaves.room != 1<<20 || len(r.d.takeMissed(nil, r.now)) > 0 {
		t.Error("it is still kept")
	}
}

func TestServersThatAreAwayAreNotWaitedFor(t *testing.T) {
	away := func(r *rig) {
		for server := disperse.Quorum; server < disperse.Servers; server++ {
			r.d.disconnected(server)
		}
	}
	if r := savedBySeven(t, 1<<20, away); len(r.d.takeMissed(nil, r.now)) != 1 {
		t.Error("the batch is not missed at once")
	}
	if r := savedBySeven(t, 1<<10, away); len(r.d.takeMissed(nil, r.now)) != 0 || r.d.stats.Unkept != 3 {
		t.Error("the batch is kept without room, or its loss is not counted")
	}
}

// R47. The last three are connected and silent, and a second's saves do not fit into the memory.
func TestWaitingForLateReceiptsCostsNoMissedShare(t *testing.T) {
	r := newRig(t)
	r.d.packs = true
	r.d.lateSaves.room = 16 << 10
	h := r.newHost("a")
	h.offerCheckpoint()
	const batches = 20
	missed := 0
	for range batches {
		h.offerBatch(100)
		for server := range disperse.Quorum {
			r.acknowledge(server, r.write(server)...)
		}
		missed += len(r.d.takeMissed(nil, r.now))
	}
	r.pass(signsWithin)
	if missed += len(r.d.takeMissed(nil, r.now)); missed != batches {
		t.Errorf("%d of %d batches are kept", missed, batches)
	}
}

type testLoan struct{}

func (testLoan) Return() {}

func TestABatchsMemoryIsGivenUpOnceAndOnlyWhenNobodyMayReadIt(t *testing.T) {
	// Each way to end has the number of calls of takeMissed that the memory has to outlast.
	for name, c := range map[string]struct {
		room     int64
		end      func(r *rig, h *rigHost)
		outlasts int
	}{
		"its stream closes": {1 << 20, func(r *rig, h *rigHost) { r.d.close(h.stream) }, -1},
		"there is no room":  {0, func(r *rig, _ *rigHost) { r.serve(disperse.Quorum) }, -1},
		"three miss it":     {1 << 20, func(r *rig, _ *rigHost) { r.serve(disperse.Quorum) }, 1},
		"all sign": {1 << 20, func(r *rig, _ *rigHost) {
			var sent [disperse.Servers][]written
			for server := range sent {
				sent[server] = r.write(server)
			}
			for server := range sent {
				r.acknowledge(server, sent[server]...)
			}
		}, 0},
	} {
		r := newRig(t)
		r.d.lateSaves.room = c.room
		h := r.newHost("a")
		r.d.offer(h.stream, 1, Offer{Checkpoint: h.checkpoint, Batch: h.host.Batch(chain.More, nil), Loan: testLoan{}}, r.now)
		if len(r.d.loans) > 0 {
			t.Fatal("it is given up while the offer is open")
		}
		c.end(r, h)
		r.pass(signsWithin)
		for calls := range 4 {
			want := 0
			if calls == c.outlasts+1 {
				want = 1
			}
			if got := len(r.d.takeLoans(nil)); got != want {
				t.Errorf("if %s, it is given up %d times after %d calls", name, got, calls)
			}
			r.d.takeMissed(nil, r.now)
		}
	}
}
