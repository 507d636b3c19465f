package steady_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/server/steady"
)

const year = 365 * 24 * time.Hour

func after(d time.Duration) int64 {
	return time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Add(d).UnixMicro()
}

func TestNoWallClockTakesASteadyTimeOutOfItsBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var clock steady.Clock
	clock.Begin(after(0), 0)
	last, uptime := after(0), time.Duration(0)
	for range 10_000 {
		step := time.Duration(random.IntN(100)) * time.Second
		uptime += step
		walls := []int64{math.MinInt64, 0, after(uptime - year), after(uptime), after(uptime + year), math.MaxInt64}
		now := clock.Follow(walls[random.IntN(len(walls))], uptime)
		if gained := time.Duration(now-last) * time.Microsecond; gained < step*99/100 || gained > 2*step {
			t.Fatalf("it gains %s in %s", gained, step)
		}
		last = now
	}
}

func TestAnHourOfAClockThatIsAheadIsForgottenByItself(t *testing.T) {
	var clock steady.Clock
	clock.Begin(after(0), 0)
	if got := clock.Follow(after(year), time.Hour); got != after(2*time.Hour) {
		t.Errorf("after that hour it is %s", time.UnixMicro(got))
	}
	if got := clock.Follow(after(101*time.Hour), 101*time.Hour); got != after(101*time.Hour) {
		t.Errorf("a hundred hours later it is %s", time.UnixMicro(got))
	}
}

func TestThreeLiarsDoNotSetThePeersTime(t *testing.T) {
	for _, lie := range []int64{math.MinInt64, 0, after(year), math.MaxInt64} {
		var clock steady.Clock
		for peer, told := range []int64{lie, lie, lie, after(0), after(0), after(0), after(0)} {
			clock.Hear(peer, told, 0)
		}
		if got := clock.OfFourPeers(100 * time.Second); got != after(99*time.Second) {
			t.Errorf("with the lie %d it is %s", lie, time.UnixMicro(got))
		}
	}
}
