package wire

import (
	"context"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Cut says why an answer leaves something out (R33). It proves nothing until its
// signature is checked.
//
// It comes before whatever follows the place that was left out, and so at the latest
// before Done. A cut can rise while a server answers, so an answer may have several.
type Cut struct{ trust.Cut }

func (*Cut) Kind() Kind { return KindCut }

// MaxCuts bounds one Cuts.
const MaxCuts = 1024

// Cuts carries cuts of any lives, and answers AskCuts. To a server it is a question, which
// is answered by Done once the server obeys all that are higher than its own. They are synced by then, unless its disk is full.
type Cuts struct{ Cuts []trust.Cut }

func (*Cuts) Kind() Kind            { return KindCuts }
func (m *Cuts) orders() []trust.Cut { return m.Cuts }

func (m *Cuts) Append(b []byte) []byte {
	b = codec.Uvarint(b, len(m.Cuts))
	for i := range m.Cuts {
		b = m.Cuts[i].Append(b)
	}
	return b
}

func (m *Cuts) Read(r *codec.Reader) {
	const leastCutSize = 2 + 4 + 32 + 8 + 4 + 32 + 8 + 1 + 1 + 32 + 64
	m.Cuts = make([]trust.Cut, r.Count(MaxCuts, leastCutSize))
	if len(m.Cuts) == 0 {
		r.Fail() // or a liar could keep an answer going with empty parts
	}
	for i := range m.Cuts {
		m.Cuts[i].Read(r)
	}
}

// AskCuts is answered by Cuts, as many times as it takes to list all that the server has,
// in the order of their streams. Only peers may ask.
type AskCuts struct {
	// Unless is the digest of the asker's own cuts. A server that has the same lists none.
	Unless trust.Digest
	// Except names the groups of whole cuts that the asker has. Those are not listed either.
	Except []trust.Digest
}

// MaxCutGroups bounds one AskCuts. It is enough for 39 years.
const MaxCutGroups = 512

func (*AskCuts) Kind() Kind { return KindAskCuts }

func (m *AskCuts) Append(b []byte) []byte {
	b = append(b, m.Unless[:]...)
	for _, group := range m.Except {
		b = append(b, group[:]...)
	}
	return b
}

func (m *AskCuts) Read(r *codec.Reader) {
	r.Fill(m.Unless[:])
	m.Except = nil
	for r.Err() == nil && r.Len() > 0 && len(m.Except) < MaxCutGroups {
		var group trust.Digest
		r.Fill(group[:])
		m.Except = append(m.Except, group)
	}
}

// ListCuts gives each part of one server's list to a function. Cuts are kept for ever, so the list has no
// bound. A liar's comes to an end if the function verifies each cut that is new.
func (c *Client) ListCuts(ctx context.Context, server int, question *AskCuts, each func([]trust.Cut) error) error {
	byLife := func(a, b *trust.Cut) int { return chain.StreamOf(a).Compare(chain.StreamOf(b)) }
	return readList[Cuts](ctx, c, server, question, byLife, each)
}

// PublishCuts hands any number of cuts to one server. It returns nil once the server
// obeys each of them, or a higher cut of the same life. It is safe to repeat.
func (c *Client) PublishCuts(ctx context.Context, server int, cuts []trust.Cut) error {
	for part := range slices.Chunk(cuts, MaxCuts) {
		if err := c.Hand(ctx, server, &Cuts{Cuts: part}); err != nil {
			return err
		}
	}
	return nil
}
