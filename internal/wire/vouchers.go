package wire

import (
	"math"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// This file encodes the vouchers of a replay (R47). A returning server's link is what limits it, and with
// small parcels they would take a sixth of that. So each commit is written as it differs from the one before, and the
// nodes above the unused places of a parcel take one byte each.

const (
	leastVoucherSize = 5 + 64 + 2 // a commit and two counts
	commitHeight     = 16         // of chain.MaxCommit leaves
)

func appendVouchers(b []byte, vouchers []quorum.Voucher) []byte {
	b = codec.Uvarint(b, len(vouchers))
	before := new(chain.Commit)
	for i := range vouchers {
		v := &vouchers[i]
		b = appendCommitAfter(b, &v.Commit, before)
		before = &v.Commit

		b = codec.Uvarint(b, len(v.Leaves))
		var last quorum.VouchedLeaf
		for _, l := range v.Leaves {
			b = codec.Uvarint(b, l.Leaf-last.Leaf)
			b = codec.Varint(b, int64(l.Name-last.Name))
			last = l
		}
		b = codec.Uvarint(b, len(v.Proof))
		for _, node := range v.Proof {
			b = appendNode(b, node)
		}
	}
	return b
}

// readVouchers takes at most seven leaves for each of so many shares, which bounds the signatures that a frame can have checked.
func readVouchers(r *codec.Reader, shares int) []quorum.Voucher {
	leavesLeft := disperse.Quorum * shares
	vouchers := make([]quorum.Voucher, r.Count(leavesLeft, leastVoucherSize))
	before := new(chain.Commit)
	for i := range vouchers {
		v := &vouchers[i]
		v.Commit = readCommitAfter(r, before)
		before = &v.Commit

		v.Leaves = make([]quorum.VouchedLeaf, r.Count(leavesLeft, 2))
		leavesLeft -= len(v.Leaves)
		var last quorum.VouchedLeaf
		for j := range v.Leaves {
			last.Leaf += int(r.Uvarint(chain.MaxCommit - 1))
			name := int64(last.Name) + r.Varint()
			if name < 0 || name >= int64(shares) {
				r.Fail()
			}
			last.Name = int(name)
			v.Leaves[j] = last
		}
		v.Proof = make([]chain.Hash, r.Count(commitHeight*len(v.Leaves), 1))
		for j := range v.Proof {
			v.Proof[j] = readNode(r)
		}
	}
	return vouchers
}

func haveSameFile(a, b *chain.Commit) bool {
	return a.ClusterVersion == b.ClusterVersion && a.Keys == b.Keys
}

func appendCommitAfter(b []byte, c, before *chain.Commit) []byte {
	b = append(b, c.Server, c.Load)
	b = codec.Varint(b, c.Time-before.Time)
	b = codec.Uvarint(b, c.Size-1)
	hasOtherFile := !haveSameFile(c, before)
	b = codec.Bool(b, hasOtherFile)
	if hasOtherFile {
		b = append(codec.U32(b, c.ClusterVersion), c.Keys[:]...)
	}
	return append(b, c.Signature[:]...)
}

func readCommitAfter(r *codec.Reader, before *chain.Commit) chain.Commit {
	c := *before
	c.Server = r.U8(disperse.Servers - 1)
	c.Load = r.U8(math.MaxUint8)
	c.Time += r.Varint()
	c.Size = uint32(r.Uvarint(chain.MaxCommit-1)) + 1
	if hasOtherFile := r.Bool(); hasOtherFile {
		c.ClusterVersion = r.U32()
		r.Fill(c.Keys[:])
		if haveSameFile(&c, before) {
			r.Fail()
		}
	}
	r.Fill(c.Signature[:])
	return c
}

var blanks = parcel.Blanks()

func appendNode(b []byte, node chain.Hash) []byte {
	if level := slices.Index(blanks[:], node); level >= 0 {
		return append(b, byte(level+1))
	}
	return append(append(b, 0), node[:]...)
}

func readNode(r *codec.Reader) (node chain.Hash) {
	if tag := r.U8(uint8(len(blanks))); tag > 0 {
		return blanks[tag-1]
	}
	r.Fill(node[:])
	if slices.Contains(blanks[:], node) {
		r.Fail()
	}
	return node
}
