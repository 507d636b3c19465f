//go:build slow

package scale

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

func scaleModel() *workload.Workload { return must(workload.Load("../../workloads/scale-model.json")) }

// R46. The limit has room for chance, since the link has only 3% to spare. With an echo for each batch it has none.
// The link is judged over all three seconds before the doubling, since batches move between those by chance.
func TestTheDoublingFitsTheLinksOfSevenServers(t *testing.T) {
	w := scaleModel()
	w.Duration, w.Faults[0].At, w.Bursts[0].At = 7, 1, 3
	play(t, w, func(t *testing.T, seconds []second) {
		if p99 := quantile(0.99, together(seconds[4:]).toSaved); p99 > 300 {
			t.Errorf("the doubling has a p99 of %d ms", p99)
		}
		if link := together(seconds[:3]).link; link > 306 {
			t.Errorf("the steady load takes %.1f MB/s", link)
		}
		if link := together(seconds[1:3]).link; link > 308.5 {
			t.Errorf("with three servers dead, the steady load takes %.1f MB/s", link)
		}
	})
}

func TestAFleetWorksOffAnOverloadOfUnevenLinks(t *testing.T) {
	w := scaleModel()
	w.Name, w.FleetLink, w.Relays, w.Duration, w.Faults = "uneven", 290, 4, 12, nil
	w.Bursts[0].At, w.Bursts[0].For, w.Bursts[0].Times = 1, 3, 1.45
	play(t, w, func(t *testing.T, seconds []second) {
		if p99 := quantile(0.99, together(seconds[10:]).toSaved); p99 > 350 {
			t.Errorf("six seconds after it, the p99 is still %d ms", p99)
		}
	})
}
