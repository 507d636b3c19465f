package catalogue

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// Each table that is not compacted costs every later look-up one more seek.
func TestCompactionsGoOnAfterOneWasRefused(t *testing.T) {
	t.Parallel()
	scheduler := &compactionScheduler{failed: func() bool { return false }}
	options := &pebble.Options{FS: vfs.NewMem(), L0StopWritesThreshold: 1 << 20, Logger: pebbleLogger{&Catalogue{logger: slog.New(slog.DiscardHandler)}}}
	options.Experimental.CompactionScheduler = scheduler
	db, err := pebble.Open("", options)
	must(t, err)
	defer db.Close()
	addTables := func() {
		for range 8 {
			for row := range uint64(100) {
				must(t, db.Set(codec.U64([]byte{'x'}, row), nil, pebble.NoSync))
			}
			must(t, db.Flush())
		}
	}
	awaitFewTables := func() {
		t.Helper()
		for end := time.Now().Add(time.Minute); db.Metrics().ReadAmp() > 4; time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("a look-up has to seek in %d tables", db.Metrics().ReadAmp())
			}
		}
	}

	// Until it has started, the scheduler refuses, just as it does while a compaction is running.
	addTables()
	scheduler.start()
	awaitFewTables()

	addTables()
	awaitFewTables()
}
