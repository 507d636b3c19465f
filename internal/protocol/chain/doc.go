// Package chain defines checkpoints, batches and receipts, and what makes each
// of them valid. It does no I/O and reads no clock.
//
// A stream is a sequence of epochs. An epoch is a checkpoint, at index 0, and
// then batches from index 1, each naming the hash of what came before it. All
// times are microseconds since 1970.
package chain

import (
	"slices"

	"cmp"
	"fmt"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Protocol limits. They make an epoch a bounded unit of work for everyone who
// stores, repairs or proves one.
const (
	MaxEntry        = 1 << 20  // bytes in one entry
	MaxBatch        = 2 << 20  // bytes of ciphertext in one batch
	MaxEpochBytes   = 16 << 20 // bytes of ciphertext in one epoch
	MaxEpochBatches = 1 << 13
	MaxEpochEntries = 1 << 20
	MaxSeq          = 1 << 62 // leaves room to add to a sequence number

	// MaxCandidates bounds the rivals that a server keeps for one position:
	// each honest server takes one first-hand, and repair needs an honest source.
	// A server that loses its disk can take another, but only at a position
	// that the host had not signed when it was stolen. See Signer.
	MaxCandidates = 10
)

// What an honest server can hold of one epoch, once repair has brought in rivals.
//
// From a host, a server takes one checkpoint, one batch for each index, and nothing
// that would bring the epoch over MaxEpochBytes. Repair adds only what four peers
// serve, and so what some honest server took from the host. A thief can give each
// server a whole epoch of its own, and three liars can make up the four for each.
// That is seven epochs in one, or ten if the liars were not always the same three.
// Whoever reads an epoch has to allow for this much before blaming the server.
const (
	MaxHeldBytes   = MaxCandidates * MaxEpochBytes // of ciphertext; a server's shares are a quarter of it
	MaxHeldBatches = MaxCandidates * MaxEpochBatches
)

// A Hash is a fingerprint, a checkpoint's hash or a Merkle node.
type Hash = merkle.Hash

// A Stream is one life of one host.
type Stream struct {
	Host string
	Life uint32
}

func (s Stream) String() string { return fmt.Sprintf("%s/%d", s.Host, s.Life) }

// Compare orders streams by host, then life.
func (s Stream) Compare(t Stream) int {
	return cmp.Or(cmp.Compare(s.Host, t.Host), cmp.Compare(s.Life, t.Life))
}

// Append appends s's encoding.
func (s Stream) Append(b []byte) []byte { return codec.U32(codec.Bytes(b, s.Host), s.Life) }

// Read decodes s.
func (s *Stream) Read(r *codec.Reader) { s.Host, s.Life = trust.ReadName(r), r.U32() }

// A Position is a place in a stream. Index 0 is the epoch's checkpoint.
type Position struct{ Epoch, Index uint32 }

// Compare orders positions as they were written.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.Index, q.Index))
}

// A Range is the epochs, or the indexes, from First to Last inclusive.
type Range struct{ First, Last uint32 }

// Everything is the range that excludes nothing.
var Everything = Range{0, 1<<32 - 1}

// Only returns the range of n alone.
func Only(n uint32) Range { return Range{n, n} }

// Has reports whether n is in g.
func (g Range) Has(n uint32) bool { return g.First <= n && n <= g.Last }

// Overlaps reports whether g and h have a number in common.
func (g Range) Overlaps(h Range) bool { return max(g.First, h.First) <= min(g.Last, h.Last) }

// Append appends g's encoding.
func (g Range) Append(b []byte) []byte { return codec.U32(codec.U32(b, g.First), g.Last) }

// Read decodes g.
func (g *Range) Read(r *codec.Reader) { g.First, g.Last = r.U32(), r.U32() }

// AppendHashes appends a counted list of hashes.
func AppendHashes(b []byte, hashes []Hash) []byte {
	b = codec.Uvarint(b, len(hashes))
	for i := range hashes {
		b = append(b, hashes[i][:]...)
	}
	return b
}

// ReadHashes decodes a list of at most limit hashes, reusing dst.
func ReadHashes(r *codec.Reader, dst []Hash, limit int) []Hash {
	count := r.Count(limit, len(Hash{}))
	dst = slices.Grow(dst[:0], count)
	for range count {
		dst = append(dst, Hash(r.Take(len(Hash{}))))
	}
	return dst
}
