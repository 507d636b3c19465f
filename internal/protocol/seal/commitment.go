package seal

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"errors"
)

// This file encrypts a batch so that it commits to its key (R42).
//
// AES-GCM alone does not: a thief can make one ciphertext that opens under two keys. So a batch's ciphertext
// has a marker and a hash of its key just before GCM's tag, where anyone can read them.
//
// The invariant is that a ciphertext with the marker opens under one key at most, in a rebuild as in an exhibit.
// Whether it has the marker does not depend on the key, so no second reading can pose as a batch without one.
// A thief can leave it out, as earlier releases did. An exhibit then does not count the batch's text as proven.
//
// The commitment is the encryption of the padding's last bytes, which no release reads.

const (
	commitmentMarker = "key commitment\x00\x01"
	gcmTagSize       = 16

	// KeyCommitmentSize is the room that the commitment takes at the end of a plaintext.
	KeyCommitmentSize = len(commitmentMarker) + 32
)

var errOtherKey = errors.New("the ciphertext commits to another key")

// Commitment returns the bytes by which a ciphertext commits to k.
func (k *CipherKey) Commitment() (commitment [KeyCommitmentSize]byte) {
	hash := derive(commitCipher, (*[32]byte)(k))
	copy(commitment[:], commitmentMarker)
	copy(commitment[len(commitmentMarker):], hash[:])
	return commitment
}

// CommitsToKey reports whether a ciphertext, which ends with its tag, opens under one key at most.
func CommitsToKey(ciphertext []byte) bool {
	return bytes.HasPrefix(placeOfCommitment(ciphertext), []byte(commitmentMarker))
}

func placeOfCommitment(ciphertext []byte) []byte {
	end := len(ciphertext) - gcmTagSize
	if end < KeyCommitmentSize {
		return nil
	}
	return ciphertext[end-KeyCommitmentSize : end]
}

// Seal is Cipher().Seal, but first overwrites the last KeyCommitmentSize bytes of plaintext, so
// that the ciphertext commits to the key. It leaves no copy of the key on the heap.
func (k *BatchKey) Seal(dst, nonce, plaintext, bound []byte) []byte {
	key := k.CipherKey()
	gcm, block := newGCM((*[32]byte)(&key))
	defer wipe(gcm, block)
	commitment := key.Commitment()
	start := len(plaintext) - len(commitment)
	subtle.XORBytes(plaintext[start:], commitment[:], keyStream(block, nonce, start, len(commitment)))
	return gcm.Seal(dst, nonce, plaintext, bound)
}

// keyStream returns what GCM adds to size bytes of a plaintext, from an offset on.
// It is spelled out because cipher.NewCTR would leave a copy of the key on the heap.
func keyStream(block cipher.Block, nonce []byte, offset, size int) []byte {
	const firstCounter = 2 // GCM keeps 1 for the tag
	skipped := offset % aes.BlockSize
	stream := make([]byte, 0, size+2*aes.BlockSize)
	for counter := firstCounter + offset/aes.BlockSize; len(stream) < skipped+size; counter++ {
		stream = binary.BigEndian.AppendUint32(append(stream, nonce...), uint32(counter))
		last := stream[len(stream)-aes.BlockSize:]
		block.Encrypt(last, last)
	}
	return stream[skipped : skipped+size]
}

// Open is Cipher().Open, but refuses a ciphertext that commits to another key.
func (k *CipherKey) Open(dst, nonce, ciphertext, bound []byte) ([]byte, error) {
	if CommitsToKey(ciphertext) && [KeyCommitmentSize]byte(placeOfCommitment(ciphertext)) != k.Commitment() {
		return nil, errOtherKey
	}
	return k.Cipher().Open(dst, nonce, ciphertext, bound)
}
