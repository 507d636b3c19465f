package server_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestARunningServerRefillsItsDeletedDataFolder(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	items := slices.Concat(epoch(h, 5, chain.Turn), epoch(h, 3, chain.More))
	b.write(h, all[:7], items...)

	// A move leaves the server its open files, and takes every name at once.
	if err := os.Rename(b.data(0), b.data(0)+"-away"); err != nil {
		t.Fatal(err)
	}
	b.eventually("the server's own files are back", func() bool {
		owner, _ := os.ReadFile(filepath.Join(b.data(0), "owner"))
		cluster, _ := os.ReadFile(filepath.Join(b.data(0), "cluster.json"))
		return len(owner) > 0 && bytes.Equal(cluster, b.servers[0].Cluster().Marshal())
	})
	if _, err := durable.OS.Lock(b.data(0)); !errors.Is(err, durable.ErrLocked) {
		t.Fatal("the new folder is not locked:", err)
	}

	b.eventually("the shares are in the new folder", func() bool {
		copied := t.TempDir()
		os.CopyFS(copied, os.DirFS(filepath.Join(b.data(0), "store"))) // it may miss a file that is being replaced
		kept, err := store.Open(copied, store.Options{Owner: store.OwnerOf(b.Cluster.ID(), 0)})
		if err != nil {
			t.Fatal(err)
		}
		defer kept.Close()
		held, _ := kept.Stretches(h.Stream())
		return len(held) == 1 && held[0].Whole && held[0].Epochs == chain.Range{First: 1, Last: 2} && held[0].Index == 3
	})
	b.ready(0)
	if n := b.missing(0, h.Stream(), items); n > 0 {
		t.Fatalf("the server lacks %d of %d", n, len(items))
	}
}

func TestAServerStartsOnAFullDiskAndWritesItsOwnerLater(t *testing.T) {
	b := newBench(t)
	disk := faultfs.New()
	disk.SetCapacity(0)
	b.tune = func(_ int, c *server.Config) { c.Store.FS = disk }
	b.start(0)
	disk.SetCapacity(1 << 40)
	b.eventually("the owner is written", func() bool {
		owner, _ := durable.ReadFile(disk, filepath.Join(b.data(0), "owner"))
		return len(owner) > 0
	})
}

// Otherwise a restart would undo the revocations of both (R34).
func TestClusterFilesThatCouldNotBeKeptAreWrittenLater(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		disk := faultfs.New()
		b.tune = func(_ int, c *server.Config) { c.Store.FS = disk }
		b.start(0)
		time.Sleep(10 * time.Second) // the server has found its copy sound by then

		disk.SetCapacity(0)
		first, other := b.Cluster.Successor(), b.Cluster.Successor()
		first.Revoked, other.Revoked = []trust.Key{{1}}, []trust.Key{{2}}
		if err := errors.Join(first.Sign(b.Authority), other.Sign(b.Authority)); err != nil {
			t.Fatal(err)
		}
		client := wire.NewClientOn(b.machine, b.Cluster, wire.AsInvestigator(b.Investigator("*")))
		defer client.Close()
		if err := client.Ask(t.Context(), 0, &wire.ClusterFile{File: first.Marshal()}, nil); !isObeyedButNotKept(err) {
			t.Fatalf("a full server answers %v", err)
		}
		if err := client.Ask(t.Context(), 0, &wire.ClusterFile{File: other.Marshal()}, nil); err == nil || isObeyedButNotKept(err) {
			t.Fatal("the server has taken a file of another branch")
		}
		disk.SetCapacity(1 << 40)
		time.Sleep(10 * time.Second)

		b.stop(0)
		b.start(0)
		known := b.servers[0].Known()
		if !known.Own.IsRevoked(trust.Key{1}) || !known.Includes(other.Digest()) {
			t.Errorf("after a restart the server has version %d, and %d other branches", known.Own.Version, len(known.Others))
		}
	})
}

// A diskWithoutRoom cannot make the folders whose names contain some text.
type diskWithoutRoom struct {
	durable.FS
	forFolder string
}

func (d diskWithoutRoom) MkdirAll(dir string) error {
	if strings.Contains(dir, d.forFolder) {
		return syscall.ENOSPC
	}
	return d.FS.MkdirAll(dir)
}

func TestAServerThatHasNoRoomForItsFoldersSaysWhatToDo(t *testing.T) {
	b := newBench(t)
	for _, folder := range []string{"/data", "/data/store"} {
		config := server.Config{Cluster: b.Cluster, Identity: b.Servers[0], Data: "/data"}
		config.Store.FS = diskWithoutRoom{faultfs.New(), folder}
		_, err := server.Open(config)
		if !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), "free some room") {
			t.Errorf("without room for %s: %v", folder, err)
		}
	}
}

// An operator restores the wrong backup, or seeds a new disk from a peer (R24).
func TestAServerWithAnothersStoreRefillsItsOwnShares(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	h := b.Enroll("web-1", 1)
	items := epoch(h, 3, chain.Stop)
	b.write(h, all, items...)
	b.stop(9)
	b.wipe(0)
	err := os.CopyFS(filepath.Join(b.data(0), "store"), os.DirFS(filepath.Join(b.data(9), "store")))
	if err != nil {
		t.Fatal(err)
	}

	b.start(0, 9)
	b.ready(0)
	if missing := b.missing(0, h.Stream(), items); missing > 0 {
		t.Fatalf("it is ready, and lacks %d of its own records", missing)
	}
}
