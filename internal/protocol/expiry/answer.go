package expiry

import (
	"crypto/ed25519"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file has what is asked and what is answered. The bytes are in docs/formats/servers.md.

// MaxProposals bounds one question, and so the consents in one answer.
const MaxProposals = 1024

// The length of the shortest encoding of each thing that comes in lists.
const (
	leastStreamSize   = 2 + 4
	LeastProposalSize = leastStreamSize + 4 + 1
	leastConsentSize  = LeastProposalSize + 32 + 32 + 8
	leastAnswerSize   = 1 + 8 + 32 + 32 + 1 + 64
)

// AppendDate appends a date, in whole seconds since 1970.
func AppendDate(b []byte, date time.Time) []byte { return codec.I64(b, date.Unix()) }

// ReadDate decodes a date. It admits those that a cut can have.
func ReadDate(r *codec.Reader) time.Time {
	seconds := r.I64()
	if seconds <= 0 || seconds >= 1<<37 {
		r.Fail()
	}
	return time.Unix(seconds, 0).UTC()
}

// Append appends m's encoding.
func (m *Reach) Append(b []byte) []byte {
	b = m.Stream.Append(b)
	b = codec.U32(b, m.Unbroken)
	b = append(b, byte(m.Stop))
	b = codec.U32(b, m.PassingOver)
	return codec.Bool(b, m.IsWhole)
}

// Read decodes m.
func (m *Reach) Read(r *codec.Reader) {
	m.Stream.Read(r)
	m.Unbroken = r.U32()
	m.Stop = Stop(r.U8(uint8(NotCaughtUp)))
	m.PassingOver = r.U32()
	m.IsWhole = r.Bool()
	if m.Unbroken == trust.WholeLife || m.PassingOver == trust.WholeLife {
		r.Fail()
	}
}

// A Proposal is a cut that the servers are asked to consent to.
type Proposal struct {
	Stream     chain.Stream
	Epoch      uint32 // the lowest that would be kept, or trust.WholeLife
	PassesOver bool   // numbers below it may be missing, in a life that is revoked
}

// IsWhole reports whether p would keep nothing of its life.
func (p Proposal) IsWhole() bool { return p.Epoch == trust.WholeLife }

// Append appends p's encoding.
func (p *Proposal) Append(b []byte) []byte {
	b = p.Stream.Append(b)
	b = codec.U32(b, p.Epoch)
	return codec.Bool(b, p.PassesOver)
}

// Read decodes p.
func (p *Proposal) Read(r *codec.Reader) {
	p.Stream.Read(r)
	p.Epoch = r.U32()
	p.PassesOver = r.Bool()
	if p.Stream.Life == 0 || p.Epoch == 0 {
		r.Fail()
	}
}

// A Consent is one server's word that it has reached a proposal's epoch, and that it holds
// no rival of that epoch's checkpoint.
type Consent struct {
	Proposal
	Enrollment trust.Digest
	Checkpoint chain.Hash // for a whole life, a trust.Ending
	FirstSeq   uint64     // the checkpoint's; for a whole life, the number after its last entry
}

func (c *Consent) append(b []byte) []byte {
	b = c.Proposal.Append(b)
	b = append(b, c.Enrollment[:]...)
	b = append(b, c.Checkpoint[:]...)
	return codec.U64(b, c.FirstSeq)
}

func (c *Consent) read(r *codec.Reader) {
	c.Proposal.Read(r)
	r.Fill(c.Enrollment[:])
	r.Fill(c.Checkpoint[:])
	c.FirstSeq = r.U64()
	if c.FirstSeq == 0 {
		r.Fail()
	}
}

// An Answer is one server's signature over its consents to many proposals.
//
// It names the cluster file by which the server has judged, since that has the retention,
// the holds and the revocations. It does not go stale: see [Walk] for why it stays true.
type Answer struct {
	Server      uint8
	Date        time.Time
	ClusterFile trust.Digest
	Moment      MomentID
	Consents    []Consent
	Clock       time.Time // only for SightingDate: the server's time after it had looked
	Signature   trust.Signature
}

func (a *Answer) appendBody(b []byte) []byte {
	b = append(b, a.Server)
	b = AppendDate(b, a.Date)
	b = append(b, a.ClusterFile[:]...)
	b = append(b, a.Moment[:]...)
	b = codec.Uvarint(b, len(a.Consents))
	for i := range a.Consents {
		b = a.Consents[i].append(b)
	}
	if a.Date.Equal(SightingDate) {
		b = AppendDate(b, a.Clock)
	}
	return b
}

func (a *Answer) signed(cluster trust.ClusterID) []byte {
	message := []byte("shardwitness/2 expiry answer\x00")
	message = append(message, cluster[:]...)
	return a.appendBody(message)
}

// Sign signs a.
func (a *Answer) Sign(cluster trust.ClusterID, key ed25519.PrivateKey) {
	a.Signature = trust.Sign(key, a.signed(cluster))
}

// isSigned reports whether a's server signed it with its current key. An earlier key may
// have been retired for being stolen.
func (a *Answer) isSigned(cluster *trust.Cluster) bool {
	key := cluster.Servers[a.Server].Current().Sign
	return key.Signed(a.signed(cluster.ID()), a.Signature)
}

// Append appends a's encoding.
func (a *Answer) Append(b []byte) []byte { return append(a.appendBody(b), a.Signature[:]...) }

// Read decodes a. It does not check the signature.
func (a *Answer) Read(r *codec.Reader) {
	a.Server = r.U8(disperse.Servers - 1)
	a.Date = ReadDate(r)
	r.Fill(a.ClusterFile[:])
	r.Fill(a.Moment[:])
	a.Consents = make([]Consent, r.Count(MaxProposals, leastConsentSize))
	for i := range a.Consents {
		a.Consents[i].read(r)
	}
	if a.Date.Equal(SightingDate) {
		a.Clock = ReadDate(r)
	}
	r.Fill(a.Signature[:])
}
