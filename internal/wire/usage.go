package wire

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// MaxUsages bounds the answers to AskUsage.
const MaxUsages = 1024

// AskUsage is answered by one Usage for each of the largest streams that the
// caller may see, the largest first.
type AskUsage struct{ empty }

func (*AskUsage) Kind() Kind { return KindAskUsage }

// Usage is about how much of a server's disk one stream takes.
type Usage struct {
	Stream chain.Stream
	Bytes  uint64
}

func (*Usage) Kind() Kind               { return KindUsage }
func (m *Usage) Append(b []byte) []byte { return codec.U64(m.Stream.Append(b), m.Bytes) }

func (m *Usage) Read(r *codec.Reader) {
	m.Stream.Read(r)
	m.Bytes = r.U64()
}

// AskEpochSizes is answered by one EpochSize for each epoch held, in order.
type AskEpochSizes struct{ Stream chain.Stream }

func (*AskEpochSizes) Kind() Kind               { return KindAskEpochSizes }
func (m *AskEpochSizes) Append(b []byte) []byte { return m.Stream.Append(b) }
func (m *AskEpochSizes) Read(r *codec.Reader)   { m.Stream.Read(r) }

// EpochSize is how much a server stores of one epoch, and where that is in its stream.
type EpochSize struct {
	Epoch    uint32
	Received int64 // when servers first got any of it
	FirstSeq uint64
	Bytes    uint64
}

func (*EpochSize) Kind() Kind { return KindEpochSize }

func (m *EpochSize) Append(b []byte) []byte {
	b = codec.U32(b, m.Epoch)
	b = codec.I64(b, m.Received)
	b = codec.U64(b, m.FirstSeq)
	return codec.U64(b, m.Bytes)
}

func (m *EpochSize) Read(r *codec.Reader) {
	*m = EpochSize{Epoch: r.U32(), Received: r.I64(), FirstSeq: r.U64(), Bytes: r.U64()}
}
