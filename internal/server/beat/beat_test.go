package beat

import (
	"testing"
	"time"
)

func TestABusyServerTakesOneGroupAtTheStartOfEachBeat(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{Short, Long} {
		for _, work := range []time.Duration{0, time.Microsecond, length - 1} {
			last := time.Unix(1_800_000_000, 997_654_321)
			last = last.Add(Wait(last, 0, length))
			for range 500 {
				now := last.Add(work)
				next := now.Add(Wait(now, work, length))
				if next.Sub(last) != length || next.UnixNano()%int64(length) != 0 {
					t.Fatalf("after a group at %v and %v of work, the next is at %v", last, work, next)
				}
				last = next
			}
		}
	}
}

func TestTheFirstGroupOfABeatIsDueAtOnce(t *testing.T) {
	t.Parallel()
	now := time.Unix(1_800_000_000, 0).Add(Short / 2)
	if wait := Wait(now, Short/2+1, Short); wait != 0 {
		t.Errorf("it waits for %v", wait)
	}
}

func TestBeatsLengthenForAFleetOnlyWhileProcessorsAreShort(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		records   int
		busyShare float64
		allSteps  time.Duration
		isTooDear bool
	}{{2000, 0.3, Short, false}, {2000, 0.6, Long, true}, {100, 0.6, Short, false}, {100, 0.9, Short, true}, {2, 1, Short, false}} {
		got := c
		got.allSteps, got.isTooDear = ForFleet(c.records, c.busyShare), IsTooDear(c.records, c.busyShare)
		if got != c {
			t.Errorf("got %+v, want %+v", got, c)
		}
	}
}
