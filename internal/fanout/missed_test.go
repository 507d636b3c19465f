package fanout

import (
	"testing"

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
	if r := savedBySeven(t, 1<<10, away); len(r.d.takeMissed(nil, r.now)) != 0 {
		t.Error("the batch is kept without room")
	}
}
