package refill

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// R24. A site of three servers is cut off, and one of its hosts dies there. All heals. Later one other
// server loses its disk. The nine must be settled while it is down, or the runbook cannot go on.
func TestOneDeadHostAndOneDeadServerRaiseNoAlarm(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		site := servers(0, 1, 2)
		h, checkpoint := s.begin("dead")
		s.deafen(site, everyone&^site)
		s.deafen(everyone&^site, site)
		s.offer(h, site, checkpoint, h.Batch(chain.More, []byte("last words")))
		time.Sleep(offersAreGivenUp)
		s.letHear(everyone, everyone)
		s.awaitWhole(everyone)

		s.stop(servers(9))
		time.Sleep(quorum.Probation)
		for i := range everyone.Without(9).All() {
			if !s.isWhole(i) {
				t.Errorf("server %d says %+v", i, s.status(i))
			}
		}
		s.replaceDisks(servers(9))
		s.awaitWhole(everyone)
	})
}

// R24. Servers 0 to 2 hold a batch, and server 9 is down. In one history nobody else ever had it. In the other, an earlier release
// saved it on those four and on three liars, who keep nothing. Servers 6 to 8 hear the same in both, and must
// say that they may lack it, since one more lost disk would lose it in the second. They name the life.
func TestABatchOnThreeServersIsAtRiskWhileAFourthIsDown(t *testing.T) {
	for name, holders := range map[string]disperse.Set{"never saved": servers(0, 1, 2), "saved": servers(0, 1, 2, 9)} {
		t.Run(name, func(t *testing.T) {
			onSite(t, func(t *testing.T, s *site) {
				s.HasOldHosts = true
				h, checkpoint := s.begin("dead")
				s.deafen(everyone, servers(9))
				batch := h.Batch(chain.More, []byte("last words"))
				s.plant(holders, checkpoint, batch)
				if got := s.holders(h, batch); got != holders {
					t.Fatalf("the batch is on the servers %010b, and not on %010b", got, holders)
				}
				s.stop(servers(9))
				time.Sleep(quorum.Probation)
				for i := range servers(6, 7, 8).All() {
					if status := s.status(i); status.Unsettled != 1 || !s.nodes[i].log.hasLine("may lack saved entries", "dead", "[9]") {
						t.Errorf("server %d does not name the life, or says %+v", i, status)
					}
				}

				s.letHear(everyone, everyone)
				s.replaceDisks(servers(9))
				s.awaitWhole(everyone)
			})
		})
	}
}

// R41. Four honest servers store a batch, and its host is then frozen together with its clocks. One of
// the four is replaced by the runbook. Three liars can sign at any later time, and the host cannot tell how late.
// So a batch that four honest servers have signed for would have to stay on four.
func TestAFrozenHostsReceiptsDoNotOutliveTheirDisks(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		early, liars := servers(0, 1, 2, 3), servers(4, 5)
		h, checkpoint := s.begin("frozen")
		batch := h.Batch(chain.More, []byte("the break-in"))
		s.takeOver(liars)
		s.tell(liars, &hostile.Story{Votes: hostile.ToAll(hostile.ClaimAll)})

		// Server 6 gives the seventh echo, and hears none. Nobody can repair the batch before the disk is gone.
		s.deafen(everyone&^early, early)
		signers := s.offer(h, early.With(6), checkpoint, batch)
		time.Sleep(offersAreGivenUp)
		s.replaceDisks(servers(0))
		s.tell(liars, nil)
		s.letHear(everyone, everyone)
		s.awaitWhole(everyone)

		holders := s.holders(h, batch)
		canBeCounted := signers.Len()+disperse.Liars >= disperse.Quorum
		if canBeCounted && holders.Len() < disperse.Needed {
			t.Errorf("the servers %010b have signed, all are whole, and the batch is on %010b", signers, holders)
		}
	})
}
