package store

import (
	"runtime"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
)

func liveHeap() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A thief who leaves a hole after each of his smallest batches needs more bytes of index than of log.
func TestAStoreIsFullBeforeAThiefsIndexesOutgrowTheirShare(t *testing.T) {
	const backlog = 64 << 20
	s, thief := open(t, t.TempDir(), Options{manual: true, Backlog: backlog}), newHost(0)
	before := liveHeap()
	for !s.Full() {
		var records []Record
		for range 20 {
			records = append(records, thief.begin(0))
			for range 60 {
				thief.share(1)
				records = append(records, thief.share(1))
			}
		}
		must(t, s.Append(records))
		s.catchUp()
	}
	const commitsMemory = 4 << 20
	if taken := liveHeap() - before; taken > backlog/indexWeight+commitsMemory {
		t.Errorf("the indexes take %d MiB", taken>>20)
	}
	if room := s.Room(); room.Backlog > 0 {
		t.Errorf("a full store has room for %d bytes", room.Backlog)
	}
}

func TestALogIsRewrittenOnceItsIndexIsLarge(t *testing.T) {
	t.Parallel()
	const logSize = 1 << 20
	s, thief := open(t, "/store", Options{FS: faultfs.New(), manual: true, LogSize: logSize}), newHost(0)
	records := []Record{thief.begin(0)}
	for range 500 {
		thief.share(1)
		records = append(records, thief.share(1))
	}
	must(t, s.Append(records))
	s.catchUp()
	must(t, s.turnIfDue())
	if stats := s.Stats(); stats.Logs != 2 || stats.Backlog > logSize/2 {
		t.Errorf("there are %d logs with %d bytes", stats.Logs, stats.Backlog)
	}
}
