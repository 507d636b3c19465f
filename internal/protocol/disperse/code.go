package disperse

import (
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/tune/lanes"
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

// A Codeword is a ciphertext with its ten shares and the root over them.
type Codeword struct {
	shares []byte // back to back
	root   merkle.Hash
	tree   *merkle.Tree // nil in one that was recovered, which is seldom asked for a path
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
	c.addParity()
	c.tree = c.build()
	c.root = c.tree.Root()
	return c
}

// Restore is Encode for a writer that has kept the Leaves, and so need not hash
// the shares again. The codeword is built in scratch if that is large enough.
func Restore(scratch, ciphertext []byte, leaves *[Servers]merkle.Hash) *Codeword {
	total, tree := Expanded(len(ciphertext)), merkle.Build(leaves[:])
	c := &Codeword{append(slices.Grow(scratch[:0], total), ciphertext...)[:total], tree.Root(), tree}
	c.addParity()
	return c
}

func (c *Codeword) addParity() {
	var shards [Servers][]byte
	for i := range shards {
		shards[i] = c.Share(i)
	}
	if err := code().Encode(shards[:]); err != nil {
		panic(err) // the shards are equal and not empty
	}
}

func (c *Codeword) build() *merkle.Tree {
	return merkle.Build(c.leaves()[:])
}

func (c *Codeword) leaves() *[Servers]merkle.Hash {
	h, leaves := lanes.Get(), new([Servers]merkle.Hash)
	defer h.Close()
	for i := range leaves {
		AddLeaf(h, &leaves[i], c.Share(i))
	}
	return leaves
}

// Ciphertext returns what was encoded.
func (c *Codeword) Ciphertext() []byte { return c.shares[:len(c.shares)/Servers*Needed] }

// Share returns one server's share.
func (c *Codeword) Share(server int) []byte {
	n := len(c.shares) / Servers
	return c.shares[server*n : (server+1)*n : (server+1)*n]
}

// Leaves returns the hashes of the ten shares.
func (c *Codeword) Leaves() [Servers]merkle.Hash {
	if c.tree == nil {
		return *c.leaves()
	}
	return [Servers]merkle.Hash(c.tree.Leaves())
}

// Root returns the Merkle root of the ten shares.
func (c *Codeword) Root() merkle.Hash { return c.root }

// MaxPath bounds the Merkle path of a share.
const MaxPath = 4

// PathLen returns the length of the Merkle path of one server's share. The first eight
// shares make a full tree of three levels, and the last two hang beside it.
func PathLen(server int) int {
	if server < 8 {
		return MaxPath
	}
	return 2
}

// AppendPath appends the Merkle path of one server's share.
func (c *Codeword) AppendPath(path []merkle.Hash, server int) []merkle.Hash {
	tree := c.tree
	if tree == nil {
		tree = c.build()
	}
	return tree.AppendProof(path, server, server+1)
}

// leafHead keeps leaves apart from nodes.
var leafHead = []byte{0}

// Leaf returns the hash that stands for a share in the tree.
func Leaf(share []byte) (leaf merkle.Hash) {
	h := sha256.New()
	h.Write(leafHead)
	h.Write(share)
	h.Sum(leaf[:0])
	return leaf
}

// AddLeaf has leaf set to the Leaf of share when h is flushed.
func AddLeaf(h *lanes.Hasher, leaf *merkle.Hash, share []byte) {
	h.Add((*[sha256.Size]byte)(leaf), leafHead, share)
}

// RootOf returns the root that a server's share and its path lead to.
func RootOf(server int, share []byte, path []merkle.Hash) (merkle.Hash, bool) {
	return merkle.Climb(Servers, server, Leaf(share), path)
}
