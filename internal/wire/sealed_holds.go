package wire

import (
	"context"
	"errors"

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

func (*SealedHold) Kind() Kind { return KindSealedHold }

var errSealedHoldsOutOfOrder = errors.New("lists its sealed holds out of order")

// An Asker puts questions to the servers, as a Client does.
type Asker interface {
	Cluster() *trust.Cluster
	Ask(ctx context.Context, server int, question Message, each func(Frame) error) error
}

// ListSealedHolds returns those of a server's sealed holds that a list lacks, once it has checked their signatures.
// A liar's answer comes to an end: each ID comes once, and one that is not in the list must be signed.
func ListSealedHolds(ctx context.Context, c Asker, server int, known expiry.SealedHolds) (expiry.SealedHolds, error) {
	var news expiry.SealedHolds
	var previous *expiry.SealedHold
	err := c.Ask(ctx, server, &AskSealedHolds{Unless: known.Digest()}, func(frame Frame) error {
		var m SealedHold
		if err := frame.Decode(&m); err != nil {
			return err
		}
		hold := &m.SealedHold
		if previous != nil && hold.Compare(previous) <= 0 {
			return errSealedHoldsOutOfOrder
		}
		previous = hold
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
