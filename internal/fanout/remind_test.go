package fanout

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// Server 0 signs and may then lose its disk. Server 1 cannot sign without its vote.
func TestAnOverdueOfferIsMadeAgainToThoseThatHaveSigned(t *testing.T) {
	r := newRig(t)
	h := r.newHost("a")
	h.offerCheckpoint()
	h.offerBatch(100)
	r.serve(1)
	saysLater := func() {
		t.Helper()
		r.pass(longestRest)
		sent := r.write(1)
		if len(sent) == 0 {
			t.Fatal("the server that refuses is offered nothing")
		}
		r.refuse(1, wire.CodeLater, sent...)
	}

	saysLater()
	r.expectParts(r.write(0)) // its receipts are fresh
	r.pass(time.Minute)
	r.d.tick(r.now)
	r.expectParts(r.write(0)) // the link may only be slow

	saysLater()
	again := r.write(0)
	r.expectParts(again, ownCheckpoint, share)
	r.pass(quorum.FreshFor)
	saysLater()
	r.expectParts(r.write(0)) // it has not answered yet

	r.acknowledge(0, again...)
	saysLater()
	r.expectParts(r.write(0)) // once in ten seconds at most

	r.d.disconnected(0)
	r.pass(quorum.FreshFor)
	saysLater()
	r.d.connected(0)
	r.pass(longestRest)
	r.serve(6)
	if len(r.endings()) != 0 {
		t.Fatal("a server has counted twice")
	}
	if r.d.links[0].connection.open.next != 2 {
		t.Fatal("a server that was away is not offered them again")
	}
	r.serve(7)
	if ended := r.endings(); len(ended) != 2 || len(ended[1].receipts) != 7 {
		t.Fatalf("%d offers have ended", len(ended))
	}
}

// R41. Server 0 signs, and is then found to be in other hands.
func TestAReceiptStopsCountingOnceItsKeyIsRetired(t *testing.T) {
	r := newRig(t)
	r.newHost("a").offerCheckpoint()
	r.serve(1)

	other := fixture.New()
	newKeys := other.Cluster.Servers[0].Current()
	next := r.world.Cluster.Successor()
	newKeys.Since = next.Version
	next.Servers[0].Keys = append(next.Servers[0].Keys, newKeys)
	if err := next.Sign(r.world.Authority); err != nil {
		t.Fatal(err)
	}
	r.world.Cluster = next
	r.world.Servers[0] = other.Servers[0]

	r.serve(7)
	if len(r.endings()) != 0 {
		t.Fatal("a receipt under a retired key has counted")
	}
	r.serve(1)
	if ended := r.endings(); len(ended) != 1 || len(ended[0].receipts) != 7 {
		t.Fatal("the server is not offered the item again under its new key")
	}
}
