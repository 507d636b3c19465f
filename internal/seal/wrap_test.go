package seal

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
	"testing"

	"github.com/cloudflare/circl/dh/x25519"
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

func TestUnwrapOpensWhatTheStandardLibrarySeals(t *testing.T) {
	for size := range 400 {
		key, _ := ecdh.X25519().GenerateKey(nil)
		private, public := (*[32]byte)(key.Bytes()), (*[32]byte)(key.PublicKey().Bytes())
		recipient, _ := hpke.NewDHKEMPublicKey(key.PublicKey())
		info, secret := make([]byte, size), make([]byte, 32)
		rand.Read(info)
		rand.Read(secret)
		encapsulation, sender, err := hpke.NewSender(recipient, hpke.HKDFSHA256(), hpke.AES256GCM(), info)
		if err != nil {
			t.Fatal(err)
		}
		sealed, _ := sender.Seal(nil, secret)
		want, _ := sender.Export("context", 32)
		w := Wrapped{[32]byte(encapsulation), [48]byte(sealed)}
		if opened, exported, ok := Unwrap(private, public, info, &w, "context"); !ok || !bytes.Equal(opened[:], secret) || !bytes.Equal(exported[:], want) {
			t.Fatalf("with %d bytes of info: opened %t", size, ok)
		}
		moved, changed := w, w
		moved.Encapsulation[size/8%32] ^= 1 << (size % 8)
		changed.Ciphertext[size/8%48] ^= 1 << (size % 8)
		for _, bad := range []Wrapped{moved, changed} {
			if opened, exported, ok := Unwrap(private, public, info, &bad, "context"); ok || opened != [32]byte{} || exported != [32]byte{} {
				t.Fatalf("bit %d was changed, and it opened", size)
			}
		}
	}
}

// With a point of small order, anyone knows the shared secret. HPKE demands a refusal.
func TestUnwrapRefusesSmallOrders(t *testing.T) {
	private, public := &[32]byte{1, 2, 3}, &[32]byte{9}
	for _, small := range [][32]byte{{}, {1}, {31: 0x80}} {
		key, nonce, _ := schedule(new(x25519.Key), &small, public, nil, "")
		w := Wrapped{small, [48]byte(newGCM(&key).Seal(nil, nonce[:12], make([]byte, 32), nil))}
		if _, _, ok := Unwrap(private, public, nil, &w, ""); ok {
			t.Errorf("opened under %x", small)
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
