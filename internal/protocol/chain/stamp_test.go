package chain

import (
	"crypto/ed25519"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// P4. A thief who found the key in a draft that has been signed could have a saved batch withheld.
func TestSigningErasesTheStampKey(t *testing.T) {
	first := seal.BatchKey{1}
	sealer := Sealer{BatchKey: first, open: Header{Index: 1, FirstSeq: 1}}
	signer := Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	draft := sealer.Cut(0, Notes{}, More)
	b := signer.Sign(draft)
	if draft.stampKey != (seal.StampKey{}) {
		t.Error("the draft still has its key")
	}
	if opener := (Opener{batchKeys: []seal.BatchKey{first}}); !opener.IsStamped(&b.Header) {
		t.Error("the batch is not stamped")
	}
	if thiefs := (Opener{batchKeys: []seal.BatchKey{sealer.BatchKey}}); thiefs.IsStamped(&b.Header) {
		t.Error("the key that the sealer has kept gives the same stamp")
	}
}
