package emitter_test

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
)

func TestTheAgeOfTheOldestUnsavedEntryOutlastsARestart(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		w := newWorld(t, "a")
		e := w.open(w.config("a"))
		must(e.Hosts()[0].Append([]byte("sealed in an outage")))(t)
		time.Sleep(2 * time.Minute)
		e.Kill()

		e = w.open(w.config("a"))
		time.Sleep(time.Second)
		knownbug.Expect(t, "a start dates what is in the spool by its own time", func(t testing.TB) {
			if waited := e.Stats().OldestUnsaved; waited < 2*time.Minute {
				t.Errorf("the oldest unsaved batch has waited for %v", waited)
			}
		})
	})
}

// It reads the whole process's heap, and so runs alone.
func TestABacklogInTheSpoolTakesNoMemory(t *testing.T) {
	const batches, bound = 4000, 512 << 10
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(10 * time.Minute) })
		w := newWorld(t, "a")
		h := w.open(w.config("a")).Hosts()[0]
		heapAfter := func(batches int) int64 {
			for range batches {
				must(h.Append([]byte("a short line")))(t)
				h.Flush()
				time.Sleep(20 * time.Millisecond)
			}
			var memory runtime.MemStats
			runtime.GC()
			runtime.GC() // the first leaves what pools hold
			runtime.ReadMemStats(&memory)
			return int64(memory.HeapAlloc)
		}
		before := heapAfter(batches / 10)
		growth := heapAfter(batches) - before
		knownbug.ExpectAtTimes(t, "each unsaved batch has an item in memory", func(t testing.TB) {
			if growth > bound {
				t.Errorf("%d batches take %d KiB", batches, growth>>10)
			}
		})
	})
}
