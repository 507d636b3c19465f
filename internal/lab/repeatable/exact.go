//go:build exactreplay

package repeatable

import (
	"runtime"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"
)

const (
	seed         = 1
	collectEvery = 500 * time.Millisecond // of the fake clock
)

// Test runs test in this process, which the other Test has started for it alone.
func Test(t *testing.T, test func(*testing.T)) {
	cryptotest.SetGlobalRandom(t, seed)
	runtime.SeedBubbles(seed)
	synctest.Test(t, func(t *testing.T) {
		go collectAtRest(t.Context().Done())
		test(t)
	})
}

// collectAtRest collects garbage while all goroutines wait, when that cannot change who runs next.
func collectAtRest(done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case <-time.After(collectEvery):
			synctest.Wait()
			runtime.GC()
		}
	}
}
