package merkle

import (
	"slices"
	"testing"
)

func TestEverySetOfLeavesHasOneProofThatFitsNothingElse(t *testing.T) {
	for size := 1; size <= 11; size++ {
		all := make([]Hash, size)
		for i := range all {
			all[i][0] = byte(i + 1)
		}
		tree := Build(all)
		passes := func(positions []int, leaves, proof []Hash) bool {
			root, ok := ClimbScattered(size, slices.Clone(positions), slices.Clone(leaves), proof)
			return ok && root == referenceRoot(all)
		}
		for set := 1; set < 1<<size; set++ {
			var positions []int
			var leaves []Hash
			var paths [][]Hash
			for at := range size {
				if set>>at&1 == 1 {
					positions, leaves, paths = append(positions, at), append(leaves, all[at]), append(paths, tree.AppendProof(nil, at, at+1))
				}
			}
			var merger Merger
			for _, position := range positions {
				merger.Add(position)
			}
			proof := merger.Merge(size, func(leaf int) []Hash { return paths[leaf] })
			if !passes(positions, leaves, proof) {
				t.Fatalf("the leaves %v of %d fail", positions, size)
			}
			if passes(positions, leaves, append(proof, Hash{})) || len(proof) > 0 && passes(positions, leaves, proof[:len(proof)-1]) {
				t.Fatalf("the leaves %v of %d pass with a proof of another length", positions, size)
			}
			for i := range leaves {
				other := slices.Clone(leaves)
				other[i][1]++
				twice := slices.Insert(slices.Clone(positions), i, positions[i])
				if passes(positions, other, proof) || passes(twice, slices.Insert(slices.Clone(leaves), i+1, other[i]), proof) {
					t.Fatalf("another leaf passes at %d, among %v of %d", positions[i], positions, size)
				}
			}
		}
		if passes(nil, nil, nil) || passes([]int{size}, all[:1], nil) || passes([]int{-1}, all[:1], nil) {
			t.Fatalf("a position outside a tree of %d passes", size)
		}
	}
}
