package merkle

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/tune/lanes"
)

// This file proves any set of leaves at once. The proof has the siblings that the climb from
// those leaves needs and cannot compute, level by level from the bottom, and from left to right.

// MergePaths returns the proof for the leaves at some rising positions, given the path of each.
func MergePaths(size int, positions []int, paths [][]Hash) (proof []Hash) {
	positions, paths = slices.Clone(positions), slices.Clone(paths)
	for ; size > 1; size = (size + 1) / 2 {
		above := 0
		for i := 0; i < len(positions); i++ {
			at, path := positions[i], paths[i]
			switch {
			case at^1 >= size: // it moves up unchanged
			case i+1 < len(positions) && positions[i+1] == at^1:
				path = path[1:]
				i++
			default:
				proof = append(proof, path[0])
				path = path[1:]
			}
			positions[above], paths[above] = at/2, path
			above++
		}
		positions, paths = positions[:above], paths[:above]
	}
	return proof
}

// ClimbScattered returns the root that some leaves and their proof lead to. It reports false unless the
// positions rise within the tree, and the proof has the right length. It overwrites positions and leaves.
func ClimbScattered(size int, positions []int, leaves, proof []Hash) (Hash, bool) {
	if !riseWithin(size, positions) {
		return Hash{}, false
	}
	h := lanes.Get()
	defer h.Close()
	for ; size > 1; size = (size + 1) / 2 {
		above := 0
		for i := 0; i < len(positions); i++ {
			at := positions[i]
			switch {
			case at^1 >= size:
				leaves[above] = leaves[i]
			case i+1 < len(positions) && positions[i+1] == at^1:
				AddNode(h, &leaves[above], &leaves[i], &leaves[i+1])
				i++
			case len(proof) == 0:
				return Hash{}, false
			case at%2 == 0:
				AddNode(h, &leaves[above], &leaves[i], &proof[0])
				proof = proof[1:]
			default:
				AddNode(h, &leaves[above], &proof[0], &leaves[i])
				proof = proof[1:]
			}
			positions[above] = at / 2
			above++
		}
		h.Flush()
		positions = positions[:above]
	}
	return leaves[0], len(proof) == 0
}

func riseWithin(size int, positions []int) bool {
	last := -1
	for _, at := range positions {
		if at <= last {
			return false
		}
		last = at
	}
	return 0 <= last && last < size
}
