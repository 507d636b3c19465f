package seal

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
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
