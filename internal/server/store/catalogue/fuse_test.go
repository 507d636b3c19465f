package catalogue

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
)

// The disk fails for good at each step of opening, saving and closing the catalogue.
// Pebble must neither panic nor retry without a pause, and what it leaves must open.
func TestTheCatalogueOutlastsADiskThatFailsAtAnyStep(t *testing.T) {
	t.Parallel()
	synctest.Test(t, failCatalogueAtEachStep) // which also fails if a goroutine is left behind
}

func failCatalogueAtEachStep(t *testing.T) {
	const mostRetries = 1000
	for step, struck := 1, true; struck; step++ {
		disk := faultfs.New()
		disk.Fail(faultfs.Fault{Step: step, Halt: true})
		c := &Catalogue{dir: "/catalogue", cache: 128 << 20, files: pebbleFS{disk: disk}, logger: slog.New(slog.DiscardHandler)}
		var retries atomic.Int64
		options := c.options()
		options.EventListener.FlushBegin = func(pebble.FlushInfo) { retries.Add(1) }
		if db, err := pebble.Open(c.dir, options); err == nil {
			c.db = db
			db.Set([]byte("key"), []byte("value"), pebble.NoSync)
			c.unsaved.Store(true)
			c.Save(0)
			time.Sleep(2 * blownPause)
			c.Close()
		}
		if retries.Load() > mostRetries {
			t.Errorf("after failing to %s, Pebble tried %d times to save", disk.Failed(), retries.Load())
		}
		struck = disk.Failed() != ""
		c = &Catalogue{dir: c.dir, cache: c.cache, files: pebbleFS{disk: disk.Crash(faultfs.Tear, uint64(step))}, logger: c.logger}
		if err := c.reopen(false); err != nil {
			t.Errorf("after failing to %s: %v", disk.Failed(), err)
		}
		c.Close()
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
