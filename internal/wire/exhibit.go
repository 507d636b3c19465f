package wire

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// The servers' words for an exhibit (R42).
const (
	KindAskWords Kind = iota + 124
	KindVouched
)

// MaxWordsAsked bounds the batches in one question. Each may have to be read from the remote tier.
const MaxWordsAsked = 16

// AskWords is answered by a Vouched for each of the batches that the server stores.
// Only the holder of a grant for their entries may ask.
type AskWords struct{ Batches []AskedBatch }

// An AskedBatch says where to look for a batch, and which one is meant.
type AskedBatch struct {
	Stream      chain.Stream
	Position    chain.Position
	Fingerprint chain.Hash
}

func (*AskWords) Kind() Kind { return KindAskWords }

func (m *AskWords) Append(b []byte) []byte {
	b = codec.Uvarint(b, len(m.Batches))
	for _, batch := range m.Batches {
		b = batch.Stream.Append(b)
		b = codec.U32(b, batch.Position.Epoch)
		b = codec.Uvarint(b, batch.Position.Index)
		b = append(b, batch.Fingerprint[:]...)
	}
	return b
}

func (m *AskWords) Read(r *codec.Reader) {
	m.Batches = make([]AskedBatch, r.Count(MaxWordsAsked, len(chain.Hash{})))
	for i := range m.Batches {
		batch := &m.Batches[i]
		batch.Stream.Read(r)
		batch.Position.Epoch = r.U32()
		batch.Position.Index = uint32(r.Uvarint(chain.MaxEpochBatches))
		r.Fill(batch.Fingerprint[:])
	}
}

// Vouched has a server's word for one batch, and the host's signature as that server stores it.
// A rebuild may lack that signature, since it checks only the last one of a chain.
type Vouched struct {
	Batch     int // its place in the question
	Signature trust.Signature
	Word      chain.Word
}

func (*Vouched) Kind() Kind { return KindVouched }

func (m *Vouched) Append(b []byte) []byte {
	b = codec.Uvarint(b, m.Batch)
	b = append(b, m.Signature[:]...)
	return m.Word.Append(b)
}

func (m *Vouched) Read(r *codec.Reader) {
	m.Batch = int(r.Uvarint(MaxWordsAsked - 1))
	r.Fill(m.Signature[:])
	m.Word.Read(r)
}
