//go:build slow

package scale

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

// smallFleet has 30 hosts in three sites, each with two relays.
func smallFleet(seconds workload.Seconds) *workload.Workload {
	w := scaleModel()
	w.Hosts, w.Rate, w.Relays, w.FleetLink = 30, 600, 6, 0
	w.Duration, w.Bursts, w.Faults = seconds, nil, nil
	return w
}

// isDuring reports whether the run is between two of its seconds.
func (r *run) isDuring(from, to float64) bool {
	at := time.Since(r.began).Seconds()
	return from <= at && at < to
}

func expectLongestWait(most int64) func(*testing.T, []second) {
	return func(t *testing.T, seconds []second) {
		if longest := quantile(1, together(seconds).toSaved); longest > most {
			t.Errorf("an entry has waited for %d ms", longest)
		}
	}
}

// Promise 84. With three out, one server of the third site passes on all that the other two sites say to each other.
func TestACutLinkBetweenSitesCostsThreeSecondsAtMost(t *testing.T) {
	for name, c := range map[string]struct {
		relays int
		out    string
	}{
		"ten servers":                    {6, ""},
		"three dead":                     {6, workload.Kill},
		"three paused":                   {6, workload.Pause},
		"three dead, and with no relays": {0, workload.Kill},
	} {
		t.Run(name, func(t *testing.T) {
			w := smallFleet(14)
			w.Relays = c.relays
			if c.out != "" {
				w.Faults = []workload.Fault{{Period: workload.Period{At: 0, For: 14}, Do: c.out, Servers: []int{0, 8, 9}}}
			}
			playWith(t, w, func(r *run) {
				r.network.isCut = func(from, to *node) bool { return from.site+to.site == 1 && r.isDuring(2.3, 9) }
			}, expectLongestWait(3000))
		})
	}
}

// Servers 1 and 4 still reach each other. With three dead, each of them also needs all the others.
func TestALinkThatIsCutForOnlySomeConnectionsGetsADetourToo(t *testing.T) {
	w := smallFleet(12)
	w.Faults = []workload.Fault{{Period: workload.Period{At: 0, For: 12}, Do: workload.Kill, Servers: []int{0, 8, 9}}}
	playWith(t, w, func(r *run) {
		isSpared := func(n *node) bool { return n == r.network.nodes[r.Address(1)] || n == r.network.nodes[r.Address(4)] }
		r.network.isCut = func(from, to *node) bool {
			return from.site+to.site == 1 && r.isDuring(2.3, 10) && !(isSpared(from) && isSpared(to))
		}
	}, expectLongestWait(3000))
}

// R32. A sixth of the hosts have that relay as their main one.
func TestARelayThatHangsLeavesTheP99Within250Milliseconds(t *testing.T) {
	playWith(t, smallFleet(10), func(r *run) {
		r.network.isCut = func(from, to *node) bool {
			hung := r.network.nodes[r.Trust.Relays[0].Address]
			return (from == hung || to == hung) && r.isDuring(2.3, 10)
		}
	}, func(t *testing.T, seconds []second) {
		if p99 := quantile(0.99, together(seconds[2:]).toSaved); p99 > 250 {
			t.Errorf("the p99 is %d ms", p99)
		}
	})
}

func TestSavesResumeSoonAfterAllServersRestart(t *testing.T) {
	w := smallFleet(16)
	w.Faults = []workload.Fault{{Period: workload.Period{At: 1, For: 10}, Do: workload.Kill, Servers: []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}}}
	playWith(t, w, func(*run) {}, func(t *testing.T, seconds []second) { expectLongestWait(5000)(t, seconds[11:]) })
}
