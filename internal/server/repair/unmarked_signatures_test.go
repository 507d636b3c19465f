package repair

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// Four peers agree on a worthless signature. Whoever has the header key signs a header that names
// that batch as its parent. That header may not last, so the batch must not be kept on its word (R15).
func TestNoBatchVouchesForAnother(t *testing.T) {
	for name, change := range map[string]func(*chain.Header){
		"it follows":         func(*chain.Header) {},
		"it skips an index":  func(h *chain.Header) { h.Index++ },
		"it skips a number":  func(h *chain.Header) { h.FirstSeq++ },
		"it does not decode": func(h *chain.Header) { h.Root[0]++ },
	} {
		h := fixture.NewWithoutAgreement().Enroll("web-1", 1)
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
	h := fixture.NewWithoutAgreement().Enroll("web-1", 1)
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
