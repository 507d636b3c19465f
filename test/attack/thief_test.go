package attack

import (
	"bytes"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

const untouched = "open; valid 1-30; open-end 31-"

// With a host's memory and disk, and three servers, what was sealed before stays valid (P4).
func TestThiefCannotResealThePast(t *testing.T) {
	underBothRules(t, testThiefCannotResealThePast)
}

func testThiefCannotResealThePast(t *testing.T, r rules) {
	t.Parallel()
	s := r.sharedSite(t, accomplices)
	// CVE-2023-31439: journald's current key could seal old positions again.
	run(t, "reseal a batch with the current keys", func(t *testing.T) {
		f := newTheft(t, s, "reseal", 0)
		f.rewind(1)
		rival := f.thief.batch(perBatch, chain.More)
		v := f.plant(t)
		refusedByHolders(t, rival)
		v.rebuild(t, whole(f.victim)).is(t, untouched)
		// With the original gone from all ten, the rival still does not pass.
		v.hears(everyone, inEpoch(2, func(e *hostile.Epoch) {
			e.Checkpoints = opened(s.World, e.Server, rival.checkpoint)
			e.Shares = []chain.Share{rival.shareFor(e), f.victim.at(2, 2).shareFor(e)}
		})).rebuild(t, whole(f.victim)).is(t, "damaged; valid 1-20 26-30; altered 21-25; open-end 31-")
	})
	run(t, "reseal an epoch with the next checkpoint key", func(t *testing.T) {
		f := newTheft(t, s, "reseal-epoch", 0)
		e, err := chain.PrepareEpoch(s.Cluster, f.thief.Enrollment, 3)
		check(t, err)
		spare := f.thief.clone(t).Tree
		check(t, e.Begin(f.thief.Tree, chain.Tip{NextSeq: 1}, f.thief.Now))
		e.Checkpoint.Epoch = 1
		hash := e.Checkpoint.Hash()
		e.Checkpoint.Path, e.Checkpoint.Signature, err = spare.Sign(hash[:])
		check(t, err)
		forged := &part{checkpoint: e.Checkpoint}
		f.thief.parts = append(f.thief.parts, forged)
		f.plant(t).rebuild(t, whole(f.victim)).is(t, untouched)
		if forged.acked != 0 {
			t.Errorf("servers %010b took a checkpoint signed with a later epoch's key", forged.acked)
		}
	})
	for name, change := range map[string]func(*chain.Header){
		"close at a saved batch":     func(h *chain.Header) { h.End = chain.Stop },
		"shorten a saved batch":      func(h *chain.Header) { h.Count-- },
		"renumber a saved batch":     func(h *chain.Header) { h.FirstSeq++ },
		"move a saved batch in time": func(h *chain.Header) { h.MinTime, h.MaxTime = 1, 2 },
		"unchain a saved batch":      func(h *chain.Header) { h.Prev[0]++ },
	} {
		run(t, name, func(t *testing.T) {
			f := newTheft(t, s, name, 0)
			rival := f.resign(1, change)
			v := f.plant(t)
			refusedByHolders(t, rival)
			v.rebuild(t, whole(f.victim)).is(t, untouched)
			v.rebuild(t, between(f.victim.at(1, 4), f.victim.at(2, 1))).is(t, "intact; valid 16-25")
		})
	}
}

// Nor does anything that the thief adds take it back.
func TestThiefCannotUnsayThePast(t *testing.T) {
	underBothRules(t, testThiefCannotUnsayThePast)
}

func testThiefCannotUnsayThePast(t *testing.T, r rules) {
	t.Parallel()
	s := r.sharedSite(t, accomplices)
	run(t, "close early", func(t *testing.T) {
		f := newTheft(t, s, "close-early", 0)
		f.rewind(2)
		rival := f.thief.batch(0, chain.Stop)
		v := f.plant(t)
		refusedByHolders(t, rival)
		v.rebuild(t, whole(f.victim)).is(t, untouched)
	})
	run(t, "fake a crash before a saved batch", func(t *testing.T) {
		f := newTheft(t, s, "crash-early", 0)
		f.thief.Tip.Batch, f.thief.Tip.NextSeq = f.victim.at(2, 1).hash(), 26
		rival := f.thief.begin()
		f.thief.batch(perBatch, chain.Stop)
		o := f.plant(t).rebuild(t, whole(f.victim))
		refusedByHolders(t, rival)
		f.inserted(t, o, "1-30", "26-30")
	})
	run(t, "reuse sequence numbers in a later epoch", func(t *testing.T) {
		f := newTheft(t, s, "reuse", 0)
		f.thief.batch(0, chain.Turn)
		f.thief.to = accomplices | holders
		f.thief.save(t)
		f.thief.to, f.thief.Tip.NextSeq = everyone, 6
		rival := f.thief.begin()
		f.thief.batch(perBatch, chain.Stop)
		v := f.plant(t)
		refusedByHolders(t, rival)
		f.inserted(t, v.rebuild(t, whole(f.victim)), "1-30", "6-10")
		o := v.rebuild(t, rebuild.Request{Host: f.victim.name(), From: 6, To: 10})
		o.is(t, "intact; valid 6-10", "damaged; valid 6-10; inserted 6-10")
	})
	run(t, "go back to the closed epoch's end", func(t *testing.T) {
		f := newTheft(t, s, "skip-back", 0)
		f.thief.Tip = chain.Tip{Checkpoint: f.victim.at(1, 0).hash(), Batch: f.victim.at(1, 4).hash(), NextSeq: 21}
		rival := f.thief.begin()
		f.thief.batch(2*perBatch, chain.Stop)
		v := f.plant(t)
		refusedByHolders(t, rival)
		f.inserted(t, v.rebuild(t, whole(f.victim)), "1-30", "21-30")
		// A range must not start from the thief's epoch and miss the one before it.
		o := v.rebuild(t, rebuild.Request{Host: f.victim.name(), From: 26, To: 28})
		if o.is(t, o.String()); ranges(o.valid) != "26-28" {
			t.Errorf("got %v, want the host's own 26-28", o)
		}
	})
	run(t, "bury the head under a badly signed batch", func(t *testing.T) {
		s := r.siteForUnsigned(t, accomplices)
		f := newTheft(t, s, "bury", 0)
		f.thief.to = accomplices | holders
		b := *f.thief.batch(perBatch, chain.More).batch
		f.thief.parts = f.thief.parts[:f.thief.sent]
		b.Signature[0]++
		spoiled := f.add(&b)
		if r == marked {
			f.thief.save(t) // servers check the ticket, not the signature (R10)
		} else {
			s.takenBeforeTheUpgrade(t, f.thief.to, spoiled)
		}
		s.investigator(t).rebuild(t, whole(f.victim)).is(t, untouched)
	})
	run(t, "jump far ahead", func(t *testing.T) {
		f := newTheft(t, s, "jump", 0)
		f.speakAsHost()
		f.thief.Tree.EraseThrough(500)
		f.thief.Tip.NextSeq = 1 << 61
		f.thief.epoch(t, 1, chain.Stop)
		f.thief.save(t)
		const far = "2305843009213693952-2305843009213693956"
		s.investigator(t).rebuild(t, whole(f.victim)).is(t, "damaged; valid 1-30 "+far+"; gap 31-2305843009213693951")
	})
}

// inserted checks R21: the host's entries are valid, and the thief's are apart. With agreement
// no honest server has taken his, so they do not even open.
func (f *theft) inserted(t *testing.T, o *outcome, valid, reused string) {
	t.Helper()
	if f.site.MarksEpochs() {
		o.is(t, untouched)
		return
	}
	head := "damaged; valid " + valid
	o.is(t, head+"; inserted "+reused, head+"; inserted "+reused+"; open-end 31-", head+"; open-end 31-; inserted "+reused)
	if ranges(o.apart) != reused || !bytes.HasPrefix(o.apart[0].Data, []byte("thief")) {
		t.Errorf("exported apart: %q, want the thief's %s", ranges(o.apart), reused)
	}
}

// Entries 31-33 are tagged, and still in memory in the clear.
func TestThiefAndTheOpenBatch(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, accomplices)
	run(t, "edit an entry", func(t *testing.T) {
		f := newTheft(t, s, "edit-open", 3)
		body := *memory[[]byte](&f.thief.Epoch.Sealer, "body")
		copy(body[bytes.Index(body, []byte("entry 0032")):], "ENTRY")
		f.thief.batch(0, chain.Stop)
		f.thief.save(t)
		s.investigator(t).rebuild(t, whole(f.victim)).is(t, "damaged; valid 1-31 33-33; altered 32-32")
	})
	run(t, "replace its entries", func(t *testing.T) {
		f := newTheft(t, s, "replace-open", 3)
		f.emptyOpenBatch()
		f.thief.batch(3, chain.Stop)
		f.thief.save(t)
		// The close is made with a key three steps too far, like the tags.
		o := s.investigator(t).rebuild(t, whole(f.victim))
		o.is(t, "open; valid 1-30; open-end 31-", "damaged; valid 1-30; altered 31-33; open-end 34-")
	})
	run(t, "drop its entries and close", func(t *testing.T) {
		f := newTheft(t, s, "drop-open", 3)
		f.emptyOpenBatch()
		f.thief.batch(0, chain.Stop)
		f.thief.save(t)
		s.investigator(t).rebuild(t, whole(f.victim)).is(t, "open; valid 1-30; open-end 31-")
	})
	run(t, "drop its entries and fake a crash", func(t *testing.T) {
		f := newTheft(t, s, "crash-open", 3)
		f.speakAsHost()
		f.thief.epoch(t, 1, chain.Stop)
		f.thief.save(t)
		s.investigator(t).rebuild(t, whole(f.victim)).is(t, "open; valid 1-35; open-end 31-")
	})
}

func (f *theft) emptyOpenBatch() {
	*memory[[]byte](&f.thief.Epoch.Sealer, "body") = nil
	memory[chain.Header](&f.thief.Epoch.Sealer, "open").Count = 0
}

// twoFaced saves entries 31-35 as half the shares of one batch and half of
// another, under a root over all ten, and then a sound batch and a stop.
func twoFaced(t *testing.T, s *site) *theft {
	f := newTheft(t, s, "two-faced", 0)
	f.speakAsHost()
	f.thief.to = accomplices | holders
	twin := f.thief.clone(t)
	twin.says = func(seq uint64) string { return "ENTRY" + f.victim.says(seq)[len("entry"):] }
	b, other := *f.thief.batch(perBatch, chain.More).batch, twin.batch(perBatch, chain.More).batch
	var shares [disperse.Servers][]byte
	var leaves [disperse.Servers]merkle.Hash
	for i := range shares {
		if shares[i] = b.Codeword.Share(i); i >= 5 {
			shares[i] = other.Codeword.Share(i)
		}
		leaves[i] = disperse.Leaf(shares[i])
	}
	b.Root = disperse.RootOver(&leaves, int(b.Size))
	b.Fingerprint = b.Sum()
	b.Signature = trust.Sign(f.thief.Epoch.Signer.Key, b.Fingerprint[:])
	f.thief.parts, f.thief.Epoch.Signer.Prev, f.thief.to = f.thief.parts[:f.thief.sent], b.Fingerprint, everyone
	f.add(&b).tamper = func(i int, m *wire.OfferedShare) {
		m.Share.Data = shares[i]
		m.Path = disperse.PathAmong(&leaves, int(b.Size), i)
	}
	f.thief.batch(perBatch, chain.Stop)
	f.thief.save(t)
	return f
}

// Shares that are not one codeword must give every reader the same answer,
// whichever four it asks (R19).
func TestSharesThatAreNotOneCodeword(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, accomplices)
	f := twoFaced(t, s)
	for _, first := range []disperse.Set{servers(0, 1, 2, 3, 4), servers(5, 6, 7, 8, 9)} {
		s.investigator(t).hearsFirst(first, nil).rebuild(t, whole(f.victim)).is(t, "damaged; valid 1-30 36-40; altered 31-35")
	}
}

// A memory snapshot goes on from the same position as the host, and both
// versions pass every check. Only receipts can choose (R21).
func TestSnapshotForks(t *testing.T) {
	t.Parallel()
	s := unmarked.sharedSite(t, accomplices)
	fork := func(t *testing.T, name string) (*theft, *investigator) {
		f := newTheft(t, s, name, 0)
		own := f.victim.batch(perBatch, chain.More)
		f.victim.save(t)
		rival := f.thief.batch(perBatch, chain.More)
		v := f.plant(t)
		refusedByHolders(t, rival)
		if bytes.Equal(own.batch.Codeword.Ciphertext()[:12], rival.batch.Codeword.Ciphertext()[:12]) {
			t.Error("the snapshot used the same key with the same nonce (R5)")
		}
		return f, v
	}
	run(t, "a batch", func(t *testing.T) {
		f, v := fork(t, "fork-batch")
		o := v.rebuild(t, whole(f.victim))
		if o.is(t, "damaged; valid 1-30; fork 31-35", "damaged; valid 1-30; fork 31-35; open-end 36-"); len(o.apart) != 2*perBatch {
			t.Errorf("exported apart: %q, want both branches", ranges(o.apart))
		}
		settled(t, v.rebuild(t, trustingReceipts(f.victim)), "1-35")
	})
	run(t, "a checkpoint", func(t *testing.T) {
		f := newTheft(t, s, "fork-epoch", 0)
		f.victim.batch(0, chain.Turn)
		f.victim.epoch(t, 1, chain.Stop)
		f.victim.save(t)
		f.thief.Tip = chain.Tip{Checkpoint: f.victim.at(2, 0).hash(), Batch: f.victim.at(2, 3).hash(), NextSeq: 31}
		rival := f.thief.begin()
		// The thief shows the receipts of the true checkpoint as its own.
		f.thief.notes.Witnessed = []chain.Witnessed{{Epoch: 3, Checkpoint: rival.hash(), Receipts: f.victim.at(3, 0).receipts}}
		f.thief.batch(perBatch, chain.Stop)
		o := f.plant(t).rebuild(t, whole(f.victim))
		refusedByHolders(t, rival)
		settled(t, o, "1-35")
	})
}

// settled checks that the branch with seven receipts won.
func settled(t *testing.T, o *outcome, valid string) {
	t.Helper()
	if o.is(t, o.String()); ranges(o.valid) != valid || len(o.found(rebuild.Fork)) > 0 {
		t.Errorf("got %v, want the host's own %s and no fork", o, valid)
	}
}

// The thief has every share, since ciphertext is no secret, and three key shares (P3, P4).
func TestThiefCannotReadThePast(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, accomplices)
	f := newTheft(t, s, "secret", 0)
	opens := func(p *part, key seal.BatchKey) bool {
		for range 64 {
			ciphertext := p.batch.Codeword.Ciphertext()
			if _, err := key.Cipher().Open(nil, ciphertext[:12], ciphertext[12:], p.batch.Bound()); err == nil {
				return true
			}
			key.Step()
		}
		return false
	}
	stolen := f.thief.Epoch.Sealer.BatchKey
	body := *memory[[]byte](&f.victim.Epoch.Sealer, "body")
	if bytes.Contains(body[:cap(body)], []byte("entry")) {
		t.Error("the sealer still holds entries that it has encrypted")
	}
	for _, p := range f.victim.parts {
		if _, ok := s.ring.Secret(p.checkpoint); ok {
			t.Errorf("three servers recovered the secret of epoch %d", p.checkpoint.Epoch)
		}
		if p.batch != nil && opens(p, stolen) {
			t.Errorf("the stolen key opens batch %d of epoch %d", p.batch.Index, p.checkpoint.Epoch)
		}
	}
	// Both attempts would work with one step more.
	var four hostile.Ring
	for i := range disperse.Needed {
		four.Add(i, s.Servers[i])
	}
	if _, ok := four.Secret(f.victim.parts[0].checkpoint); !ok || !opens(f.victim.batch(1, chain.More), stolen) {
		t.Error("the test cannot tell: four servers, or the key of the next batch, open nothing either")
	}
}
