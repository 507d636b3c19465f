package voting_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const (
	// byEchoes is too short for any question, and byQuestions is ample for some.
	byEchoes    = 100 * time.Millisecond
	byQuestions = 2 * time.Second
	pastExpiry  = agree.OfferWaits + time.Second
)

// R9. The seventh vote is cast, but its disk is slow.
func TestAVoteIsNotEchoedBeforeItIsSynced(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		host := c.Enroll("web-1", 1)
		checkpoint := host.Begin()
		release := c.holdSyncs(6)
		seven := c.dial(host, 0, 6)
		seven.offer(wire.Live, checkpoint, batches(host, 3, 100)...)
		seven.expect(t, byQuestions, "")
		release()
		seven.expect(t, byEchoes, "receipt:4")
		for i := range 7 {
			if voting := c.nodes[i].Voting(); voting.OpenVotes != 0 || voting.Hears.Len() != 9 {
				t.Errorf("server %d says %+v", i, voting)
			}
		}
	})
}

// R8, R9. Six servers put an offer off, lose the files of their votes, and then their power.
func TestAVoteOutlastsItsOfferAndIsStillEchoed(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		host := c.Enroll("web-1", 1)
		checkpoint := host.Begin()
		batch := batches(host, 1, 100)[0]
		all := c.dial(host, 0, 9)
		all.offer(wire.Live, checkpoint)
		all.expect(t, byEchoes, "receipt:1")
		all[:6].offer(wire.Live, nil, batch)
		all.expect(t, agree.OfferWaits, "")
		all[:6].expect(t, time.Second, "later:1")

		for i := range 6 {
			c.check(c.nodes[i].disk.Remove("/data/votes-a"))
			c.check(c.nodes[i].disk.Remove("/data/votes-b"))
		}
		time.Sleep(2 * time.Second)
		for i := range 6 {
			c.cutPower(i)
		}
		time.Sleep(2 * time.Second)
		six := c.dial(host, 0, 5)
		six.offer(wire.Live, checkpoint, c.rivalOf(checkpoint, batch))
		six.expect(t, byEchoes, "receipt:1 rival:1")
		all[6:7].offer(wire.Live, nil, batch)
		all[6:7].expect(t, byQuestions, "")
		if standing := c.standing(6, agree.ForBatch(host.Stream(), 1, &batch.SignedHeader)); standing != agree.Stored {
			t.Fatalf("the six votes have not let the seventh server store the batch: its standing is %d", standing)
		}
		six.offer(wire.Live, nil, batch)
		append(six, all[6]).expect(t, byQuestions, "receipt:1")
	})
}

// R9. A server is killed between writing a vote and syncing it, and finds the vote in its file when it starts again.
func TestAVoteThatIsFoundAtTheStartIsSyncedBeforeItIsEchoed(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		host := c.Enroll("web-1", 1)
		checkpoint := host.Begin()
		vote := agree.ForCheckpoint(checkpoint)
		release := c.holdSyncs(0)
		c.dial(host, 0, 0).offer(wire.Live, checkpoint)
		time.Sleep(byEchoes)
		left := c.nodes[0].disk.Kill()
		release()
		_ = c.nodes[0].halt() // its disk has gone from under it

		c.start(0, left)
		time.Sleep(byEchoes)
		if standing := c.standing(0, vote); standing != agree.Voted {
			t.Fatalf("the standing is %d", standing)
		}
		c.cutPower(0)
		time.Sleep(byEchoes)
		if standing := c.standing(0, vote); standing != agree.Voted {
			t.Errorf("after a power cut, the standing is %d", standing)
		}
	})
}

// R9. Server 8 has voted for a rival, and server 9 has seen nothing.
func TestBackfillIsStoredByTheWordOfFourBesideARivalVote(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		host := c.Enroll("web-1", 1)
		checkpoint := host.Begin()
		batch := batches(host, 1, 100)[0]
		rival := c.rivalOf(checkpoint, batch)
		rivalVote := agree.ForBatch(host.Stream(), 1, &rival.SignedHeader)
		all := c.dial(host, 0, 9)
		all[:9].offer(wire.Live, checkpoint)
		all[:9].expect(t, byEchoes, "receipt:1")
		all[8:9].offer(wire.Live, nil, rival)

		// Until others have it, backfill is neither stored nor echoed.
		all[8:9].offer(wire.Backfill, nil, batch)
		all[:6].offer(wire.Live, nil, batch)
		all.expect(t, byQuestions, "")
		if standing := c.standing(8, rivalVote); standing != agree.Voted {
			t.Errorf("the standing of the rival is %d", standing)
		}

		all[6:7].offer(wire.Live, nil, batch)
		all[:7].expect(t, byQuestions, "receipt:1")
		all[8:9].expect(t, 0, "kept:1 later:1")
		all[9:].offer(wire.Backfill, checkpoint, batch)
		all[9:].expect(t, byQuestions, "kept:2")
		if standing := c.standing(8, rivalVote); standing != agree.Silent || c.nodes[8].Voting().OpenVotes != 0 {
			t.Errorf("the rival's vote has not ended, and its standing is %d", standing)
		}
	})
}

// R9. A backlog is many times as long as the open votes that a life may have.
func TestABacklogWaitsForItsVotesAndIsNotPutOff(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		host := c.Enroll("web-1", 1)
		checkpoint := host.Begin()
		seven := c.dial(host, 0, 6)
		seven.offer(wire.Live, checkpoint, batches(host, 4*agree.MaxOpenVotes, 10)...)
		seven.expect(t, 5*time.Second, fmt.Sprint("receipt:", 1+4*agree.MaxOpenVotes))
	})
}

// R9. A pause of a server that is needed does not turn such a backlog into refusals.
func TestABacklogOutlastsAPauseOfTheSeventhServer(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		host := c.Enroll("web-1", 1)
		checkpoint := host.Begin()
		time.AfterFunc(3*time.Second, c.holdSyncs(6))
		seven := c.dial(host, 0, 6)
		seven.offer(wire.Live, checkpoint, batches(host, 2*agree.MaxOpenVotes, 10)...)
		seven.expect(t, 5*time.Second, fmt.Sprint("receipt:", 1+2*agree.MaxOpenVotes))
	})
}

// R9, R26. Thieves offer one server what is never agreed: more than it has memory for, and more than they may have votes for.
func TestHopelessOffersLeaveRoomForOtherHosts(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		small := c.Enroll("small", 1)
		c.dial(small, 0, 0).offer(wire.Live, small.Begin(), batches(small, 2*agree.MaxOpenVotes, 10)...)
		time.Sleep(2 * time.Second)
		if open := c.nodes[0].Voting().OpenVotes; open != agree.MaxOpenVotes {
			t.Errorf("one life has %d open votes", open)
		}

		const thieves, each, size = 12, 15, 1_000_000
		for n := range thieves {
			thief := c.Enroll(fmt.Sprint("large-", n), 1)
			go c.dial(thief, 0, 0).offer(wire.Live, thief.Begin(), batches(thief, each, size)...)
		}
		time.Sleep(4 * time.Second)
		const room = 32 << 20
		if kept := int(c.nodes[0].Voting().OpenVotes) - agree.MaxOpenVotes - thieves; kept*size/4 > room || kept*size/4 < room/2 {
			t.Errorf("%d of %d large shares are kept in memory", kept, thieves*each)
		}

		honest := c.Enroll("web-1", 1)
		seven := c.dial(honest, 0, 6)
		seven.offer(wire.Live, honest.Begin(), batches(honest, 3, size)...)
		seven.expect(t, 2*byEchoes, "receipt:4")
	})
}

// R26. A relay offers one batch to one server, again whenever it is put off.
func TestALifePaysOnceWithItsVote(t *testing.T) {
	const size = 1_000_000
	prepare := func(first *trust.Cluster) {
		first.Allowances = []trust.Allowance{{Hosts: "*", BytesPerSecond: trust.MinAllowanceRate, Burst: trust.MinAllowanceBurst}}
	}
	onCluster(t, prepare, func(t *testing.T, c *cluster) {
		host := c.Enroll("web-1", 1)
		checkpoint := host.Begin()
		made := batches(host, 1, size)
		one := c.dial(host, 0, 0)
		for range 2 * trust.MinAllowanceBurst / size {
			one.offer(wire.Live, checkpoint, made...)
			one.expect(t, pastExpiry, "later:2")
		}
	})
}

// R28. A receipt is dated by a cluster file, and must not be for a host that this file revokes.
func TestAHostThatIsRevokedWhileItsOfferWaitsGetsNoReceipt(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		host, courier := c.Enroll("web-1", 1), c.Enroll("courier", 1)
		release := c.holdSyncs(6)
		seven := c.dial(courier, 0, 6)
		seven.offer(wire.Live, host.Begin(), batches(host, 1, 100)...)
		seven.expect(t, byEchoes, "")
		c.publish(func(next *trust.Cluster) { next.Revoked = append(next.Revoked, host.Enrollment.Link) })
		release()
		seven.expect(t, byQuestions, "later:2")
	})
}

// R28. The same holds if repair brings the record while its offer waits.
func TestRepairAnswersNoOfferOfARevokedHost(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		host, courier := c.Enroll("web-1", 1), c.Enroll("courier", 1)
		checkpoint := host.Begin()
		c.holdSyncs(9)
		all := c.dial(courier, 0, 9)
		all.offer(wire.Live, checkpoint)
		all[:9].expect(t, byEchoes, "receipt:1")
		c.publish(func(next *trust.Cluster) { next.Revoked = append(next.Revoked, host.Enrollment.Link) })
		all[9:].expect(t, 2*time.Minute, "later:1")
	})
}

// R9. An overloaded host reaches each server only after the one before has put its offers off, and its second round is no better.
// The first servers of that round store, but know of too few copies to sign (R41).
func TestOffersThatNeverOverlapAreAgreedByTheSecondRound(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		host := c.Enroll("web-1", 1)
		checkpoint := host.Begin()
		made := batches(host, 3, 100)
		seven := c.dial(host, 0, 6)
		for i := range 6 {
			seven[i:i+1].offer(wire.Live, checkpoint, made...)
			seven[i:i+1].expect(t, pastExpiry, "later:4")
		}
		last := agree.ForBatch(host.Stream(), 1, &made[2].SignedHeader)
		for i := 6; i > 3; i-- { // repair spreads what four have
			seven[i:i+1].offer(wire.Live, checkpoint, made...)
			time.Sleep(time.Second)
			if standing := c.standing(i, last); standing != agree.Stored {
				t.Fatalf("the standing at server %d is %d", i, standing)
			}
			seven[i:i+1].expect(t, pastExpiry, "later:4")
		}
		seven[3:4].offer(wire.Live, checkpoint, made...)
		seven[3:4].expect(t, agree.OfferWaits, "receipt:4")
		for i := 6; i >= 0; i-- {
			seven[i:i+1].offer(wire.Live, checkpoint, made...)
			seven[i:i+1].expect(t, time.Second, "receipt:4")
			time.Sleep(agree.OfferWaits)
		}
	})
}

// R41. The batch is agreed everywhere, but the seventh server cannot sync it yet.
func TestNoServerSignsBeforeSevenHaveSyncedTheRecord(t *testing.T) {
	onCluster(t, nil, func(t *testing.T, c *cluster) {
		for i := 7; i <= 9; i++ {
			c.check(c.nodes[i].halt())
		}
		host := c.Enroll("web-1", 1)
		checkpoint := host.Begin()
		made := batches(host, 1, 100)
		seven := c.dial(host, 0, 6)
		seven.offer(wire.Live, checkpoint)
		seven.expect(t, byEchoes, "receipt:1")

		release := c.holdCommits(6)
		seven.offer(wire.Live, nil, made...)
		seven.expect(t, byQuestions, "")
		seven.offer(wire.Live, nil, made...)
		seven[:6].expect(t, pastExpiry, "later:2")

		// To hold the batch is not enough for an offer that comes again, with or without a restart.
		c.cutPower(0)
		six := c.dial(host, 0, 5)
		six.offer(wire.Live, checkpoint, made...)
		six.expect(t, 2*byQuestions, "receipt:1")
		release()
		six.expect(t, byQuestions, "receipt:1")
		seven[6:].expect(t, 0, "receipt:2")

		// What is secured once stays so, even with four servers away.
		c.check(c.nodes[6].halt())
		six.offer(wire.Live, nil, made...)
		six.expect(t, byEchoes, "receipt:1")
	})
}
