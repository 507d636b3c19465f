package quorum_test

import (
	"crypto/ed25519"
	"math/bits"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// The hashes that every server is offered. The tally is always that of the second.
var (
	otherBatch = chain.Hash{1}
	ourBatch   = chain.Hash{2}
	offered    = []chain.Hash{otherBatch, ourBatch}
)

func serversIn(set disperse.Set) int { return bits.OnesCount16(uint16(set)) }

// signCommit signs a tree that has another host's hash before the offered ones.
func signCommit(cluster *trust.Cluster, named int, key ed25519.PrivateKey) quorum.SignedCommit {
	tree := merkle.Build([]chain.Hash{{9}, otherBatch, ourBatch})
	commit := chain.Commit{Server: uint8(named), Size: 3, Keys: cluster.KeysDigest()}
	commit.Sign(cluster.ID(), tree.Root(), key)
	return quorum.SignedCommit{Commit: commit, First: 1, Proof: tree.AppendProof(nil, 1, 3)}
}

func checkedByAll(t *testing.T, w *fixture.World) (all [disperse.Servers]*quorum.Checked) {
	for server := range all {
		signed := signCommit(w.Cluster, server, w.Servers[server].Link())
		checked, ok := quorum.Check(w.Cluster, server, signed, offered)
		if !ok {
			t.Fatalf("the honest commit of server %d does not pass", server)
		}
		all[server] = checked
	}
	return all
}

// Every set of servers gives its receipt twice, every server gives one for another
// batch, and every set calls the epoch expired.
func TestSevenReceiptsSaveAndNothingElseDoes(t *testing.T) {
	t.Parallel()
	checked := checkedByAll(t, fixture.New())
	for receipts := range disperse.Everyone + 1 {
		var counted quorum.Tally
		for server := range disperse.Servers {
			if counted.Count(ourBatch, checked[server].Receipt(0)) {
				t.Fatal("a receipt for another batch was counted")
			}
		}
		for server := range receipts.All() {
			first := counted.Count(ourBatch, checked[server].Receipt(1))
			again := counted.Count(ourBatch, checked[server].Receipt(1))
			if !first || again {
				t.Fatalf("the receipt of server %d counts: %v, and again: %v", server, first, again)
			}
		}
		if counted.Saved() != (serversIn(receipts) >= 7) {
			t.Fatalf("receipts %010b: saved %v", receipts, counted.Saved())
		}
	}
}

// The argument of Saved, for every set of receipts and every three liars.
func TestWhatIsSavedOutlivesAnyThreeLiars(t *testing.T) {
	t.Parallel()
	checked := checkedByAll(t, fixture.New())
	for receipts := range disperse.Everyone + 1 {
		var tally quorum.Tally
		for server := range receipts.All() {
			tally.Count(ourBatch, checked[server].Receipt(1))
		}
		for liars := range disperse.Everyone + 1 {
			if serversIn(liars) > 3 {
				continue
			}
			if tally.Saved() && serversIn(receipts&^liars) < disperse.Needed {
				t.Fatalf("saved by %010b, and lost if %010b lie", receipts, liars)
			}
			if receipts == disperse.Everyone&^liars && !tally.Saved() {
				t.Fatalf("%010b can stop a save by saying nothing", liars)
			}
		}
	}
}

func TestACommitPassesOnlyInItsSignersOwnName(t *testing.T) {
	t.Parallel()
	w := fixture.New()
	for named := range disperse.Servers {
		for signer := range disperse.Servers {
			signed := signCommit(w.Cluster, named, w.Servers[signer].Link())
			for sender := range disperse.Servers {
				_, ok := quorum.Check(w.Cluster, sender, signed, offered)
				if ok != (named == sender && signer == sender) {
					t.Fatalf("sent by %d, in the name of %d, signed by %d: passes is %v", sender, named, signer, ok)
				}
			}
		}
	}
}

func TestACommitPassesOnlyForItsHashesItsClusterAndACurrentKey(t *testing.T) {
	t.Parallel()
	w := fixture.New()
	key := w.Servers[0].Link()
	honest := signCommit(w.Cluster, 0, key)
	for name, hashes := range map[string][]chain.Hash{
		"another hash":  {otherBatch, {3}},
		"another order": {ourBatch, otherBatch},
		"one more":      {otherBatch, ourBatch, ourBatch},
		"none":          nil,
	} {
		if _, ok := quorum.Check(w.Cluster, 0, honest, hashes); ok {
			t.Errorf("it passes for %s", name)
		}
	}
	root := merkle.Build([]chain.Hash{{9}, otherBatch, ourBatch}).Root()
	foreign := honest
	foreign.Commit.Sign(trust.ClusterID{1}, root, key)
	if _, ok := quorum.Check(w.Cluster, 0, foreign, offered); ok {
		t.Error("it passes for another cluster")
	}
	rekeyed := honest
	rekeyed.Commit.Keys = trust.Digest{1}
	rekeyed.Commit.Sign(w.Cluster.ID(), root, key)
	if _, ok := quorum.Check(w.Cluster, 0, rekeyed, offered); ok {
		t.Error("it passes although its server knows of a re-keying that the host does not (R30)")
	}
	w.Cluster.Version = 2
	w.Cluster.Servers[0].Keys = append(w.Cluster.Servers[0].Keys, trust.Generation{Since: 2})
	if _, ok := quorum.Check(w.Cluster, 0, honest, offered); ok {
		t.Error("it passes under a key that was retired")
	}
}

func TestReceiptsWithPathsConvinceAnyone(t *testing.T) {
	t.Parallel()
	w := fixture.New()
	var receipts []quorum.Receipt
	for _, checked := range checkedByAll(t, w) {
		receipts = append(receipts, checked.Receipt(1))
	}
	if _, saved := chain.Saved(w.Cluster, 1, ourBatch, quorum.WithPaths(receipts[:7])); !saved {
		t.Error("seven receipts do not verify")
	}
}

func TestARelaysReceiptsPassOnlyIfEachIsGood(t *testing.T) {
	t.Parallel()
	w := fixture.New()
	var honest []quorum.Receipt
	for _, checked := range checkedByAll(t, w) {
		honest = append(honest, checked.Receipt(1))
	}
	receipts, ok := quorum.CheckReceipts(w.Cluster, ourBatch, quorum.WithPaths(honest[:7]))
	if !ok {
		t.Fatal("honest receipts do not pass")
	}
	var tally quorum.Tally
	for _, receipt := range receipts {
		tally.Count(ourBatch, receipt)
	}
	_, convinces := chain.Saved(w.Cluster, 1, ourBatch, quorum.WithPaths(receipts))
	if !tally.Saved() || !convinces {
		t.Errorf("they save the batch: %v, and convince others: %v", tally.Saved(), convinces)
	}
	if _, ok := quorum.CheckReceipts(w.Cluster, otherBatch, quorum.WithPaths(honest[:7])); ok {
		t.Error("they pass for another batch")
	}

	root := merkle.Build([]chain.Hash{{9}, otherBatch, ourBatch}).Root()
	for name, spoil := range map[string]func(*chain.Receipt){
		"a false signature":     func(r *chain.Receipt) { r.Signature[0] ^= 1 },
		"a false path":          func(r *chain.Receipt) { r.Path[0][0] ^= 1 },
		"a longer path":         func(r *chain.Receipt) { r.Path = append(r.Path, chain.Hash{}) },
		"a leaf beyond the end": func(r *chain.Receipt) { r.Leaf = r.Size },
		"another server's name": func(r *chain.Receipt) { r.Server = 9 },
		"a hidden re-keying": func(r *chain.Receipt) {
			r.Keys = trust.Digest{1}
			r.Sign(w.Cluster.ID(), root, w.Servers[r.Server].Link())
		},
	} {
		for place := range 7 {
			shown := quorum.WithPaths(honest[:7])
			spoil(&shown[place])
			if _, ok := quorum.CheckReceipts(w.Cluster, ourBatch, shown); ok {
				t.Errorf("receipt %d passes with %s", place, name)
			}
		}
	}

	w.Cluster.Version = 2
	w.Cluster.Servers[0].Keys = append(w.Cluster.Servers[0].Keys, trust.Generation{Since: 2})
	if _, ok := quorum.CheckReceipts(w.Cluster, ourBatch, quorum.WithPaths(honest[:7])); ok {
		t.Error("one passes under a key that was retired")
	}
}

func TestNothingOvertakesWhatIsNotReady(t *testing.T) {
	t.Parallel()
	items := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
	for ready := range disperse.Everyone + 1 {
		want := bits.TrailingZeros16(^uint16(ready))
		if got := quorum.InOrder(items, ready.Has); got != want {
			t.Fatalf("with %010b ready, %d are passed on, want %d", ready, got, want)
		}
	}
}

func TestEntriesWaitForTheirCheckpointsReceipts(t *testing.T) {
	t.Parallel()
	at := chain.Position{Epoch: 5, Index: 2}
	for receiptsSavedThrough, want := range map[chain.Position]bool{
		{}:                   false,
		{Epoch: 4, Index: 9}: false,
		{Epoch: 5}:           false,
		{Epoch: 5, Index: 1}: false,
		{Epoch: 5, Index: 2}: true,
		{Epoch: 6}:           true,
	} {
		if quorum.Reportable(at, true, receiptsSavedThrough) != want {
			t.Errorf("entries at %v with receipts saved through %v: want reportable %v", at, receiptsSavedThrough, want)
		}
		if !quorum.Reportable(at, false, receiptsSavedThrough) {
			t.Errorf("an empty batch waits, with receipts saved through %v", receiptsSavedThrough)
		}
	}
}
