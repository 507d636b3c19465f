package attack

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A thief uses repair and new disks against what was saved before the theft.
// Where he uses theft.add, he is even given the ticket keys that the host has erased.

// decoys returns a chain of rivals of some saved batches of epoch 1, with sequence numbers
// far ahead. Only the last is validly signed.
func (f *theft) decoys(indexes chain.Range) (parts []*part) {
	var prev chain.Hash
	for index := indexes.First; index <= indexes.Last; index++ {
		b := *f.victim.at(1, index).batch
		b.FirstSeq += 1000
		b.Prev = prev
		b.Fingerprint = b.Sum()
		b.Signature = trust.Signature{}
		if index == indexes.Last {
			b.Signature = trust.Sign(f.thief.Epoch.Signer.Key, b.Fingerprint[:])
		}
		prev = b.Fingerprint
		parts = append(parts, f.add(&b))
	}
	return parts
}

// A host has saved 120 entries when it is stolen. The thief gives sixteen badly signed rivals,
// and a good one that vouches for them, to the servers that have missed the saved batches.
// Repair brings them to all. They must not hide from the holders that a checkpoint which
// begins at entry 101 takes the numbers of saved entries (R9, P4).
func TestRepairedDecoysDoNotLetAThiefReplaceSavedEntries(t *testing.T) {
	for name, c := range map[string]struct{ liars, missed, away, newDisk disperse.Set }{
		"three liars and one server that the host has missed": {liars: accomplices, missed: servers(9)},
		"one liar and a site that was away":                   {liars: servers(0), away: laggards},
		"no liar, a site that was away and a new disk":        {away: laggards, newDisk: servers(0)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := unmarked.ownSite(t, c.liars)
			h := s.host("decoys")
			isHeld := s.holdRepair(everyone&^c.liars, h.name())
			isHeld.Store(true)
			s.stop(c.away)
			h.to = everyone &^ c.away &^ c.missed
			h.epoch(t, 24, chain.More)
			h.save(t)

			f := steal(t, h)
			s.start(t, c.away)
			for i := range c.newDisk.All() {
				s.wipe(t, i)
			}
			decoys := f.decoys(chain.Range{First: 2, Last: 18})
			f.thief.to = c.missed | c.away | c.newDisk
			f.thief.offer(t)
			s.tellPeers(c.liars, h.name(), f.serving(decoys...))
			isHeld.Store(false)
			hasSpread := func() bool {
				return !slices.ContainsFunc(slices.Collect(everyone.All()), func(i int) bool {
					return !s.has(t, i, decoys[0]) || !s.has(t, i, h.at(1, 24))
				})
			}
			t.Logf("the decoys have spread to all: %v", within(20*time.Second, hasSpread))

			f.thief.to = everyone
			f.thief.Tip.Batch, f.thief.Tip.NextSeq = h.at(1, 20).hash(), 101
			rival := f.thief.begin()
			f.thief.offer(t)
			if rival.acked.Len() >= disperse.Quorum {
				f.thief.notes.Witnessed = []chain.Witnessed{{Epoch: 2, Checkpoint: rival.hash(), Receipts: rival.receipts}}
				f.thief.batch(4*perBatch, chain.More)
				f.thief.batch(0, chain.Stop)
				f.thief.offer(t)
			}

			o := s.investigator(t).rebuild(t, whole(h))
			t.Logf("the rebuild gives: %v", o)
			t.Logf("with the host's own last receipts: %v", s.investigator(t).rebuild(t, withReceipts(h)))
			t.Logf("of entries 101-120 alone: %v", s.investigator(t).rebuild(t, rebuild.Request{Host: h.name(), From: 101, To: 120}))
			if signed := rival.acked & h.to &^ c.liars; signed != 0 {
				t.Errorf("honest servers %010b gave receipts for entries 101-120, and now one for a checkpoint that takes those numbers", signed)
			}
			for _, e := range o.valid {
				if bytes.HasPrefix(e.Data, []byte("thief")) {
					t.Fatalf("entry %d was saved before the theft, and comes back valid as %q", e.Seq, e.Data)
				}
			}
		})
	}
}

// The thief offers each new disk the host's own saved batches, with worthless signatures and the
// best tickets that he can make. The disks are replaced by the runbook: each when all servers are green again.
func TestAThiefCannotStripSignaturesFromNewDisks(t *testing.T) {
	underBothRules(t, testAThiefCannotStripSignaturesFromNewDisks)
}

func testAThiefCannotStripSignaturesFromNewDisks(t *testing.T, r rules) {
	s := r.ownSite(t, 0)
	h := s.host("stripped")
	h.epoch(t, 4, chain.Turn)
	h.epoch(t, 2, chain.More)
	h.save(t)
	f := steal(t, h)
	isHeld := s.holdRepair(everyone, h.name())

	for i := range disperse.Servers {
		eventually(t, "all servers are green", func() bool { return s.areGreen(everyone) })
		isHeld.Store(true)
		s.wipe(t, i)
		for index := uint32(1); index <= 2; index++ {
			b := *h.at(2, index).batch
			b.Signature = trust.Signature{}
			f.addWithStolenKeys(&b)
		}
		f.thief.to = servers(i)
		for _, p := range f.thief.offer(t) {
			wasRefusedForItsTicket(t, p, servers(i))
		}
		isHeld.Store(false)
	}
	eventually(t, "all servers are green", func() bool { return s.areGreen(everyone) })
	s.investigator(t).rebuild(t, whole(h)).is(t, untouched)
}

// The host runs on after its memory was copied, so the thief has the ticket keys of what it then saves.
func TestAThiefCannotStripTheSignatureOfWhatIsSavedAfterTheTheft(t *testing.T) {
	underBothRules(t, testAThiefCannotStripTheSignatureOfWhatIsSavedAfterTheTheft)
}

func testAThiefCannotStripTheSignatureOfWhatIsSavedAfterTheTheft(t *testing.T, r rules) {
	const newDisk = 9
	s := r.ownSite(t, 0)
	h := s.host("ran-on")
	h.epoch(t, 1, chain.More)
	h.save(t)
	f := steal(t, h)
	saved := h.batch(perBatch, chain.More)
	h.save(t)

	isHeld := s.holdRepair(everyone, h.name())
	isHeld.Store(true)
	s.wipe(t, newDisk)
	b := *saved.batch
	b.Signature = trust.Signature{}
	f.addWithStolenKeys(&b)
	f.thief.to = servers(newDisk)
	f.thief.offer(t)
	isHeld.Store(false)
	eventually(t, "the server is green", func() bool { return s.isGreen(newDisk) })

	shares := s.shares(t, newDisk, h.Stream())
	isAsSaved := func(share chain.Share) bool { return share.SignedHeader == saved.batch.SignedHeader }
	if !slices.ContainsFunc(shares, isAsSaved) {
		t.Error("the server is green, and lacks the signature of a saved batch")
	}
}

// Two servers lie, and a third has a new disk. It must sign for no rival of the saved batch, even
// if repair has put a badly signed one beside that at every holder (R9).
func TestARepairedDecoyEarnsNoRivalAReceipt(t *testing.T) {
	t.Parallel()
	liars, missed, wiped := servers(0, 1), servers(8, 9), 2
	s := unmarked.ownSite(t, liars)
	h := s.host("blind")
	isHeld := s.holdRepair(everyone&^liars, h.name())
	isHeld.Store(true)
	h.to = everyone &^ missed
	h.epoch(t, 4, chain.More)
	h.save(t)

	// The decoy is to be the last at its position, in the order in which a server reads them.
	saved := h.at(1, 2)
	var f *theft
	var decoys []*part
	for decoys == nil || bytes.Compare(decoys[0].batch.Fingerprint[:], saved.batch.Fingerprint[:]) < 0 {
		f = steal(t, h)
		original := *saved.batch
		saved.batch.MaxTime += int64(time.Now().Nanosecond())
		decoys = f.decoys(chain.Range{First: 2, Last: 3})
		*saved.batch = original
	}
	f.thief.to = missed
	f.thief.offer(t)
	s.tellPeers(liars, h.name(), f.serving(decoys...))
	isHeld.Store(false)
	t.Logf("the decoys have spread to all: %v", within(20*time.Second, func() bool {
		return !slices.ContainsFunc(slices.Collect(everyone.All()), func(i int) bool {
			return !s.has(t, i, decoys[0]) || !s.has(t, i, saved)
		})
	}))

	isHeld.Store(true)
	s.switchToAgreement()
	s.wipe(t, wiped)
	b := *saved.batch
	b.MaxTime++
	b.Fingerprint = b.Sum()
	b.Signature = trust.Sign(f.thief.Epoch.Signer.Key, b.Fingerprint[:])
	rival := f.add(&b)
	f.thief.to = servers(wiped)
	if f.thief.offer(t); rival.acked != 0 {
		t.Errorf("server %d gave a receipt for a rival of a saved batch that seven honest peers hold", wiped)
	}
}
