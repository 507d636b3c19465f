package wire

import (
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// This file has what a server asks its peers so that its probation can end (R16, R36).
// Only peers may ask. A release that does not know these questions refuses them as invalid.

// The kinds of these messages.
const (
	KindAskTerm Kind = iota + 80
	KindTerm
	KindAskOpenVotes
	KindOpenVotes
	KindAskHoldings
	KindHoldings
)

// AskTerm is answered by one Term.
type AskTerm struct{ empty }

func (*AskTerm) Kind() Kind { return KindAskTerm }

// Term carries the number by which a server stands by its lists.
type Term struct{ Term [16]byte }

func (*Term) Kind() Kind               { return KindTerm }
func (m *Term) Append(b []byte) []byte { return append(b, m.Term[:]...) }
func (m *Term) Read(r *codec.Reader)   { r.Fill(m.Term[:]) }

// MaxVotesListed bounds the votes in one OpenVotes or AskHoldings.
const MaxVotesListed = 1024

// AskOpenVotes is answered by OpenVotes, as many times as it takes to list them all.
type AskOpenVotes struct{ empty }

func (*AskOpenVotes) Kind() Kind { return KindAskOpenVotes }

// OpenVotes is a part of the list of the votes whose records a server has not stored. It is never empty.
type OpenVotes struct{ Votes []agree.Vote }

func (*OpenVotes) Kind() Kind               { return KindOpenVotes }
func (m *OpenVotes) Append(b []byte) []byte { return appendListedVotes(b, m.Votes) }
func (m *OpenVotes) Read(r *codec.Reader)   { m.Votes = readListedVotes(r) }

// AskHoldings asks whether a server has some votes, or their records. It is answered by one Holdings.
type AskHoldings struct{ Votes []agree.Vote }

func (*AskHoldings) Kind() Kind               { return KindAskHoldings }
func (m *AskHoldings) Append(b []byte) []byte { return appendListedVotes(b, m.Votes) }
func (m *AskHoldings) Read(r *codec.Reader)   { m.Votes = readListedVotes(r) }

func appendListedVotes(b []byte, votes []agree.Vote) []byte {
	b = codec.Uvarint(b, len(votes))
	for i := range votes {
		b = votes[i].Append(b)
	}
	return b
}

func readListedVotes(r *codec.Reader) []agree.Vote {
	votes := make([]agree.Vote, r.Count(MaxVotesListed, agree.MinVoteSize))
	if len(votes) == 0 {
		r.Fail()
	}
	for i := range votes {
		votes[i].Read(r)
	}
	return votes
}

// Holdings has one answer for each vote that was asked about, in order.
type Holdings struct{ Holdings []agree.Holding }

func (*Holdings) Kind() Kind { return KindHoldings }

func (m *Holdings) Append(b []byte) []byte {
	b = codec.Uvarint(b, len(m.Holdings))
	for _, holding := range m.Holdings {
		b = append(b, byte(holding))
	}
	return b
}

func (m *Holdings) Read(r *codec.Reader) {
	m.Holdings = make([]agree.Holding, r.Count(MaxVotesListed, 1))
	for i := range m.Holdings {
		m.Holdings[i] = agree.Holding(r.U8(uint8(agree.HasRecord)))
	}
}
