package disperse

import (
	"crypto/rand"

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

// Combine interpolates the secret from the shares of the given servers. Wrong
// shares give a wrong secret: the caller checks it against a commitment.
func Combine(shares *[Servers]Secret, from Set) (Secret, bool) {
	var points []secretsharing.Share
	for i := range from.All() {
		value := group.Ristretto255.NewScalar()
		if value.UnmarshalBinary(shares[i][:]) != nil {
			return Secret{}, false
		}
		id := group.Ristretto255.NewScalar().SetUint64(uint64(i + 1))
		points = append(points, secretsharing.Share{ID: id, Value: value})
	}
	s, err := secretsharing.Recover(Liars, points)
	if err != nil {
		return Secret{}, false
	}
	return fromScalar(s), true
}

func fromScalar(s group.Scalar) Secret {
	b, err := s.MarshalBinary()
	if err != nil {
		panic(err) // a scalar always has an encoding
	}
	defer clear(b)
	return Secret(b)
}
