package server_test

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Promise 48. A cut has only hidden when a hold overtakes it, whose period had ended before the life began.
func TestAHoldThatEndedBeforeALifeStopsNoneOfItsCuts(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		p := &past{b: b}
		later := b.Enroll("later", 1)
		epochs := p.epochs(later, 100, 99, 96, 95, 94)
		p.start(all...)
		b.stop(9)
		b.mustPublish(0, later.CutAt(epochs[2]))
		time.Sleep(20 * time.Second)
		b.publish(func(next *trust.Cluster) {
			next.Holds = []trust.Hold{{Name: "case", Hosts: "later", Until: daysAgo(110)}}
		})
		time.Sleep(20 * time.Second)
		b.start(9)
		time.Sleep(20 * time.Second)

		b.Cluster = b.servers[0].Cluster()
		plan, _ := b.plan()
		wantCut(t, plan, later, epochs[4])
	})
}

func TestAHoldThatEndedBeforeALifeBringsNothingOfItBack(t *testing.T) {
	var served int
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		life := b.newCutLife("later")
		b.writeLife(life, all)
		b.stop(9)
		b.mustPublish(0, life.cut)
		time.Sleep(20 * time.Second)
		b.publish(func(next *trust.Cluster) {
			next.Holds = []trust.Hold{{Name: "case", Hosts: "later", Until: daysAgo(1000)}}
		})
		time.Sleep(20 * time.Second)
		served = len(life.expired) - b.missing(0, life.Stream(), life.expired)
	})
	knownbug.Expect(t, "a cut does not show that its life began after a hold's period", func(t testing.TB) {
		if served > 0 {
			t.Errorf("a server serves %d records that have expired, and are not on hold", served)
		}
	})
}
