package server_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// heldButCutOn leaves all ten stopped, with a life that is on hold. Some have obeyed a cut, and have nothing below it.
func (b *bench) heldButCutOn(obeying []int) *cutLife {
	b.t.Helper()
	b.start(all...)
	life := b.newCutLife("web-1")
	b.writeLife(life, all)
	b.ready(all...)
	b.placeHold(all...)
	b.stop(all...)
	b.putCutOnDisks(life.cut, obeying...)
	for _, i := range obeying {
		b.start(i)
		time.Sleep(20 * time.Second) // it rewrites its files
		b.stop(i)
	}
	return life
}

// R24 and R33. Six servers have erased what a cut names, and four got a hold first. While one of the four
// is away the six cannot refill, and one new disk among the four would lose what is on hold.
func TestAServerThatHasErasedWhatOthersKeepOnHoldIsOutOfTheMargin(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		holding, obeying := all[:3], all[4:]
		up := slices.Concat(holding, obeying)
		b.heldButCutOn(obeying)
		b.start(up...)
		b.expectToClaimAll("without one of the four", false, obeying)
		b.expectToClaimAll("without one of the four", true, holding)

		b.stop(up...)
		b.start(up...)
		b.expectToClaimAll("after a restart", false, obeying)

		b.publish(func(next *trust.Cluster) { next.Holds = nil })
		b.expectToClaimAll("after the release", true, up)
	})
}

func (b *bench) expectToClaimAll(when string, want bool, servers []int) {
	b.t.Helper()
	time.Sleep(time.Minute)
	for _, i := range servers {
		account, status := b.servers[i].Account(), b.servers[i].Status()
		isLevel := account.LevelAgo < time.Minute/2
		if isLevel != want || (status.Unsettled == 0) != want || (account.ErasedOnHold == 0) != want || account.Lost > 0 {
			b.t.Errorf("%s, server %d says %+v and %+v", when, i, account, status)
		}
	}
}

// R24. One server has missed a cut, a hold follows, and three others go down.
func TestAbsentPeersDoNotCountAsKeepersOfWhatWasCut(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.heldButCutOn(all[1:])
		b.start(all...)
		b.expectToClaimAll("with all ten", true, all)
		b.stop(all[7:]...)
		b.expectToClaimAll("with three down", true, all[:7])
	})
}

// R24. Three servers may be liars, and no rebuild could use what only they keep.
func TestThreeServersThatKeepWhatWasCutTakeNobodyOutOfTheMargin(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.heldButCutOn(all[3:])
		b.start(all...)
		time.Sleep(time.Minute)
		for _, i := range all {
			if account := b.servers[i].Account(); account.LevelAgo == wire.Never {
				t.Errorf("server %d says %+v", i, account)
			}
		}
	})
}

// R33. The hold came too late for six servers, but four still have all that it covers.
func TestWhatFourServersKeepOnHoldIsRefilledOnTheOthers(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		life := b.heldButCutOn(all[4:])
		b.start(all...)
		b.expectToClaimAll("after the refill", true, all)
		for _, i := range all {
			b.keeps(i, life)
		}

		// What they have fetched outlasts a restart, and is enough for four new disks.
		b.stop(all...)
		b.start(all[4:]...)
		time.Sleep(20 * time.Second)
		b.dir = "/new"
		b.start(all[:4]...)
		time.Sleep(time.Minute)
		for _, i := range all {
			b.keeps(i, life)
		}

		b.publish(func(next *trust.Cluster) { next.Holds = nil })
		time.Sleep(time.Minute)
		for _, i := range all {
			b.obeys(i, life)
		}
	})
}
