package budget

import (
	"testing"
	"time"
)

// R17. Each disk has ten seconds of its usual commits, and then a minute of others.
func TestRepairGivesWayOnlyToCommitsThatAreSlowForTheirDisk(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		usual, then time.Duration
		givesWay    bool
	}{
		{5 * ms, 20 * ms, false},
		{5 * ms, 30 * ms, true},
		{30 * ms, 30 * ms, false},
		{30 * ms, 62 * ms, false}, // each waits for the sync before it too
		{30 * ms, 90 * ms, true},
		{200 * ms, 200 * ms, true}, // it may have been overloaded ever since its start
	} {
		const cores = 8
		b := New(Limits{OpenFiles: 20_000, Memory: MinMemory, Cores: cores}, startClock())
		for now := time.Duration(0); now < 70*time.Second; now += paceEvery {
			waited := c.usual
			if now > 10*time.Second {
				waited = c.then
			}
			b.Observe(now, 1, waited, 0, cores)
		}
		if givesWay := b.pacer.rate < 2*leastRate; givesWay != c.givesWay {
			t.Errorf("with commits of %v after %v, repair gets %.1f times the least rate", c.then, c.usual, b.pacer.rate/leastRate)
		}
	}
}
