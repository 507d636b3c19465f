//go:build slow

package attack

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// With each new disk the thief offers that server one more rival of a saved batch, and the liars
// serve it too. The runbook must go on working, and each new disk must get the saved batch.
func TestAThiefCannotCrowdOutASavedBatchOverManyNewDisks(t *testing.T) {
	s := ownSite(t, accomplices)
	honest := everyone &^ accomplices
	h := s.host("crowded")
	h.epoch(t, 2, chain.More)
	h.save(t)
	saved := h.at(1, 2)
	f := steal(t, h)
	isHeld := s.holdRepair(honest, h.name())

	for n := range 14 {
		disk := 3 + n%7
		isHeld.Store(true)
		s.wipe(t, disk)
		b := *saved.batch
		b.MaxTime += int64(n + 1)
		b.Fingerprint = b.Sum()
		b.Signature = trust.Sign(f.thief.Epoch.Signer.Key, b.Fingerprint[:])
		rival := f.addWithStolenKeys(&b)
		f.thief.to = servers(disk)
		f.thief.offer(t)
		wasRefusedForItsTicket(t, rival, servers(disk))
		s.tellPeers(accomplices, h.name(), f.serving(rival))
		isHeld.Store(false)

		within(5*time.Second, func() bool {
			return s.has(t, 3+(n+1)%7, rival) && s.has(t, 3+(n+2)%7, rival) && s.has(t, 3+(n+3)%7, rival)
		})
		time.Sleep(1500 * time.Millisecond)
		if !within(30*time.Second, func() bool { return s.areGreen(honest) }) || !s.has(t, disk, saved) {
			t.Fatalf("after new disk number %d, server %d has the saved batch: %v, and says %+v", n+1, disk, s.has(t, disk, saved), s.nodes[disk].Status())
		}
	}
}
