package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"reflect"
)

// The suite identifiers of RFC 9180: DHKEM(X25519, HKDF-SHA256), then that with
// HKDF-SHA256 and AES-256-GCM.
const (
	kemSuite  = "KEM\x00\x20"
	hpkeSuite = "HPKE\x00\x20\x00\x01\x00\x02"
)

// Wrapped is a 32-byte secret, encrypted to one recipient.
type Wrapped struct {
	Encapsulation [32]byte
	Ciphertext    [48]byte
}

// Wrap is an HPKE sender in base mode that seals one message and exports one
// key. crypto/hpke opens what it makes. It is spelled out because that package
// puts over a hundred values on the heap, each of which Erasing has to track
// under a lock that all cores share.
func Wrap(recipient *[32]byte, info []byte, secret *[32]byte, exportContext string) (w Wrapped, exported [32]byte, err error) {
	var dh [32]byte
	w.Encapsulation, dh, err = exchange(recipient)
	if err != nil {
		return Wrapped{}, exported, err
	}
	defer clear(dh[:])

	var none [32]byte // HMAC pads its key with zeros, so this is the empty salt
	prk := extract(kemSuite, &none, "eae_prk", dh[:])
	shared := expand(kemSuite, &prk, "shared_secret", append(append(make([]byte, 0, 64), w.Encapsulation[:]...), recipient[:]...), 32)

	pskHash, infoHash := extract(hpkeSuite, &none, "psk_id_hash", nil), extract(hpkeSuite, &none, "info_hash", info)
	schedule := append(append(make([]byte, 1, 65), pskHash[:]...), infoHash[:]...)
	prk = extract(hpkeSuite, &shared, "secret", nil)
	key, nonce := expand(hpkeSuite, &prk, "key", schedule, 32), expand(hpkeSuite, &prk, "base_nonce", schedule, 12)
	exporter := expand(hpkeSuite, &prk, "exp", schedule, 32)

	// One value on the heap, as an interface would move each of the three there.
	buf := append(append(make([]byte, 0, 12+48), nonce[:12]...), secret[:]...)
	copy(w.Ciphertext[:], sealOnce(&key, buf[12:12], buf[:12], buf[12:], nil))
	return w, expand(hpkeSuite, &exporter, "sec", []byte(exportContext), 32), nil
}

// exchange makes an X25519 key for one use. It returns that key's public half, and
// the secret that it shares with the recipient.
//
// A thief who found the private half could open the wrapped secret, and make the tickets of
// batches that are saved already. On the heap it would last until the collector has run, and
// an epoch can be opened sooner than that. So it stays on the stack, for Erasing to wipe.
func exchange(recipient *[32]byte) (public, shared [32]byte, err error) {
	var ephemeral, zero [32]byte
	rand.Read(ephemeral[:])
	defer clear(ephemeral[:])
	shared = x25519(&ephemeral, recipient)
	if subtle.ConstantTimeCompare(shared[:], zero[:]) == 1 {
		return public, shared, errors.New("the recipient's key has a small order")
	}
	return x25519(&ephemeral, &x25519Base), shared, nil
}

// extract is LabeledExtract.
func extract(suite string, salt *[32]byte, label string, input []byte) [32]byte {
	return hmacSum(salt, []byte("HPKE-v1"+suite+label), input)
}

// expand is LabeledExpand for at most one block, of which the caller takes length bytes.
func expand(suite string, prk *[32]byte, label string, info []byte, length byte) [32]byte {
	b := append(append(append(append(make([]byte, 0, 128), 0, length), "HPKE-v1"...), suite...), label...)
	return hmacSum(prk, append(b, info...), []byte{1})
}

// sealOnce is AES-256-GCM under a key that is never used again. The library puts two copies of the key on
// the heap, where Erasing would reach them only with the collector. So they are overwritten here.
func sealOnce(key *[32]byte, dst, nonce, plaintext, bound []byte) []byte {
	gcm, block := newGCM(key)
	defer wipe(gcm, block)
	return gcm.Seal(dst, nonce, plaintext, bound)
}

// wipe overwrites what some pointers lead to.
func wipe(pointers ...any) {
	for _, pointer := range pointers {
		reflect.ValueOf(pointer).Elem().SetZero()
	}
}

func newGCM(key *[32]byte) (cipher.AEAD, cipher.Block) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // the key has a valid length
	}
	gcm, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // the block is AES
	}
	return gcm, block
}
