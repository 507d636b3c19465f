package exhibit

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"math/big"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// Promise 85. A thief seals one batch, which seven servers store, and exhibits it under each of two keys.
func TestAThiefsBatchOpensInOnlyOneWay(t *testing.T) {
	d := newDraft(t)
	b := d.batch
	b.Count, b.Chosen, b.MinTime = 1, []uint32{0}, d.epoch.Checkpoint.Time
	const line = "root logs in"
	lengthAndTime := codec.Varint(codec.Uvarint(nil, len(line)), 0)
	plaintext := make([]byte, b.Size-28)
	copy(plaintext, append(lengthAndTime, line...))
	d.rewrite(plaintext)

	other := keyWithTheSameStart(b.Key, len(lengthAndTime))
	padding := plaintext[64:80]
	solve(padding, func() *big.Int { return differenceOfTags(b.Key, other, plaintext, b.Bound()) })
	d.rewrite(plaintext)
	d.vouch(b, disperse.Quorum)
	first, err := Verify(d.trusted, d.file())
	must(t, err)

	b.Key = other
	second, err := Verify(d.trusted, d.file())
	knownbug.Expect(t, "a header does not commit to its batch's key", func(t testing.TB) {
		if err == nil {
			t.Errorf("entry %d is proven as %q, and as %q", b.FirstSeq, first.Entries[0].Data, second.Entries[0].Data)
		}
	})
}

// encrypt uses the nonce of zeros, as rewrite does.
func encrypt(key seal.CipherKey, plaintext, bound []byte) (ciphertext, tag []byte) {
	sealed := key.Cipher().Seal(nil, make([]byte, 12), plaintext, bound)
	return sealed[:len(plaintext)], sealed[len(plaintext):]
}

// keyWithTheSameStart finds another key under which the first n bytes decrypt alike.
func keyWithTheSameStart(key seal.CipherKey, n int) seal.CipherKey {
	want, _ := encrypt(key, make([]byte, n), nil)
	for try := uint64(1); ; try++ {
		binary.BigEndian.PutUint64(key[8:], try)
		if got, _ := encrypt(key, make([]byte, n), nil); bytes.Equal(got, want) {
			return key
		}
	}
}

// differenceOfTags encrypts under key, and is zero if that ciphertext has the same tag under the other key.
func differenceOfTags(key, other seal.CipherKey, plaintext, bound []byte) *big.Int {
	ciphertext, tag := encrypt(key, plaintext, bound)
	otherPlaintext, _ := encrypt(other, ciphertext, bound) // in counter mode, that decrypts
	_, otherTag := encrypt(other, otherPlaintext, bound)
	subtle.XORBytes(tag, tag, otherTag)
	return new(big.Int).SetBytes(tag)
}

// solve fills a block of zeros so that f gives zero. A tag of GCM is affine in the bits of a block, so Gaussian elimination does it.
func solve(block []byte, f func() *big.Int) {
	type row struct{ in, out *big.Int }
	byLength := map[int]row{}
	reduce := func(r row) row {
		for pivot, found := byLength[r.out.BitLen()]; found; pivot, found = byLength[r.out.BitLen()] {
			r.in.Xor(r.in, pivot.in)
			r.out.Xor(r.out, pivot.out)
		}
		return r
	}
	atZero := f()
	for bit := range 8 * len(block) {
		in := new(big.Int).Lsh(big.NewInt(1), uint(bit))
		in.FillBytes(block)
		if r := reduce(row{in, new(big.Int).Xor(f(), atZero)}); r.out.Sign() != 0 {
			byLength[r.out.BitLen()] = r
		}
	}
	reduce(row{new(big.Int), atZero}).in.FillBytes(block)
}
