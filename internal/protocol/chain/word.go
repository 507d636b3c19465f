package chain

import (
	"crypto/ed25519"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A WordKind says what a word states.
type WordKind uint8

// The kinds of word.
const (
	// WordHeld lists the indexes that are durable on the server. Index 0 is the checkpoint itself.
	WordHeld WordKind = iota
	// WordOverAllowance has the index that the server refused, because its host writes too much (R27).
	WordOverAllowance
)

// MaxWordRanges bounds the ranges of a word. A server that holds more lists the lowest.
const MaxWordRanges = 64

// LeastWordSize is the length of a word without ranges.
const LeastWordSize = 1 + 8 + 1 + 32 + 1 + 64

// A Word is what a server tells a host about one epoch, other than a receipt. It is signed,
// so a relay can pass it on but cannot make it up (R29).
type Word struct {
	Server     uint8
	Time       int64
	Kind       WordKind
	Checkpoint Hash
	Indexes    []Range // in order, and not overlapping
	Signature  trust.Signature
}

// Has reports whether w lists an index.
func (w *Word) Has(index uint32) bool {
	return slices.ContainsFunc(w.Indexes, func(g Range) bool { return g.Has(index) })
}

func (w *Word) appendBody(b []byte) []byte {
	b = append(b, w.Server)
	b = codec.I64(b, w.Time)
	b = append(b, byte(w.Kind))
	b = append(b, w.Checkpoint[:]...)
	b = codec.Uvarint(b, len(w.Indexes))
	for _, g := range w.Indexes {
		b = g.Append(b)
	}
	return b
}

func (w *Word) signed(cluster trust.ClusterID) []byte {
	b := append(make([]byte, 0, 128), "shardwitness/1 word\x00"...)
	b = append(b, cluster[:]...)
	return w.appendBody(b)
}

// Sign signs w.
func (w *Word) Sign(cluster trust.ClusterID, key ed25519.PrivateKey) {
	w.Signature = trust.Sign(key, w.signed(cluster))
}

// Verify reports whether w's server signed it with its current key. An earlier key
// may have been retired for being stolen.
func (w *Word) Verify(cluster *trust.Cluster) bool {
	if int(w.Server) >= disperse.Servers {
		return false
	}
	return cluster.Servers[w.Server].Current().Sign.Signed(w.signed(cluster.ID()), w.Signature)
}

// Append appends w's encoding.
func (w *Word) Append(b []byte) []byte { return append(w.appendBody(b), w.Signature[:]...) }

// Read decodes w, without verifying it. Nothing in w aliases the input.
func (w *Word) Read(r *codec.Reader) {
	w.Server = r.U8(disperse.Servers - 1)
	w.Time = r.I64()
	w.Kind = WordKind(r.U8(uint8(WordOverAllowance)))
	r.Fill(w.Checkpoint[:])
	w.Indexes = make([]Range, r.Count(MaxWordRanges, 8))
	lowest := uint32(0) // that the next range may have
	for i := range w.Indexes {
		g := &w.Indexes[i]
		g.Read(r)
		if g.First < lowest || g.Last < g.First || g.Last > MaxEpochBatches {
			r.Fail()
		}
		lowest = g.Last + 1
	}
	r.Fill(w.Signature[:])
}
