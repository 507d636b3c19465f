package refill

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// An outage has left more votes than one part of a list has.
func TestARefillCopiesAllOfALongListOfVotes(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		const hosts, batchesOfHost = 12, 200
		for i := range hosts {
			h, checkpoint := s.begin(fmt.Sprint("web-", i))
			var batches []*chain.Batch
			for range batchesOfHost {
				batches = append(batches, h.Batch(chain.More, []byte("unsaved")))
			}
			s.offer(h, servers(0, 1, 2, 3), checkpoint, batches...)
		}
		s.replaceDisks(refilled)
		s.awaitWhole(refilled)
		if open := s.nodes[9].server.Voting().OpenVotes; open != hosts*batchesOfHost {
			t.Errorf("it is whole with %d of %d votes", open, hosts*batchesOfHost)
		}
	})
}

// The lists of votes of all four holders are held up. Their stretches, which show nothing, must not count meanwhile.
func TestAPeerIsNotHeardUntilItsVotesAre(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		vote := s.leaveVotes("dead", servers(0, 1, 2, 3))
		s.takeOver(servers(0, 1, 2, 3))
		s.awaitWhole(everyone)
		s.tell(servers(0, 1, 2, 3), silentAbout(wire.KindAskOpenVotes))
		s.replaceDisks(refilled)
		if within(quorum.Probation+quorum.SecondWait, func() bool { return s.isWhole(9) }) {
			t.Fatal("it has counted lists whose votes it has not read")
		}
		s.tell(everyone, nil)
		s.awaitWhole(refilled)
		if s.voters(refilled, vote) == 0 {
			t.Error("it is whole without the vote")
		}
	})
}

// Four peers have a vote. One of them cannot say so, or answers only part of the question. The other five deny it.
func TestOnlyAnExplicitAnswerDeniesAVote(t *testing.T) {
	for name, holdings := range map[string][]agree.Holding{"it cannot look": {agree.Unknown}, "it says nothing": {}} {
		t.Run(name, func(t *testing.T) {
			onSite(t, func(t *testing.T, s *site) {
				vote := s.leaveVotes("dead", servers(0, 1, 2, 3))
				s.takeOver(servers(3))
				s.tell(servers(3), &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
					if question.Kind() != wire.KindAskHoldings {
						return nil
					}
					return []wire.Message{&wire.Holdings{Holdings: holdings}}
				}})
				s.replaceDisks(refilled)
				time.Sleep(2 * quorum.Probation)
				if status := s.status(9); status.Unsettled != 1 || status.Unheard != servers(3) {
					t.Fatalf("one life should wait for server 3: %+v", status)
				}

				s.tell(servers(3), nil)
				s.awaitWhole(refilled)
				if s.voters(refilled, vote) == 0 {
					t.Error("it is whole without the vote")
				}
			})
		})
	}
}
