package wire

import (
	"context"
	"errors"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Retirements (R50).
const (
	KindAskRetirements Kind = iota + 160
	KindRetirements
	KindNotices
	KindAskEnds
	KindEnds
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

// MaxRetirements bounds one Retirements.
const MaxRetirements = 1024

// Retirements carries orders and notices, whose signatures are yet to be checked. To a server it
// is a question that has only orders, and is answered by Done once the server has synced them.
type Retirements struct{ List []trust.Retirement }

func (*Retirements) Kind() Kind               { return KindRetirements }
func (m *Retirements) Append(b []byte) []byte { return trust.AppendRetirements(b, m.List) }

func (m *Retirements) Read(r *codec.Reader) {
	m.List = trust.ReadRetirements(r, MaxRetirements)
	if len(m.List) == 0 {
		r.Fail() // or a liar could keep an answer going with empty parts
	}
}

// maxRetirementsListed ends a liar's list. It is 25 for each of 40,000 hosts.
const maxRetirementsListed = 1 << 20

var errRetirementsOutOfOrder = errors.New("lists its retirements out of order, or without end")

// ListRetirements gives each part of one server's list to each. It checks their order, and no signature.
func (c *Client) ListRetirements(ctx context.Context, server int, question *AskRetirements, each func([]trust.Retirement) error) error {
	var previous trust.Retirement
	listed := 0
	return c.Ask(ctx, server, question, func(frame Frame) error {
		var part Retirements
		if err := frame.Decode(&part); err != nil {
			return err
		}
		for _, next := range part.List {
			listed++
			if next.Compare(&previous) <= 0 || listed > maxRetirementsListed {
				return errRetirementsOutOfOrder
			}
			previous = next
		}
		return each(part.List)
	})
}
