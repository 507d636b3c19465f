package server_test

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// heldButCutOn starts all ten with a life that is on hold, and of which some have obeyed a cut.
func (b *bench) heldButCutOn(obeying []int) *cutLife {
	b.t.Helper()
	b.start(all...)
	life := b.newCutLife("web-1")
	b.writeLife(life, all)
	b.ready(all...)
	b.placeHold(all...)
	b.stop(all...)
	b.putCutOnDisks(life.cut, obeying...)
	b.start(all...)
	return life
}

// R24 and R33. Six servers obey a cut, and four get a hold first. One new disk among the four would lose what is on hold.
func TestAServerThatHasErasedWhatOthersKeepOnHoldIsOutOfTheMargin(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		holding, obeying := all[:4], all[4:]
		expect := func(when string, erased uint64, servers []int) {
			t.Helper()
			time.Sleep(time.Minute)
			for _, i := range servers {
				account := b.servers[i].Account()
				claimsAll := account.LevelAgo != wire.Never && b.servers[i].Status().Unsettled == 0
				if account.ErasedOnHold != erased || claimsAll != (erased == 0) {
					t.Errorf("%s, server %d should count %d erased lives, and says %+v", when, i, erased, account)
				}
			}
		}
		b.heldButCutOn(obeying)
		expect("under the hold", 1, obeying)
		expect("under the hold", 0, holding)

		b.stop(all...)
		b.start(all[1:]...)
		expect("after a restart without one of the four", 1, obeying)

		b.start(0)
		b.publish(func(next *trust.Cluster) { next.Holds = nil })
		expect("after the release", 0, all)
	})
}

// R24. Three servers may be liars, and no rebuild could use what only they keep.
func TestThreeServersThatKeepWhatWasCutTakeNobodyOutOfTheMargin(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.heldButCutOn(all[3:])
		time.Sleep(time.Minute)
		for _, i := range all {
			if account := b.servers[i].Account(); account.LevelAgo == wire.Never {
				t.Errorf("server %d says %+v", i, account)
			}
		}
	})
}

// R33. All that the servers see of a quiet hold is a version of the cluster file that changes nothing.
func TestNobodyCanHandInCutsThatAQuietHoldHasOutdated(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		life := b.newCutLife("web-1")
		b.writeLife(life, all)
		b.publish(func(*trust.Cluster) {})
		time.Sleep(10 * time.Second)
		b.publishCuts(0, life.cut) // it should be refused
		knownbug.Expect(t, "servers obey cuts from before a quiet hold", func(t testing.TB) {
			if b.missing(0, life.Stream(), life.expired) > 0 {
				t.Error("the server has deleted epochs that are on hold")
			}
		})
	})
}

// R33. The hold came too late for six servers, but four still have all that it covers.
func TestWhatFourServersKeepOnHoldIsRefilledOnTheOthers(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		life := b.heldButCutOn(all[4:])
		time.Sleep(time.Minute)
		knownbug.Expect(t, "a server never fetches below its own cut", func(t testing.TB) {
			if b.missing(9, life.Stream(), life.expired) > 0 {
				t.Error("the server still lacks epochs that are on hold")
			}
		})
	})
}
