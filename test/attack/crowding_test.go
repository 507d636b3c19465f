//go:build slow

package attack

import (
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// With each new disk the thief offers that server one more rival of a saved batch, and the liars
// serve it too. The runbook must go on working, and each new disk must get the saved batch.
func TestAThiefCannotCrowdOutASavedBatchOverManyNewDisks(t *testing.T) {
	s := unmarked.ownSite(t, accomplices)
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

// The host runs on after its memory was copied, and saves a batch. The thief gives unsigned copies to the
// three servers that have missed it, and offers nothing to a new disk. Repair must not keep such a copy even if a
// signed batch follows it: the liars help each new disk to another of those, so that none gets four honest holders.
func TestAThiefCannotHaveRepairDropWhatIsSavedAfterTheTheft(t *testing.T) {
	s := unmarked.ownSite(t, accomplices)
	honest := everyone &^ accomplices
	h := s.host("ran-on")
	s.holdRepair(honest, h.name()).Store(true)
	h.epoch(t, 1, chain.More)
	h.save(t)
	f := steal(t, h)
	h.to = accomplices | holders
	saved := h.batch(perBatch, chain.More)
	h.save(t)

	unsigned := f.stripped(saved)
	var vouchers []*part
	for i := range laggards.All() {
		voucher := after(saved, filler(disperse.Unit, byte(i)), 1, f.thief.Epoch.Signer.Key)
		vouchers = append(vouchers, f.addWithStolenKeys(voucher.batch))
		check(t, f.thief.offerTo(t, i, []*part{unsigned, vouchers[len(vouchers)-1]}, new(sync.Mutex)))
	}
	s.tellPeers(accomplices, h.name(), f.serving(unsigned))
	s.holdRepair(honest, h.name())

	replace := func(disk int, whileRefilling func()) {
		eventually(t, "all servers are green", func() bool { return s.areGreen(honest) })
		// The other holders are out of reach for a moment, so the new disk hears the rest first.
		isSlow := s.holdRepair(holders, h.name())
		isSlow.Store(true)
		s.wipe(t, disk)
		whileRefilling()
		isSlow.Store(false)
	}
	for disk := range holders.All() {
		replace(disk, func() {
			link := trust.PublicKey(s.Servers[disk].Link())
			s.tell(accomplices, link, f.serving(unsigned, vouchers[disk%len(vouchers)]))
			within(5*time.Second, func() bool { return s.has(t, disk, saved) })
			s.tell(accomplices, link, nil)
		})
	}
	for disk := range holders.All() {
		replace(disk, func() {})
	}
	eventually(t, "all servers are green", func() bool { return s.areGreen(honest) })

	o := s.investigator(t).hears(accomplices, denyAll).rebuild(t, whole(h))
	if ranges(o.valid) != "1-10" {
		t.Errorf("entries 1-10 were saved, and after eight new disks the rebuild gives: %v", o)
	}
}
