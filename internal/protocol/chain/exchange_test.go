package chain

import (
	"bytes"
	"crypto/ecdh"
	"encoding/hex"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
)

// Whatever point a thief sends, CIRCL and the standard library agree.
func FuzzExchanger(f *testing.F) {
	high := strings.Repeat("ff", 30)
	for _, point := range []string{"00", "01", "09", "ec" + high + "7f", "ed" + high + "7f", "ee" + high + "7f", "ed" + high + "ff", "ff" + high + "ff",
		"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800", "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f11d7"} {
		b, _ := hex.DecodeString(point)
		f.Add([]byte(point), b)
	}
	fuzz.Run(f, func(t *testing.T, scalar, point []byte) {
		padded := func(b []byte) []byte { return append(bytes.Clone(b), make([]byte, 32)...)[:32] }
		key, _ := ecdh.X25519().NewPrivateKey(padded(scalar))
		remote, _ := ecdh.X25519().NewPublicKey(padded(point))
		want, refused := key.ECDH(remote)
		if got, err := (exchanger{key}).ECDH(remote); !bytes.Equal(got, want) || (err == nil) != (refused == nil) {
			t.Errorf("%x, %v; want %x, %v", got, err, want, refused)
		}
	})
}

func BenchmarkExchange(b *testing.B) {
	key, _ := ecdh.X25519().GenerateKey(nil)
	for name, e := range map[string]ecdh.KeyExchanger{"standard": key, "circl": exchanger{key}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				e.ECDH(key.PublicKey())
			}
		})
	}
}
