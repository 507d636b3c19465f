package trust

import (
	"crypto/sha256"
	"encoding/hex"
)

// A Digest names something that the authority has signed, by its SHA-256. A number
// cannot do that, since an authority that is restored from a backup gives numbers
// out again. In text a digest is hexadecimal.
type Digest [sha256.Size]byte

// String returns d in hexadecimal.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// MarshalText implements encoding.TextMarshaler.
func (d Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Digest) UnmarshalText(text []byte) error { return unhex(d[:], text) }

// Digest names the life that e began. It leaves out e's terms, so it stays the
// same when the enrollment is renewed.
//
// That of a registrar's enrollment covers the terms too. Its thief could otherwise sign
// a new edition of a stored life, which a revocation of the host would not stop (R49).
func (e *Enrollment) Digest() Digest {
	if e.IsRegistrars() {
		return sha256.Sum256(e.appendBody([]byte("shardwitness/2 registered life\x00")))
	}
	return sha256.Sum256(e.appendLife([]byte("shardwitness/2 life\x00")))
}
