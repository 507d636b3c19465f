package wire

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
)

// AskReach is answered by one Reach for each stream that the caller may see, in the order
// of streams (R33). A server refuses a date that lies within the retention.
type AskReach struct{ Date time.Time }

func (*AskReach) Kind() Kind               { return KindAskReach }
func (m *AskReach) Append(b []byte) []byte { return expiry.AppendDate(b, m.Date) }
func (m *AskReach) Read(r *codec.Reader)   { m.Date = expiry.ReadDate(r) }

// Reach says how far a server has reached in one life.
type Reach struct{ expiry.Reach }

func (*Reach) Kind() Kind { return KindReach }

// AskToken is answered by one Token.
type AskToken struct{}

func (*AskToken) Kind() Kind             { return KindAskToken }
func (*AskToken) Append(b []byte) []byte { return b }
func (*AskToken) Read(*codec.Reader)     {}

// Token carries a server's current token.
type Token struct{ expiry.Token }

func (*Token) Kind() Kind               { return KindToken }
func (m *Token) Append(b []byte) []byte { return append(b, m.Token[:]...) }
func (m *Token) Read(r *codec.Reader)   { r.Fill(m.Token[:]) }

// AskConsent is answered by one Consent, which leaves out the proposals that the server
// does not consent to. A server refuses a moment that does not have its current token.
type AskConsent struct {
	Date      time.Time
	Moment    expiry.Moment
	Proposals []expiry.Proposal
}

func (*AskConsent) Kind() Kind { return KindAskConsent }

func (m *AskConsent) Append(b []byte) []byte {
	b = expiry.AppendDate(b, m.Date)
	b = m.Moment.Append(b)
	b = codec.Uvarint(b, len(m.Proposals))
	for i := range m.Proposals {
		b = m.Proposals[i].Append(b)
	}
	return b
}

func (m *AskConsent) Read(r *codec.Reader) {
	m.Date = expiry.ReadDate(r)
	m.Moment.Read(r)
	m.Proposals = make([]expiry.Proposal, r.Count(expiry.MaxProposals, expiry.LeastProposalSize))
	for i := range m.Proposals {
		m.Proposals[i].Read(r)
	}
}

// Consent carries a signed answer.
type Consent struct{ expiry.Answer }

func (*Consent) Kind() Kind { return KindConsent }
