// Package trust defines what the offline authority signs: the cluster file,
// with its revocations, legal holds, allowances and purges, hosts' enrollments and
// investigators' grants. It does no I/O and reads no clock.
package trust

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
)

// MaxName bounds the names of clusters, sites, hosts and investigators.
const MaxName = 253

// A Key is a public key, Ed25519 or X25519. In text it is hexadecimal.
type Key [32]byte

// A Signature is an Ed25519 signature. In text it is hexadecimal.
type Signature [64]byte

// PublicKey returns the public half of private.
func PublicKey(private ed25519.PrivateKey) Key { return Key(private[ed25519.SeedSize:]) }

// Sign signs message.
func Sign(private ed25519.PrivateKey, message []byte) Signature {
	return Signature(ed25519.Sign(private, message))
}

// Signed reports whether the Ed25519 key k signed message.
func (k Key) Signed(message []byte, s Signature) bool { return ed25519.Verify(k[:], message, s[:]) }

// String returns k in hexadecimal.
func (k Key) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error { return unhex(k[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return unhex(s[:], text) }

func unhex(dst, text []byte) error {
	if len(text) != 2*len(dst) {
		return fmt.Errorf("want %d hexadecimal digits, found %d", 2*len(dst), len(text))
	}
	_, err := hex.Decode(dst, text)
	return err
}

// CheckName admits only names that are safe as a file name and on a terminal.
func CheckName(name string) error {
	ok := name != "" && len(name) <= MaxName
	for i, c := range []byte(name) {
		switch {
		case 'a' <= c && c <= 'z', 'A' <= c && c <= 'Z', '0' <= c && c <= '9':
		case c == '-', c == '_', c == '.':
			ok = ok && i > 0
		default:
			ok = false
		}
	}
	if !ok {
		return fmt.Errorf("bad name %q: use up to %d letters, digits, '-', '_' and '.', starting with a letter or digit", name, MaxName)
	}
	return nil
}
