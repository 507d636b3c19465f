//go:build slow

package test

import (
	"bytes"
	"os"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R13. journald drops the lines of a unit that has logged some ten thousand in 30 s. So whoever
// can have a server log that many for nothing can then read without a trace.
func TestAnInvestigatorCannotBuryTheRecordOfARead(t *testing.T) {
	t.Parallel()
	c, client := clusterWithKeyShares(t, 0)
	countLines := func() int {
		log, err := os.ReadFile(c.Log(0))
		must(t, err)
		return bytes.Count(log, []byte("opening key shares"))
	}
	before := countLines()
	if before == 0 {
		t.Fatal("a true read has left no trace")
	}

	const questions = 2000
	question := &wire.Fetch{Stream: chain.Stream{Host: "nobody", Life: 1}, Epochs: chain.Everything, Want: wire.Checkpoints | wire.KeyShares}
	for range questions {
		client.Ask(t.Context(), 0, question, func(wire.Frame) error { return nil }) // the server may refuse it
	}
	added := countLines() - before
	if added > questions/10 {
		t.Errorf("%d questions that opened nothing have added %d lines", questions, added)
	}
}
