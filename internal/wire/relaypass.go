package wire

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"

	"filippo.io/edwards25519"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// The cluster file lists only a relay's signing key. So a pass is sealed to the X25519 form of that
// key (RFC 7748). The relay never shows what it has decrypted, and no promise rests on its key (R29).

// passKeysOf returns the keys that a pass for a relay is made with.
func passKeysOf(relay trust.Key) (trust.Generation, error) {
	point, err := new(edwards25519.Point).SetBytes(relay[:])
	if err != nil {
		return trust.Generation{}, fmt.Errorf("the relay's key: %w", err)
	}
	return trust.Generation{Sign: relay, Unwrap: trust.Key(point.BytesMontgomery())}, nil
}

// RelayPassKey returns the key with which a relay opens passes.
func RelayPassKey(relay ed25519.PrivateKey) (*ecdh.PrivateKey, error) {
	expanded := sha512.Sum512(relay.Seed())
	return ecdh.X25519().NewPrivateKey(expanded[:32])
}
