package disperse

import (
	"crypto/rand"
	"math/big"
	"slices"
	"testing"
)

var order, _ = new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)

func toInt(s Secret) *big.Int {
	slices.Reverse(s[:])
	return new(big.Int).SetBytes(s[:])
}

func toSecret(n *big.Int) (s Secret) {
	slices.Reverse(n.FillBytes(s[:]))
	return s
}

// interpolate is Lagrange's formula in plain integers, apart from the library.
func interpolate(points map[int]Secret, x int) Secret {
	sum := new(big.Int)
	for i, y := range points {
		term := toInt(y)
		for j := range points {
			if j != i {
				divisor := new(big.Int).Mod(big.NewInt(int64(i-j)), order)
				term.Mul(term, big.NewInt(int64(x-j))).Mul(term, divisor.ModInverse(divisor, order))
			}
		}
		sum.Add(sum, term)
	}
	return toSecret(sum.Mod(sum, order))
}

func pointsOf(shares *[Servers]Secret, from Set) map[int]Secret {
	points := map[int]Secret{}
	for i := range from.All() {
		points[i+1] = shares[i]
	}
	return points
}

func TestEveryFourKeySharesGiveTheSecret(t *testing.T) {
	secret, shares := NewSecret()
	for four := range Everyone.Fours(0) {
		if got, ok := Combine(&shares, four); !ok || got != secret || interpolate(pointsOf(&shares, four), 0) != secret {
			t.Fatalf("servers %010b do not give the secret", four)
		}
	}
}

// For each three key shares and any guess at the secret, there is a whole
// dealing of that guess which gives those three servers the very same shares.
// So what they hold cannot favour one secret over another.
func TestEveryThreeKeySharesFitAnySecret(t *testing.T) {
	secret, shares := NewSecret()
	for three := range Everyone + 1 {
		if three.Len() != Liars {
			continue
		}
		if _, ok := Combine(&shares, three); ok {
			t.Fatalf("servers %010b were combined", three)
		}
		if interpolate(pointsOf(&shares, three), 0) == secret {
			t.Fatal("the polynomial's degree is below three")
		}
		random, _ := rand.Int(rand.Reader, order)
		for _, guess := range []Secret{{}, toSecret(new(big.Int).Sub(order, big.NewInt(1))), toSecret(random)} {
			points, dealing := pointsOf(&shares, three), shares
			points[0] = guess
			for i := range (Everyone &^ three).All() {
				dealing[i] = interpolate(points, i+1)
			}
			for i := range (Everyone &^ three).All() {
				if got, ok := Combine(&dealing, three.With(i)); !ok || got != guess {
					t.Fatalf("the shares of %010b rule out the secret %x", three, guess)
				}
			}
		}
	}
}

// The argument above needs every coefficient to be drawn afresh.
func TestKeySharesAreUnbiasedAndIndependentOfTheSecret(t *testing.T) {
	const dealings = 1000
	var ones [Servers][248]int
	for range dealings {
		secret, shares := NewSecret()
		for i, share := range shares {
			offset := new(big.Int).Sub(toInt(share), toInt(secret))
			offset.Mod(offset, order)
			for bit := range ones[i] {
				ones[i][bit] += int(offset.Bit(bit))
			}
		}
	}
	for i := range ones {
		if slices.Min(ones[i][:]) < 370 || slices.Max(ones[i][:]) > 630 { // eight standard deviations
			t.Fatalf("the key shares of server %d are biased: %v", i, ones[i])
		}
	}
}

func TestAKeyShareHasOneEncoding(t *testing.T) {
	_, shares := NewSecret()
	shares[2] = toSecret(new(big.Int).Add(toInt(shares[2]), order))
	if _, ok := Combine(&shares, 0b1111); ok {
		t.Fatal("an unreduced key share was taken")
	}
}
