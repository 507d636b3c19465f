package server_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R13. The reads are true ones, and the server is told to log only errors.
func TestRepeatedReadsAddFewLinesAndHideNoOtherRead(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		log, err := os.Create(filepath.Join(t.TempDir(), "log"))
		if err != nil {
			t.Fatal(err)
		}
		defer log.Close()
		b.tune = func(index int, c *server.Config) {
			if index == 0 {
				c.Logger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelError}))
			}
		}
		b.start(all[:7]...)
		client := wire.NewClientOn(b.machine, b.Cluster, wire.AsInvestigator(b.Investigator("*")))
		defer client.Close()

		const reads = 300
		for _, name := range []string{"decoy", "target"} {
			h := b.Enroll(name, 1)
			b.write(h, []int{0}, epoch(h, 1, chain.Stop)...)
			question := &wire.Fetch{Stream: h.Stream(), Epochs: chain.Only(1), Want: wire.Checkpoints | wire.KeyShares}
			for range reads {
				if err := client.Ask(t.Context(), 0, question, func(wire.Frame) error { return nil }); err != nil {
					t.Fatal(err)
				}
			}
			logged, err := os.ReadFile(log.Name())
			if err != nil {
				t.Fatal(err)
			}
			lines := strings.Count(string(logged), "host="+name)
			coversTheRest := strings.Contains(string(logged), "host="+name+" life=1 first_epoch=0 last_epoch=4294967295")
			if lines > reads/4 || !coversTheRest {
				t.Errorf("%d reads of %s have left %d lines:\n%s", reads, name, lines, logged)
			}
		}
	})
}
