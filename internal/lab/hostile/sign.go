package hostile

import (
	"crypto/ed25519"
	"crypto/sha512"
	"slices"

	"filippo.io/edwards25519"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// forgersKey signs what the liars make up. Hosts' keys are the one thing that
// they lack.
var forgersKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

var (
	forgersScalar = func() *edwards25519.Scalar {
		expanded := sha512.Sum512(forgersKey.Seed())
		s, _ := edwards25519.NewScalar().SetBytesWithClamping(expanded[:32]) // fails only for another length
		return s
	}()
	forgersPoint = []byte(forgersKey[ed25519.SeedSize:])
)

// forgersSignature returns a valid signature by forgersKey, with the key itself as
// the nonce. That gives the key away, which a forger can afford, and leaves no curve
// arithmetic to do: on one machine, liars would take the processors from their victim.
func forgersSignature(message []byte) trust.Signature {
	sum := sha512.Sum512(slices.Concat(forgersPoint, forgersPoint, message))
	k, _ := edwards25519.NewScalar().SetUniformBytes(sum[:]) // fails only for another length
	return trust.Signature(slices.Concat(forgersPoint, k.MultiplyAdd(k, forgersScalar, forgersScalar).Bytes()))
}
