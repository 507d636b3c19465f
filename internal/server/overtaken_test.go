package server_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/gather"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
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
