package quorum_test

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

func TestThreeClaimsAreNotBelieved(t *testing.T) {
	t.Parallel()
	now := time.Unix(1e9, 0)
	for claimants := range disperse.Everyone + 1 {
		var claims [disperse.Servers]time.Time
		for server := range claimants.All() {
			claims[server] = now.Add(time.Duration(server+1) * time.Second)
		}
		want := serversIn(claimants) >= 4
		if quorum.Believed(claimants) != want {
			t.Fatalf("the claim of %010b: want believed %v", claimants, want)
		}
		until := quorum.BelievedUntil(claims)
		if until.After(now) != want {
			t.Fatalf("the lapsing claims of %010b are believed until %v", claimants, until)
		}
		standing := 0
		for _, claim := range claims {
			if !claim.Before(until) {
				standing++
			}
		}
		if want && standing != 4 {
			t.Fatalf("the claims of %010b are believed until %d are left", claimants, standing)
		}
	}
}

func TestOnlyFourServersMakeAHostWaitLonger(t *testing.T) {
	t.Parallel()
	const idle, busy = 10, 255
	w := fixture.New()
	receiptWith := func(server int, load uint8) quorum.Receipt {
		commit := chain.Commit{Server: uint8(server), Size: 1, Load: load, Keys: w.Cluster.KeysDigest()}
		commit.Sign(w.Cluster.ID(), merkle.Build([]chain.Hash{ourBatch}).Root(), w.Servers[server].Link())
		checked, _ := quorum.Check(w.Cluster, server, quorum.SignedCommit{Commit: commit}, []chain.Hash{ourBatch})
		return checked.Receipt(0)
	}
	var ofIdle, ofBusy [disperse.Quorum]quorum.Receipt
	for server := range disperse.Quorum {
		ofIdle[server] = receiptWith(server, idle)
		ofBusy[server] = receiptWith(server, busy)
	}
	for claimants := range disperse.Set(1 << disperse.Quorum) {
		receipts := ofIdle
		for server := range claimants.All() {
			receipts[server] = ofBusy[server]
		}
		want := uint8(idle)
		if serversIn(claimants) >= 4 {
			want = busy
		}
		if got := quorum.BelievedLoad(receipts[:]); got != want {
			t.Fatalf("with %07b busy the load is %d, want %d", claimants, got, want)
		}
	}
}
