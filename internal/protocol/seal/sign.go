package seal

import (
	"crypto/ed25519"
	"crypto/sha512"

	"filippo.io/edwards25519"
)

// Sign gives the same bytes as ed25519.Sign (RFC 8032, 5.1.6), with the same
// constant-time arithmetic. It is spelled out because that function keeps an
// expanded copy of the key in a cache, where clearing the key does not reach it.
// Here all secrets are on the stack, for Erasing to wipe.
func Sign(key ed25519.PrivateKey, message []byte) (signature [ed25519.SignatureSize]byte) {
	expanded := sha512.Sum512(key[:ed25519.SeedSize])
	var s, r, k edwards25519.Scalar
	s.SetBytesWithClamping(expanded[:32]) // fails only for another length
	hashToScalar(&r, expanded[32:], nil, message)
	copy(signature[:32], new(edwards25519.Point).ScalarBaseMult(&r).Bytes())
	hashToScalar(&k, signature[:32], key[ed25519.SeedSize:], message)
	copy(signature[32:], s.MultiplyAdd(&k, &s, &r).Bytes())
	return signature
}

func hashToScalar(out *edwards25519.Scalar, a, b, message []byte) {
	var sum [sha512.Size]byte
	h := sha512.New()
	h.Write(a)
	h.Write(b)
	h.Write(message)
	out.SetUniformBytes(h.Sum(sum[:0])) // fails only for another length
}
