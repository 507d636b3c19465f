package wire

import (
	"math"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// MaxOffer bounds the frames that a carrier sends to a server. A carrier is a relay, or an
// emitter that goes direct.
const MaxOffer = chain.MaxBatch/disperse.Needed + 1<<10

// A Priority says how an offer should be treated.
type Priority uint8

// The priorities.
const (
	Live     Priority = iota // answered by Ack, with the next group commit
	Urgent                   // the same, but someone is waiting: commit now
	Backfill                 // already saved elsewhere: answered by Kept, after live writes
)

func readPriority(r *codec.Reader) Priority { return Priority(r.U8(uint8(Backfill))) }

// MaxSlots bounds the slots of one connection to a server. A server holds memory for every
// slot up to the highest that is in use, so a carrier uses low numbers, and uses them again.
const MaxSlots = 1 << 18

func readSlot(r *codec.Reader, slots uint64) uint32 { return uint32(r.Uvarint(slots - 1)) }

func readID(r *codec.Reader) uint64 { return r.Uvarint(math.MaxUint64) }

// OfferCheckpoint binds a slot to a checkpoint, in place of whatever it was bound to.
// If the server refuses the checkpoint, the slot is bound to nothing.
//
// A carrier's requests have no IDs on the wire. Both ends number them from 0 on each
// connection: one number for each checkpoint, each share, each place of a Parcel and each
// AskHeld. The server gives each request's number back in one answer.
type OfferCheckpoint struct {
	Slot     uint32
	Priority Priority
	// Renewal is the life's present enrollment, if the checkpoint was signed under another edition.
	Renewal    *trust.Enrollment
	Checkpoint []byte
}

func (*OfferCheckpoint) Kind() Kind { return KindOfferCheckpoint }

func (m *OfferCheckpoint) Append(b []byte) []byte {
	b = codec.Uvarint(b, m.Slot)
	b = append(b, byte(m.Priority))
	b = codec.Bool(b, m.Renewal != nil)
	if m.Renewal != nil {
		b = m.Renewal.Append(b)
	}
	return append(b, m.Checkpoint...)
}

func (m *OfferCheckpoint) Read(r *codec.Reader) {
	m.Slot = readSlot(r, MaxSlots)
	m.Priority = readPriority(r)
	m.Renewal = nil
	if r.Bool() {
		m.Renewal = new(trust.Enrollment)
		m.Renewal.Read(r)
	}
	m.Checkpoint = r.Rest()
}

// OfferShares carries one server's shares of any number of batches, in any slots.
// The frame may not exceed MaxOffer, which one share alone never does.
type OfferShares struct {
	Priority Priority
	// SentAt is the carrier's clock, in milliseconds from any moment that is the same for the
	// whole connection. It shows a server how long offers queue on their way to it.
	SentAt uint64
	Shares []byte // one or more, written by Trail.Append and read by OfferedShare.Read
}

// maxSentAt is about 35 years, so that sums of such times cannot overflow.
const maxSentAt = 1<<40 - 1

func (*OfferShares) Kind() Kind { return KindOfferShares }

func (m *OfferShares) Append(b []byte) []byte {
	b = append(b, byte(m.Priority))
	b = codec.Uvarint(b, m.SentAt)
	return append(b, m.Shares...)
}

func (m *OfferShares) Read(r *codec.Reader) {
	m.Priority = readPriority(r)
	m.SentAt = r.Uvarint(maxSentAt)
	m.Shares = readShares(r)
}

func readShares(r *codec.Reader) []byte {
	if r.Len() == 0 {
		r.Fail()
	}
	return r.Rest()
}

// AskHeld asks what the server holds under a slot's checkpoint. It is answered by Held or Refusal.
type AskHeld struct {
	Slot  uint32
	Nonce chain.WordNonce
}

func (*AskHeld) Kind() Kind               { return KindAskHeld }
func (m *AskHeld) Append(b []byte) []byte { return append(codec.Uvarint(b, m.Slot), m.Nonce[:]...) }

func (m *AskHeld) Read(r *codec.Reader) {
	m.Slot = readSlot(r, MaxSlots)
	r.Fill(m.Nonce[:])
}

// Held answers AskHeld.
type Held struct {
	ID   uint64
	Word chain.Word
}

func (*Held) Kind() Kind { return KindHeld }

func (m *Held) Append(b []byte) []byte {
	b = codec.Uvarint(b, m.ID)
	return m.Word.Append(b)
}

func (m *Held) Read(r *codec.Reader) {
	m.ID = readID(r)
	m.Word.Read(r)
}

// An Ack is the receipts for all of one connection's offers in a commit. Their
// hashes are the leaves from First on, in the order of IDs.
type Ack struct {
	Commit chain.Commit
	First  uint32
	IDs    []uint64
	Proof  []chain.Hash
}

func (*Ack) Kind() Kind { return KindAck }

func (m *Ack) Append(b []byte) []byte {
	b = m.Commit.Append(b)
	b = codec.Uvarint(b, m.First)
	b = appendIDs(b, m.IDs)
	return chain.AppendHashes(b, m.Proof)
}

func (m *Ack) Read(r *codec.Reader) {
	m.Commit.Read(r)
	m.First = uint32(r.Uvarint(chain.MaxCommit - 1))
	m.IDs = readIDs(r, m.IDs)
	m.Proof = chain.ReadHashes(r, m.Proof, merkle.MaxProof)
}

// Kept answers backfill. It is not a receipt and counts towards no quorum.
type Kept struct{ IDs []uint64 }

func (*Kept) Kind() Kind               { return KindKept }
func (m *Kept) Append(b []byte) []byte { return appendIDs(b, m.IDs) }
func (m *Kept) Read(r *codec.Reader)   { m.IDs = readIDs(r, m.IDs) }

func appendIDs(b []byte, ids []uint64) []byte {
	b = codec.Uvarint(b, len(ids))
	var last uint64
	for _, id := range ids {
		b, last = codec.Varint(b, int64(id-last)), id
	}
	return b
}

func readIDs(r *codec.Reader, ids []uint64) []uint64 {
	ids = ids[:0]
	var last uint64
	for range r.Count(chain.MaxCommit, 1) {
		last += uint64(r.Varint())
		ids = append(ids, last)
	}
	return ids
}

// A Rival is what a server holds in the way of an offer: a checkpoint, or a
// header with its checkpoint. It proves nothing until its signatures are checked.
type Rival struct {
	Checkpoint []byte
	Header     *chain.SignedHeader
}

func (v *Rival) append(b []byte) []byte {
	b = codec.Bool(codec.Bytes(b, v.Checkpoint), v.Header != nil)
	if v.Header != nil {
		b = v.Header.Append(b)
	}
	return b
}

func (v *Rival) read(r *codec.Reader) {
	*v = Rival{Checkpoint: r.Bytes(chain.MaxCheckpoint)}
	if r.Bool() {
		v.Header = new(chain.SignedHeader)
		v.Header.Read(r)
	}
}

// A Refusal turns one request down. Rival is set for CodeRival, and Cut for CodeExpired.
// Word may be set for CodeOverAllowance.
type Refusal struct {
	ID     uint64
	Reason Error
	Rival  Rival
	Cut    *trust.Cut
	Word   *chain.Word
}

func (*Refusal) Kind() Kind { return KindRefusal }

func (m *Refusal) Append(b []byte) []byte {
	b = codec.Uvarint(b, m.ID)
	b = m.Reason.Append(b)
	b = m.Rival.append(b)
	b = trust.AppendOptionalCut(b, m.Cut)
	b = codec.Bool(b, m.Word != nil)
	if m.Word != nil {
		b = m.Word.Append(b)
	}
	return b
}

func (m *Refusal) Read(r *codec.Reader) {
	m.ID = readID(r)
	m.Reason.Read(r)
	m.Rival.read(r)
	m.Cut = trust.ReadOptionalCut(r)
	m.Word = nil
	if r.Bool() {
		m.Word = new(chain.Word)
		m.Word.Read(r)
	}
}

// Ping is echoed by the server, so an emitter can tell a dead link from a quiet one.
type Ping struct{ empty }

func (*Ping) Kind() Kind { return KindPing }
