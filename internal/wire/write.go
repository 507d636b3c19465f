package wire

import (
	"math"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// MaxOffer bounds the frames that an emitter sends.
const MaxOffer = chain.MaxBatch/disperse.Needed + 1<<10

// A Priority says how an offer should be treated.
type Priority uint8

// The priorities.
const (
	Live     Priority = iota // answered by Ack, with the next group commit
	Urgent                   // the same, but someone is waiting: commit now
	Backfill                 // already saved elsewhere: answered by Kept, after live writes
)

// An Offer is the head of both kinds of offer. The emitter chooses the ID, and
// gets it back in one Ack, Kept or Refusal.
type Offer struct {
	ID       uint64
	Priority Priority
}

func (o *Offer) append(b []byte) []byte { return append(codec.Uvarint(b, o.ID), byte(o.Priority)) }

func (o *Offer) read(r *codec.Reader) {
	o.ID, o.Priority = r.Uvarint(math.MaxUint64), Priority(r.U8(uint8(Backfill)))
}

// OfferCheckpoint must come before its epoch's shares, on every connection.
type OfferCheckpoint struct {
	Offer
	Checkpoint []byte
}

func (*OfferCheckpoint) Kind() Kind               { return KindOfferCheckpoint }
func (m *OfferCheckpoint) Append(b []byte) []byte { return append(m.append(b), m.Checkpoint...) }

func (m *OfferCheckpoint) Read(r *codec.Reader) {
	m.read(r)
	m.Checkpoint = r.Rest()
}

// OfferShare carries one server's share of a batch. The root and the
// fingerprint are not sent: Complete computes them, so a good ticket shows that
// the share is good too.
type OfferShare struct {
	Offer
	Share  chain.Share
	Ticket seal.Tag
	Path   []chain.Hash
}

// Set makes m the offer of b to server.
func (m *OfferShare) Set(o Offer, b *chain.Batch, server int) {
	m.Offer, m.Ticket = o, b.Tickets[server]
	m.Share = chain.Share{SignedHeader: b.SignedHeader, Data: b.Codeword.Share(server)}
	m.Path = b.Codeword.AppendPath(m.Path[:0], server)
}

// Complete fills in the root and the fingerprint of a decoded offer.
func (m *OfferShare) Complete(server int) (ok bool) {
	m.Share.Root, ok = disperse.RootOf(server, m.Share.Data, m.Path)
	m.Share.Fingerprint = m.Share.Sum()
	return ok
}

// DecodeShare is Decode for an offer of a share, without an allocation.
func (f Frame) DecodeShare(m *OfferShare) error {
	r := codec.NewReader(f.Body)
	m.Read(r)
	if f.Kind != KindOfferShare || r.Done() != nil {
		return f.Decode(m) // for its error
	}
	return nil
}

func (*OfferShare) Kind() Kind { return KindOfferShare }

func (m *OfferShare) Append(b []byte) []byte {
	b = append(append(m.Share.AppendRootless(m.append(b)), m.Share.Signature[:]...), m.Ticket[:]...)
	return append(chain.AppendHashes(b, m.Path), m.Share.Data...)
}

func (m *OfferShare) Read(r *codec.Reader) {
	m.read(r)
	m.Share.ReadRootless(r)
	r.Fill(m.Share.Signature[:])
	r.Fill(m.Ticket[:])
	m.Path = chain.ReadHashes(r, m.Path, 4)
	m.Share.Data = r.Take(int(m.Share.Size / disperse.Needed))
}

// An Ack is the receipts for all of one connection's offers in a commit. Their
// hashes are the leaves from First on, in the order of IDs.
type Ack struct {
	Commit chain.Commit
	First  uint32
	IDs    []uint64
	Proof  []chain.Hash
	Load   uint8 // how much the server would like larger batches; unsigned advice
}

func (*Ack) Kind() Kind { return KindAck }

func (m *Ack) Append(b []byte) []byte {
	return append(chain.AppendHashes(appendIDs(codec.Uvarint(m.Commit.Append(b), m.First), m.IDs), m.Proof), m.Load)
}

func (m *Ack) Read(r *codec.Reader) {
	m.Commit.Read(r)
	m.First = uint32(r.Uvarint(chain.MaxCommit - 1))
	m.IDs = readIDs(r, m.IDs)
	m.Proof = chain.ReadHashes(r, m.Proof, merkle.MaxProof)
	m.Load = r.U8(math.MaxUint8)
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

// A Refusal turns one offer down. Rival is set for CodeRival, and Cut for CodeExpired.
type Refusal struct {
	ID     uint64
	Reason Error
	Rival  Rival
	Cut    *trust.Cut
}

func (*Refusal) Kind() Kind { return KindRefusal }

func (m *Refusal) Append(b []byte) []byte {
	b = codec.Uvarint(b, m.ID)
	b = m.Reason.Append(b)
	b = m.Rival.append(b)
	return trust.AppendOptionalCut(b, m.Cut)
}

func (m *Refusal) Read(r *codec.Reader) {
	m.ID = r.Uvarint(math.MaxUint64)
	m.Reason.Read(r)
	m.Rival.read(r)
	m.Cut = trust.ReadOptionalCut(r)
}

// Ping is echoed by the server, so an emitter can tell a dead link from a quiet one.
type Ping struct{ empty }

func (*Ping) Kind() Kind { return KindPing }
