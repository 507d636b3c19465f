package replay

import (
	"bytes"
	"context"
	"log/slog"
	"testing"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A lenient server takes any checkpoint, and has time and memory for everything.
type lenient struct {
	Holder
	wire.Meter
	cluster *trust.Cluster
}

func (l lenient) AwaitTerms(context.Context) (Terms, error) { return TermsWithSix(l.cluster), nil }

func (lenient) Pay(budget.Work) {}
func (lenient) Ample() bool     { return true }
func (lenient) Hold(int) error  { return nil }

func (lenient) Holds(*chain.Checkpoint) bool               { return false }
func (lenient) Lacks(*chain.Checkpoint, *chain.Share) bool { return true }
func (lenient) Check(*chain.Checkpoint) error              { return nil }

func FuzzPortion(f *testing.F) {
	w := fixture.New()
	h := w.Enroll("web-1", 1)
	c := h.Begin()
	batches := []*chain.Batch{h.Batch(chain.More, []byte("one")), h.Batch(chain.Stop, []byte("two"))}
	var vouchers []quorum.Voucher
	for server := range disperse.Needed {
		vouchers = append(vouchers, offers.Voucher(w.Cluster, server, w.Servers[server].Link(), batches[0].ReceiptHash(true), batches[1].ReceiptHash(true)))
	}
	f.Add(offers.Replay(0, c, vouchers, batches...))
	server := lenient{cluster: w.Cluster}
	replayer := New(Config{Holder: server, Logger: slog.New(slog.DiscardHandler)})
	offered := make([]wire.OfferedShare, wire.MaxReplayed) // a frame may claim so many, and a server uses this room again
	fuzz.Run(f, func(t *testing.T, portion []byte) {
		proven, _ := (&checker{replayer: replayer, meter: server, workspace: &workspace{offered: offered}}).check(t.Context(), portion)
		for _, run := range proven.runs {
			for _, share := range run.Shares {
				isTrue := func(b *chain.Batch) bool {
					return share.SignedHeader == b.SignedHeader && bytes.Equal(share.Data, b.Codeword.Share(0))
				}
				if run.Checkpoint.Hash() != c.Hash() || !isTrue(batches[0]) && !isTrue(batches[1]) {
					t.Fatal("a false share is proven")
				}
			}
		}
	})
}
