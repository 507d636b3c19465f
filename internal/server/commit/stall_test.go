package commit

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/server/beat"
)

func TestAQueueThatAPauseHasLeftCountsOnlyIfItDoesNotDrain(t *testing.T) {
	for _, c := range []struct {
		pause       time.Duration
		growth      float64 // of the queue, as a part of the time that passes
		least, most time.Duration
	}{
		{400 * time.Millisecond, -0.2, 0, 0},
		{400 * time.Millisecond, 0, 100 * time.Millisecond, 150 * time.Millisecond},
		{0, 0.5, 500 * time.Millisecond, 500 * time.Millisecond},
	} {
		var s stall
		s.without(time.Minute, 0)
		var counted time.Duration
		for passed := time.Duration(0); passed <= time.Second; passed += beat.Short {
			queue := c.pause + time.Duration(c.growth*float64(passed))
			counted = max(counted, s.without(time.Minute+c.pause+passed, queue))
		}
		if counted < c.least || counted > c.most {
			t.Errorf("of a queue that begins at %v and grows by %v, up to %v count within a second", c.pause, c.growth, counted)
		}
	}
}
