//go:build !race

package refill

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// This is TestAFrozenHostsReceiptsDoNotOutliveTheirDisks in a cluster that has yet to switch to agreement.
func TestAFrozenHostsUnmarkedReceiptsDoNotOutliveTheirDisks(t *testing.T) {
	onSite(t, false, func(t *testing.T, s *site) {
		early := servers(0, 1, 2, 3)
		h, checkpoint := s.begin("frozen")
		batch := h.Batch(chain.More, []byte("the break-in"))

		// Nobody can repair the batch before the disk is gone.
		s.deafen(everyone&^early, servers(0))
		signers := s.offer(h, early, checkpoint, batch)
		s.replaceDisks(servers(0))
		s.letHear(everyone, everyone)
		s.awaitWhole(everyone)

		holders := s.holders(h, batch)
		knownbug.Expect(t, "before the switch to agreement, a frozen host can count a receipt whose disk has been replaced", func(t testing.TB) {
			canBeCounted := signers.Len()+disperse.Liars >= disperse.Quorum
			if canBeCounted && holders.Len() < disperse.Needed {
				t.Errorf("the servers %010b have signed, all are whole, and the batch is on %010b", signers, holders)
			}
		})
	})
}
