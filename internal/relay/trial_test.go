package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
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

// Promise 14. The true host has not called this relay since its start.
func TestAStolenRegistrarsFalseHostsLeaveItsTrueOnesAPlace(t *testing.T) {
	const hosts = 64
	w := fixture.New()
	stolen := w.AddRegistrar("stolen", "*")
	trials, now := newTrials(hosts), time.Now()
	call := func(h *fixture.Host) error {
		_, err := trials.begin(w.Cluster, h.Enrollment, now, func(error) {})
		return err
	}
	honest := stolen.Enroll("web-1", 1)
	for i := range hosts {
		_ = call(stolen.Enroll(fmt.Sprint("false-", i), 1)) // the later ones are refused
	}
	err := call(honest)
	knownbug.Expect(t, "true and false hosts of a registrar share the places on trial", func(t testing.TB) {
		if err != nil {
			t.Error(err)
		}
	})
}
