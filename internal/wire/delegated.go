package wire

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// The answers of a delegated repair (R44).
const (
	KindPieceSum Kind = iota + 56
	KindMadePiece
)

// PieceSum answers a Fetch that wants a Sum. A server that holds no such piece sends nothing.
type PieceSum struct{ chain.PieceSum }

func (*PieceSum) Kind() Kind { return KindPieceSum }

// MadePiece answers a Fetch that wants a piece Made. It has the asker's own shares.
type MadePiece struct {
	Checkpoint []byte       // may be empty if the question has excepted index 0
	Paths      []chain.Hash // of each share in turn
	Run        []byte
}

func (*MadePiece) Kind() Kind { return KindMadePiece }

func (m *MadePiece) Append(b []byte) []byte {
	b = codec.Uvarint(codec.Bytes(b, m.Checkpoint), len(m.Paths))
	for i := range m.Paths {
		b = append(b, m.Paths[i][:]...)
	}
	return append(b, m.Run...)
}

func (m *MadePiece) Read(r *codec.Reader) {
	m.Checkpoint = r.Bytes(chain.MaxCheckpoint)
	hashes := r.Count(chain.MaxEpochBatches*disperse.MaxPath, len(chain.Hash{}))
	m.Paths = slices.Grow(m.Paths[:0], hashes)[:hashes]
	for i := range m.Paths {
		r.Fill(m.Paths[i][:])
	}
	m.Run = r.Rest()
}
