package server_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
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
