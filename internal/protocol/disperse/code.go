package disperse

import (
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/tune/lanes"
	"github.com/shardwitness/shardwitness/internal/tune/prefetch"
)

// Unit is the size that ciphertext is a multiple of. It blurs lengths, and it
// makes shares whole multiples of 64 bytes, which the vector code prefers.
const Unit = 256

// code is systematic: shares 0-3 are the quarters of the ciphertext.
var code = sync.OnceValue(func() reedsolomon.Encoder { return newCode() })

// codeOfSmall gives the same shares. With the GFNI instructions, the library leaves 900 bytes of garbage
// for each call, which up to smallCodeword costs more than they save.
var codeOfSmall = sync.OnceValue(func() reedsolomon.Encoder {
	return newCode(reedsolomon.WithGFNI(false), reedsolomon.WithAVXGFNI(false))
})

const smallCodeword = 16 << 10

func newCode(options ...reedsolomon.Option) reedsolomon.Encoder {
	options = append(options, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1))
	enc, err := reedsolomon.New(Needed, Servers-Needed, options...)
	if err != nil {
		panic(err) // the arguments are constants
	}
	return enc
}

// A Codeword is a ciphertext with its ten shares and the root over them.
type Codeword struct {
	shares []byte // back to back
	root   merkle.Hash
	tree   *tree // nil in one that was recovered, which is seldom asked for a path
}

// Expanded returns the room that all ten shares of size bytes take.
func Expanded(size int) int { return size / Needed * Servers }

// Encode computes the shares of ciphertext, whose length must be a positive
// multiple of Unit. It takes the slice over, and uses its spare capacity if
// that reaches Expanded.
func Encode(ciphertext []byte) *Codeword {
	mustBePadded(ciphertext)
	total := Expanded(len(ciphertext))
	if cap(ciphertext) < total {
		ciphertext = append(make([]byte, 0, total), ciphertext...)
	}
	c := &Codeword{shares: ciphertext[:total]}
	c.addParity()
	c.tree = c.wholeTree()
	c.root = c.tree[rootNode]
	return c
}

// Restore is Encode for a writer that has kept the Leaves, and so need not hash
// the shares again. The codeword is built in scratch if that is large enough.
func Restore(scratch, ciphertext []byte, leaves *[Servers]merkle.Hash) *Codeword {
	total := Expanded(len(ciphertext))
	shares := append(slices.Grow(scratch[:0], total), ciphertext...)[:total]
	t := treeOver(leaves, len(ciphertext))
	c := &Codeword{shares: shares, root: t[rootNode], tree: t}
	c.addParity()
	return c
}

// A Buffer is memory in which one codeword after another is built. It must not be copied.
type Buffer struct {
	word   Codeword
	trees  [1]tree
	shards [Servers][]byte
}

// Grow makes room for the shares of so many bytes of ciphertext.
func (b *Buffer) Grow(size int) { b.word.shares = slices.Grow(b.word.shares[:0], Expanded(size)) }

// Encode is like the function of that name, but copies the ciphertext. Its result is valid until the next call.
func (b *Buffer) Encode(ciphertext []byte) *Codeword {
	mustBePadded(ciphertext)
	b.Grow(len(ciphertext))
	c := &b.word
	c.shares = append(c.shares, ciphertext...)[:Expanded(len(ciphertext))]
	b.shards = c.shards()
	computeParity(b.shards[:])
	c.tree = treeOfShares(&b.trees, b.shards[:])
	c.root = c.tree[rootNode]
	return c
}

func mustBePadded(ciphertext []byte) {
	if len(ciphertext) == 0 || len(ciphertext)%Unit != 0 {
		panic("disperse: ciphertext is not padded")
	}
}

func (c *Codeword) shards() (shards [Servers][]byte) {
	for i := range shards {
		shards[i] = c.Share(i)
	}
	return shards
}

func (c *Codeword) addParity() {
	shards := c.shards()
	computeParity(shards[:])
}

func computeParity(shards [][]byte) {
	enc := code
	if Servers*len(shards[0]) <= smallCodeword {
		enc = codeOfSmall
	}
	if err := enc().Encode(shards); err != nil {
		panic(err) // the shards are equal and not empty
	}
}

// wholeTree returns c's tree, and computes it if c has none.
func (c *Codeword) wholeTree() *tree {
	if c.tree != nil {
		return c.tree
	}
	shards := c.shards()
	return treeOfShares(new([1]tree), shards[:])
}

// treeOfShares computes it in the given memory.
func treeOfShares(trees *[1]tree, shares [][]byte) *tree {
	h := lanes.Get()
	defer h.Close()
	for server, share := range shares {
		trees[0].addShare(h, server, share)
	}
	hashUp(h, trees[:])
	return &trees[0]
}

// Ciphertext returns what was encoded.
func (c *Codeword) Ciphertext() []byte { return c.shares[:len(c.shares)/Servers*Needed] }

// Share returns one server's share.
func (c *Codeword) Share(server int) []byte {
	n := len(c.shares) / Servers
	return c.shares[server*n : (server+1)*n : (server+1)*n]
}

// Warm has the processor load the start of a server's share, and its path.
func (c *Codeword) Warm(server int) {
	share := c.Share(server)
	prefetch.ToRead(share[:min(len(share), 4*Unit)])
	prefetch.Value(c.tree)
}

// Leaves returns the hashes of the ten shares.
func (c *Codeword) Leaves() [Servers]merkle.Hash { return c.wholeTree().leaves(len(c.Ciphertext())) }

// leaves is for a ciphertext of the given size.
func (t *tree) leaves(size int) (leaves [Servers]merkle.Hash) {
	for server := range leaves {
		leaves[server] = t[leafNode(server, size)]
	}
	return leaves
}

// Root returns the Merkle root of the ten shares.
func (c *Codeword) Root() merkle.Hash { return c.root }

// AppendPath appends the Merkle path of one server's share.
func (c *Codeword) AppendPath(path []merkle.Hash, server int) []merkle.Hash {
	return c.wholeTree().appendPath(path, server, len(c.Ciphertext()))
}
