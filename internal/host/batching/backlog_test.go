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

// The outage begins after 20 s, and lasts for 100. From then on the input offers another rate.
func TestOnlyAnInputThatGrowsFarLouderIsHeldBackInAnOutage(t *testing.T) {
	const step = 10 * time.Millisecond
	for _, test := range []struct {
		before, during int64
		isHeldBack     bool
	}{
		{before: 2 << 20, during: 2 << 20},
		{before: 1 << 20, during: 3 << 19},
		{before: 0, during: 100 << 10},
		{before: 15 << 10, during: 20 << 20, isHeldBack: true},
	} {
		var usual habit
		var in loudness
		var unsaved int64
		var wasHeldBack bool
		start := time.Unix(1e9, 0)
		for passed := time.Duration(0); passed < 2*time.Minute; passed += step {
			now := start.Add(passed)
			in.fade(now)
			if passed < 20*time.Second {
				bytes := float64(test.before) * step.Seconds()
				usual.advance(now)
				usual.recent += bytes
				in.rate += bytes
			} else if floodsOutage(unsaved, DefaultBuffer, in.rate, usual.rate()) {
				wasHeldBack = true
			} else {
				bytes := float64(test.during) * step.Seconds()
				unsaved += int64(bytes)
				in.rate += bytes
			}
		}
		if wasHeldBack != test.isHeldBack || test.isHeldBack && unsaved > DefaultBuffer/4 {
			t.Errorf("%+v: held back is %v, with %d MiB unsaved", test, wasHeldBack, unsaved>>20)
		}
	}
}
