package chain

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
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
	// WordHeldNow is WordHeld in answer to a nonce. Each of its ranges comes with a digest. So it shows
	// which batches were held, with which signatures, and that they were held lately (R37).
	WordHeldNow
)

// A WordNonce is what a host draws to ask for a WordHeldNow. With the zero nonce it asks for a WordHeld.
// It is twelve random bytes, and then the first and the last index that the host asks about.
type WordNonce [16]byte

const firstIndexInNonce, lastIndexInNonce = 12, 14

// NewWordNonce draws a nonce that asks about some indexes.
func NewWordNonce(indexes Range) (n WordNonce) {
	rand.Read(n[:firstIndexInNonce])
	binary.BigEndian.PutUint16(n[firstIndexInNonce:], uint16(indexes.First))
	binary.BigEndian.PutUint16(n[lastIndexInNonce:], uint16(indexes.Last))
	return n
}

// Asked returns those of some indexes that n asks about, and whether there are any.
func (n WordNonce) Asked(indexes Range) (Range, bool) {
	first := max(indexes.First, uint32(binary.BigEndian.Uint16(n[firstIndexInNonce:])))
	last := min(indexes.Last, uint32(binary.BigEndian.Uint16(n[lastIndexInNonce:])))
	return Range{First: first, Last: last}, first <= last
}

// Answer returns the kind of word that n asks for.
func (n WordNonce) Answer() WordKind {
	if n == (WordNonce{}) {
		return WordHeld
	}
	return WordHeldNow
}

// MaxWordRanges bounds the ranges of a word. A server that holds more lists the lowest.
const MaxWordRanges = 64

// MaxWordsSigned bounds the words under one signature.
const MaxWordsSigned = 1 << maxWordPath

const maxWordPath = 6

// LeastWordSize is the length of a word without ranges, which was signed alone.
const LeastWordSize = 1 + 8 + 1 + 32 + 1 + 3 + 64

// A Word is what a server tells a host about one epoch, other than a receipt. It is signed,
// so a relay can pass it on but cannot make it up (R29).
//
// A fleet asks a server for thousands of words a second. So the server signs the root of a
// tree over several, as it does for receipts, and each word comes with its path.
type Word struct {
	Server     uint8
	Time       int64
	Kind       WordKind
	Checkpoint Hash
	Indexes    []Range // in order, and not overlapping

	// Only of a WordHeldNow.
	Nonce   WordNonce
	Digests []Hash // the DigestOfMarks of each range

	TreeSize  uint8
	Leaf      uint8
	Path      []Hash
	Signature trust.Signature
}

// Has reports whether w lists an index.
func (w *Word) Has(index uint32) bool {
	return slices.ContainsFunc(w.Indexes, func(g Range) bool { return g.Has(index) })
}

// SetHeld makes w a WordHeld for some spans of its checkpoint, which are in the order of their first indexes.
func (w *Word) SetHeld(spans []Span) {
	w.Kind = WordHeld
	w.Indexes = nil
	for i := range spans {
		indexes := spans[i].Indexes
		last := len(w.Indexes) - 1
		switch {
		case last >= 0 && indexes.First <= w.Indexes[last].Last+1:
			w.Indexes[last] = w.Indexes[last].Hull(indexes)
		case len(w.Indexes) == MaxWordRanges:
			return
		default:
			w.Indexes = append(w.Indexes, indexes)
		}
	}
}

// SetHeldNow makes w the answer to a nonce. It lists what that asks about of some spans of w's
// checkpoint, which are in order and do not overlap.
func (w *Word) SetHeldNow(nonce WordNonce, spans []Span, markAt func(index uint32) Mark) {
	w.Kind = WordHeldNow
	w.Nonce = nonce
	w.Indexes = nil
	w.Digests = nil
	for i := range spans {
		indexes, isAsked := nonce.Asked(spans[i].Indexes)
		if isAsked && len(w.Indexes) < MaxWordRanges {
			w.Indexes = append(w.Indexes, indexes)
			w.Digests = append(w.Digests, DigestOfMarks(indexes, markAt))
		}
	}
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
	if w.Kind == WordHeldNow {
		b = append(b, w.Nonce[:]...)
		for _, digest := range w.Digests {
			b = append(b, digest[:]...)
		}
	}
	return b
}

// hash returns the leaf that stands for w.
func (w *Word) hash() Hash {
	b := append(make([]byte, 0, 128), "shardwitness/2 word\x00"...)
	return sha256.Sum256(w.appendBody(b))
}

// signedForWords returns what a server signs for a tree of words. Its label keeps such a
// signature from passing for a commit's, whose leaves count as receipts.
func signedForWords(cluster trust.ClusterID, treeSize uint8, root Hash) []byte {
	b := append(make([]byte, 0, 128), "shardwitness/2 words\x00"...)
	b = append(b, cluster[:]...)
	b = append(b, treeSize)
	return append(b, root[:]...)
}

// SignWords gives one signature to between 1 and MaxWordsSigned words.
func SignWords(words []*Word, cluster trust.ClusterID, key ed25519.PrivateKey) {
	leaves := make([]Hash, len(words))
	for i, w := range words {
		leaves[i] = w.hash()
	}
	tree := merkle.Build(leaves)
	treeSize := uint8(len(words))
	signature := trust.Sign(key, signedForWords(cluster, treeSize, tree.Root()))
	for i, w := range words {
		w.TreeSize = treeSize
		w.Leaf = uint8(i)
		w.Path = tree.AppendProof(make([]Hash, 0, maxWordPath), i, i+1)
		w.Signature = signature
	}
}

// Sign signs w alone.
func (w *Word) Sign(cluster trust.ClusterID, key ed25519.PrivateKey) {
	SignWords([]*Word{w}, cluster, key)
}

// Verify reports whether w's server signed it with its current key. An earlier key
// may have been retired for being stolen.
func (w *Word) Verify(cluster *trust.Cluster) bool { return new(WordVerifier).Verify(w, cluster) }

// A WordVerifier remembers each server's last good signature. An emitter that carries a whole fleet
// gets the words of a tree one after another, and so checks one signature for all of them.
// It is safe for concurrent use.
type WordVerifier struct {
	last [disperse.Servers]atomic.Pointer[treeOfWords]
}

type treeOfWords struct {
	cluster   *trust.Cluster
	size      uint8
	root      Hash
	signature trust.Signature
}

// Verify is Word.Verify.
func (v *WordVerifier) Verify(w *Word, cluster *trust.Cluster) bool {
	if int(w.Server) >= disperse.Servers {
		return false
	}
	root, pathFits := merkle.Climb(int(w.TreeSize), int(w.Leaf), w.hash(), w.Path)
	if !pathFits {
		return false
	}
	tree := treeOfWords{cluster: cluster, size: w.TreeSize, root: root, signature: w.Signature}
	last := v.last[w.Server].Load()
	if last != nil && *last == tree {
		return true
	}
	key := cluster.Servers[w.Server].Current().Sign
	if !key.Signed(signedForWords(cluster.ID(), w.TreeSize, root), w.Signature) {
		return false
	}
	v.last[w.Server].Store(&tree)
	return true
}

// Append appends w's encoding.
func (w *Word) Append(b []byte) []byte {
	b = w.appendBody(b)
	b = append(b, w.TreeSize, w.Leaf)
	b = AppendHashes(b, w.Path)
	return append(b, w.Signature[:]...)
}

// Read decodes w, without verifying it. Nothing in w aliases the input.
func (w *Word) Read(r *codec.Reader) {
	w.Server = r.U8(disperse.Servers - 1)
	w.Time = r.I64()
	w.Kind = WordKind(r.U8(uint8(WordHeldNow)))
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
	w.Nonce = WordNonce{}
	w.Digests = nil
	if w.Kind == WordHeldNow {
		r.Fill(w.Nonce[:])
		w.Digests = make([]Hash, len(w.Indexes))
		for i := range w.Digests {
			r.Fill(w.Digests[i][:])
		}
	}
	w.TreeSize = r.U8(MaxWordsSigned)
	w.Leaf = r.U8(MaxWordsSigned - 1)
	w.Path = ReadHashes(r, nil, maxWordPath)
	r.Fill(w.Signature[:])
}
