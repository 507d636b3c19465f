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
)

// A Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

// String returns h in hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MaxProof bounds the hashes in a proof: two for each level.
const MaxProof = 64

func node(left, right *Hash) Hash {
	var b [1 + 2*sha256.Size]byte
	b[0] = 1
	copy(b[1:], left[:])
	copy(b[1+sha256.Size:], right[:])
	return sha256.Sum256(b[:])
}

// Root returns the root over at least one leaf. It overwrites the leaves.
func Root(leaves []Hash) Hash {
	for len(leaves) > 1 {
		for i := 0; i < len(leaves); i += 2 {
			if i+1 == len(leaves) {
				leaves[i/2] = leaves[i]
			} else {
				leaves[i/2] = node(&leaves[i], &leaves[i+1])
			}
		}
		leaves = leaves[:(len(leaves)+1)/2]
	}
	return leaves[0]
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
	t, _ := Extend(len(leaves), 0, leaves, nil)
	return t
}

// Extend computes the tree above the leaves at positions first and up, in a
// list of the given size. It reports false if the proof has the wrong shape.
func Extend(size, first int, leaves, proof []Hash) (*Tree, bool) {
	lo, hi := first, first+len(leaves)
	if lo < 0 || lo >= hi || hi > size {
		return nil, false
	}
	t := &Tree{size: size, nodes: make([]Hash, 0, 2*(len(leaves)+len(proof))+4), levels: make([]level, 0, 8)}
	var below []Hash
	for width := size; ; width = (width + 1) / 2 {
		at := len(t.nodes)
		left, right := lo%2, 0
		if hi%2 == 1 && hi < width {
			right = 1
		}
		if len(proof) < left+right {
			return nil, false
		}
		t.levels = append(t.levels, level{lo - left, at})
		t.nodes = append(t.nodes, proof[:left]...)
		if below == nil {
			t.nodes = append(t.nodes, leaves...)
		}
		for i := 0; i < len(below); i += 2 {
			if i+1 == len(below) {
				t.nodes = append(t.nodes, below[i])
			} else {
				t.nodes = append(t.nodes, node(&below[i], &below[i+1]))
			}
		}
		t.nodes = append(t.nodes, proof[left:left+right]...)
		proof = proof[left+right:]
		if width == 1 {
			return t, len(proof) == 0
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
