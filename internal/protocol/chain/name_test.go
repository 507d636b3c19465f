package chain_test

import (
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func TestTheMarkOfACheckpointIsSigned(t *testing.T) {
	for _, marked := range []bool{false, true} {
		w := fixture.NewWith(marked)
		encoded := w.Enroll("web", 1).Begin().Append(nil)
		c := must(chain.ParseCheckpoint(encoded))
		if c.Marked != marked || c.Verify(w.Cluster, nil) != nil {
			t.Fatalf("with agreement %v, a checkpoint has the mark %v or does not verify", marked, c.Marked)
		}
		changed := *c
		changed.Marked = !marked
		if must(chain.ParseCheckpoint(changed.Append(nil))).Verify(w.Cluster, c) == nil {
			t.Errorf("anyone can change the mark from %v", marked)
		}
	}
}

func TestACheckpointHasOneEncoding(t *testing.T) {
	unmarked := fixture.NewWith(false).Enroll("web", 1).Begin().Append(nil)
	for _, end := range [][]byte{{0}, {2}, {1, 0}, {1, 1}} {
		if _, err := chain.ParseCheckpoint(slices.Concat(unmarked, end)); err == nil {
			t.Errorf("a checkpoint may end in %v", end)
		}
	}
}

func TestOnlyInAMarkedEpochIsAReceiptForTheSignatureToo(t *testing.T) {
	h := fixture.New().Enroll("web", 1)
	h.Begin()
	own := h.Batch(chain.More, []byte("entry")).SignedHeader
	spoiled := own
	spoiled.Signature[63] ^= 1
	if own.ReceiptHash(true) == spoiled.ReceiptHash(true) {
		t.Error("a copy with another signature gets the host's receipts")
	}
	if own.ReceiptHash(false) != own.Fingerprint {
		t.Error("the receipts of an unmarked epoch are not for fingerprints")
	}
}
