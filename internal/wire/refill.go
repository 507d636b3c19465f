package wire

import (
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// This file has what a server asks its peers so that its probation can end (R16, R36).
// Only peers may ask. A release that does not know these questions refuses them as invalid.

// The kinds of these messages.
const (
	KindAskTerm Kind = iota + 80
	KindTerm
)

// AskTerm is answered by one Term.
type AskTerm struct{ empty }

func (*AskTerm) Kind() Kind { return KindAskTerm }

// Term carries the number by which a server stands by its lists.
type Term struct{ Term [16]byte }

func (*Term) Kind() Kind               { return KindTerm }
func (m *Term) Append(b []byte) []byte { return append(b, m.Term[:]...) }
func (m *Term) Read(r *codec.Reader)   { r.Fill(m.Term[:]) }
