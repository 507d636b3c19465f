package trust

import (
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"

	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

// A scalar is read as signed digits of this many bits. The last has room for a carry.
const (
	digitBits = 6
	digits    = 253/digitBits + 1
	maxDigit  = 1 << (digitBits - 1)
)

// A Verifier accepts exactly the signatures that its key's Signed does, in a
// third of the time: it solves the same equation, with 220 kB of the key's
// multiples worked out beforehand. It is safe for concurrent use.
type Verifier struct {
	key     Key
	negated *multiples // nil if the key is no point, and so has signed nothing
}

// multiples holds d × 2^(digitBits × i) × a point, at [i][d-1].
type multiples [digits][maxDigit]edwards25519.Point

var baseMultiples = sync.OnceValue(func() *multiples { return multiplesOf(edwards25519.NewGeneratorPoint()) })

// NewVerifier takes as long as checking about five signatures.
func NewVerifier(key Key) *Verifier {
	v := &Verifier{key: key}
	if point, err := new(edwards25519.Point).SetBytes(key[:]); err == nil {
		v.negated = multiplesOf(point.Negate(point))
	}
	return v
}

// Key returns the key that v checks for.
func (v *Verifier) Key() Key { return v.key }

// Signed reports whether v's key A signed message: whether S is below the
// group's order, and [S]B − [k]A is encoded as R (RFC 8032, 5.1.7, without the cofactor).
func (v *Verifier) Signed(message []byte, signature Signature) bool {
	var s, k edwards25519.Scalar
	if _, err := s.SetCanonicalBytes(signature[32:]); err != nil || v.negated == nil {
		return false
	}
	var sum [sha512.Size]byte
	h := sha512.New()
	h.Write(signature[:32])
	h.Write(v.key[:])
	h.Write(message)
	k.SetUniformBytes(h.Sum(sum[:0])) // fails only for another length
	r := edwards25519.NewIdentityPoint()
	baseMultiples().addTo(r, &s)
	v.negated.addTo(r, &k)
	return [32]byte(r.Bytes()) == [32]byte(signature[:32])
}

func multiplesOf(point *edwards25519.Point) *multiples {
	m, unit := new(multiples), new(edwards25519.Point).Set(point)
	for i := range m {
		m[i][0].Set(unit)
		for d := 1; d < maxDigit; d++ {
			m[i][d].Add(&m[i][d-1], unit)
		}
		unit.Add(&m[i][maxDigit-1], &m[i][maxDigit-1])
	}
	return m
}

// addTo adds n times the point to sum. Its time depends on n, which must be public.
func (m *multiples) addTo(sum *edwards25519.Point, n *edwards25519.Scalar) {
	signed := digitsOf(n)
	for i, d := range signed {
		if d != 0 {
			prefetch.Value(&m[i][max(d, -d)-1]) // a quiet host finds none of them in its caches
		}
	}
	for i, d := range signed {
		if d > 0 {
			sum.Add(sum, &m[i][d-1])
		} else if d < 0 {
			sum.Subtract(sum, &m[i][-d-1])
		}
	}
}

func digitsOf(n *edwards25519.Scalar) (signed [digits]int) {
	var b [34]byte
	copy(b[:], n.Bytes())
	carry := 0
	for i := range signed {
		at := i * digitBits
		d := (int(b[at/8])|int(b[at/8+1])<<8)>>(at%8)%(2*maxDigit) + carry
		if carry = 0; d > maxDigit {
			d, carry = d-2*maxDigit, 1
		}
		signed[i] = d
	}
	return signed
}
