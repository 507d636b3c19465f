package disperse

import (
	"crypto/rand"
	"sync"

	"filippo.io/edwards25519"
	"github.com/cloudflare/circl/group"
	"github.com/cloudflare/circl/secretsharing"
)

// A Secret is a scalar of ristretto255, little-endian: an epoch secret, or one
// server's Shamir share of it.
type Secret [32]byte

// NewSecret draws a secret and splits it. Server i gets the value at i+1 of a
// random polynomial of degree three, so any three shares fit every secret.
//
// It is spelled out because package secretsharing keeps every value on the heap, where
// a thief could find the secret until the collector has run (P4).
func NewSecret() (secret Secret, shares [Servers]Secret) {
	var coefficients [Liars + 1]edwards25519.Scalar // the constant first
	for i := range coefficients {
		var random [64]byte
		rand.Read(random[:])
		coefficients[i].SetUniformBytes(random[:]) // fails only for another length
	}
	for i := range shares {
		var x, y edwards25519.Scalar
		position := Secret{byte(i + 1)}
		x.SetCanonicalBytes(position[:])
		for degree := Liars; degree >= 0; degree-- {
			y.MultiplyAdd(&y, &x, &coefficients[degree])
		}
		shares[i] = Secret(y.Bytes())
	}
	return Secret(coefficients[0].Bytes()), shares
}

// Combine interpolates the secret from the shares of the first four of the given
// servers. Wrong shares give a wrong secret: the caller checks it against a commitment.
func Combine(shares *[Servers]Secret, from Set) (Secret, bool) {
	for four := range from.Fours(0) {
		sum, term := group.Ristretto255.NewScalar(), group.Ristretto255.NewScalar()
		for i := range four.All() {
			if term.UnmarshalBinary(shares[i][:]) != nil {
				return Secret{}, false
			}
			sum.Add(sum, term.Mul(term, weights[four]()[i]))
		}
		return fromScalar(sum), true
	}
	return Secret{}, false
}

// weights has, for each four, what each one's share counts for in the secret.
// Finding them takes four inversions, which cost more than an epoch's signatures.
var weights = func() (all [Everyone + 1]func() *[Servers]group.Scalar) {
	for _, four := range fours {
		all[four] = sync.OnceValue(func() *[Servers]group.Scalar { return weigh(four) })
	}
	return all
}()

// weigh recovers, for each server, the secret of which its share is 1 and the others' are 0.
func weigh(four Set) *[Servers]group.Scalar {
	var weights [Servers]group.Scalar
	for one := range four.All() {
		var points []secretsharing.Share
		for i := range four.All() {
			point := secretsharing.Share{ID: group.Ristretto255.NewScalar().SetUint64(uint64(i + 1)), Value: group.Ristretto255.NewScalar()}
			if i == one {
				point.Value.SetUint64(1)
			}
			points = append(points, point)
		}
		var err error
		weights[one], err = secretsharing.Recover(Liars, points)
		if err != nil {
			panic(err) // there are four, with different ids
		}
	}
	return &weights
}

func fromScalar(s group.Scalar) Secret {
	b, err := s.MarshalBinary()
	if err != nil {
		panic(err) // a scalar always has an encoding
	}
	defer clear(b)
	return Secret(b)
}
