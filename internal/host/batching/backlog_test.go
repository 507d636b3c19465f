package batching

import (
	"testing"
	"time"
)

// Datagrams come at a steady rate, on a made-up clock. The servers save at once, but for an outage.
func TestAnOutageCostsAnInputThatCannotWaitNothingWhileItLasts(t *testing.T) {
	const step = 10 * time.Millisecond
	for _, bytesPerSecond := range []int64{15 << 10, 1 << 20, 20 << 20} {
		var gauge backlogGauge
		var in loudness
		var settled, unsaved int64
		start := time.Unix(1e9, 0)
		for passed := time.Duration(0); passed < time.Minute; passed += step {
			now := start.Add(passed)
			if passed < 20*time.Second {
				settled += unsaved
				unsaved = 0
			}
			in.fade(now)
			gauge.look(now, settled, unsaved)
			if gauge.holdsBack(now, unsaved, 2, in.rate, false) {
				t.Fatalf("%d bytes a second were refused after %v", bytesPerSecond, passed)
			}
			bytes := bytesPerSecond / int64(time.Second/step)
			in.rate += float64(bytes)
			unsaved += bytes
		}
	}
}

func TestARestartInAnOutageCostsAnInputThatCannotWaitNothing(t *testing.T) {
	const inherited, loud = 10 * leastBacklog, 10 * leastShareOfSaving
	var gauge backlogGauge
	start := time.Unix(1e9, 0)
	gauge.look(start, 0, inherited)
	for passed := time.Millisecond; passed < time.Minute; passed += 100 * time.Millisecond {
		now := start.Add(passed)
		gauge.look(now, 0, inherited)
		if gauge.holdsBack(now, inherited, 2, loud, false) {
			t.Fatalf("it was refused after %v", passed)
		}
	}
}
