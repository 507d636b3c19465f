package trust

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

// A liar knows its own key, and may have chosen it. These are the keys and
// signatures on which verifiers are known to differ: points of small or mixed
// order, encodings that are not canonical, and an S beyond the group's order.
func TestAVerifierAcceptsExactlyWhatTheStandardLibraryDoes(t *testing.T) {
	eighth, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	small, _ := new(edwards25519.Point).SetBytes(eighth)
	// encodings gives [n]B plus each point of small order, and for n = 0 other spellings too.
	encodings := func(n *edwards25519.Scalar) (all [][]byte) {
		for p := new(edwards25519.Point).ScalarBaseMult(n); len(all) < 8; p.Add(p, small) {
			all = append(all, p.Bytes())
		}
		if n.Equal(edwards25519.NewScalar()) == 1 {
			for _, low := range []byte{0xec, 0xed, 0xee, 0xef} {
				for _, high := range []byte{0x7f, 0xff} {
					all = append(all, slices.Concat([]byte{low}, bytes.Repeat([]byte{0xff}, 30), []byte{high}))
				}
			}
			all = append(all, slices.Concat([]byte{1}, make([]byte, 30), []byte{0x80}), append([]byte{2}, make([]byte, 31)...))
		}
		return all
	}
	scalars := []*edwards25519.Scalar{edwards25519.NewScalar(), scalarOf([]byte("any"))}
	verdicts := map[bool]int{}
	for _, a := range scalars {
		for _, key := range encodings(a) {
			v := NewVerifier(Key(key))
			for _, r := range scalars {
				for _, point := range encodings(r) {
					message := []byte(rand.Text())
					s := edwards25519.NewScalar().MultiplyAdd(scalarOf(point, key, message), a, r).Bytes()
					for _, s := range [][]byte{s, plusOrder(s)} {
						signature := Signature(slices.Concat(point, s))
						want := Key(key).Signed(message, signature)
						if verdicts[want]++; v.Signed(message, signature) != want {
							t.Errorf("key %x, message %s, signature %x: want %v", key, message, signature, want)
						}
					}
				}
			}
		}
	}
	if verdicts[true] < 10 || verdicts[false] < 10 {
		t.Errorf("the cases are one-sided: %v", verdicts)
	}
}

func scalarOf(parts ...[]byte) *edwards25519.Scalar {
	sum := sha512.Sum512(slices.Concat(parts...))
	s, _ := edwards25519.NewScalar().SetUniformBytes(sum[:])
	return s
}

func plusOrder(s []byte) []byte {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	b := slices.Clone(s)
	slices.Reverse(b)
	order.Add(order, new(big.Int).SetBytes(b)).FillBytes(b)
	slices.Reverse(b)
	return b
}

func FuzzVerifier(f *testing.F) {
	for bit := range uint16(600) {
		f.Add([]byte{byte(bit), byte(bit >> 8)}, bit)
	}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	v := NewVerifier(PublicKey(key))
	fuzz.Run(f, func(t *testing.T, message []byte, bit uint16) {
		s := Sign(key, message)
		if !v.Signed(message, s) {
			t.Error("a good signature is refused")
		}
		if s[bit/8%64] ^= 1 << (bit % 8); v.Signed(message, s) {
			t.Error("a changed signature is accepted")
		}
	})
}

func BenchmarkSigned(b *testing.B) {
	_, key, _ := ed25519.GenerateKey(nil)
	message := make([]byte, 100)
	s, public := Sign(key, message), PublicKey(key)
	for name, signed := range map[string]func([]byte, Signature) bool{"key": public.Signed, "verifier": NewVerifier(public).Signed} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				signed(message, s)
			}
		})
	}
}
