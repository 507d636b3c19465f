package wire

import (
	"math"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// This file has the offers that name their checkpoints by hash. It goes with their last user.

// Their kinds.
const (
	KindLegacyCheckpoint Kind = iota + 30
	KindOfferShare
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

// LegacyCheckpoint must come before its epoch's shares, on every connection.
type LegacyCheckpoint struct {
	Offer
	Checkpoint []byte
}

func (*LegacyCheckpoint) Kind() Kind               { return KindLegacyCheckpoint }
func (m *LegacyCheckpoint) Append(b []byte) []byte { return append(m.append(b), m.Checkpoint...) }

func (m *LegacyCheckpoint) Read(r *codec.Reader) {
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
