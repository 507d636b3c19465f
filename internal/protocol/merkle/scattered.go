package merkle

import (
	"github.com/shardwitness/shardwitness/internal/tune/lanes"
)

// This file proves any set of leaves at once. The proof has the siblings that the climb from
// those leaves needs and cannot compute, level by level from the bottom, and from left to right.

// A Merger makes one such proof after another, from the paths of single leaves.
type Merger struct{ climbers []climber }

// A climber is the node above a leaf, on the level in hand.
type climber struct {
	position int
	leaf     int // counted in the order of Add
	step     int // of that leaf's path
}

// Add takes the position of a leaf, which must be above those before it.
func (m *Merger) Add(position int) {
	m.climbers = append(m.climbers, climber{position: position, leaf: len(m.climbers)})
}

// Merge returns the proof for the leaves that were added since the last call. It asks for the path of a leaf
// only when the proof needs a hash of that, which for neighbouring leaves is seldom.
func (m *Merger) Merge(size int, pathOf func(leaf int) []Hash) (proof []Hash) {
	climbers := m.climbers
	m.climbers = m.climbers[:0]
	for ; size > 1; size = (size + 1) / 2 {
		above := 0
		for i := 0; i < len(climbers); i++ {
			c := climbers[i]
			switch {
			case c.position^1 >= size: // it moves up unchanged
			case i+1 < len(climbers) && climbers[i+1].position == c.position^1:
				c.step++
				i++
			default:
				proof = append(proof, pathOf(c.leaf)[c.step])
				c.step++
			}
			c.position /= 2
			climbers[above] = c
			above++
		}
		climbers = climbers[:above]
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
