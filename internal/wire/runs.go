package wire

import (
	"crypto/sha256"
	"math"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// Rolls and runs of echoes (R46).
const (
	KindRoll Kind = iota + 140
	KindRuns
)

// MaxRollNames bounds the names in one Roll.
const MaxRollNames = 1024

// Roll says where a relay goes on in its roll. Its names take the places from First on. Each later share
// that is not backfill takes the next place, until another Roll comes. It has no number, and gets no answer.
type Roll struct {
	// IsPaused says that the later shares have no places, as before a connection's first Roll. The rest is then left out.
	IsPaused bool
	First    uint32
	Names    []chain.Hash // of batches whose shares the server gets later, or never
}

func (*Roll) Kind() Kind { return KindRoll }

func (m *Roll) Append(b []byte) []byte {
	if m.IsPaused {
		return b
	}
	b = codec.U32(b, m.First)
	for i := range m.Names {
		b = append(b, m.Names[i][:]...)
	}
	return b
}

// Read uses the memory of m.Names again.
func (m *Roll) Read(r *codec.Reader) {
	*m = Roll{IsPaused: r.Len() == 0, Names: m.Names[:0]}
	if m.IsPaused {
		return
	}
	m.First = r.U32()
	for range min(r.Len()/sha256.Size, MaxRollNames) {
		var name chain.Hash
		r.Fill(name[:])
		m.Names = append(m.Names, name)
	}
}

// Runs is all that is said on an echo link: echoes, alone or in runs, and the numbers of stored records.
// A nonce of zero stands for the last one on the link.
type Runs agree.Frame

// The bits of its first byte say which parts it has.
const (
	hasNonce = 1 << iota
	hasStored
	hasEchoes
	hasLoad
)

const encodedRunSize = 4 + 4 + 1 + 8

func (*Runs) Kind() Kind { return KindRuns }

func (m *Runs) Append(b []byte) []byte {
	parts := len(b)
	b = append(b, 0)
	if m.Load > 0 {
		b[parts] |= hasLoad
		b = append(b, m.Load)
	}
	if m.Nonce != (agree.Nonce{}) {
		b[parts] |= hasNonce
		b = append(b, m.Nonce[:]...)
	}
	if len(m.Stored) > 0 {
		b[parts] |= hasStored
		b = appendStored(b, m.Stored)
	}
	if len(m.Runs)+len(m.Echoes) == 0 {
		return b
	}
	b[parts] |= hasEchoes
	b = codec.U32(b, m.First)
	b = codec.Uvarint(b, len(m.Runs))
	for _, run := range m.Runs {
		b = codec.U32(b, uint32(run.First.Roll))
		b = codec.U32(b, run.First.Serial)
		b = append(b, byte(run.Length-1))
		b = codec.U64(b, run.Tag)
	}
	return append(b, m.Echoes...)
}

// Read uses the memory of m again, and leaves its nonce as it is if the frame has none.
func (m *Runs) Read(r *codec.Reader) {
	*m = Runs{Nonce: m.Nonce, Stored: m.Stored[:0], Runs: m.Runs[:0]}
	parts := r.U8(hasNonce | hasStored | hasEchoes | hasLoad)
	if parts&hasLoad != 0 {
		m.Load = r.U8(math.MaxUint8)
		refuseEmptyPart(r, m.Load == 0)
	}
	if parts&hasNonce != 0 {
		r.Fill(m.Nonce[:])
		refuseEmptyPart(r, m.Nonce == agree.Nonce{})
	}
	if parts&hasStored != 0 {
		m.Stored = readStored(r, m.Stored)
		refuseEmptyPart(r, len(m.Stored) == 0)
	}
	if parts&hasEchoes == 0 {
		return
	}
	m.First = r.U32()
	for range r.Count(MaxEchoes, encodedRunSize) {
		var run agree.Run
		run.First.Roll = agree.RollID(r.U32())
		run.First.Serial = r.U32()
		run.Length = 1 + int(r.U8(agree.MaxRun-1))
		run.Tag = r.U64()
		m.Runs = append(m.Runs, run)
	}
	m.Echoes = r.Rest()
	if len(m.Echoes)%agree.EchoSize != 0 || (*agree.Frame)(m).Len() > MaxEchoes {
		r.Fail()
	}
	refuseEmptyPart(r, len(m.Runs)+len(m.Echoes) == 0)
}

// refuseEmptyPart keeps a frame to one encoding: Append announces no part that is empty.
func refuseEmptyPart(r *codec.Reader, isEmpty bool) {
	if isEmpty {
		r.Fail()
	}
}

// ReceiveEchoes takes the next frame of an echo link. It has to be given the same m each time.
func (c *Conn) ReceiveEchoes(m *agree.Frame) error {
	frame, err := c.Receive()
	if err != nil {
		return err
	}
	return frame.Decode((*Runs)(m))
}
