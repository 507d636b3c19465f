package disperse

import (
	"bytes"
	"crypto/sha256"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/shardwitness/shardwitness/internal/merkle"
)

// Unit is the size that ciphertext is a multiple of. It blurs lengths, and it
// makes shares whole multiples of 64 bytes, which the vector code prefers.
const Unit = 256

// code is systematic: shares 0-3 are the quarters of the ciphertext.
var code = sync.OnceValue(func() reedsolomon.Encoder {
	enc, err := reedsolomon.New(Needed, Servers-Needed,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(err) // the arguments are constants
	}
	return enc
})

// A Codeword is a ciphertext with its ten shares and the tree over them.
type Codeword struct {
	shares []byte // back to back
	tree   *merkle.Tree
}

// Expanded returns the room that all ten shares of size bytes take.
func Expanded(size int) int { return size / Needed * Servers }

// Encode computes the shares of ciphertext, whose length must be a positive
// multiple of Unit. It takes the slice over, and uses its spare capacity if
// that reaches Expanded.
func Encode(ciphertext []byte) *Codeword {
	if len(ciphertext) == 0 || len(ciphertext)%Unit != 0 {
		panic("disperse: ciphertext is not padded")
	}
	total := Expanded(len(ciphertext))
	if cap(ciphertext) < total {
		ciphertext = append(make([]byte, 0, total), ciphertext...)
	}
	c := &Codeword{shares: ciphertext[:total]}
	var shards [Servers][]byte
	for i := range shards {
		shards[i] = c.Share(i)
	}
	if err := code().Encode(shards[:]); err != nil {
		panic(err) // the shards are equal and not empty
	}
	c.commit()
	return c
}

func (c *Codeword) commit() {
	var leaves [Servers]merkle.Hash
	for i := range leaves {
		leaves[i] = Leaf(c.Share(i))
	}
	c.tree = merkle.Build(leaves[:])
}

// Ciphertext returns what was encoded.
func (c *Codeword) Ciphertext() []byte { return c.shares[:len(c.shares)/Servers*Needed] }

// Share returns one server's share.
func (c *Codeword) Share(server int) []byte {
	n := len(c.shares) / Servers
	return c.shares[server*n : (server+1)*n : (server+1)*n]
}

// Root returns the Merkle root of the ten shares.
func (c *Codeword) Root() merkle.Hash { return c.tree.Root() }

// AppendPath appends the Merkle path of one server's share.
func (c *Codeword) AppendPath(path []merkle.Hash, server int) []merkle.Hash {
	return c.tree.AppendProof(path, server, server+1)
}

// Leaf returns the hash that stands for a share in the tree.
func Leaf(share []byte) (leaf merkle.Hash) {
	h := sha256.New()
	h.Write([]byte{0})
	h.Write(share)
	h.Sum(leaf[:0])
	return leaf
}

// RootOf returns the root that a server's share and its path lead to.
func RootOf(server int, share []byte, path []merkle.Hash) (merkle.Hash, bool) {
	return merkle.Climb(Servers, server, Leaf(share), path)
}

// Recover finds the codeword of size bytes that has the given root, from the
// shares at hand (nil where there is none), trying suspects last. It returns
// the codeword, or nil, and the servers whose shares differ from it.
//
// The root is always computed again from all ten shares. So every four shares
// give the same answer or none, even if the writer's were not one codeword,
// and stored shares need no Merkle paths. The codeword is built in scratch if
// that is large enough.
func Recover(scratch []byte, root merkle.Hash, size int, shares *[Servers][]byte, suspects Set) (*Codeword, Set) {
	var usable, wrong Set
	for i, s := range shares {
		if len(s)*Needed == size {
			usable = usable.With(i)
		}
	}
	if size <= 0 || size%Unit != 0 || usable.Len() < Needed {
		return nil, 0
	}
	if cap(scratch) < Expanded(size) {
		scratch = make([]byte, Expanded(size))
	}
	c := &Codeword{shares: scratch[:Expanded(size)]}
	for four := range usable.Fours(suspects) {
		if c.fill(shares, four); c.Root() != root {
			continue
		}
		for i, s := range shares {
			if s != nil && !four.Has(i) && !bytes.Equal(s, c.Share(i)) {
				wrong = wrong.With(i)
			}
		}
		return c, wrong
	}
	return nil, 0
}

// fill makes c the one codeword that agrees with the chosen four shares.
func (c *Codeword) fill(shares *[Servers][]byte, four Set) {
	var shards [Servers][]byte
	for i := range shards {
		shards[i] = c.Share(i)[:0]
		if four.Has(i) {
			shards[i] = append(shards[i], shares[i]...)
		}
	}
	if err := code().Reconstruct(shards[:]); err != nil {
		panic(err) // there are four, of one size
	}
	c.commit()
}
