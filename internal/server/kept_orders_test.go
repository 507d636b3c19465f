package server_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// restartAlone leaves one server with nothing but its own disk.
func (d *delegation) restartAlone(server int) {
	d.stop(all...)
	d.start(server)
}

// R50. All ten have the same orders in memory, so no peer lists any, and nobody publishes again.
func TestAStopThatCouldNotBeKeptIsWrittenOnceThereIsRoom(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		thief := d.install("web-1")
		disk := d.machine.Disk().(*faultfs.FS)
		disk.SetCapacity(0)
		d.fails(d.give(0, ordering(d.Stop("web-1", 1, d.now()))), "cannot be kept on the disk")
		for _, i := range all {
			d.eventually("the order spreads", func() bool { return d.statedLife(i, thief.Stream()).Order != nil })
		}
		time.Sleep(time.Minute)
		disk.SetCapacity(1 << 40)
		time.Sleep(time.Minute)

		d.restartAlone(2)
		d.expectDeniedAt(2, thief)
	})
}

func TestARunningServerWritesItsDeletedOrdersAgain(t *testing.T) {
	withRegistrar(t, func(t *testing.T, d *delegation) {
		thief := d.install("web-1")
		d.succeeds(d.give(0, ordering(d.Stop("web-1", 1, d.now()))))
		d.publishSealed(expiry.SealedHold{ID: [16]byte{1}}, 0)
		time.Sleep(time.Minute)
		for _, name := range []string{"retirement-orders", "stop-orders", "sealed-holds"} {
			d.succeeds(d.machine.Disk().Remove(filepath.Join(d.data(0)+"-0", name)))
		}
		time.Sleep(time.Minute)

		d.restartAlone(0)
		holds, err := wire.ListSealedHolds(t.Context(), d.asPeer(), 0, nil)
		if err != nil || len(holds) != 1 {
			t.Errorf("after a restart the server has %d sealed holds (%v)", len(holds), err)
		}
		d.expectDeniedAt(0, thief)
	})
}

// Promise 46. Whoever is told that a server has a hold goes on to publish cuts.
func TestAServerDoesNotConfirmAClusterFileThatACrashWouldUndo(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		b.ready(all...)
		held := b.Cluster.Successor()
		held.Holds = []trust.Hold{{Name: "case", Hosts: "web-*"}}
		if err := held.Sign(b.Authority); err != nil {
			t.Fatal(err)
		}
		client := b.asInvestigator("*")
		hand := func() error { return client.Hand(t.Context(), 0, &wire.ClusterFile{File: held.Marshal()}) }

		disk := b.machine.Disk().(*faultfs.FS)
		disk.SetCapacity(0)
		for range 2 {
			if err := hand(); err == nil || b.servers[0].Cluster().Version != held.Version {
				t.Fatalf("a full server obeys version %d, and answers %v", b.servers[0].Cluster().Version, err)
			}
		}
		disk.SetCapacity(1 << 40)
		if err := hand(); err != nil {
			t.Fatal(err)
		}
		b.stop(all...)
		b.start(0)
		if version := b.servers[0].Cluster().Version; version != held.Version {
			t.Errorf("after a restart it has version %d", version)
		}
	})
}

func isObeyedButNotKept(err error) bool {
	return err != nil && strings.Contains(err.Error(), "cannot be kept on the disk")
}
