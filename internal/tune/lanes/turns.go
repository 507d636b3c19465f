package lanes

import (
	"crypto/sha256"
	"encoding"
	"hash"
	"slices"
)

// stateAt is where the eight words are in a marshalled state. Package hash
// promises to keep reading that layout.
const stateAt = len("sha\x03")

const takingTurns = 16

// turns has the states of crypto/sha256 that take turns.
type turns struct {
	digests    [takingTurns]digest
	marshalled [2 * block]byte
}

type digest interface {
	hash.Hash
	encoding.BinaryAppender
}

func newTurns() (t turns) {
	for i := range t.digests {
		t.digests[i] = sha256.New().(digest)
	}
	return t
}

func (h *Hasher) sumInTurns() {
	var messages [takingTurns]message
	for short := range slices.Chunk(h.short, takingTurns) {
		for i, m := range short {
			messages[i] = h.inPieces(m)
		}
		h.turns.sum(messages[:len(short)])
	}
	for long := range slices.Chunk(h.long, takingTurns) {
		h.turns.sum(long)
	}
}

func (t *turns) sum(messages []message) {
	longest := 0
	for i := range messages {
		m := &messages[i]
		t.digests[i].Reset()
		longest = max(longest, len(m.head)+len(m.middle)+len(m.tail))
	}
	// A block at a time, since the processor overlaps only what fits into its window.
	for at := 0; at < longest; at += block {
		for i := range messages {
			if b := messages[i].block(at); b != nil {
				t.digests[i].Write(b)
			}
		}
	}
	for i := range messages {
		t.digests[i].AppendBinary(t.marshalled[:0]) // it never fails
		*messages[i].sum = [sha256.Size]byte(t.marshalled[stateAt:])
	}
}

// block returns the block at an offset of the padded message, or nil past its end.
func (m *message) block(at int) []byte {
	if at < len(m.head) {
		return m.head[at:][:block]
	}
	at -= len(m.head)
	if at < len(m.middle) {
		return m.middle[at:][:block]
	}
	at -= len(m.middle)
	if at < len(m.tail) {
		return m.tail[at:][:block]
	}
	return nil
}
