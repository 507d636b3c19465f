package seal

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
	"encoding/hex"
	"testing"
)

func TestTheStandardLibraryOpensWhatWrapSeals(t *testing.T) {
	for size := range 400 {
		private, _ := hpke.DHKEM(ecdh.X25519()).GenerateKey()
		info, secret := make([]byte, size), new([32]byte)
		rand.Read(info)
		rand.Read(secret[:])
		w, exported, err := Wrap((*[32]byte)(private.PublicKey().Bytes()), info, secret, "context")
		if err != nil {
			t.Fatal(err)
		}
		recipient, err := hpke.NewRecipient(w.Encapsulation[:], private, hpke.HKDFSHA256(), hpke.AES256GCM(), info)
		if err != nil {
			t.Fatal(err)
		}
		opened, err := recipient.Open(nil, w.Ciphertext[:])
		want, _ := recipient.Export("context", 32)
		if err != nil || !bytes.Equal(opened, secret[:]) || !bytes.Equal(exported[:], want) {
			t.Fatalf("with %d bytes of info: %v", size, err)
		}
	}
	for _, small := range [][32]byte{{}, {1}} {
		if _, _, err := Wrap(&small, nil, new([32]byte), ""); err == nil {
			t.Errorf("wrapped to %x", small)
		}
	}
}

// A recipient would open these just as well if they did not differ.
func TestEachWrapHasItsOwnEphemeralKey(t *testing.T) {
	recipient, secret := [32]byte{9}, new([32]byte)
	a, keyA, _ := Wrap(&recipient, nil, secret, "")
	b, keyB, _ := Wrap(&recipient, nil, secret, "")
	if a.Encapsulation == b.Encapsulation || a.Ciphertext == b.Ciphertext || keyA == keyB {
		t.Fatal("two wraps of one secret are alike")
	}
}

func TestX25519AgreesWithTheStandardLibrary(t *testing.T) {
	// These have a small order, or are not reduced. Half of the random ones are not on the curve.
	points := [][32]byte{{}, {1}, x25519Base, [32]byte(bytes.Repeat([]byte{0xff}, 32))}
	for range 500 {
		var point [32]byte
		rand.Read(point[:])
		points = append(points, point)
	}
	for _, point := range points {
		private, err := ecdh.X25519().GenerateKey(rand.Reader)
		if err != nil {
			t.Fatal(err)
		}
		public, err := ecdh.X25519().NewPublicKey(point[:])
		if err != nil {
			t.Fatal(err)
		}
		var want [32]byte
		shared, _ := private.ECDH(public) // it fails where the result is zero
		copy(want[:], shared)
		if got := x25519((*[32]byte)(private.Bytes()), &point); got != want {
			t.Fatalf("%x times %x is %x, want %x", private.Bytes(), point, got, want)
		}
	}
}

func fromHex(t *testing.T, text string) *[32]byte {
	decoded, err := hex.DecodeString(text)
	if err != nil {
		t.Fatal(err)
	}
	return (*[32]byte)(decoded)
}

// These are from RFC 7748, section 5.2.
func TestX25519GivesThePublishedVectors(t *testing.T) {
	for _, c := range []struct{ scalar, point, want string }{{
		"a546e36bf0527c9d3b16154b82465edd62144c0ac1fc5a18506a2244ba449ac4",
		"e6db6867583030db3594c1a424b15f7c726624ec26b3353b10a903a6d0ab1c4c",
		"c3da55379de9c6908e94ea4df28d084f32eccf03491c71f754b4075577a28552",
	}, {
		"4b66e9d4d1b4673c5ad22691957d6af5c11b6421e0ea01d42ca4169e7918ba0d",
		"e5210f12786811d3f4b7959d0538ae2c31dbe7106fc03c3efc4cd549c715a493",
		"95cbde9476e8907d7aade45cb4b873f88b595a68799fa152e6f8f7647aac7957",
	}} {
		if got := x25519(fromHex(t, c.scalar), fromHex(t, c.point)); got != *fromHex(t, c.want) {
			t.Errorf("%s times %s is %x, want %s", c.scalar, c.point, got, c.want)
		}
	}

	k, u := x25519Base, x25519Base
	for range 1000 {
		k, u = x25519(&k, &u), k
	}
	if k != *fromHex(t, "684cf59ba83309552800ef566f2f4d3c1c3887c49360e3875f2eb94d99532c51") {
		t.Errorf("a thousand rounds give %x", k)
	}
}

// Anyone could open what is wrapped to such a point, and make its tickets.
func TestNothingIsWrappedToAPointOfSmallOrder(t *testing.T) {
	for _, text := range []string{
		"0000000000000000000000000000000000000000000000000000000000000000",
		"0100000000000000000000000000000000000000000000000000000000000000",
		"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
		"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	} {
		for _, ignoredBit := range []byte{0, 0x80} {
			point := fromHex(t, text)
			point[31] |= ignoredBit
			if _, _, err := Wrap(point, nil, &[32]byte{1}, "a context"); err == nil {
				t.Errorf("a secret was wrapped to %x", *point)
			}
		}
	}
}
