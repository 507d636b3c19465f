package server_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// The twin offers an epoch that the holder has not reached, and so meets no rival.
func TestASecondEnrollmentOfANumberGetsNoReceipt(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	holder, twin := b.Enroll("web-1", 2), b.Enroll("web-1", 2)
	b.write(holder, []int{0}, epoch(holder, 1, chain.Turn)...)
	epoch(twin, 3, chain.Turn)
	later := epoch(twin, 1, chain.Turn)

	refusesTwin := func() {
		t.Helper()
		refusal := b.dial(twin, 0).refuses(wire.CodeDenied, later[0])
		if !strings.Contains(refusal.Reason.Text, "recall") {
			t.Errorf("the host is told %q", refusal.Reason.Text)
		}
	}
	refusesTwin()
	b.stop(0)
	b.start(0)
	b.ready(0)
	refusesTwin()

	// A renewal is the same enrollment.
	holder.Enrollment.NotAfter = holder.Enrollment.NotAfter.AddDate(2100, 0, 0)
	if err := holder.Enrollment.Sign(b.Cluster, b.Authority); err != nil {
		t.Fatal(err)
	}
	b.write(holder, []int{0}, epoch(holder, 1, chain.Turn)...)
}

func TestAPurgeClosesItsNumberToEveryEnrollment(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	purged, twin, carrier := b.Enroll("web-1", 2), b.Enroll("web-1", 2), b.Enroll("web-2", 1)
	b.write(purged, []int{0}, epoch(purged, 1, chain.Turn)...)
	b.publish(purgeFrom(purged, 1))
	b.stop(0)
	b.start(0)
	b.ready(0)
	b.dial(carrier, 0).refuses(wire.CodeDenied, twin.Begin())
}

func TestAPurgeOfATwinTakesNothingEvenFromAServerThatIsRefilled(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	holder, twin := b.Enroll("web-1", 2), b.Enroll("web-1", 2)
	saved := slices.Concat(epoch(holder, 3, chain.Turn), epoch(holder, 3, chain.Stop))
	b.write(holder, all, saved...)
	b.publish(purgeFrom(twin, 1))
	for _, i := range all {
		b.eventually("the order spreads", func() bool { return b.servers[i].Cluster().Version == 2 })
	}

	b.stop(8)
	b.wipe(9)
	b.Cluster = b.servers[0].Cluster()
	b.start(8, 9)
	for _, i := range all {
		b.eventually("the server has all that was saved", func() bool { return b.missing(i, holder.Stream(), saved) == 0 })
	}
}
