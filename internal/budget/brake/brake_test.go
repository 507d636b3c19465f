package brake

import (
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
)

// takeIn has eight goroutines leave 512 MiB of garbage, while the collector does nothing by itself.
func takeIn(b *brake, afterEach func()) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var last atomic.Pointer[[]byte]
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			for range 512 {
				frame := make([]byte, 128<<10)
				last.Store(&frame)
				b.pace(len(frame))
				afterEach()
			}
		})
	}
	readers.Wait()
}

func TestInputWaitsForACollectorThatIsBehind(t *testing.T) {
	debug.FreeOSMemory()
	b := &brake{ceiling: runtimeMemory() + 2*brakeSlack}
	var isBeyond atomic.Bool
	takeIn(b, func() {
		if runtimeMemory() > b.ceiling+32<<20 {
			isBeyond.Store(true)
		}
	})
	if isBeyond.Load() {
		t.Error("the memory went more than 32 MiB beyond the ceiling")
	}
}

func TestInputGoesOnIfMoreThanTheCeilingIsInUse(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	takeIn(&brake{ceiling: 1}, func() {})
	runtime.ReadMemStats(&after)
	if stops := after.NumForcedGC - before.NumForcedGC; stops > 16 {
		t.Errorf("512 MiB of input were stopped %d times", stops)
	}
}
