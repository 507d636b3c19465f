// Package merkle commits to a list of hashes and proves that a run of them is
// in it.
//
// Neighbours are paired level by level and an odd last node moves up unchanged,
// which gives the tree shape of RFC 6962. Leaves are hashes already; callers
// keep them apart from nodes by never hashing a leaf from bytes that start
// with 0x01.
package merkle

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/shardwitness/shardwitness/internal/tune/lanes"
)

// A Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

// String returns h in hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MaxProof bounds the hashes in a proof: two for each level.
const MaxProof = 64

const nodeSize = 1 + 2*sha256.Size

func putNode(b *[nodeSize]byte, left, right *Hash) {
	b[0], *(*Hash)(b[1:]), *(*Hash)(b[1+sha256.Size:]) = 1, *left, *right
}

func node(left, right *Hash) Hash {
	var b [nodeSize]byte
	putNode(&b, left, right)
	return sha256.Sum256(b[:])
}

// AddNode has parent set to the node above left and right when h is flushed.
func AddNode(h *lanes.Hasher, parent, left, right *Hash) {
	putNode((*[nodeSize]byte)(h.AddShort((*[sha256.Size]byte)(parent), nodeSize)), left, right)
}

// raise appends the parents of below to above.
func raise(h *lanes.Hasher, above, below []Hash) []Hash {
	above = slices.Grow(above, (len(below)+1)/2)
	for ; len(below) > 1; below = below[2:] {
		above = above[:len(above)+1]
		AddNode(h, &above[len(above)-1], &below[0], &below[1])
	}
	h.Flush()
	return append(above, below...)
}

// A Tree is the part of a tree that lies above a run of its leaves, with the
// siblings at both edges: enough to prove any part of that run.
type Tree struct {
	size   int
	nodes  []Hash
	levels []level
}

// A level keeps the nodes from position first on, starting at nodes[at].
type level struct{ first, at int }

// Build returns the whole tree over leaves, of which there must be at least one.
func Build(leaves []Hash) *Tree {
	t := new(Tree)
	t.Rebuild(leaves)
	return t
}

// Rebuild is Build in the memory that t already has.
func (t *Tree) Rebuild(leaves []Hash) { t.extend(len(leaves), 0, leaves, nil) }

// Extend computes the tree above the leaves at positions first and up, in a
// list of the given size. It reports false if the proof has the wrong shape.
func Extend(size, first int, leaves, proof []Hash) (*Tree, bool) {
	t := new(Tree)
	return t, t.extend(size, first, leaves, proof)
}

func (t *Tree) extend(size, first int, leaves, proof []Hash) bool {
	lo, hi := first, first+len(leaves)
	if lo < 0 || lo >= hi || hi > size {
		return false
	}
	t.size, t.nodes, t.levels = size, slices.Grow(t.nodes[:0], 2*(len(leaves)+len(proof))+4), slices.Grow(t.levels[:0], 8)
	h := lanes.Get()
	defer h.Close()
	var below []Hash
	for width := size; ; width = (width + 1) / 2 {
		at := len(t.nodes)
		left, right := lo%2, 0
		if hi%2 == 1 && hi < width {
			right = 1
		}
		if len(proof) < left+right {
			return false
		}
		t.levels = append(t.levels, level{lo - left, at})
		t.nodes = append(t.nodes, proof[:left]...)
		if below == nil {
			t.nodes = append(t.nodes, leaves...)
		}
		t.nodes = append(raise(h, t.nodes, below), proof[left:left+right]...)
		proof = proof[left+right:]
		if width == 1 {
			return len(proof) == 0
		}
		below, lo, hi = t.nodes[at:], lo/2, (hi+1)/2
	}
}

// Leaves returns the leaves of a tree that Build has made.
func (t *Tree) Leaves() []Hash { return t.nodes[:t.size] }

// Root returns the hash that commits to every leaf.
func (t *Tree) Root() Hash { return t.nodes[len(t.nodes)-1] }

// AppendProof appends the proof for leaves lo to hi-1, which t must cover: for
// each level from the bottom, the left sibling and then the right, where needed.
func (t *Tree) AppendProof(proof []Hash, lo, hi int) []Hash {
	width := t.size
	for _, l := range t.levels {
		if lo%2 == 1 {
			proof = append(proof, t.nodes[l.at+lo-1-l.first])
		}
		if hi%2 == 1 && hi < width {
			proof = append(proof, t.nodes[l.at+hi-l.first])
		}
		lo, hi, width = lo/2, (hi+1)/2, (width+1)/2
	}
	return proof
}

// Climb returns the root that one leaf and its path lead to. It reports false
// if the path has the wrong length.
func Climb(size, index int, leaf Hash, path []Hash) (Hash, bool) {
	if index < 0 || index >= size {
		return Hash{}, false
	}
	for ; size > 1; index, size = index/2, (size+1)/2 {
		if index^1 >= size {
			continue
		}
		if len(path) == 0 {
			return Hash{}, false
		}
		if index%2 == 1 {
			leaf = node(&path[0], &leaf)
		} else {
			leaf = node(&leaf, &path[0])
		}
		path = path[1:]
	}
	return leaf, len(path) == 0
}
