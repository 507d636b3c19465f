package refill

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// R36. There is no thief and no liar, and never more than three faults: the operator replaces a disk only
// when a server has called itself whole. Server 0 counts the list of server 1, whose disk is empty. That is
// refilled, and server 3 is the next to lose its disk. Server 0 must not take the two for deniers at once.
func TestDisksThatAreReplacedInTurnLoseNothing(t *testing.T) {
	for name, keepListFromServer0 := range map[string]func(*site){
		"a link is cut": func(s *site) { s.deafen(servers(0), servers(1)) },
		// The front stands for a network that is slow with large answers.
		"a list is held up": func(s *site) { s.tell(servers(1), silentAbout(wire.KindAskStretches)) },
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, func(t *testing.T, s *site) { replaceDisksInTurn(t, s, keepListFromServer0) })
		})
	}
}

func replaceDisksInTurn(t *testing.T, s *site, keepListFromServer0 func(*site)) {
	holders, behind := servers(3, 4, 5, 6), servers(7, 8, 9)
	h := s.Enroll("web-1", 1)
	checkpoint, batch := h.Begin(), h.Batch(chain.More, []byte("saved"))
	s.deafen(behind, everyone)
	s.save(h, everyone&^behind, checkpoint, batch)

	s.deafen(servers(0, 1, 2), holders)
	s.replaceDisks(servers(0, 1, 2))
	s.takeOver(servers(1))
	time.Sleep(2 * quorum.Probation)

	keepListFromServer0(s)
	s.letHear(servers(1), holders)
	s.awaitWhole(servers(1))
	s.deafen(servers(3), everyone)
	s.replaceDisks(servers(3))
	s.letHear(servers(0), servers(3))

	if within(2*quorum.Probation, func() bool { return s.isWhole(0) }) {
		s.deafen(servers(4), everyone)
		s.replaceDisks(servers(4))
	}
	if left := s.holders(h, batch); left.Len() < disperse.Needed {
		t.Fatalf("a saved batch is left on the servers %010b", left)
	}

	s.tell(everyone, nil)
	s.letHear(everyone, everyone)
	s.awaitWhole(everyone)
	if left := s.holders(h, batch); left != everyone {
		t.Errorf("all are whole, and the batch is on the servers %010b", left)
	}
}

// The waits are all that a probation takes in a small cluster, however many servers start together.
func TestAProbationTakesLittleMoreThanItsWaits(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		h := s.Enroll("web-1", 1)
		s.save(h, everyone, h.Begin(), h.Batch(chain.More, []byte("saved")))
		for _, some := range []disperse.Set{servers(0), servers(1, 2, 3), everyone} {
			began := time.Now()
			s.stop(some)
			s.start(some)
			time.Sleep(quorum.Probation - time.Second)
			for i := range some.All() {
				if status := s.status(i); status.State != chain.Ready || !status.IsOnProbation {
					t.Errorf("server %d should be ready and on probation: %+v", i, status)
				}
			}
			s.awaitWhole(everyone)
			if took := time.Since(began); took > quorum.Probation+time.Second {
				t.Errorf("the probation of %d servers has taken %v", some.Len(), took)
			}
		}
	})
}
