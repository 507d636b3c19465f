package server_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/gather"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// These tests are about a cut that only hid, since a server was down, and that a hold has then overtaken (R33).

var nineUp = all[:9]

// underBothHolds runs a test with a hold in the cluster file, and with a quiet one.
func underBothHolds(t *testing.T, test func(t *testing.T, b *bench, placeHold func())) {
	t.Run("public", func(t *testing.T) {
		onSimulatedTime(t, func(t *testing.T, b *bench) { test(t, b, func() { b.placeHold(nineUp...) }) })
	})
	t.Run("quiet", func(t *testing.T) {
		onSimulatedTime(t, func(t *testing.T, b *bench) {
			test(t, b, func() { b.publishSealed(expiry.SealedHold{StopsOthers: true}, nineUp...) })
		})
	})
}

// Promise 27. Both cuts are older than a life stays listed for. Only one of them has erased.
func TestAHeldLifeStaysListedHoweverOldItsCutIs(t *testing.T) {
	underBothHolds(t, func(t *testing.T, b *bench, placeHold func()) {
		b.start(all...)
		erased, held := b.newCutLife("erased"), b.newCutLife("held")
		cutLongAgo := func(life *cutLife) {
			cut := life.CutWhole()
			cut.Date = daysAgo(1000).Truncate(time.Second)
			if err := cut.Sign(b.Cluster, b.Authority); err != nil {
				t.Fatal(err)
			}
			b.mustPublish(0, cut)
			time.Sleep(20 * time.Second)
		}
		b.writeLife(erased, all)
		b.writeLife(held, all)
		cutLongAgo(erased)
		b.letErase(all...)
		b.stop(9)
		cutLongAgo(held)
		placeHold()
		b.expectToLack("with the hold", 0, held, held.expired, nineUp)

		client := wire.NewClientOn(b.machine, b.Cluster, wire.AsInvestigator(b.Investigator("*")))
		defer client.Close()
		gatherer := gather.New(client, time.Minute)
		defer gatherer.Close()
		hosts, _, err := gatherer.ListHosts(t.Context(), func(string) bool { return true })
		if err != nil || !slices.Equal(hosts, []string{"held"}) {
			t.Errorf("the fleet is %q: %v", hosts, err)
		}
	})
}

// Promises 38 and 47. No peer shows the earlier cut any more.
func TestANewDiskCallsNothingLostThatAnEarlierCutHasErased(t *testing.T) {
	underBothHolds(t, func(t *testing.T, b *bench, placeHold func()) {
		b.start(all...)
		h := b.Enroll("web-1", 1)
		erased, hidden := epoch(h, 1, chain.Turn), slices.Concat(epoch(h, 1, chain.Turn), epoch(h, 1, chain.Turn))
		kept := epoch(h, 1, chain.Stop)
		life := &cutLife{Host: h, expired: hidden, kept: kept, cut: h.CutAt(kept[0].(*chain.Checkpoint))}
		b.write(h, all, slices.Concat(erased, hidden, kept)...)
		b.mustPublish(0, h.CutAt(hidden[0].(*chain.Checkpoint)))
		b.letErase(all...)
		b.stop(9)
		b.mustPublish(0, life.cut)
		time.Sleep(20 * time.Second)
		placeHold()
		time.Sleep(20 * time.Second)

		b.replaceDisks(9)
		b.start(9)
		for _, when := range []string{"with a new disk", "after a restart"} {
			b.expectToClaimAll(when, true, all)
			b.expectToLack(when, 0, life, slices.Concat(hidden, kept), all)
			if cut, _ := b.statedCut(9, "web-1"); !isSameCut(cut, life.cut) {
				t.Errorf("%s, the server explains the missing beginning by %+v", when, cut)
			}
			b.stop(9)
			b.start(9)
		}
	})
}

// purgeBeforeAQuietHold has nine servers erase all of a life but its first epoch. The tenth is away, and keeps it.
func (b *bench) purgeBeforeAQuietHold() chain.Stream {
	b.start(all...)
	h := b.Enroll("web-1", 1)
	b.write(h, all, slices.Concat(epoch(h, 1, chain.Turn), epoch(h, 3, chain.Stop))...)
	b.stop(9)
	b.publish(purgeFrom(h, 2))
	time.Sleep(20 * time.Second)
	b.publishClearance(b.clearance(), b.servers[0].Cluster())
	time.Sleep(time.Minute)
	b.publishSealed(expiry.SealedHold{StopsOthers: true}, nineUp...)
	time.Sleep(20 * time.Second)
	return h.Stream()
}

// Promise 28.
func TestAServerListsWhatAPurgeHasLeftAfterAHoldSuspendsIt(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		life := b.purgeBeforeAQuietHold()
		client := wire.NewClientOn(b.machine, b.Cluster, wire.AsInvestigator(b.Investigator("*")))
		defer client.Close()
		for _, i := range nineUp {
			var listed wire.Listed
			err := client.Ask(t.Context(), i, &wire.AskHeads{}, func(f wire.Frame) error {
				if f.Kind == wire.KindMark {
					return nil
				}
				return f.Decode(&listed)
			})
			if err != nil || listed.Stream != life || listed.Outline.Epoch != 1 || len(listed.Outline.Spans) == 0 {
				t.Errorf("server %d lists %+v: %v", i, listed, err)
			}
		}
	})
}

// Promises 38 and 42. The second epoch of each life is on no server. Only one of the purges can have erased it.
func TestNothingIsLostThatAPurgeMayHaveErasedBeforeAQuietHold(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		purged, damaged := b.Enroll("purged", 1), b.Enroll("damaged", 1)
		for _, h := range []*fixture.Host{purged, damaged} {
			first, _, third := epoch(h, 1, chain.Turn), epoch(h, 1, chain.Turn), epoch(h, 1, chain.Turn)
			b.write(h, all, slices.Concat(first, third, epoch(h, 3, chain.Stop))...)
		}
		b.publishSealed(expiry.SealedHold{StopsOthers: true}, all...)
		b.publish(func(next *trust.Cluster) {
			purgeFrom(purged, 2)(next)
			purgeFrom(damaged, 4)(next)
		})
		time.Sleep(20 * time.Second)
		b.replaceDisks(0)
		b.start(0)
		time.Sleep(time.Minute)
		if account := b.awaitLevel(0); account.Lost != 1 || account.FirstLost != "damaged/1:3-4" {
			t.Errorf("the new disk has lost %d runs, from %s on", account.Lost, account.FirstLost)
		}
	})
}

// Promises 39 and 42. A hold in the cluster file takes the epoch out of the order. The purge had left some small epochs unerased.
func TestNothingIsLostThatAPurgeMayHaveErasedBeforeAHoldSuspendedIt(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		purged, damaged := b.Enroll("purged", 1), b.Enroll("damaged", 1)
		for _, h := range []*fixture.Host{damaged, purged} {
			first, _, third := epoch(h, 1, chain.Turn), epoch(h, 1, chain.Turn), epoch(h, 1, chain.Turn)
			b.write(h, all, slices.Concat(first, third, epoch(h, 3, chain.Stop))...)
		}
		b.publish(purgeFrom(purged, trust.Suspended))
		time.Sleep(time.Minute)
		for _, i := range all {
			if account := b.awaitLevel(i); account.Lost != 1 || account.FirstLost != "damaged/1:3-4" {
				t.Errorf("server %d has lost %d runs, from %s on", i, account.Lost, account.FirstLost)
			}
		}
	})
}
