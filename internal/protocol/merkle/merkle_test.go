package merkle

import (
	"crypto/sha256"
	"math/bits"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

// split, referenceRoot and referencePath are the recursive definitions of
// RFC 6962, section 2.1, and share no code with the package.
func split(n int) int { return 1 << (bits.Len(uint(n-1)) - 1) }

func referenceRoot(leaves []Hash) Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	k := split(len(leaves))
	left, right := referenceRoot(leaves[:k]), referenceRoot(leaves[k:])
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}

func referencePath(leaves []Hash, index int) []Hash {
	if len(leaves) == 1 {
		return nil
	}
	k := split(len(leaves))
	if index < k {
		return append(referencePath(leaves[:k], index), referenceRoot(leaves[k:]))
	}
	return append(referencePath(leaves[k:], index-k), referenceRoot(leaves[:k]))
}

func someLeaves(n int) []Hash {
	leaves := make([]Hash, n)
	for i := range leaves {
		leaves[i] = sha256.Sum256([]byte{0, byte(i), byte(i >> 8)})
	}
	return leaves
}

func TestRootsAndPathsAreThoseOfRFC6962(t *testing.T) {
	for size := 1; size <= 70; size++ {
		leaves := someLeaves(size)
		tree, want := Build(leaves), referenceRoot(leaves)
		if tree.Root() != want {
			t.Fatalf("size %d: wrong root", size)
		}
		for i, leaf := range leaves {
			path := tree.AppendProof(nil, i, i+1)
			if !slices.Equal(path, referencePath(leaves, i)) {
				t.Fatalf("size %d: wrong path for leaf %d", size, i)
			}
			for at := -1; at <= size; at++ {
				if root, ok := Climb(size, at, leaf, path); (ok && root == want) != (at == i) {
					t.Fatalf("size %d: the path of leaf %d, used at %d, gives %v", size, i, at, ok)
				}
			}
			if _, ok := Climb(size, i, leaf, append(path, Hash{})); ok {
				t.Fatalf("size %d: a long path passes for leaf %d", size, i)
			}
		}
	}
}

func TestEveryRangeProvesItselfAndEachOfItsLeaves(t *testing.T) {
	for size := 1; size <= 34; size++ {
		leaves := someLeaves(size)
		whole, want := Build(leaves), referenceRoot(leaves)
		var paths [][]Hash
		for i := range leaves {
			paths = append(paths, referencePath(leaves, i))
		}
		for lo := range size {
			for hi := lo + 1; hi <= size; hi++ {
				proof := whole.AppendProof(nil, lo, hi)
				part, ok := Extend(size, lo, leaves[lo:hi], proof)
				if !ok || part.Root() != want {
					t.Fatalf("size %d: leaves %d-%d are not proven", size, lo, hi-1)
				}
				for i := lo; i < hi; i++ {
					if !slices.Equal(part.AppendProof(nil, i, i+1), paths[i]) {
						t.Fatalf("size %d: leaves %d-%d give a wrong path for %d", size, lo, hi-1, i)
					}
				}
				refuseOthers(t, want, size, lo, leaves[lo:hi], proof)
			}
		}
	}
}

func refuseOthers(t *testing.T, root Hash, size, lo int, leaves, proof []Hash) {
	refuse := func(what string, lo int, leaves, proof []Hash) {
		if tree, ok := Extend(size, lo, leaves, proof); ok && tree.Root() == root {
			t.Fatalf("size %d, %d leaves at %d: %s passes", size, len(leaves), lo, what)
		}
	}
	refuse("a move to the left", lo-1, leaves, proof)
	refuse("a move to the right", lo+1, leaves, proof)
	refuse("a missing leaf", lo, leaves[:len(leaves)-1], proof)
	refuse("a wrong leaf", lo, append([]Hash{{}}, leaves[1:]...), proof)
	refuse("a long proof", lo, leaves, append(slices.Clip(proof), Hash{}))
	if len(proof) > 0 {
		refuse("a short proof", lo, leaves, proof[1:])
	}
}

// FuzzExtend gives Extend the shapes that a lying server can send.
func FuzzExtend(f *testing.F) {
	f.Add(10, 3, uint8(1), uint8(4))
	f.Add(1<<16, 1<<16-3, uint8(3), uint8(15))
	hashes := someLeaves(512)
	// The input stands for up to 510 hashes, and a proof is made for each leaf.
	fuzz.Limit{Fixed: 2 << 20}.Run(f, func(t *testing.T, size, first int, count, proofLen uint8) {
		size %= 1 << 32
		leaves, proof := hashes[:count], hashes[256:][:proofLen]
		tree, ok := Extend(size, first, leaves, proof)
		if !ok {
			return
		}
		for i, leaf := range leaves {
			if root, ok := Climb(size, first+i, leaf, tree.AppendProof(nil, first+i, first+i+1)); !ok || root != tree.Root() {
				t.Fatalf("leaf %d does not climb to the root", first+i)
			}
		}
	})
}
