package commit

import (
	"net"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestEveryWordIsSentOnceWithASignatureThatItShares(t *testing.T) {
	world := fixture.New()
	signer := wordSigner{cluster: func() *trust.Cluster { return world.Cluster }, key: world.Servers[0].Link()}
	ours, theirs := net.Pipe()
	defer ours.Close()
	outbox := &Outbox{conn: wire.NewConn(ours)}
	outbox.conn.NeverWait(maxUnsent)

	// The last three fill no tree, and are left to the timer.
	const count = 2*chain.MaxWordsSigned + 3
	for id := range uint32(count) {
		word := chain.Word{Indexes: []chain.Range{chain.Only(id)}}
		signer.add(outbox, &wire.Held{ID: uint64(id), Word: word})
	}

	carrier := wire.NewConn(theirs)
	answered := map[uint64]bool{}
	signatures := map[trust.Signature]bool{}
	for range count {
		var held wire.Held
		if err := carrier.Expect(&held); err != nil {
			t.Fatal(err)
		}
		if answered[held.ID] || !held.Word.Has(uint32(held.ID)) || !held.Word.Verify(world.Cluster) {
			t.Fatalf("the word for request %d is repeated, misplaced or badly signed", held.ID)
		}
		answered[held.ID] = true
		signatures[held.Word.Signature] = true
	}
	if len(signatures) > count/2 {
		t.Errorf("%d words took %d signatures", count, len(signatures))
	}
}
