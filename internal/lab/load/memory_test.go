package load

import (
	"runtime/metrics"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

func TestTheHeapIsTouchedAgainOnlyBeforeADistantStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now().Add(time.Minute)
		var ahead time.Duration
		touchAgainBefore(t.Context(), start, func() { ahead = time.Until(start) })
		if ahead != touchedAhead {
			t.Errorf("it is touched %v before the start", ahead)
		}
		touchAgainBefore(t.Context(), time.Now().Add(touchedAhead/2), func() { t.Error("it is touched when that could make the load late") })
	})
}

func TestOnlyALoadWithoutAHeapOfItsOwnForcesCollections(t *testing.T) {
	forced := func() uint64 {
		samples := []metrics.Sample{{Name: "/gc/cycles/forced:gc-cycles"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	for _, size := range []int64{0, 1 << 30} {
		synctest.Test(t, func(t *testing.T) {
			l := &loader{Config: Config{Workload: &workload.Workload{LoadHeap: size}}}
			before := forced()
			l.hostsMachine().WipeDeadKeys()
			time.Sleep(5 * time.Minute)
			if count := forced() - before; (count > 0) != (size == 0) {
				t.Errorf("with a heap of %d bytes, %d collections were forced", size, count)
			}
		})
	}
}
