package wire

import (
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// Salvaging a spool (R13).
const (
	KindAskSalvage Kind = iota + 120
	KindSalvaged
)

// MaxSalvaged bounds the checkpoints in one question.
const MaxSalvaged = 128

// AskSalvage shows checkpoints that the server need not hold. It is answered by one Salvaged for
// each, in order. Only the holder of a grant for their hosts may ask.
type AskSalvage struct{ Checkpoints [][]byte }

func (*AskSalvage) Kind() Kind { return KindAskSalvage }

func (m *AskSalvage) Append(b []byte) []byte {
	b = codec.Uvarint(b, len(m.Checkpoints))
	for _, checkpoint := range m.Checkpoints {
		b = codec.Bytes(b, checkpoint)
	}
	return b
}

func (m *AskSalvage) Read(r *codec.Reader) {
	m.Checkpoints = make([][]byte, r.Count(MaxSalvaged, 1))
	for i := range m.Checkpoints {
		m.Checkpoints[i] = r.Bytes(chain.MaxCheckpoint)
	}
}

// A Withholding says why a server gives no key share.
type Withholding uint8

// The reasons.
const (
	NotWithheld      Withholding = iota
	WithheldAsCut                // the epoch lies below its life's cut
	WithheldAsPurged             // the authority has purged it
	WithheldAsLate               // it claims a time after the grant's end
	WithheldAsShut               // none of the server's keys opens the share

	// LastWithholding is the highest reason that there is.
	LastWithholding = WithheldAsShut
)

// Salvaged has the server's key share of one checkpoint, unless that is withheld.
type Salvaged struct {
	Withheld Withholding
	KeyShare disperse.Secret
}

func (*Salvaged) Kind() Kind { return KindSalvaged }

func (m *Salvaged) Append(b []byte) []byte {
	return append(append(b, byte(m.Withheld)), m.KeyShare[:]...)
}

func (m *Salvaged) Read(r *codec.Reader) {
	m.Withheld = Withholding(r.U8(uint8(LastWithholding)))
	r.Fill(m.KeyShare[:])
}
