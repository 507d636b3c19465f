//go:build integration && slow

package server_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

func TestOldSegmentsThatAreCopiedInDoNotMakeAServerWithoutItsOldKeysWhole(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	h := b.Enroll("web-1", 1)
	b.write(h, all, epoch(h, 2, chain.Stop)...)
	b.stop(all...)

	folder := filepath.Join(b.data(9), "store")
	disk, err := store.Open(folder, store.Options{Owner: store.OwnerOf(b.Cluster.ID(), 9)})
	b.must(err)
	var segments []string
	b.eventually("its log is rewritten", func() bool {
		segments, _ = filepath.Glob(filepath.Join(folder, "segments", "*.segment"))
		return len(segments) > 0 && disk.Stats().Backlog == 0
	})
	b.must(disk.Close())
	oldDisk := t.TempDir()
	for _, name := range segments {
		b.must(os.Rename(name, filepath.Join(oldDisk, filepath.Base(name))))
	}

	other := fixture.New()
	b.Servers[9] = other.Servers[9]
	newKeys := other.Cluster.Servers[9].Current()
	newKeys.Since = 2
	b.Cluster = b.Cluster.Successor()
	b.Cluster.Servers[9].Keys = append(b.Cluster.Servers[9].Keys, newKeys)
	b.must(b.Cluster.Sign(b.Authority))
	b.start(all...)
	b.ready(9)
	b.eventually("it has been through everything", func() bool { return b.servers[9].Status().BehindEntries == 0 })

	for _, name := range segments {
		b.must(os.Rename(filepath.Join(oldDisk, filepath.Base(name)), name))
	}
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(50 * time.Millisecond) {
		if status := b.servers[9].Status(); status.State == chain.Ready && status.Unsettled == 0 && status.BehindEntries == 0 {
			t.Fatalf("it can open nothing of a saved stream, and says %+v", status)
		}
	}
}
