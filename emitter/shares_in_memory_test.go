package emitter_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/rebuild"
)

// The memory of shares is used again. So these batches wait in it while later ones are made, and the spool can help none of them.
func TestBatchesInMemoryAreSavedAlthoughTheSpoolWasEmptied(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a")
		disk := diskOf(t, w.Host("a"))
		e := w.open(w.config("a").WithFS(disk))
		h := e.Hosts()[0]
		written := entries("a", 8, 60<<10)
		for _, entry := range written {
			must(h.Append(entry))(t)
			time.Sleep(100 * time.Millisecond)
		}
		log := must(disk.Open(filepath.Join(w.Host("a"), "spool", "0000000000000001.log"), durable.Write))(t)
		check(t, log.Truncate(0))
		check(t, log.Close())

		w.start(0, 1, 2, 3, 4, 5, 6)
		check(t, e.Close(w.ctx))
		w.expect("a", rebuild.Intact, written)
	})
}
