package repair

import (
	"math"
	"testing"
	"time"
)

func TestLiarsCannotMoveTheTimeThatFourClocksHaveReached(t *testing.T) {
	const honest = 1_000_000_000
	for _, lie := range []int64{math.MinInt64, 0, math.MaxInt64} {
		var c peerClocks
		for liar := range 3 {
			c.note(liar, lie, time.Second)
		}
		if got := c.reachedBy(4, time.Second); got != math.MinInt64 {
			t.Errorf("three liars who say %d have set the time to %d", lie, got)
		}
		for peer := 3; peer < 7; peer++ {
			c.note(peer, honest, time.Second)
		}
		if got, want := c.reachedBy(4, 3*time.Second), int64(honest+2_000_000); got != want {
			t.Errorf("with liars who say %d the time is %d, want %d", lie, got, want)
		}
	}
}
