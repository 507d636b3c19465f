//go:build !race

package voting_test

import (
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// These tests make tens of thousands of requests, which takes over a minute with the race detector.

// R26. While the server is behind with its own work, offers stay in their sockets.
func TestCarriersWaitWhileVotesAreNotSynced(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		const hosts, each = 100, agree.MaxOpenVotes - 1
		release := c.holdSyncs(0)
		var sent atomic.Int64
		for n := range hosts {
			host := c.Enroll(fmt.Sprint("web-", n), 1)
			checkpoint := host.Begin()
			made := batches(host, each, 1)
			one := c.dial(host, 0, 0)
			go func() {
				one.offer(wire.Live, checkpoint, made...)
				sent.Add(1)
			}()
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Second)
		if open := c.nodes[0].Voting().OpenVotes; open > 17<<10 {
			t.Errorf("%d votes wait for the disk", open)
		}
		time.Sleep(22 * time.Second)
		if status := c.nodes[0].Status(); !status.DiskFull || status.State == chain.Ready {
			t.Errorf("the status does not show that the disk hangs: %+v", status)
		}
		release()
		time.Sleep(time.Second)
		if open := c.nodes[0].Voting().OpenVotes; open != hosts*(1+each) || sent.Load() != hosts {
			t.Errorf("%d hosts have sent all, and there are %d votes", sent.Load(), open)
		}
	})
}

// A link that stood idle through each slow sync would limit a server to 16,000 votes for each.
func TestAServerWithTheMemoryReadsOnWhileItsVotesAreNotSynced(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		const hosts, each = 100, agree.MaxOpenVotes - 1
		c.memory = 2 << 30
		c.cutPower(0)
		time.Sleep(2 * time.Second)
		c.holdSyncs(0)
		for n := range hosts {
			host := c.Enroll(fmt.Sprint("web-", n), 1)
			checkpoint := host.Begin()
			made := batches(host, each, 1)
			one := c.dial(host, 0, 0)
			go one.offer(wire.Live, checkpoint, made...)
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Second)
		if open := c.nodes[0].Voting().OpenVotes; open != hosts*(1+each) {
			t.Errorf("only %d offers have been read", open)
		}
	})
}

// R26. A thief has had a far epoch agreed, and then has an honest peer ask about epochs that only the disk can speak for.
func TestQuestionsAboutAThiefsEpochsHoldUpNoOthersOfThatPeer(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		const questions = 30
		thief := c.Enroll("stolen", 1)
		thief.Tree.EraseThrough(questions * wire.MaxAskedEchoes)
		thief.Tip.Checkpoint, thief.Tip.Batch = chain.Hash{1}, chain.Hash{1}
		all := c.dial(thief, 0, 9)
		all.offer(wire.Live, thief.Begin())
		all.expect(t, byEchoes, "receipt:1")

		peer := wire.NewClientOn(c.office, c.Cluster, wire.AsServer(c.Servers[9].Link()))
		defer peer.Close()
		began := time.Now()
		epoch := uint32(0)
		for range questions {
			var question wire.AskEchoes
			for range wire.MaxAskedEchoes {
				epoch++
				question.Votes = append(question.Votes, agree.Vote{Stream: thief.Stream(), Position: chain.Position{Epoch: epoch}})
			}
			c.check(peer.AskOne(t.Context(), 0, &question, new(wire.Standings)))
		}
		c.check(peer.AskOne(t.Context(), 0, new(wire.AskStatus), new(wire.Status)))
		if took := time.Since(began); took > byEchoes {
			t.Errorf("the peer has had to wait for %v", took)
		}
	})
}

func liveHeap() int64 {
	runtime.GC()
	runtime.GC() // for what was in pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// R26. A thief offers one batch again and again while the disk is full or hangs: alone, and in ever new parcels.
func TestRepeatsThatWaitForACommitAreBoundedAndPushOutNoFirstCopy(t *testing.T) {
	onClusterAlone(t, withTwoRelays, func(t *testing.T, c *cluster) {
		host := c.Enroll("web-1", 1)
		relay := c.beginByRelay(0, 7, host.Begin())
		release := c.holdCommits(0)
		made := batches(host, 2, 1)
		relay.offer(wire.Live, nil, made[0])
		time.Sleep(byEchoes)

		repeats := slices.Repeat(made[:1], parcel.MaxItems-1)
		flood := func(round byte, times int) {
			for i := range times {
				relay[:1].offer(wire.Live, nil, repeats...)
				relay[:1].offerParcel(func(int) chain.Hash { return chain.Hash{round, byte(i), byte(i >> 8)} }, repeats...)
			}
			time.Sleep(byEchoes)
		}
		flood(1, 400) // which fills whatever has room for some
		before := liveHeap()
		flood(2, 800)
		if grown := liveHeap() - before; grown > 4<<20 {
			t.Errorf("100,000 more repeats have taken %d bytes", grown)
		}

		relay.offer(wire.Live, nil, made[1])
		release()
		time.Sleep(byEchoes)
		for _, to := range relay[1:] {
			to.mu.Lock()
			if receipts := to.answers["receipt"]; receipts != 2 {
				t.Errorf("server %d has given %d receipts", to.server, receipts)
			}
			to.mu.Unlock()
		}
	})
}

// Promise 70. So many thieves leave so little each that no reserve for a life's first bytes could outlast them.
func TestAHostHasRoomToWaitBesideSevenHundredThieves(t *testing.T) {
	onCluster(t, withTwoRelays, func(t *testing.T, c *cluster) {
		honest := c.Enroll("web-1", 1)
		seven := c.dial(honest, 0, 6)
		hostile := c.dialAs(wire.AsRelay(relayKey(0)), 0, 0)
		for i := range 700 {
			thief := c.Enroll(fmt.Sprint("stolen-", i), 1)
			hostile.offer(wire.Live, thief.Begin(), batches(thief, 4, 60_000)...)
			time.Sleep(5 * time.Millisecond)
		}
		seven.offer(wire.Live, honest.Begin(), batches(honest, 3, 20_000)...)
		seven.expect(t, 4*byEchoes, "receipt:4")
	})
}
