package chain

import (
	"crypto/ed25519"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func TestARememberedSignatureVouchesForNothingElse(t *testing.T) {
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key, message := trust.PublicKey(private), []byte("a commit")
	signature := trust.Sign(private, message)
	otherKey, otherSignature := key, signature
	otherKey[0]++
	otherSignature[40]++

	good := new(goodSignatures)
	for range 2 {
		if !good.signed(key, message, signature) {
			t.Error("a good signature does not pass")
		}
		if good.signed(otherKey, message, signature) || good.signed(key, message[1:], signature) || good.signed(key, message, otherSignature) {
			t.Error("a bad signature passes")
		}
	}
}
