package hostile

import (
	"errors"
	"log/slog"
	"net"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A liar that cannot keep up is only a slow server. This is one connection's rate
// of offers with shares of 1 kB, which are acknowledged and dropped.
func BenchmarkDiscard(b *testing.B) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	w := fixture.New(l.Addr().String())
	s, err := server.Open(server.Config{Cluster: withoutPeers(w.Cluster), Identity: w.Servers[0], Data: b.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	go NewFront(s, w.Servers[0], new(Ring), func(*wire.Caller, string) *Story { return &Story{Discard: true} }).Serve(b.Context(), l)

	h := w.Enroll("web-1", 1)
	checkpoint := offers.Checkpoint(0, wire.Live, h.Begin())
	offer := offers.Batches(0, wire.Live, 0, h.Batch(chain.More, make([]byte, 4000)))
	conn, _, err := wire.Dial(b.Context(), w.Cluster, 0, wire.AsEmitter(h.Key, h.Enrollment))
	if err != nil {
		b.Fatal(err)
	}
	defer conn.Close()
	if err := errors.Join(conn.Send(checkpoint), conn.Expect(new(wire.Ack))); err != nil {
		b.Fatal(err)
	}
	b.ResetTimer()
	go func(n int) {
		for i := 0; i < n && conn.Queue(offer) == nil; i++ {
		}
		conn.Flush()
	}(b.N)
	var ack wire.Ack
	for n := 0; n < b.N; n += len(ack.IDs) {
		if err := conn.Expect(&ack); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "offers/s")
}
