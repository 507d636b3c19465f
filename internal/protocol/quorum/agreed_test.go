package quorum_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

func checkVouchers(w *fixture.World, names []chain.Hash, vouchers []quorum.Voucher) []quorum.Vouched {
	return quorum.CheckVouchers(names, vouchers, disperse.Needed, func(c *chain.Commit, root chain.Hash) bool { return quorum.CommitCounts(w.Cluster, c, root) })
}

// R47.
func TestFourDifferentSignersShowAgreementAndNoFewer(t *testing.T) {
	w := fixture.New()
	names := []chain.Hash{{1}}
	var all []quorum.Voucher
	for server := range disperse.Servers {
		all = append(all, offers.Voucher(w.Cluster, server, w.Servers[server].Link(), names...))
	}
	passed := map[chain.Commit]bool{}
	counts := func(c *chain.Commit, root chain.Hash) bool {
		passed[*c] = passed[*c] || quorum.CommitCounts(w.Cluster, c, root)
		return passed[*c]
	}
	for signers := range disperse.Everyone + 1 {
		var vouchers []quorum.Voucher
		for server := range signers.All() {
			vouchers = append(vouchers, all[server], all[server])
		}
		for _, needed := range []int{4, 7} {
			if quorum.CheckVouchers(names, vouchers, needed, counts)[0].WasAgreed() != (serversIn(signers) >= needed) {
				t.Fatalf("the signers %010b are misjudged where %d are needed", signers, needed)
			}
		}
	}
}

// R47.
func TestVouchersOutlastTheKeysOfAnyThreeSigners(t *testing.T) {
	w := fixture.New()
	names := []chain.Hash{{1}}
	var receipts []quorum.Receipt
	for server := range disperse.Quorum {
		v := offers.Voucher(w.Cluster, server, w.Servers[server].Link(), names...)
		checked, _ := quorum.Check(w.Cluster, server, quorum.SignedCommit{Commit: v.Commit}, names)
		receipts = append(receipts, checked.Receipt(0))
	}
	vouchers := quorum.Vouch([][]quorum.Receipt{receipts})
	for retired := range disperse.Set(1 << disperse.Quorum) {
		isCurrent := func(c *chain.Commit, _ chain.Hash) bool { return !retired.Has(int(c.Server)) }
		if quorum.CheckVouchers(names, vouchers, disperse.Needed, isCurrent)[0].WasAgreed() != (retired.Len() <= 3) {
			t.Fatalf("the record is misjudged once the keys of %07b are retired", retired)
		}
	}
}

// Servers 0 to 2 sign each record apart, and the others all of them at once, among other relays' records.
func TestOnlyTheCheapestReceiptsAreChecked(t *testing.T) {
	w := fixture.New()
	check := func(server int, hashes ...chain.Hash) *quorum.Checked {
		v := offers.Voucher(w.Cluster, server, w.Servers[server].Link(), hashes...)
		checked, _ := quorum.Check(w.Cluster, server, quorum.SignedCommit{Commit: v.Commit}, hashes)
		return checked
	}
	committed := []chain.Hash{{1}, {2}, {3}, {4}, {5}, {6}, {7}}
	chosen := []int{6, 0, 3}
	names := make([]chain.Hash, len(chosen))
	receipts := make([][]quorum.Receipt, len(chosen))
	for server := range disperse.Quorum {
		together := check(server, committed...)
		for i, leaf := range chosen {
			names[i] = committed[leaf]
			receipt := together.Receipt(leaf)
			if server < disperse.Liars {
				receipt = check(server, names[i]).Receipt(0)
			}
			receipts[i] = append(receipts[i], receipt)
		}
	}

	vouchers := quorum.Vouch(receipts)
	isUnproven := func(v quorum.Vouched) bool { return !v.WasAgreed() }
	signatures := 0
	agreed := quorum.CheckVouchers(names, vouchers, disperse.Needed, func(c *chain.Commit, root chain.Hash) bool {
		signatures++
		return quorum.CommitCounts(w.Cluster, c, root)
	})
	if signatures != 4 || slices.ContainsFunc(agreed, isUnproven) {
		t.Errorf("%d signatures show %v", signatures, agreed)
	}
	names[1][0]++
	if checkVouchers(w, names, vouchers)[1].WasAgreed() {
		t.Error("they show another name")
	}
}

// R47. Servers 0 to 2 would have a dead host seem to have written when the replay came.
func TestLiarsDoNotDateWhatAnHonestRelayReplays(t *testing.T) {
	w := fixture.New()
	names := []chain.Hash{{1}}
	saved := time.Now()
	var receipts []quorum.Receipt
	for server := range disperse.Quorum {
		commit := chain.Commit{Server: uint8(server), Time: saved.UnixMicro(), Size: 1, Keys: w.Cluster.KeysDigest()}
		if server < disperse.Liars {
			commit.Time = saved.Add(time.Minute).UnixMicro()
		}
		commit.Sign(w.Cluster.ID(), names[0], w.Servers[server].Link())
		checked, _ := quorum.Check(w.Cluster, server, quorum.SignedCommit{Commit: commit}, names)
		receipts = append(receipts, checked.Receipt(0))
	}
	counts := func(c *chain.Commit, root chain.Hash) bool { return quorum.CommitCounts(w.Cluster, c, root) }
	for _, needed := range []int{disperse.Needed, disperse.Quorum} {
		shown := quorum.CheckVouchers(names, quorum.Vouch([][]quorum.Receipt{receipts}), needed, counts)[0]
		if !shown.WasAgreed() || shown.Time() != saved.UnixMicro() {
			t.Errorf("the vouchers show %+v", shown)
		}
	}
}
