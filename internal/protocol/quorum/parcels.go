package quorum

import (
	"encoding/binary"
	"sort"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/tune/lanes"
)

// A part is 64 leaves of a commit over parcels, with some names and otherwise zeros. It never changes.
type part struct {
	root  chain.Hash
	items []item
}

// An item is where a name stands in a part.
type item struct {
	name  chain.Hash
	place int
	path  [parcel.Height]chain.Hash // up to the part's root
}

// A signedPart is a part of one commit.
type signedPart struct {
	*part
	namesBefore int // in the parts of the same Checked
}

// CheckParcels is Check for a commit over parcels (R46). Each part says at which of 64 leaves the next
// names stand, and its other leaves are zeros. There must be a name for each of those places, and no part
// may be empty. First and Proof are for the parts' roots. The result does not keep the slice of names.
//
// The receipts are ordinary ones. They take memory by the name and not by the leaf, so a liar gains
// nothing by giving each name a part of its own.
func CheckParcels(cluster *trust.Cluster, server int, signed SignedCommit, parts []parcel.Set, names []chain.Hash) (*Checked, bool) {
	size := int(signed.Commit.Size)
	if int(signed.Commit.Server) != server || size%parcel.MaxItems != 0 {
		return nil, false
	}
	checked := &Checked{cluster: cluster, commit: signed.Commit, first: signed.First, parts: make([]signedPart, len(parts))}
	roots := make([]chain.Hash, len(parts))
	done := 0
	for i, places := range parts {
		p := partOf(places, names[done:][:places.Len()])
		checked.parts[i] = signedPart{part: p, namesBefore: done}
		roots[i] = p.root
		done += places.Len()
	}
	tree, ok := merkle.Extend(size/parcel.MaxItems, signed.First, roots, signed.Proof)
	if !ok || !counts(cluster, &signed.Commit, tree.Root()) {
		return nil, false
	}
	checked.tree = tree
	return checked, true
}

// itemAt returns the item of one of the names that were checked, and which of the commit's parts has it.
func (c *Checked) itemAt(index int) (_ *item, partOfCommit int) {
	i := sort.Search(len(c.parts), func(i int) bool { return c.parts[i].namesBefore > index }) - 1
	return &c.parts[i].items[index-c.parts[i].namesBefore], c.first + i
}

// recentParts has a place for each part, by its first name. Most servers sign for the same parts, so
// their receipts can share one tree. No answer changes by that, since all names and places are compared.
var recentParts [512]atomic.Pointer[part]

// partOf returns the part that has some names at some places.
func partOf(places parcel.Set, names []chain.Hash) *part {
	recent := &recentParts[int(binary.LittleEndian.Uint16(names[0][:]))%len(recentParts)]
	p := recent.Load()
	if p == nil || !p.hasExactly(places, names) {
		p = newPart(places, names)
		recent.Store(p)
	}
	return p
}

func (p *part) hasExactly(places parcel.Set, names []chain.Hash) bool {
	if len(p.items) != len(names) {
		return false
	}
	i := 0
	for place := range places.All() {
		if p.items[i].place != place || p.items[i].name != names[i] {
			return false
		}
		i++
	}
	return true
}

func newPart(places parcel.Set, names []chain.Hash) *part {
	p := &part{items: make([]item, 0, len(names))}
	var leaves parcel.Names
	for place := range places.All() {
		leaves[place] = names[len(p.items)]
		p.items = append(p.items, item{name: leaves[place], place: place})
	}
	h := lanes.Get()
	defer h.Close()
	var tree parcel.Tree
	p.root = tree.Build(h, leaves[:], places)
	for i := range p.items {
		tree.AppendPath(p.items[i].path[:0], p.items[i].place)
	}
	return p
}
