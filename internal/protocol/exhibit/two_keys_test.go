package exhibit

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"maps"
	"math/big"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// The keys under which a thief's batch decrypts, and to which he can have it commit.
const (
	ratchetsKey = iota
	thiefsKey
	noKey
)

// Promise 85. A thief seals one batch, which seven servers store. It is rebuilt, and exhibited under each of two keys.
func TestAThiefsBatchOpensInOnlyOneWay(t *testing.T) {
	for name, committed := range map[string]int{"the ratchet's key": ratchetsKey, "the thief's key": thiefsKey, "no key": noKey} {
		t.Run("it commits to "+name, func(t *testing.T) {
			d := newDraft(t)
			readings := map[string]bool{}
			for _, key := range d.sealForTwoKeys(committed) {
				d.batch.Key = key
				if p, err := Verify(d.trusted, d.file()); err == nil && p.Uncommitted() == 0 {
					readings[string(p.Entries[0].Data)] = true
				}
			}
			opener, err := chain.NewOpener(d.epoch.Checkpoint, new(d.world.Secret(d.epoch.Checkpoint)))
			must(t, err)
			if rebuilt, err := opener.Open(&d.batch.Header, d.batch.Ciphertext, nil, nil); err == nil {
				readings[string(rebuilt.Entries[0].Data)] = true
			}
			if len(readings) != 1 {
				t.Errorf("entry %d is proven as %q", d.batch.FirstSeq, slices.Sorted(maps.Keys(readings)))
			}
		})
	}
}

// Earlier releases decrypt with plain AES-GCM, and take no notice of what follows the notes' two zeros.
func TestAnHonestBatchOfAnySizeCommitsToItsKey(t *testing.T) {
	d := newDraft(t)
	for size := range disperse.Unit + 1 {
		line := bytes.Repeat([]byte("x"), size)
		b := d.show(d.host.Batch(chain.More, line), 0)
		entries, notes, err := chain.OpenSingle(d.epoch.Checkpoint, &b.Header, b.Ciphertext, &b.Key)
		must(t, err)
		if !seal.CommitsToKey(b.Ciphertext) || !bytes.Equal(entries[0].Data, line) || notes.Later.Malformed {
			t.Fatalf("a batch of %d bytes has the entries %v and the notes %+v, in %x", size, entries, notes, b.Ciphertext)
		}
		plaintext, err := b.Key.Cipher().Open(nil, b.Ciphertext[:12], b.Ciphertext[12:], b.Bound())
		must(t, err)
		if !bytes.HasPrefix(plaintext[len(plaintext)-chain.LeastPadding:], []byte{0, 0}) {
			t.Fatalf("nothing ends the notes of %x", plaintext)
		}
	}
}

// sealForTwoKeys puts a batch in the draft that seven servers store, and that plain AES-GCM decrypts under both of the keys.
func (d *draft) sealForTwoKeys(committed int) (keys [2]seal.CipherKey) {
	b := d.batch
	b.Count, b.Chosen, b.MinTime = 1, []uint32{0}, d.epoch.Checkpoint.Time
	const line = "root logs in"
	lengthAndTime := codec.Varint(codec.Uvarint(nil, len(line)), 0)
	plaintext := make([]byte, b.Size-28)
	copy(plaintext, append(lengthAndTime, line...))
	keys[ratchetsKey] = b.Key
	keys[thiefsKey] = keyWithTheSameStart(b.Key, len(lengthAndTime))

	if committed != noKey {
		commitment := keys[committed].Commitment()
		start := len(plaintext) - len(commitment)
		ofZeros, _ := encrypt(b.Key, plaintext, nil)
		subtle.XORBytes(plaintext[start:], ofZeros[start:], commitment[:])
	}
	padding := plaintext[64:80]
	solve(padding, func() *big.Int { return differenceOfTags(b.Key, keys[thiefsKey], plaintext, b.Bound()) })
	d.rewriteUnder(b.Key, plaintext)
	d.vouch(b, disperse.Quorum)
	for _, key := range keys {
		_, err := key.Cipher().Open(nil, b.Ciphertext[:12], b.Ciphertext[12:], b.Bound())
		must(d.t, err)
	}
	return keys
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
