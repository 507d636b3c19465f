package disperse

import (
	"crypto/rand"
	"sync"

	"github.com/cloudflare/circl/group"
	"github.com/cloudflare/circl/secretsharing"
)

// A Secret is a scalar of ristretto255, little-endian: an epoch secret, or one
// server's Shamir share of it.
type Secret [32]byte

// NewSecret draws a secret and splits it. Server i gets the value at i+1 of a
// random polynomial of degree three, so any three shares fit every secret.
func NewSecret() (secret Secret, shares [Servers]Secret) {
	s := group.Ristretto255.RandomScalar(rand.Reader)
	for i, share := range secretsharing.New(rand.Reader, Liars, s).Share(Servers) {
		shares[i] = fromScalar(share.Value)
	}
	return fromScalar(s), shares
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
