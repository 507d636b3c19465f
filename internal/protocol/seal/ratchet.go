package seal

import (
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
)

// A Tag is an HMAC-SHA-256, cut to 16 bytes.
type Tag [16]byte

// An EntryKey is the entry ratchet at one sequence number.
type EntryKey [32]byte

// A BatchKey is the batch ratchet at one index.
type BatchKey [32]byte

// Ratchets derives both ratchets' first values from an epoch secret, by HKDF-SHA-256 with the context as
// its salt. That is spelled out because crypto/hkdf would leave the secret on the heap.
func Ratchets(secret, context []byte) (EntryKey, BatchKey) {
	const info = "shardwitness/2 ratchets"
	prk := extractWith(context, secret)
	first := hmacSum(&prk, nil, []byte(info+"\x01"))
	second := hmacSum(&prk, first[:], []byte(info+"\x02"))
	return first, second
}

// extractWith is HKDF-Extract, which is HMAC with a salt of any length as its key.
func extractWith(salt, secret []byte) [32]byte {
	if len(salt) > sha256.BlockSize {
		short := sha256.Sum256(salt)
		return hmacSum(&short, secret, nil)
	}
	var inner, outer [sha256.BlockSize]byte
	copy(inner[:], salt)
	for i, b := range inner {
		inner[i], outer[i] = b^(innerPad&0xff), b^(outerPad&0xff)
	}
	var sum [sha256.Size]byte
	h := sha256.New()
	h.Write(inner[:])
	h.Write(secret)
	h.Sum(sum[:0])
	h.Reset()
	h.Write(outer[:])
	h.Write(sum[:])
	h.Sum(sum[:0])
	return sum
}

// Step replaces k with the key of the next sequence number.
func (k *EntryKey) Step() { *k = derive(stepEntry, (*[32]byte)(k)) }

// TagEntry authenticates the entry at k's position.
func (k *EntryKey) TagEntry(seq uint64, time int64, entry []byte) Tag {
	var head [entryHeadSize]byte
	putEntryHead(head[:], seq, time)
	return MAC((*[32]byte)(k), head[:], entry)
}

const entryHeadSize = 1 + 8 + 8

func putEntryHead(head []byte, seq uint64, time int64) {
	head[0] = 1
	binary.BigEndian.PutUint64(head[1:], seq)
	binary.BigEndian.PutUint64(head[9:], uint64(time))
}

// TagClose says that the epoch ends before k's position, and how.
func (k *EntryKey) TagClose(seq uint64, how byte) Tag {
	var head [10]byte
	head[0], head[9] = 2, how
	binary.BigEndian.PutUint64(head[1:], seq)
	return MAC((*[32]byte)(k), head[:], nil)
}

// Step replaces k with the key of the next batch.
func (k *BatchKey) Step() { *k = derive(stepBatch, (*[32]byte)(k)) }

// Cipher returns the AES-256-GCM instance for the batch at k's position.
func (k *BatchKey) Cipher() cipher.AEAD {
	key := k.CipherKey()
	return key.Cipher()
}

// A CipherKey decrypts one batch. It does not lead back to the batch key, and so opens no other (R42).
type CipherKey [32]byte

// CipherKey returns the key for the batch at k's position.
func (k *BatchKey) CipherKey() CipherKey { return derive(useBatch, (*[32]byte)(k)) }

// Cipher returns the AES-256-GCM instance with this key.
func (k *CipherKey) Cipher() cipher.AEAD {
	gcm, _ := newGCM((*[32]byte)(k))
	return gcm
}

// A Stamp shows that a header was made by someone who had the batch key of its index. It is a MAC that is cut
// to 8 bytes, which is enough since a thief cannot test a guess without an investigator's rebuild.
type Stamp [8]byte

// A StampKey stamps the header at one index. It does not lead back to the batch key.
type StampKey [32]byte

// StampKey returns the key for the header at k's position.
func (k *BatchKey) StampKey() StampKey { return derive(useStamp, (*[32]byte)(k)) }

// Stamp returns the stamp for all the other fields of a header.
func (k *StampKey) Stamp(fields []byte) Stamp {
	sum := hmacSum((*[32]byte)(k), fields, nil)
	return Stamp(sum[:len(Stamp{})])
}

// MAC returns the tag of head and body.
func MAC(key *[32]byte, head, body []byte) Tag {
	sum := hmacSum(key, head, body)
	return Tag(sum[:len(Tag{})])
}

// hmacSum is HMAC-SHA-256 over head and body. It is spelled out because every key
// is used once: crypto/hmac would put each of them on the heap, where it could
// not be erased at once.
func hmacSum(key *[32]byte, head, body []byte) [32]byte {
	var pad [sha256.BlockSize + sha256.Size]byte
	padKey((*[sha256.BlockSize]byte)(pad[:]), key, innerPad)
	h := sha256.New()
	h.Write(pad[:sha256.BlockSize])
	h.Write(head)
	h.Write(body)
	h.Sum(pad[:sha256.BlockSize])
	padKey((*[sha256.BlockSize]byte)(pad[:]), key, outerPad)
	return sha256.Sum256(pad[:])
}

const (
	innerPad = 0x3636363636363636
	outerPad = 0x5c5c5c5c5c5c5c5c
)

func padKey(pad *[sha256.BlockSize]byte, key *[32]byte, mask uint64) {
	for i := 0; i < len(key); i += 8 {
		binary.LittleEndian.PutUint64(pad[i:], binary.LittleEndian.Uint64(key[i:])^mask)
		binary.LittleEndian.PutUint64(pad[len(key)+i:], mask)
	}
}
