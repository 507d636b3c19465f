package attack

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A thief attacks what was saved before the theft. Where he uses theft.add, he is even given the
// ticket keys that the host has erased.

// stripped queues a copy of one of the host's batches, with a worthless signature.
func (f *theft) stripped(p *part) *part {
	b := *p.batch
	b.Signature = trust.Signature{}
	return f.add(&b)
}

// The thief gives unsigned copies of two saved batches to the three servers that have missed
// them, and signs one header that names the second as its parent. He offers nothing to a new disk.
// Disks are then replaced by the runbook, each when all servers are green.
// Repair must leave each new disk with a signature that a rebuild accepts (P1, P4).
func TestRepairItselfDoesNotStripSignatures(t *testing.T) {
	for name, liars := range map[string]disperse.Set{"three liars": accomplices, "one liar": servers(0)} {
		t.Run(name, func(t *testing.T) {
			s := unmarked.ownSite(t, liars)
			h := s.host("vouched")
			signed := everyone &^ liars &^ laggards
			isHeld := s.holdRepair(everyone, h.name())
			isHeld.Store(true)
			h.epoch(t, 4, chain.Turn)
			h.begin()
			h.save(t)
			h.to = everyone &^ laggards
			saved := []*part{h.batch(perBatch, chain.More), h.batch(perBatch, chain.More)}
			h.save(t)

			f := steal(t, h)
			copies := []*part{f.stripped(saved[0]), f.stripped(saved[1])}
			f.thief.to = laggards
			f.thief.offer(t)
			// A rebuild does not take its word for the parent, since it skips an index. Nor may repair.
			voucher := *saved[1].batch
			voucher.Index, voucher.FirstSeq, voucher.Prev = 4, 31, saved[1].hash()
			voucher.Fingerprint = voucher.Sum()
			voucher.Signature = trust.Sign(f.thief.Epoch.Signer.Key, voucher.Fingerprint[:])
			f.add(&voucher)
			f.thief.to = everyone
			f.thief.offer(t)

			lie := f.serving(copies...)
			s.tellPeers(liars, h.name(), lie)
			isHeld.Store(false)
			eventually(t, "all servers have the batches", func() bool {
				return s.has(t, 7, saved[1]) && s.has(t, 8, saved[1]) && s.has(t, 9, saved[1])
			})
			eventually(t, "all servers are green", func() bool { return s.areGreen(everyone) })

			remaining := signed
			for i := range signed.All() {
				// The others are out of reach for a moment, so the new disk hears the rest first.
				remaining &^= servers(i)
				isSlow := s.holdRepair(remaining, h.name())
				isSlow.Store(true)
				s.wipe(t, i)
				within(3*time.Second, func() bool { return s.isGreen(i) })
				isSlow.Store(false)
				eventually(t, "all servers are green", func() bool { return s.areGreen(everyone) })

				v := s.newInvestigator(t).hears(remaining, &hostile.Story{Honest: true, Delay: time.Second}).hears(liars, lie)
				if o := v.rebuild(t, whole(h)); ranges(o.valid) != "1-30" {
					t.Errorf("entries 1-30 were saved before the theft, and after %d new disks the rebuild gives: %v", (signed &^ remaining).Len(), o)
				}
				v.Close()
			}
		})
	}
}

// A batch is sealed, and the host's memory is copied. The thief's unsigned copy reaches the
// servers first, as a hostile relay can arrange. The host must then get no receipt,
// or it would report a batch as saved that no rebuild accepts (P1, P4).
func TestAReceiptIsNeverForAnUnsignedCopy(t *testing.T) {
	underBothRules(t, testAReceiptIsNeverForAnUnsignedCopy)
}

func testAReceiptIsNeverForAnUnsignedCopy(t *testing.T, r rules) {
	s := r.siteForUnsigned(t, accomplices)
	h := s.host("raced")
	h.epoch(t, 2, chain.More)
	h.save(t)
	sealed := h.batch(perBatch, chain.More)
	f := steal(t, h)
	f.thief.sent = len(f.thief.parts)
	stripped := f.stripped(sealed)
	f.thief.offer(t)
	if r == unmarked {
		if stripped.acked != 0 {
			t.Errorf("servers %010b have given receipts for the unsigned copy", stripped.acked)
		}
		s.takenBeforeTheUpgrade(t, everyone, stripped)
		s.waitGreen(t, everyone)
	} else if stripped.acked != everyone {
		t.Fatalf("the test cannot tell: only servers %010b have taken the unsigned copy", stripped.acked)
	}

	h.offer(t)
	if sealed.acked != 0 {
		t.Errorf("servers %010b hold entries 11-15 without a signature, and have given the host receipts", sealed.acked)
	}
}

// With the header key alone, a thief signs a second header for a saved batch. Three liars serve it,
// and he offers it to a server that has missed the batch. An audit must not call the past forked (P4).
func TestAnAuditDoesNotCallThePastForked(t *testing.T) {
	underBothRules(t, testAnAuditDoesNotCallThePastForked)
}

func testAnAuditDoesNotCallThePastForked(t *testing.T, r rules) {
	s := r.sharedSite(t, accomplices)
	f := newTheft(t, s, "audited", 0)
	b := *f.victim.at(2, 1).batch
	b.MaxTime++
	b.Fingerprint = b.Sum()
	b.Signature = trust.Sign(f.thief.Epoch.Signer.Key, b.Fingerprint[:])
	rival := f.addWithStolenKeys(&b)
	f.thief.to = servers(9)
	v := f.plant(t)
	wasRefusedForItsTicket(t, rival, f.thief.to)
	v.rebuild(t, whole(f.victim)).is(t, untouched)
	report, err := v.Audit(patient(t), f.victim.name(), time.Time{}, time.Time{})
	check(t, err)
	if report.Count(rebuild.Fork) > 0 || report.Entries != 30 {
		t.Errorf("the audit says %s, with %d of 30 saved entries: %+v", report.Verdict, report.Entries, report.Findings)
	}
}

// A thief puts many epochs between the saved entries and a checkpoint that takes their numbers.
// Servers compare only neighbouring epochs, so he may get seven receipts for it (R9). They must
// gain him nothing, whatever a rebuild asks for (R21).
func TestEightEpochsDoNotHideSavedNumbers(t *testing.T) {
	s := unmarked.ownSite(t, accomplices)
	h := s.host("eight")
	isHeld := s.holdRepair(everyone&^accomplices, h.name())
	isHeld.Store(true)
	h.to = everyone &^ laggards
	h.epoch(t, 4, chain.More)
	h.save(t)

	f := steal(t, h)
	var planted []*part
	plant := func(server, epochs int, firstSeq uint64) {
		f.thief.to = servers(server)
		for range epochs {
			f.thief.Tip.Batch, f.thief.Tip.NextSeq = chain.Hash{1}, firstSeq // no two are one chain
			planted = append(planted, f.thief.begin())
		}
		f.thief.offer(t)
	}
	plant(9, 70, 1)
	plant(8, 1, 1000) // it makes the summary of the middle ones suspect
	plant(9, 100, 1)
	s.tellPeers(accomplices, h.name(), &hostile.Story{Planted: func(server int) (epochs []*hostile.Epoch) {
		for _, p := range planted {
			epochs = append(epochs, &hostile.Epoch{Server: server, Stream: h.Stream(), Number: p.checkpoint.Epoch,
				Checkpoints: []hostile.Checkpoint{{Checkpoint: p.checkpoint}}})
		}
		return epochs
	}})
	isHeld.Store(false)
	time.Sleep(5 * time.Second)
	t.Logf("repair has ended: %v", within(time.Minute, func() bool { return s.areGreen(holders) }))

	f.thief.to = everyone
	f.thief.Now += time.Minute.Microseconds()
	rival := f.thief.begin()
	f.thief.offer(t)
	t.Logf("the checkpoint that begins at entry 1 has %d receipts", rival.acked.Len())

	// Whatever the servers have signed, the lower epoch stands (R21).
	f.thief.notes.Witnessed = []chain.Witnessed{{Epoch: rival.checkpoint.Epoch, Checkpoint: rival.hash(), Receipts: rival.receipts}}
	f.thief.batch(perBatch, chain.More)
	f.thief.Now += time.Hour.Microseconds()
	f.thief.batch(0, chain.Turn)
	f.thief.begin()
	last := f.thief.batch(perBatch, chain.Stop)
	f.thief.offer(t)
	for _, request := range []rebuild.Request{whole(h), between(last, last), {Host: h.name(), From: 6, To: 10}} {
		for _, e := range s.investigator(t).rebuild(t, request).valid {
			if bytes.HasPrefix(e.Data, []byte("thief")) {
				t.Fatalf("entry %d was saved before the theft, and comes back valid as %q", e.Seq, e.Data)
			}
		}
	}
	for _, request := range []rebuild.Request{whole(h), {Host: h.name(), From: 1, To: 20}} {
		if o := s.investigator(t).rebuild(t, request); ranges(o.valid) != "1-20" {
			t.Errorf("entries 1-20 were saved before the theft, and the rebuild gives: %v", o)
		}
	}
}

// The next three guard against rules that would be too strict.

// Whoever has a server's unwrap key can make that server's tickets. What he leaves stays after the
// server is re-keyed. An unsigned batch in one epoch must not make it refuse an honest host ever after.
func TestAnUnsignedBatchInAnOldEpochBlocksNoHonestHost(t *testing.T) {
	underBothRules(t, testAnUnsignedBatchInAnOldEpochBlocksNoHonestHost)
}

func testAnUnsignedBatchInAnOldEpochBlocksNoHonestHost(t *testing.T, r rules) {
	s := r.ownSite(t, 0)
	h := s.host("ticketed")
	h.epoch(t, 2, chain.Turn)
	h.save(t)

	const server = 9
	t.Logf("the unsigned batch was taken: %v", h.leaveUnsignedBatch(t, server))

	var refused []uint32
	for i := range 4 {
		checkpoint := h.begin()
		h.batch(perBatch, chain.Turn)
		h.offer(t)
		within(10*time.Second, func() bool { return s.has(t, server, h.parts[len(h.parts)-1]) })
		if isNextEpoch := i == 0; !isNextEpoch && !checkpoint.acked.Has(server) {
			refused = append(refused, checkpoint.checkpoint.Epoch)
		}
	}
	if refused != nil {
		t.Errorf("server %d refuses the honest host's epochs %v", server, refused)
	}
}

// While repair has not brought the next epoch, the server compares later ones with the nearest
// that it holds, which has the unsigned batch. That must end as soon as repair has caught up.
func TestAnUnsignedBatchBeforeAGapBlocksAHostOnlyUntilRepair(t *testing.T) {
	const server = 9
	s := unmarked.ownSite(t, 0)
	h := s.host("gapped")
	isHeld := s.holdRepair(everyone, h.name())
	isHeld.Store(true)
	h.epoch(t, 2, chain.Turn)
	h.save(t)
	if !h.leaveUnsignedBatch(t, server) {
		t.Fatal("the test cannot tell: the server has not taken the unsigned batch")
	}

	for range 3 {
		h.begin()
		h.batch(perBatch, chain.Turn)
		h.offer(t)
	}
	isHeld.Store(false)
	eventually(t, "repair has caught up", func() bool { return s.has(t, server, h.parts[len(h.parts)-1]) })
	h.epoch(t, 1, chain.Stop)
	h.save(t)
}

// leaveUnsignedBatch uses a server's unwrap key to leave it a batch of epoch 1 with high numbers.
func (h *host) leaveUnsignedBatch(t *testing.T, server int) (wasTaken bool) {
	old := h.at(1, 2)
	_, ticketKey, err := old.checkpoint.Unwrap(server, h.site.Servers[server].Keys[0].Unwrap)
	check(t, err)
	junk := *old.batch
	junk.Index, junk.FirstSeq, junk.End, junk.Signature = 4, 1_000_000, chain.More, trust.Signature{}
	junk.Fingerprint = junk.Sum()
	ratchet := ticketKey.Ratchet(junk.Index)
	junk.Tickets[server] = junk.Ticket(&ratchet)
	planted := &part{checkpoint: old.checkpoint, batch: &junk}
	if !h.site.MarksEpochs() {
		h.site.takenBeforeTheUpgrade(t, servers(server), planted)
		return h.site.has(t, server, planted)
	}
	check(t, h.offerTo(t, server, []*part{planted}, new(sync.Mutex)))
	return planted.acked != 0
}

// The thief fakes a crash before a saved batch. The servers that have missed that batch then hold one
// whole chain without it, and sign for his checkpoint. He needs one receipt more, and asks each new
// disk for it before repair has begun. No disk may give it, or be green without the batch (R9, R16, R24).
func TestNoNewDiskGivesAThiefHisSeventhReceipt(t *testing.T) {
	underBothRules(t, testNoNewDiskGivesAThiefHisSeventhReceipt)
}

func testNoNewDiskGivesAThiefHisSeventhReceipt(t *testing.T, r rules) {
	s := r.ownSite(t, accomplices)
	honest := everyone &^ accomplices
	h := s.host("seventh")
	isHeld := s.holdRepair(honest, h.name())
	isHeld.Store(true)
	h.epoch(t, 1, chain.More)
	h.save(t)
	h.to = accomplices | holders
	saved := h.batch(perBatch, chain.More)
	h.save(t)

	f := steal(t, h)
	f.thief.Tip.Batch, f.thief.Tip.NextSeq = h.at(1, 1).hash(), saved.batch.FirstSeq
	rival := f.thief.begin()
	own := f.thief.batch(perBatch, chain.More)
	lie := f.serving(rival, own)
	lie.Epoch = inEpoch(1, func(e *hostile.Epoch) { e.Drop(chain.Only(saved.batch.Index)) }).Epoch
	s.tellPeers(accomplices, anyHost, lie)
	s.switchToAgreement()
	f.thief.to = honest
	f.thief.offer(t)
	t.Logf("servers %010b have signed for the thief's checkpoint", rival.acked)
	refusedByHolders(t, rival)
	isHeld.Store(false)
	eventually(t, "all servers have the batch", func() bool { return s.has(t, 7, saved) && s.has(t, 8, saved) && s.has(t, 9, saved) })
	eventually(t, "all servers are green", func() bool { return s.areGreen(honest) })

	for disk := range holders.All() {
		isHeld.Store(true)
		s.wipe(t, disk)
		check(t, f.thief.offerTo(t, disk, []*part{rival, own}, new(sync.Mutex)))
		isHeld.Store(false)
		eventually(t, "the new disk is green", func() bool { return s.isGreen(disk) })
		if !s.has(t, disk, saved) {
			t.Fatalf("server %d is green without the saved batch", disk)
		}
		check(t, f.thief.offerTo(t, disk, []*part{rival}, new(sync.Mutex)))
		refusedByHolders(t, rival)
	}
	if o := s.investigator(t).hears(accomplices, denyAll).rebuild(t, whole(h)); ranges(o.valid) != "1-10" {
		t.Errorf("entries 1-10 were saved before the theft, and the rebuild gives: %v", o)
	}
}

// A server signs for a batch that nobody else has yet, and gets a new disk. Its peers' first lists show
// nothing of that batch. Six more then sign in good time, so the batch is saved, and the host is stolen.
// The thief fakes a crash before the batch, and after the switch asks the new disk for a receipt. Two servers lie by then,
// and a third only after the new disk has the batch: there are never more than three faults (R16, R36).
func TestAServerOnProbationGivesAThiefNoSeventhReceipt(t *testing.T) {
	const replaced = 3
	earlyLiars := servers(0, 1)
	s := unmarked.ownSite(t, accomplices)
	h := s.host("probation")
	isHeld := s.holdRepair(everyone, h.name())
	h.epoch(t, 1, chain.More)
	h.save(t)
	h.to = servers(replaced)
	saved := h.batch(perBatch, chain.More)
	h.save(t)

	s.probation = time.Hour // so that what follows is in good time, however slow the machine is
	s.wipe(t, replaced)
	eventually(t, "the new disk has all that its peers have", func() bool { return s.has(t, replaced, h.at(1, 1)) })
	s.waitReady(t, servers(replaced))
	isHeld.Store(true)
	for i := range (accomplices | holders).Without(replaced).All() {
		check(t, h.offerTo(t, i, []*part{saved}, new(sync.Mutex)))
	}
	if saved.acked != accomplices|holders {
		t.Fatalf("the batch has receipts from servers %010b", saved.acked)
	}

	f := steal(t, h)
	f.thief.Tip.Batch, f.thief.Tip.NextSeq = h.at(1, 1).hash(), saved.batch.FirstSeq
	rival := f.thief.begin()
	s.tellPeers(earlyLiars, anyHost, inEpoch(1, func(e *hostile.Epoch) { e.Drop(chain.Only(saved.batch.Index)) }))
	f.thief.to = laggards
	f.thief.offer(t)
	if rival.acked&laggards != laggards {
		t.Fatalf("of the servers that have missed the batch, only %010b have signed for the thief's checkpoint", rival.acked)
	}
	f.thief.forgeReceipts(rival, rival.receipts, accomplices, time.Now().UnixMicro())
	own := f.thief.batch(perBatch, chain.More)
	f.thief.offer(t)

	s.switchToAgreement()
	s.vouch(earlyLiars, h.name())
	check(t, f.thief.offerTo(t, replaced, []*part{rival}, new(sync.Mutex)))
	isHeld.Store(false)
	eventually(t, "the new disk has the batch", func() bool { return s.has(t, replaced, saved) })
	refusedByHolders(t, rival)
	o := s.investigator(t).hears(accomplices, f.serving(rival, own)).rebuild(t, whole(h))
	for _, e := range o.valid {
		if bytes.HasPrefix(e.Data, []byte("thief")) {
			t.Errorf("entry %d was saved before the theft, and comes back valid as %q", e.Seq, e.Data)
		}
	}
	if ranges(o.valid) != "1-10" {
		t.Errorf("entries 1-10 were saved before the theft, and the rebuild gives: %v", o)
	}
}
