package refill

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// These tests are of R16. In each, server 9 is the one that is refilled.
var refilled = servers(9)

// Two liars deny the vote. Server 9 had it too, and has voted for a rival since it lost its disk.
func TestARefillCopiesAVoteThatFourPeersHaveEvenBesideARival(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		h, checkpoint := s.begin("web-1")
		thief := clone(h)
		batch, rival := h.Batch(chain.More, []byte("own")), thief.Batch(chain.More, []byte("rival"))
		s.offer(h, servers(0, 1, 2, 3, 9), checkpoint, batch)
		s.takeOver(servers(7, 8))
		s.tell(servers(7, 8), &hostile.Story{Votes: hostile.ToAll(hostile.DenyVotes)})

		s.replaceDisks(refilled)
		s.offer(thief, refilled, checkpoint, rival)
		if s.voters(refilled, agree.ForBatch(h.Stream(), 1, &rival.SignedHeader)) == 0 {
			t.Fatal("the test cannot tell: it has not voted for the rival")
		}
		s.awaitWhole(refilled)
		s.stop(refilled)
		s.start(refilled)
		if s.voters(refilled, agree.ForBatch(h.Stream(), 1, &batch.SignedHeader)) == 0 {
			t.Error("it was whole without the vote on its disk")
		}
	})
}

// Three liars list invented votes against an honest host without end, and each says that it has them all.
func TestLiarsWhoInventVotesHoldUpNoProbationAndNoHost(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		liars := servers(0, 1, 2)
		h, checkpoint := s.begin("web-1")
		invented := hostile.InventVotes(h.Stream())
		s.takeOver(liars)
		s.awaitWhole(everyone)
		s.tell(liars, &hostile.Story{
			Votes: hostile.ToAll(hostile.ClaimAll),
			Instead: func(_ int, question wire.Message) []wire.Message {
				if question.Kind() != wire.KindAskOpenVotes {
					return nil
				}
				const partsForAMinute = 600
				return slices.Repeat([]wire.Message{&wire.OpenVotes{Votes: invented[:8]}}, partsForAMinute)
			},
		})

		s.stop(refilled)
		s.start(refilled)
		if !within(quorum.Probation+time.Second, func() bool { return s.isWhole(9) }) {
			t.Errorf("its probation goes on: %+v", s.status(9))
		}
		s.save(h, everyone&^liars, checkpoint, h.Batch(chain.More, []byte("own")))
	})
}

// A dead host has left votes on two servers, and two others are down. The vote may have been agreed.
func TestAVoteThatCannotBeDecidedUnsettlesOnlyItsLife(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		away := servers(7, 8)
		s.begin("alive")
		vote := s.leaveVotes("dead", servers(0, 1))
		s.stop(away)
		s.replaceDisks(refilled)
		time.Sleep(2 * quorum.Probation)
		if status := s.status(9); status.IsOnProbation || status.Unsettled != 1 || status.Unheard != away {
			t.Fatalf("one life should wait for two servers: %+v", status)
		}
		if !s.nodes[9].log.hasLine("may lack saved entries", "dead", "[7 8]") {
			t.Error("its log does not name the life and the servers")
		}

		s.start(servers(7))
		if within(quorum.SecondWait-time.Second, func() bool { return s.isWhole(9) }) {
			t.Error("it is whole before a second wait has passed")
		}
		s.awaitWhole(refilled)
		if s.voters(refilled, vote) != 0 {
			t.Error("it has copied a vote that only two peers have")
		}
	})
}

// beginWithoutKeyShareFor9 begins an epoch as a thief can: server 9 can never take it, so repair excuses it.
func beginWithoutKeyShareFor9(h *fixture.Host) *chain.Checkpoint {
	own := h.World
	defer func() { h.World = own }()
	forged := *own
	forged.Cluster = new(*own.Cluster)
	forged.Cluster.Servers = slices.Clone(own.Cluster.Servers)
	forged.Cluster.Servers[9] = own.Cluster.Servers[8]
	h.World = &forged
	return h.Begin()
}

// Server 9 was a liar, and has echoed all of epochs 1 and 3, which it cannot open. Once it is refilled it
// must vote for no rival of those, however many batches there are to remember. A rival of epoch 3 directly
// follows what it has stored, so that the bound on a life's votes would not keep it out. If the votes
// do not fit, the next new disk could not get them from this server, so the life is unsettled until it is revoked.
func TestRecordsThatRepairCannotBringKeepTheirRivalsOut(t *testing.T) {
	for name, c := range map[string]struct {
		batches       int
		silentAtFirst disperse.Set
	}{
		"a few":                      {batches: 3},
		"only a retry is conclusive": {batches: 3, silentAtFirst: everyone &^ refilled},
		"more than a life has votes": {batches: agree.MaxOpenVotes + 20},
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, func(t *testing.T, s *site) {
				other, othersCheckpoint := s.begin("other")
				h := s.Enroll("stolen", 1)
				first := beginWithoutKeyShareFor9(h)
				var batches []*chain.Batch
				for range c.batches {
					batches = append(batches, h.Batch(chain.More, []byte("junk")))
				}
				for some := range slices.Chunk(batches, 100) {
					s.save(h, everyone&^refilled, first, some...)
				}
				s.save(h, everyone, h.Begin(), h.Batch(chain.More, []byte("good")))
				rival := clone(h).Begin()
				s.save(h, everyone&^refilled, beginWithoutKeyShareFor9(h))

				s.takeOver(c.silentAtFirst)
				s.tell(c.silentAtFirst, silentAbout(wire.KindFetch))
				s.replaceDisks(refilled)
				time.Sleep(quorum.FirstWait)
				s.tell(c.silentAtFirst, nil)
				hasRoom := c.batches < agree.MaxOpenVotes
				if isWhole := within(2*quorum.Probation, func() bool { return s.isWhole(9) }); isWhole != hasRoom {
					t.Fatalf("it should be whole just if it has room for all the votes: %+v", s.status(9))
				}

				if s.voters(refilled, agree.ForBatch(h.Stream(), 1, &batches[0].SignedHeader)) == 0 {
					t.Error("it lacks the vote for the first batch")
				}
				if open := s.nodes[9].server.Voting().OpenVotes; open > agree.MaxOpenVotes {
					t.Errorf("one life has %d open votes", open)
				}
				s.offer(h, refilled, rival)
				if s.voters(refilled, agree.ForCheckpoint(rival)) != 0 {
					t.Error("it has voted for a rival of epoch 3")
				}
				s.save(other, everyone, othersCheckpoint, other.Batch(chain.More, []byte("own")))

				s.revoke(h)
				s.awaitWhole(everyone)
			})
		})
	}
}
