package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
)

func TestARegistrarsUnprovenHostsTakeOnlyItsShare(t *testing.T) {
	const hosts = 64
	w := fixture.New()
	stolen, other := w.AddRegistrar("stolen", "*"), w.AddRegistrar("other", "*")
	trials, now := newTrials(hosts), time.Now()
	connected := 0
	flood := func(want int) {
		t.Helper()
		for i := range 2 * hosts {
			if _, err := trials.begin(w.Cluster, stolen.Enroll(fmt.Sprint("false-", i), 1).Enrollment, now, func(error) { connected-- }); err == nil {
				connected++
			}
		}
		if connected != want {
			t.Fatalf("%d false hosts are connected, want %d", connected, want)
		}
	}
	call := func(h *fixture.Host) *trial {
		t.Helper()
		begun, err := trials.begin(w.Cluster, h.Enrollment, now, func(error) { t.Errorf("%s is hung up on", h.Enrollment.Host) })
		if err != nil {
			t.Fatal(err)
		}
		return begun
	}

	known := stolen.Enroll("known", 1)
	trials.pass(call(known))
	flood(hosts / hostsPerTrial)

	w.Cluster.RevokeKey(stolen.Key)
	if err := w.Cluster.Sign(w.Authority); err != nil {
		t.Fatal(err)
	}
	trials.obey(w.Cluster)
	flood(hosts / hostsPerRevokedTrial)
	call(known)
	call(other.Enroll("others", 1))
	call(w.Enroll("authoritys", 1))

	now = now.Add(leastTrial)
	trials.pass(call(stolen.Enroll("late", 1)))
	flood(hosts / hostsPerRevokedTrial)
}
