package quorum

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/tune/lanes"
)

// An item is where a name stands in a commit over parcels.
type item struct {
	leaf int
	path [parcel.Height]chain.Hash // up to its parcel's root
}

// CheckParcels is Check for a commit over parcels (R46). Each part says at which of 64 leaves the next
// names stand, and its other leaves are zeros. There must be a name for each of those places, and no part
// may be empty. First and Proof are for the parts' roots.
//
// The receipts are ordinary ones. They take memory by the name and not by the leaf, so a liar gains
// nothing by giving each name a part of its own.
func CheckParcels(cluster *trust.Cluster, server int, signed SignedCommit, parts []parcel.Set, names []chain.Hash) (*Checked, bool) {
	size := int(signed.Commit.Size)
	if int(signed.Commit.Server) != server || size%parcel.MaxItems != 0 {
		return nil, false
	}
	roots, items := rootsOf(signed.First, parts, names)
	tree, ok := merkle.Extend(size/parcel.MaxItems, signed.First, roots, signed.Proof)
	if !ok || !counts(cluster, &signed.Commit, tree.Root()) {
		return nil, false
	}
	return &Checked{cluster: cluster, commit: signed.Commit, hashes: names, tree: tree, items: items}, true
}

// rootsOf returns the roots of some parts, which are a commit's from first on, and an item for each name.
func rootsOf(first int, parts []parcel.Set, names []chain.Hash) ([]chain.Hash, []item) {
	h := lanes.Get()
	defer h.Close()
	roots := make([]chain.Hash, len(parts))
	items := make([]item, len(names))
	var tree parcel.Tree
	var leaves parcel.Names
	done := 0
	for i, part := range parts {
		next := done
		for place := range part.All() {
			leaves[place] = names[next]
			next++
		}
		roots[i] = tree.Build(h, leaves[:], part)
		for place := range part.All() {
			items[done].leaf = (first+i)*parcel.MaxItems + place
			tree.AppendPath(items[done].path[:0], place)
			done++
		}
	}
	return roots, items
}
