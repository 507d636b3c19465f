package server_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
)

// A largeDisk takes as long to read through as its test likes. Only background work
// reads past the page cache, so the server answers questions as usual meanwhile.
type largeDisk struct {
	durable.FS
	readable <-chan struct{}
}

func (d largeDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	if mode == durable.Direct && strings.HasSuffix(name, ".segment") {
		<-d.readable
	}
	return d.FS.Open(name, mode)
}

// The copy has the right names, lengths and indexes, so it compares as equal with the peers.
func TestACopiedDiskIsNotReadyUntilItsHolesAreFoundAndFilled(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	h := b.Enroll("web-1", 1)
	items := slices.Concat(epoch(h, 20, chain.Turn), epoch(h, 20, chain.Stop))
	b.write(h, all, items...)
	var segments []string
	b.eventually("server 0 has a segment", func() bool {
		segments, _ = filepath.Glob(filepath.Join(b.data(0), "store", "segments", "*.segment"))
		return len(segments) > 0
	})
	b.stop(0)
	copied, err := os.ReadFile(segments[0])
	if err != nil {
		t.Fatal(err)
	}
	clear(copied[100:200])
	if err := os.WriteFile(segments[0], copied, 0o600); err != nil {
		t.Fatal(err)
	}

	readable := make(chan struct{})
	finishReading := sync.OnceFunc(func() { close(readable) })
	defer finishReading()
	b.tune = func(_ int, c *server.Config) { c.Store.FS = largeDisk{durable.OS, readable} }
	b.start(0)
	b.eventually("it has compared with its peers", func() bool { return b.stateFor(0, "web-1") == chain.Ready })
	if status := b.servers[0].Status(); status.State == chain.Ready {
		t.Fatalf("it says that it is ready before it has read the copy: %+v", status)
	}
	finishReading()
	b.readyAndHolding(0, h.Stream(), items)
}
