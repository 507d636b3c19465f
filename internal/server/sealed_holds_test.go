package server_test

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func (b *bench) publishSealed(hold expiry.SealedHold, servers ...int) {
	b.t.Helper()
	hold.Revised = time.Now().Truncate(time.Second)
	hold.Sign(b.Cluster, b.Authority)
	for _, i := range servers {
		if err := b.asPeer().Ask(b.t.Context(), i, &wire.SealedHold{SealedHold: hold}, nil); err != nil {
			b.t.Fatal(err)
		}
	}
}

// expectToLack waits for what may spread, and then checks how many of some records each server lacks.
func (b *bench) expectToLack(when string, want int, life *cutLife, records []any, servers []int) {
	b.t.Helper()
	time.Sleep(20 * time.Second)
	for _, i := range servers {
		if got := b.missing(i, life.Stream(), records); got != want {
			b.t.Errorf("%s, server %d lacks %d records, and should lack %d", when, i, got, want)
		}
	}
}

// R33. Three liars have the file of cuts. Server 0 has a new disk, and so has to learn of the hold from its peers.
func TestNobodyCanHandInCutsThatAQuietHoldHasOutdated(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		honest, liars := all[:7], all[7:]
		b.start(all...)
		life := b.newCutLife("web-1")
		b.writeLife(life, all)
		b.publishSealed(expiry.SealedHold{CutsUpTo: life.cut.Date}, all[3:]...)
		if b.publishCuts(0, life.cut) == nil {
			t.Error("a server that was not given the hold takes the cut")
		}

		b.stop(all...)
		b.putCutOnDisks(life.cut, liars...)
		b.replaceDisks(0)
		b.start(all...)
		b.publishCuts(0, life.cut) // it should be refused
		b.expectToLack("under the hold", 0, life, life.expired, honest)

		b.publishSealed(expiry.SealedHold{IsReleased: true}, 0)
		b.publishSealed(expiry.SealedHold{CutsUpTo: life.cut.Date}, all...) // a release is final
		b.expectToLack("after the release", len(life.expired), life, life.expired, all)
	})
}

func TestAQuietHoldDoesNotContestALaterCut(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		life := b.newCutLife("web-1")
		b.writeLife(life, all)
		b.publishSealed(expiry.SealedHold{CutsUpTo: life.cut.Date.Add(-time.Second)}, all...)
		b.mustPublish(0, life.cut)
		b.expectToLack("after the cut", len(life.expired), life, life.expired, all)
	})
}

// R33. Three servers are away when the hold comes, and start with the cluster file that has the purge.
func TestAQuietHoldKeepsAnEarlierPurgeWaiting(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		life := b.newCutLife("web-1")
		b.writeLife(life, all)
		b.stop(all[7:]...)
		enrollment, ordered := life.Enrollment.Digest(), time.Now().Truncate(time.Second).UTC()
		b.publishSealed(expiry.SealedHold{Purges: []trust.Digest{enrollment}}, all[:7]...)
		b.publish(func(next *trust.Cluster) {
			next.Purges = []trust.Purge{{Host: "web-1", Life: 1, Enrollment: enrollment, FromEpoch: 3, Ordered: ordered}}
		})
		b.Cluster = b.servers[0].Cluster()
		b.stop(all[:7]...)
		b.start(all...)
		b.expectToLack("under the hold", 0, life, life.kept, all)

		b.publishSealed(expiry.SealedHold{IsReleased: true}, 0)
		b.expectToLack("after the release", len(life.kept), life, life.kept, all)
	})
}

// Promise 75.
func TestAHostLearnsNothingOfSealedHoldsAndNobodyForgesARelease(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(0)
		b.publishSealed(expiry.SealedHold{}, 0)
		h := b.Enroll("web-1", 1)
		host := wire.NewClientOn(b.machine, b.Cluster, wire.AsEmitter(h.Key, h.Enrollment))
		defer host.Close()
		if holds, err := wire.ListSealedHolds(t.Context(), host, 0, nil); err == nil {
			t.Errorf("a host is told of %d holds", len(holds))
		}

		forged := expiry.SealedHold{Revised: time.Unix(2, 0), IsReleased: true}
		forged.Sign(b.Cluster, b.Servers[9].Keys[0].Sign)
		b.asPeer().Ask(t.Context(), 0, &wire.SealedHold{SealedHold: forged}, nil) // it should be refused
		holds, err := wire.ListSealedHolds(t.Context(), b.asPeer(), 0, nil)
		if err != nil || len(holds) != 1 || holds[0].IsReleased {
			t.Errorf("a peer is told of %+v (%v)", holds, err)
		}
	})
}

// R24. Three servers have missed a cut, and the rest restart while one is down. The hold may or may not cover that host:
// its terms are sealed, so the servers have the same in both histories.
func TestAQuietHoldLeavesServersUnconfirmedAndRaisesNoAlarm(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		life := b.newCutLife("db-1")
		b.writeLife(life, all)
		b.ready(all...)
		b.publishSealed(expiry.SealedHold{CutsUpTo: life.cut.Date}, all...)
		b.stop(all...)
		b.putCutOnDisks(life.cut, all[:7]...)
		for _, i := range all[:7] {
			b.start(i)
			time.Sleep(20 * time.Second) // it rewrites its files
			b.stop(i)
		}
		b.start(all[1:]...)
		time.Sleep(time.Minute)
		b.expectUnconfirmed(all[1:7]...)
		knownbug.Expect(t, "a sealed hold contests the cuts of every host", func(t testing.TB) {
			if !b.isWhole(1) {
				t.Error("a server that lacks nothing is unconfirmed")
			}
		})

		b.start(0)
		b.eventually("the doubt ends with the return of that server", func() bool { return b.isWhole(1) })
	})
}
