package voting_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/wire"
)

// R26. Thieves leave ever smaller offers that are never agreed, and so take the last bytes of the room that lives share.
func TestAQuietHostHasRoomToWaitOnceThievesHaveTakenAllThatTheyCan(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		honest := c.Enroll("web-1", 1)
		seven := c.dial(honest, 0, 6)

		thieves := 0
		leave := func(count, size int) {
			for range count {
				thieves++
				thief := c.Enroll(fmt.Sprint("stolen-", thieves), 1)
				first := c.dial(thief, 0, 0)
				first.offer(wire.Live, thief.Begin(), batches(thief, 4, size)...)
				time.Sleep(20 * time.Millisecond)
			}
		}
		leave(60, 1_000_000)
		leave(20, 100_000)
		leave(20, 10_000)

		seven.offer(wire.Live, honest.Begin(), batches(honest, 3, 10_000)...)
		seven.expect(t, 4*byEchoes, "receipt:4")
	})
}

// Promise 70. Thieves have to give way to the honest batch.
func TestALargerBatchHasRoomToWaitOnceThievesHaveTakenAllThatTheyCan(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		honest := c.Enroll("web-1", 1)
		seven := c.dial(honest, 0, 6)
		sizes := slices.Concat(slices.Repeat([]int{1_000_000}, 60), slices.Repeat([]int{100_000}, 40))
		for i, size := range sizes {
			thief := c.Enroll(fmt.Sprint("stolen-", i), 1)
			c.dial(thief, 0, 0).offer(wire.Live, thief.Begin(), batches(thief, 4, size)...)
			time.Sleep(20 * time.Millisecond)
		}

		seven.offer(wire.Live, honest.Begin(), batches(honest, 1, 200_000)...)
		seven.expect(t, 4*byEchoes, "receipt:2")
	})
}

// R26. A relay has garbled its parcel, so only a question can save a host's batches. A thief's votes stand before and behind them.
func TestHopelessVotesDoNotDelayTheQuestionAboutALostEcho(t *testing.T) {
	onCluster(t, withTwoRelays, func(t *testing.T, c *cluster) {
		host, thief := c.Enroll("web-1", 1), c.Enroll("web-2", 1)
		relay, direct := c.dialAs(wire.AsRelay(relayKey(0)), 0, 6), c.dial(thief, 0, 9)
		relay.offer(wire.Live, host.Begin())
		direct.offer(wire.Live, thief.Begin())
		relay.expect(t, time.Second, "receipt:1")

		direct[:6].offer(wire.Live, nil, batches(thief, 100, 10)...)
		time.Sleep(20 * time.Millisecond)
		relay.offerParcel(differentToEach, batches(host, 2, 100)...)
		time.Sleep(10 * time.Millisecond)
		direct[:6].offer(wire.Live, nil, batches(thief, 100, 10)...)
		relay.expect(t, 1500*time.Millisecond, "receipt:2")
	})
}

// R8. In an outage all offers are hopeless. Those that came first keep their room against others that would hold as much.
func TestEqualsDoNotPushEachOtherOutOfTheWaitingRoom(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		var all carriers
		for i := range 150 {
			host := c.Enroll(fmt.Sprint("web-", i), 1)
			one := c.dial(host, 0, 0)
			one.offer(wire.Live, host.Begin(), batches(host, 1, 1_000_000)...)
			all = append(all, one...)
			time.Sleep(5 * time.Millisecond)
		}
		all[:100].expect(t, byEchoes, "")
		all[149:].expect(t, 6*time.Second, "later:1")
	})
}
