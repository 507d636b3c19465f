package wire

import (
	"context"
	"errors"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/retiring"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Registrars and retirements (R49, R50).
const (
	KindAskRetirements Kind = iota + 160
	KindRetirements
	KindNotices
	KindAskEnds
	KindEnds
	KindAskVotedFor
	KindVotedFor
	KindAskBegun
	KindBegun
	KindAskStops
)

// AskRetirements is answered by Retirements, as many times as it takes to list those of the
// hosts that the caller may see. They are sorted by life, and a life's order comes before its notice.
type AskRetirements struct {
	OnlyOrders bool
	// Unless is the digest of the asker's own orders, or zero. A server that has the same lists nothing.
	Unless trust.Digest
}

func (*AskRetirements) Kind() Kind { return KindAskRetirements }

func (m *AskRetirements) Append(b []byte) []byte {
	return append(codec.Bool(b, m.OnlyOrders), m.Unless[:]...)
}

func (m *AskRetirements) Read(r *codec.Reader) {
	m.OnlyOrders = r.Bool()
	r.Fill(m.Unless[:])
}

// AskStops is answered like AskRetirements, with every order of 'stop' that the server has ever had.
type AskStops struct {
	Unless trust.Digest
	Host   string // empty for all hosts, which only a peer may ask
}

func (*AskStops) Kind() Kind { return KindAskStops }

func (m *AskStops) Append(b []byte) []byte {
	b = append(b, m.Unless[:]...)
	if m.Host == "" {
		return b
	}
	return codec.Bytes(b, m.Host)
}

func (m *AskStops) Read(r *codec.Reader) {
	r.Fill(m.Unless[:])
	m.Host = ""
	if r.Len() > 0 {
		m.Host = trust.ReadName(r)
	}
}

// MaxRetirements bounds one Retirements.
const MaxRetirements = 1024

// Retirements carries orders and notices, whose signatures are yet to be checked. To a server it
// is a question that has only orders, and is answered by Done once the server has synced them.
type Retirements struct{ List []trust.Retirement }

func (*Retirements) Kind() Kind                   { return KindRetirements }
func (m *Retirements) orders() []trust.Retirement { return m.List }
func (m *Retirements) Append(b []byte) []byte     { return trust.AppendRetirements(b, m.List) }

func (m *Retirements) Read(r *codec.Reader) {
	m.List = trust.ReadRetirements(r, MaxRetirements)
	if len(m.List) == 0 {
		r.Fail() // or a liar could keep an answer going with empty parts
	}
}

// maxRetirementsListed ends a liar's list, since not every reader verifies them all. It is 25 for each of 40,000 hosts.
const maxRetirementsListed = 1 << 20

// ListRetirements gives each part of one server's list to each. It checks their order, and no signature.
func (c *Client) ListRetirements(ctx context.Context, server int, question Message, each func([]trust.Retirement) error) error {
	listed := 0
	return readList[Retirements](ctx, c, server, question, (*trust.Retirement).Compare, func(some []trust.Retirement) error {
		listed += len(some)
		if listed > maxRetirementsListed {
			return errors.New("lists retirements without end")
		}
		return each(some)
	})
}

// MaxNotices bounds one Notices.
const MaxNotices = 256

// Notices is a question, which is answered by Done once the server has synced those that it
// keeps. It leaves out a notice if it does not store that enrollment, or stores a later epoch.
type Notices struct{ List []Notice }

// A Notice comes with the checkpoint that it names, which shows that this exists already.
type Notice struct {
	trust.Retirement
	Shown []byte
}

func (*Notices) Kind() Kind { return KindNotices }

func (m *Notices) Append(b []byte) []byte {
	b = codec.Uvarint(b, len(m.List))
	for i := range m.List {
		b = m.List[i].Retirement.Append(b)
		b = codec.Bytes(b, m.List[i].Shown)
	}
	return b
}

func (m *Notices) Read(r *codec.Reader) {
	m.List = make([]Notice, r.Count(MaxNotices, trust.LeastRetirementSize))
	for i := range m.List {
		m.List[i].Retirement.Read(r)
		m.List[i].Shown = r.Bytes(chain.MaxCheckpoint)
	}
}

// AskEnds is answered by one Ends for the lives that it names. If it names none, it is answered
// by any number of Ends, for the lives that the server would have the authority retire.
type AskEnds struct {
	Moment expiry.Moment
	Lives  []chain.Stream
}

func (*AskEnds) Kind() Kind { return KindAskEnds }

func (m *AskEnds) Append(b []byte) []byte {
	b = codec.Uvarint(m.Moment.Append(b), len(m.Lives))
	for _, life := range m.Lives {
		b = life.Append(b)
	}
	return b
}

func (m *AskEnds) Read(r *codec.Reader) {
	const leastStreamSize = 2 + 4
	m.Moment.Read(r)
	m.Lives = make([]chain.Stream, r.Count(retiring.MaxEnds, leastStreamSize))
	for i := range m.Lives {
		m.Lives[i].Read(r)
	}
}

// Ends carries a server's signed word on where some lives end.
type Ends struct{ retiring.Answer }

func (*Ends) Kind() Kind { return KindEnds }

// AskVotedFor is answered by VotedFor. A registrar asks it of a number that it is about to give out (R49).
type AskVotedFor struct{ chain.Stream }

func (*AskVotedFor) Kind() Kind { return KindAskVotedFor }

// VotedFor names the enrollment of a checkpoint for which the server has an open vote in that life. It is zero if there is none.
type VotedFor struct{ Enrollment trust.Digest }

func (*VotedFor) Kind() Kind               { return KindVotedFor }
func (m *VotedFor) Append(b []byte) []byte { return append(b, m.Enrollment[:]...) }
func (m *VotedFor) Read(r *codec.Reader)   { r.Fill(m.Enrollment[:]) }
