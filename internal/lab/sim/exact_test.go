//go:build exactreplay

package sim

import (
	"reflect"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

// With the tag exactreplay, a seed repeats bit for bit. It is off because it needs a changed runtime. 'make sim'
// turns it on, so use that to replay a failure. The gain was not measured. See journal/simulator.md.
const exactReplay = true

// seedRuntime exists only in the runtime that package overlay makes.
func seedRuntime(seed uint64) { runtime.SeedBubbles(seed) }

// TestMakeSimRepeatsBitForBit runs this test, since only bin/sim has it.
func TestASelectDoesNotDependOnWhereItsTimersLie(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(8) {
			ascending, descending := firstTimerWins(t, seed, true), firstTimerWins(t, seed, false)
			if ascending != descending {
				t.Errorf("with seed %d, the addresses of two timers decide which of them a select takes", seed)
			}
		}
	})
}

// firstTimerWins waits for two timers that are due together.
func firstTimerWins(t *testing.T, seed uint64, ascending bool) bool {
	first, second := placeTimers(t, ascending)
	seedRuntime(seed)
	select {
	case <-first.C:
		return true
	case <-second.C:
		return false
	}
}

// placeTimers makes one timer after another, and returns two whose channels' addresses ascend or descend.
func placeTimers(t *testing.T, ascending bool) (first, second *time.Timer) {
	address := func(timer *time.Timer) uintptr { return reflect.ValueOf(timer.C).Pointer() }
	for made := range 100_000 {
		if made%1000 == 0 {
			runtime.GC() // so that lower addresses are free again
		}
		first, second = second, time.NewTimer(time.Second)
		if first != nil && (address(first) < address(second)) == ascending {
			return first, second
		}
	}
	t.Fatal("no two timers came to lie in the wanted order")
	return nil, nil
}
