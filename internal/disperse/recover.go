package disperse

import (
	"bytes"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/shardwitness/shardwitness/internal/merkle"
)

// Recover finds the codeword of size bytes that has the given root, from the
// shares at hand (nil where there is none), trying suspects last. It returns
// the codeword, or nil, and the servers whose shares differ from it.
//
// The root is always computed again from all ten shares. So every four shares
// give the same answer or none, even if the writer's were not one codeword,
// and stored shares need no Merkle paths. The codeword is built in scratch if
// that is large enough.
func Recover(scratch []byte, root merkle.Hash, size int, shares *[Servers][]byte, suspects Set) (*Codeword, Set) {
	return (&Decoder{word: Codeword{shares: scratch}}).Recover(root, size, shares, suspects)
}

// A Decoder recovers one codeword after another in the same memory.
type Decoder struct {
	word   Codeword
	shards [Servers][]byte
}

// Recover is like the function of that name. Its result is valid until the next call.
func (d *Decoder) Recover(root merkle.Hash, size int, shares *[Servers][]byte, suspects Set) (*Codeword, Set) {
	var usable, wrong Set
	for i, s := range shares {
		if len(s)*Needed == size {
			usable = usable.With(i)
		}
	}
	if size <= 0 || size%Unit != 0 || usable.Len() < Needed {
		return nil, 0
	}
	c := &d.word
	if cap(c.shares) < Expanded(size) {
		c.shares = make([]byte, Expanded(size))
	}
	c.shares = c.shares[:Expanded(size)]
	for four := range usable.Fours(suspects) {
		if d.fill(shares, four); c.root != root {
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

// fill makes the one codeword that agrees with the chosen four shares.
func (d *Decoder) fill(shares *[Servers][]byte, four Set) {
	shards := d.shards[:0]
	for i := range four.All() {
		shards = append(shards, append(d.word.Share(i)[:0], shares[i]...))
	}
	for i := range (Everyone &^ four).All() {
		shards = append(shards, d.word.Share(i))
	}
	if err := completers[four]().Encode(shards); err != nil {
		panic(err) // there are ten, of one size
	}
	leaves := d.word.leaves()
	d.word.root = merkle.Root(leaves[:])
}

// completers has, for each four, the code that gives the other six shares from
// theirs in one pass. Reconstruct takes two, and looks up an inverse every time.
var completers = func() (all [Everyone + 1]func() reedsolomon.Encoder) {
	for _, four := range fours {
		all[four] = sync.OnceValue(func() reedsolomon.Encoder { return completer(four) })
	}
	return all
}()

// completer reads its matrix off the codeword in which the four shares are unit vectors.
func completer(four Set) reedsolomon.Encoder {
	shards, column := make([][]byte, Servers), 0
	for i := range four.All() {
		shards[i] = make([]byte, Needed)
		shards[i][column] = 1
		column++
	}
	if err := code().Reconstruct(shards); err != nil {
		panic(err) // there are four, of one size
	}
	var rows [][]byte
	for i := range (Everyone &^ four).All() {
		rows = append(rows, shards[i])
	}
	enc, err := reedsolomon.New(Needed, Servers-Needed, reedsolomon.WithCustomMatrix(rows), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(err) // the matrix has the right shape
	}
	return enc
}
