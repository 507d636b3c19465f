package wire

import (
	"context"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Quiet holds (R33).
const (
	KindAskSealedHolds Kind = iota + 176
	KindSealedHold
)

// AskSealedHolds is answered by a SealedHold for each that the server has, in the order of their IDs.
type AskSealedHolds struct {
	// Unless is the digest of the asker's own. A server that has the same lists none.
	Unless trust.Digest
}

func (*AskSealedHolds) Kind() Kind               { return KindAskSealedHolds }
func (m *AskSealedHolds) Append(b []byte) []byte { return append(b, m.Unless[:]...) }
func (m *AskSealedHolds) Read(r *codec.Reader)   { r.Fill(m.Unless[:]) }

// SealedHold carries one, whose signature is yet to be checked. To a server it is a
// question, which is answered by Done once the server has synced it.
type SealedHold struct{ expiry.SealedHold }

func (*SealedHold) Kind() Kind                    { return KindSealedHold }
func (m *SealedHold) orders() []expiry.SealedHold { return []expiry.SealedHold{m.SealedHold} }

// ListSealedHolds returns those of a server's sealed holds that a list lacks, once it has checked their signatures.
func ListSealedHolds(ctx context.Context, c Asker, server int, known expiry.SealedHolds) (expiry.SealedHolds, error) {
	var news expiry.SealedHolds
	question := &AskSealedHolds{Unless: known.Digest()}
	err := readList[SealedHold](ctx, c, server, question, (*expiry.SealedHold).Compare, func(one []expiry.SealedHold) error {
		hold := &one[0]
		if !known.Lacks(hold) {
			return nil
		}
		if !hold.AwaitsLaterFile(c.Cluster()) {
			news = append(news, hold)
		}
		return hold.Verify(c.Cluster())
	})
	if err != nil {
		return nil, err
	}
	return news, nil
}
