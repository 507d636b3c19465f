package lanes

import (
	"crypto/sha256"
	"encoding"
	"hash"
	"slices"
)

// This file has several messages take turns at crypto/sha256, so that their instructions overlap.
// It reads each sum off the state, since finishing a hash costs that package more than a block does.

// stateAt is where the eight words are in a marshalled state. Package hash
// promises to keep reading that layout.
const stateAt = len("sha\x03")

type digest interface {
	hash.Hash
	encoding.BinaryAppender
}

type turns [16]struct {
	digest digest
	state  [2 * block]byte
}

func newTurns() (t turns) {
	for i := range t {
		t[i].digest = sha256.New().(digest)
	}
	return t
}

func (t *turns) hash(all []message) {
	for messages := range slices.Chunk(all, len(t)) {
		longest := 0
		for i := range messages {
			t[i].digest.Reset()
			longest = max(longest, messages[i].blocks())
		}
		// A block at a time, since the processor overlaps only what fits into its window.
		for n := range longest {
			for i := range messages {
				if rest := messages[i].from(n * block); len(rest) > 0 {
					t[i].digest.Write(rest[:block])
				}
			}
		}
		for i := range messages {
			t[i].digest.AppendBinary(t[i].state[:0]) // it never fails
		}
		for i := range messages {
			*messages[i].sum = [sha256.Size]byte(t[i].state[stateAt:])
		}
	}
}
