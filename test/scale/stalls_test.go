//go:build slow

package scale

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// usualP99 is a linger and a save, in milliseconds, with a little room.
const usualP99 = 160

// besideLiars has half the scale model's hosts. From the first second, three servers read at once, sign, and do not vote.
func besideLiars(seconds workload.Seconds) *workload.Workload {
	w := scaleModel()
	w.Hosts, w.Rate, w.FleetLink, w.Duration, w.Bursts = 150, 7500, 420, seconds, nil
	w.Faults[0].Do, w.Faults[0].At, w.Faults[0].For = workload.Hostile, 1, seconds
	return w
}

// R32. Hedges, questions and a longer linger would each add to the stall.
func TestAStallOfANeededServerCostsLittleMoreThanItsLength(t *testing.T) {
	const stall = 250 * time.Millisecond
	w := besideLiars(7)
	w.Faults = append(w.Faults, workload.Fault{Period: workload.Period{At: 3, For: workload.Seconds(stall.Seconds())}, Do: workload.Pause, Servers: []int{5}})
	play(t, w, func(t *testing.T, seconds []second) {
		if p99 := quantile(0.99, together(seconds[2:5]).toSaved); p99 > stall.Milliseconds()+usualP99+50 {
			t.Errorf("around the stall the p99 is %d ms", p99)
		}
		if p99 := quantile(0.99, seconds[6].toSaved); p99 > usualP99+20 {
			t.Errorf("three seconds later it is still %d ms", p99)
		}
	})
}

// Four crossings between sites take 240 ms.
func TestSlowSavesAloneDoNotLengthenTheLinger(t *testing.T) {
	w := besideLiars(5)
	w.RoundTrip = 120
	play(t, w, func(t *testing.T, seconds []second) {
		if p99 := quantile(0.99, together(seconds[3:]).toSaved); p99 > 360 {
			t.Errorf("the p99 is %d ms", p99)
		}
	})
}
