package quorum_test

import (
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// R46. The commit is made as one over 64 leaves for each part, without any code for parcels.
func TestACommitOverParcelsGivesOrdinaryReceiptsAndOnlyForItsNames(t *testing.T) {
	const server, first = 4, 1
	w := fixture.New()
	parts := []parcel.Set{parcel.First(parcel.MaxItems), 0b1010, 1 << 63}
	leaves := make([]chain.Hash, (first+len(parts)+1)*parcel.MaxItems)
	var names []chain.Hash
	for i, part := range parts {
		for place := range part.All() {
			names = append(names, chain.Hash{1, byte(i), byte(place)})
			leaves[(first+i)*parcel.MaxItems+place] = names[len(names)-1]
		}
	}
	tree := merkle.Build(leaves)
	signed := quorum.SignedCommit{First: first, Proof: tree.AppendProof(nil, first*parcel.MaxItems, (first+len(parts))*parcel.MaxItems)}
	signed.Commit = chain.Commit{Server: server, Size: uint32(len(leaves)), Keys: w.Cluster.KeysDigest()}
	signed.Commit.Sign(w.Cluster.ID(), tree.Root(), w.Servers[server].Link())

	checked, ok := quorum.CheckParcels(w.Cluster, server, signed, parts, names)
	if !ok {
		t.Fatal("it does not pass")
	}
	for i, name := range names {
		shown := quorum.WithPaths([]quorum.Receipt{checked.Receipt(i)})
		if !shown[0].Covers(w.Cluster, w.Cluster.Version, name) {
			t.Fatalf("the receipt for name %d does not verify", i)
		}
	}

	// A host would not accept the paths of a tree whose last part is short.
	short := signed
	short.Commit.Size++
	short.Commit.Sign(w.Cluster.ID(), tree.Root(), w.Servers[server].Link())
	moved := signed
	moved.First--
	otherNames := slices.Clone(names)
	otherNames[65][31]++
	passes := func(_ *quorum.Checked, ok bool) bool { return ok }
	for lie, passed := range map[string]bool{
		"another server":  passes(quorum.CheckParcels(w.Cluster, server+1, signed, parts, names)),
		"another name":    passes(quorum.CheckParcels(w.Cluster, server, signed, parts, otherNames)),
		"another place":   passes(quorum.CheckParcels(w.Cluster, server, signed, []parcel.Set{parts[0], 0b1100, parts[2]}, names)),
		"another first":   passes(quorum.CheckParcels(w.Cluster, server, moved, parts, names)),
		"a size left odd": passes(quorum.CheckParcels(w.Cluster, server, short, parts, names)),
	} {
		if passed {
			t.Errorf("it passes with %s", lie)
		}
	}
}
