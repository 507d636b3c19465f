package outbound

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// R37. Before the switch a server signed for what few others had, and a relay may have kept that receipt ever since.
func TestAnUnmarkedRecordIsSavedOnlyByReceiptsFromAfterTheSwitch(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hostKnowsOfTheSwitch bool
		signedAfterIt        int
		isSaved              bool
	}{
		"no switch":                     {},
		"all are old":                   {hostKnowsOfTheSwitch: true},
		"three liars sign anew":         {hostKnowsOfTheSwitch: true, signedAfterIt: 3},
		"three liars show old ones":     {hostKnowsOfTheSwitch: true, signedAfterIt: 4, isSaved: true},
		"all are from after the switch": {hostKnowsOfTheSwitch: true, signedAfterIt: 7, isSaved: true},
	} {
		t.Run(name, func(t *testing.T) {
			world := fixture.NewWithoutAgreement()
			before := world.Cluster
			if c.hostKnowsOfTheSwitch {
				world.SwitchToAgreement()
			}
			r := newRig(t, 1, 0)
			r.isUnmarked = true
			it := r.checkpoint(0, 1)

			var receipts []quorum.Receipt
			for server := range disperse.Quorum {
				obeyed := before
				if server < c.signedAfterIt {
					obeyed = world.Cluster
				}
				receipts = append(receipts, receiptUnder(t, obeyed, world, server, it.ReceiptHash()))
			}
			if err := r.box.Saved(r.box.main, r.requests(r.box.main)[0].ID, receipts, r.now); err != nil {
				t.Fatal(err)
			}
			r.review()
			if c.isSaved {
				r.expectSaved(it)
				return
			}
			r.expectSaved()
			r.pass(time.Second)
			r.expectOffers(r.requests(r.box.main), it)
		})
	}
}

// receiptUnder returns the checked receipt of a server that obeys the given cluster file.
func receiptUnder(t *testing.T, obeyed *trust.Cluster, world *fixture.World, server int, hash chain.Hash) quorum.Receipt {
	hashes := []chain.Hash{hash}
	commit := chain.Commit{Server: uint8(server), Size: 1, ClusterVersion: obeyed.Version, Keys: obeyed.KeysDigest()}
	commit.Sign(obeyed.ID(), merkle.Build(hashes).Root(), world.Servers[server].Link())
	checked, isGood := quorum.Check(world.Cluster, server, quorum.SignedCommit{Commit: commit}, hashes)
	if !isGood {
		t.Fatalf("the receipt of server %d fails its check", server)
	}
	return checked.Receipt(0)
}
