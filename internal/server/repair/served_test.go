package repair

import (
	"bytes"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func served(c *chain.Checkpoint, shares ...chain.Share) []wire.Frame {
	frames := []wire.Frame{{Kind: wire.KindHeldCheckpoint, Body: (&wire.HeldCheckpoint{Checkpoint: c.Append(nil)}).Append(nil)}}
	for i := range shares {
		run := &wire.HeldRun{Epoch: c.Epoch, Run: chain.AppendRun(nil, shares[i:i+1])}
		frames = append(frames, wire.Frame{Kind: wire.KindHeldRun, Body: run.Append(nil)})
	}
	return frames
}

func TestThreeLiarsCannotPoisonWhatIsKept(t *testing.T) {
	w := fixture.New()
	h := w.Enroll("web-1", 1)
	c := h.Begin()
	batches := []*chain.Batch{h.Batch(chain.More, []byte("one")), h.Batch(chain.More, []byte("two"))}
	check := func(c *chain.Checkpoint) error { return c.Verify(w.Cluster, nil) }
	const me = 9
	for name, lie := range map[string]func(*chain.Checkpoint, *chain.Share){
		"data":                 func(_ *chain.Checkpoint, s *chain.Share) { s.Data = bytes.Repeat([]byte{1}, len(s.Data)) },
		"signature":            func(_ *chain.Checkpoint, s *chain.Share) { s.Signature[0]++ },
		"checkpoint signature": func(c *chain.Checkpoint, _ *chain.Share) { c.Signature[0]++ },
		"header":               func(_ *chain.Checkpoint, s *chain.Share) { s.Root[0]++ },
	} {
		g, kept := newServedEpoch(h.Stream(), c.Epoch), 0
		for peer := range disperse.Quorum {
			own := *c
			shares := []chain.Share{fixture.ShareOf(batches[0], peer), fixture.ShareOf(batches[1], peer)}
			if peer < disperse.Liars {
				lie(&own, &shares[0])
			}
			if err := g.add(peer, served(&own, shares...)); err != nil {
				t.Fatal(err)
			}
			all, _ := g.rebuild(me, check)
			for _, one := range all {
				if peer < disperse.Liars || check(one.checkpoint) != nil {
					t.Fatalf("%s: kept a checkpoint that is bad, or that too few served", name)
				}
				for _, s := range one.shares {
					want := batches[s.Index-1]
					if kept++; s.SignedHeader != want.SignedHeader || !bytes.Equal(s.Data, want.Codeword.Share(me)) {
						t.Fatalf("%s: kept a wrong share of batch %d", name, s.Index)
					}
				}
			}
		}
		if kept != len(batches) {
			t.Errorf("%s: kept %d shares", name, kept)
		}
	}
}

// Four peers agree on a worthless signature. Whoever has the header key signs a header that names
// that batch as its parent. That header may not last, so the batch must not be kept on its word (R15).
func TestNoBatchVouchesForAnother(t *testing.T) {
	for name, change := range map[string]func(*chain.Header){
		"it follows":         func(*chain.Header) {},
		"it skips an index":  func(h *chain.Header) { h.Index++ },
		"it skips a number":  func(h *chain.Header) { h.FirstSeq++ },
		"it does not decode": func(h *chain.Header) { h.Root[0]++ },
	} {
		h := fixture.New().Enroll("web-1", 1)
		checkpoint := h.Begin()
		unsigned, voucher := h.Batch(chain.More, []byte("one")), h.Batch(chain.More, []byte("two"))
		unsigned.Signature[0]++
		change(&voucher.Header)
		voucher.Fingerprint = voucher.Sum()
		voucher.Signature = trust.Sign(h.Epoch.Signer.Key, voucher.Fingerprint[:])

		e := newServedEpoch(h.Stream(), checkpoint.Epoch)
		for peer := range disperse.Needed {
			if err := e.add(peer, served(checkpoint, fixture.ShareOf(unsigned, peer), fixture.ShareOf(voucher, peer))); err != nil {
				t.Fatal(err)
			}
		}
		all, _ := e.rebuild(9, func(*chain.Checkpoint) error { return nil })
		shares := all[0].shares
		if len(shares) > 0 && shares[0].Index == 1 {
			t.Errorf("%s: the unsigned batch is kept", name)
		}
	}
}

// The peers answer one by one, and only the seventh has the true signature.
func TestEachSignatureIsCheckedOnceAndCounted(t *testing.T) {
	h := fixture.New().Enroll("web-1", 1)
	checkpoint, batch := h.Begin(), h.Batch(chain.More, []byte("one"))
	e := newServedEpoch(h.Stream(), checkpoint.Epoch)
	var kept []chain.Share
	for peer := range disperse.Quorum + 1 {
		share := fixture.ShareOf(batch, peer)
		if peer < disperse.Quorum-1 {
			share.Signature[0]++
		}
		if err := e.add(peer, served(checkpoint, share)); err != nil {
			t.Fatal(err)
		}
		all, _ := e.rebuild(9, func(*chain.Checkpoint) error { return nil })
		for _, one := range all {
			kept = append(kept, one.shares...)
		}
	}
	if len(kept) != 1 || kept[0].SignedHeader != batch.SignedHeader {
		t.Errorf("it keeps %d shares, and not just the signed one", len(kept))
	}
	if e.unpaidSignatures != 2 {
		t.Errorf("it counts %d checks for two signatures", e.unpaidSignatures)
	}
}
