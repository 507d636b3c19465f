package server_test

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// The authority cuts only up to its last sighting before a hold, so no expiry could end the alert for the days in between.
func TestWhatLiesJustBesideAHoldIsNotOverdue(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.Cluster.Holds = []trust.Hold{{Name: "case", Hosts: "held-*", Since: daysAgo(150), Until: daysAgo(140)}}
		b.allow() // which signs the file again
		p := &past{b: b}
		p.epochs(b.Enroll("held-before", 1), 155, 153, 151, 149)
		p.epochs(b.Enroll("held-after", 1), 138, 136, 134)
		p.epochs(b.Enroll("held-long-before", 1), 180, 175, 170, 149)
		p.epochs(b.Enroll("other", 1), 155, 153, 151, 149)
		p.start(all...)
		if count, err := b.servers[0].CountOverdue(); count != 2 || err != nil {
			t.Errorf("%d lives are overdue: %v", count, err)
		}
	})
}
