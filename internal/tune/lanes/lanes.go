// Package lanes computes the SHA-256 of many independent messages side by side.
//
// One hash is a chain of instructions that each wait for the last, so it leaves most of a processor idle.
// This file collects and pads the messages (FIPS 180-4, 5.1.1). With AVX-512, wide.go then
// compresses sixteen at once. Otherwise turns.go has them take turns at crypto/sha256.
//
// A Hasher keeps parts of its messages on the heap. It is not for keys that
// have to be erased.
package lanes

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
)

// Bounds on what is copied of a message.
const (
	MaxHead  = 3 * block
	MaxShort = 2*block - 1 - 8
)

// Collected is how many messages a Hasher collects at most. The more there are, the less their lengths matter.
const Collected = 128

const block = sha256.BlockSize

// A Hasher collects messages and hashes them together. It is for one goroutine.
type Hasher struct {
	messages []message // grows as needed, since most users have ten
	turns    turns
}

// A message is, with its padding, edges[:split], middle and edges[split:end]. Each of those is whole blocks.
type message struct {
	edges      [MaxHead + 2*block]byte
	middle     []byte // most of a long body, where it lies
	split, end int
	sum        *[sha256.Size]byte
}

func (m *message) blocks() int { return (m.end + len(m.middle)) / block }

var spare = sync.Pool{New: func() any { return &Hasher{messages: make([]message, 0, width), turns: newTurns()} }}

// Get returns an empty Hasher, which is given back with Close.
func Get() *Hasher { return spare.Get().(*Hasher) }

// Close flushes h and ends its use.
func (h *Hasher) Close() {
	h.Flush()
	spare.Put(h)
}

func (h *Hasher) next(sum *[sha256.Size]byte) *message {
	if len(h.messages) == Collected {
		h.Flush()
	}
	used := len(h.messages)
	h.messages = slices.Grow(h.messages, 1)[:used+1]
	m := &h.messages[used]
	m.sum = sum
	return m
}

// Add has the hash of head and then body written to sum, by the next Flush at the
// latest. Head is copied, and body must not change until then.
func (h *Hasher) Add(sum *[sha256.Size]byte, head, body []byte) {
	m, size := h.next(sum), len(head)+len(body)
	n := copy(m.edges[:len(head):MaxHead], head)
	m.split = 0
	if size > MaxHead {
		m.split = (n + block - 1) / block * block
		body = body[copy(m.edges[n:m.split], body):]
		whole := len(body) / block * block
		m.middle, body, n = body[:whole], body[whole:], m.split
	}
	n += copy(m.edges[n:], body)
	m.end = (n + 1 + 8 + block - 1) / block * block
	clear(m.edges[n:m.end])
	m.pad(n, size)
}

// AddShort is Add with fewer copies, for a message of at most MaxShort bytes. It
// returns the room for the message, which the caller fills at once.
func (h *Hasher) AddShort(sum *[sha256.Size]byte, size int) []byte {
	m := h.next(sum)
	*(*[2 * block]byte)(m.edges[:]) = [2 * block]byte{}
	m.split, m.end = 0, (size+1+8+block-1)/block*block
	m.pad(size, size)
	return m.edges[:size:MaxShort]
}

// pad ends a message of size bytes, whose last is just before edges[n].
func (m *message) pad(n, size int) {
	m.edges[n] = 0x80
	binary.BigEndian.PutUint64(m.edges[m.end-8:], 8*uint64(size))
}

// from returns the blocks that lie together from an offset of the padded message on. Past its end there are none.
func (m *message) from(at int) []byte {
	switch {
	case at < m.split:
		return m.edges[at:m.split]
	case at-m.split < len(m.middle):
		return m.middle[at-m.split:]
	}
	return m.edges[min(at-len(m.middle), m.end):m.end]
}

// Flush writes the sums of all that was added.
func (h *Hasher) Flush() {
	messages := h.messages
	h.messages = messages[:0]
	if isWorthWide(messages) {
		hashWide(messages)
	} else {
		h.turns.hash(messages)
	}
	for i := range messages {
		messages[i].sum, messages[i].middle = nil, nil
	}
}
