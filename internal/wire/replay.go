package wire

import (
	"encoding/binary"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// This file has the messages by which a relay replays what a server has missed (R47).
//
// The relay calls on a second connection, as RoleReplay, and offers one Portion at a time. The server sends a Pull for
// each piece of it that its link has room for, and the relay answers each with a Pulled. Joined, the
// pieces are whole frames: OfferCheckpoint, which only binds a slot here, and Replayed. The server ends each portion
// with Stored, and only then may the relay let go of it.

// The kinds of these messages.
const (
	KindPortion Kind = iota + 190
	KindPull
	KindPulled
	KindReplayed
	KindStored
)

// Their bounds.
const (
	MaxPortion     = 4 << 20
	MinPull        = 1 << 10 // unless less is left of the portion
	MaxPull        = 256 << 10
	MaxReplayed    = 512 // shares in one frame
	MaxReplaySlots = 1 << 14
)

// Portion offers the next bytes of a server's backlog.
type Portion struct{ Bytes int }

func (*Portion) Kind() Kind               { return KindPortion }
func (m *Portion) Append(b []byte) []byte { return codec.Uvarint(b, m.Bytes) }
func (m *Portion) Read(r *codec.Reader)   { m.Bytes = readByteCount(r, MaxPortion) }

// Pull asks for the next bytes of the portion.
type Pull struct{ Bytes int }

func (*Pull) Kind() Kind               { return KindPull }
func (m *Pull) Append(b []byte) []byte { return codec.Uvarint(b, m.Bytes) }
func (m *Pull) Read(r *codec.Reader)   { m.Bytes = readByteCount(r, MaxPull) }

func readByteCount(r *codec.Reader, most uint64) int {
	count := int(r.Uvarint(most))
	if count == 0 {
		r.Fail()
	}
	return count
}

// Pulled answers a Pull.
type Pulled struct{ Piece []byte }

func (*Pulled) Kind() Kind               { return KindPulled }
func (m *Pulled) Append(b []byte) []byte { return append(b, m.Piece...) }
func (m *Pulled) Read(r *codec.Reader)   { m.Piece = readShares(r) }

// Stored says what has become of a portion.
type Stored struct {
	// IsAll says that each of its shares is synced on the server's disk, or is cut or purged there.
	IsAll bool
}

func (*Stored) Kind() Kind               { return KindStored }
func (m *Stored) Append(b []byte) []byte { return codec.Bool(b, m.IsAll) }
func (m *Stored) Read(r *codec.Reader)   { m.IsAll = r.Bool() }

// Replayed has one server's shares of some saved batches, and the receipts of seven servers for each.
type Replayed struct {
	Count    int              // of the shares
	Vouchers []quorum.Voucher // for the list of their names
	Shares   []byte           // as in OfferShares, with zeros for the tickets
}

func (*Replayed) Kind() Kind { return KindReplayed }

func (m *Replayed) Append(b []byte) []byte {
	b = appendVouchers(codec.Uvarint(b, m.Count), m.Vouchers)
	return append(b, m.Shares...)
}

func (m *Replayed) Read(r *codec.Reader) {
	m.Count = int(r.Uvarint(MaxReplayed))
	m.Vouchers = readVouchers(r, m.Count)
	m.Shares = readShares(r)
}

// CutFrame takes the first frame off a portion.
func CutFrame(portion []byte) (first Frame, rest []byte, err error) {
	if len(portion) < frameHead {
		return Frame{}, nil, codec.ErrMalformed
	}
	size := binary.BigEndian.Uint32(portion)
	body := portion[frameHead:]
	if uint64(size) > uint64(len(body)) {
		return Frame{}, nil, codec.ErrMalformed
	}
	return Frame{Kind: Kind(portion[frameHead-1]), Body: body[:size]}, body[size:], nil
}
