package wire

import (
	"context"
	"fmt"
	"strings"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// MaxLivesAsked bounds one AskBegun.
const MaxLivesAsked = 256

// AskBegun asks whether the server has anything of some lives, be it only a cut. It is answered by one Begun.
// The number zero stands for any life of that host.
type AskBegun struct{ Lives []trust.LifeName }

func (*AskBegun) Kind() Kind { return KindAskBegun }

func (m *AskBegun) Append(b []byte) []byte {
	b = codec.Uvarint(b, len(m.Lives))
	for _, life := range m.Lives {
		b = codec.Bytes(b, life.Host)
		b = codec.U32(b, life.Life)
	}
	return b
}

func (m *AskBegun) Read(r *codec.Reader) {
	const leastLifeSize = 2 + 4
	m.Lives = make([]trust.LifeName, r.Count(MaxLivesAsked, leastLifeSize))
	for i := range m.Lives {
		m.Lives[i].Host = trust.ReadName(r)
		m.Lives[i].Life = r.U32()
	}
}

// A Beginning is what one server says of one life.
type Beginning uint8

// The beginnings. Only a host that asks about its own life is told the last.
const (
	NotBegun Beginning = iota
	HasBegun
	BegunByOtherKeys
)

// Begun answers for each life, in the order of the question.
type Begun struct{ Lives []Beginning }

func (*Begun) Kind() Kind { return KindBegun }

func (m *Begun) Append(b []byte) []byte {
	b = codec.Uvarint(b, len(m.Lives))
	for _, beginning := range m.Lives {
		b = append(b, byte(beginning))
	}
	return b
}

func (m *Begun) Read(r *codec.Reader) {
	m.Lives = make([]Beginning, r.Count(MaxLivesAsked, 1))
	for i := range m.Lives {
		m.Lives[i] = Beginning(r.U8(uint8(BegunByOtherKeys)))
	}
}

// AskBegun returns one server's word on each of at most MaxLivesAsked lives.
func (c *Client) AskBegun(ctx context.Context, server int, lives []trust.LifeName) ([]Beginning, error) {
	var answer Begun
	if err := c.AskOne(ctx, server, &AskBegun{Lives: lives}, &answer); err != nil {
		return nil, err
	}
	if len(answer.Lives) != len(lives) {
		return nil, fmt.Errorf("server %d: answers for %d lives, and was asked about %d", server, len(answer.Lives), len(lives))
	}
	return answer.Lives, nil
}

// cannotBegin is how the text of CannotBegin starts. It must not change, since it stands for a code that hosts of earlier releases could not read.
const cannotBegin = "life %d of %s has not begun, and "

// CannotBegin puts off a new life whose registrar is not in force. A renewal may still let it in.
func CannotBegin(life trust.LifeName, why error) *Error {
	return &Error{Code: CodeLater, Text: fmt.Sprintf(cannotBegin, life.Life, life.Host) + why.Error()}
}

// SaysCannotBegin reports whether m is that refusal.
func (m *Error) SaysCannotBegin(life trust.LifeName) bool {
	return m.Code == CodeLater && strings.HasPrefix(m.Text, fmt.Sprintf(cannotBegin, life.Life, life.Host))
}
