package batching

import (
	"math"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/host/outbound"
)

func TestTheLingerGrowsWithTheLoadAndWithTheDelay(t *testing.T) {
	for _, c := range []struct {
		load        uint8
		delay, want time.Duration
	}{
		{0, 0, DefaultLinger},
		{0, outbound.HedgeAfter, DefaultLinger},
		{math.MaxUint8, 0, LongestLinger},
		{0, 250 * time.Millisecond, DefaultLinger},
		{0, 600 * time.Millisecond, 150 * time.Millisecond},
		{math.MaxUint8 - 1, 600 * time.Millisecond, 400 * time.Millisecond},
		{math.MaxUint8, time.Hour, fallBackLinger},
	} {
		if got := lingerFor(c.load, c.delay); got != c.want {
			t.Errorf("with a load of %d and a delay of %v, the linger is %v, and should be %v", c.load, c.delay, got, c.want)
		}
	}
}
