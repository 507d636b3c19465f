package disperse

import (
	"bytes"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/tune/lanes"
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
	d, t := Decoder{rows: scratch}, Target{Root: root, Size: size, Shares: shares}
	if !d.Search(&t, suspects) {
		return nil, 0
	}
	return &Codeword{shares: d.rows, root: root}, t.Wrong
}

// A Target is a codeword to be recovered, as in Recover.
type Target struct {
	Root   merkle.Hash
	Size   int
	Shares *[Servers][]byte

	Found  bool
	Wrong  Set // the servers whose shares differ from what was found
	at     int // its place in each row
	number int // among the targets that were tried together
}

// usable returns the servers whose shares have the right length.
func (t *Target) usable() (usable Set) {
	for i, s := range t.Shares {
		if len(s)*Needed == t.Size && t.Size > 0 && t.Size%Unit == 0 {
			usable = usable.With(i)
		}
	}
	return usable
}

// A Decoder recovers codewords in the same memory, again and again.
type Decoder struct {
	rows   []byte // for each server, its shares of all targets, back to back
	shards [Servers][]byte
	trees  []tree
}

// Search tries every four shares of t, suspects last, and reports whether it is found.
func (d *Decoder) Search(t *Target, suspects Set) bool {
	for four := range t.usable().Fours(suspects) {
		one := [1]Target{*t}
		d.try(one[:], four)
		*t = one[0]
		if t.Found {
			break
		}
	}
	return t.Found
}

// Guess tries the likeliest four servers, on one target or more in one pass. For small
// codewords that is much cheaper than a Search for each.
func (d *Decoder) Guess(targets []Target, suspects Set) {
	usable := Everyone
	for i := range targets {
		usable &= targets[i].usable()
	}
	for four := range usable.Fours(suspects) {
		d.try(targets, four)
		break
	}
}

// AppendCiphertext appends what t encodes. The last Search or Guess must have found it.
func (d *Decoder) AppendCiphertext(b []byte, t *Target) []byte {
	for i := range Needed {
		b = append(b, d.Share(t, i)...)
	}
	return b
}

func (d *Decoder) row(server int) []byte {
	n := len(d.rows) / Servers
	return d.rows[server*n:][:n]
}

// Share returns one server's share of t, until the next Search or Guess.
func (d *Decoder) Share(t *Target, server int) []byte { return d.row(server)[t.at:][:t.Size/Needed] }

// AppendPath appends the Merkle path of that share.
func (d *Decoder) AppendPath(path []merkle.Hash, t *Target, server int) []merkle.Hash {
	return d.trees[t.number].appendPath(path, server, t.Size)
}

// try makes for each target the one codeword that agrees with the chosen four
// shares, and compares its root.
func (d *Decoder) try(targets []Target, four Set) {
	d.complete(targets, four)
	d.trees = slices.Grow(d.trees[:0], len(targets))[:len(targets)]
	h := lanes.Get()
	defer h.Close()
	for n := range targets {
		for server := range Servers {
			d.trees[n].addShare(h, server, d.Share(&targets[n], server))
		}
	}
	hashUp(h, d.trees)
	for n := range targets {
		t := &targets[n]
		t.number = n
		t.Found, t.Wrong = d.trees[n][rootNode] == t.Root, 0
		for i, s := range t.Shares {
			isSpare := s != nil && !four.Has(i)
			if t.Found && isSpare && !bytes.Equal(s, d.Share(t, i)) {
				t.Wrong = t.Wrong.With(i)
			}
		}
	}
}

// complete fills the rows. The code treats each column by itself, so codewords
// that lie side by side are coded as one.
func (d *Decoder) complete(targets []Target, four Set) {
	width := 0
	for n := range targets {
		targets[n].at, width = width, width+targets[n].Size/Needed
	}
	d.rows = slices.Grow(d.rows[:0], width*Servers)[:width*Servers]
	shards := d.shards[:0]
	for i := range four.All() {
		row := d.row(i)[:0]
		for n := range targets {
			row = append(row, targets[n].Shares[i]...)
		}
		shards = append(shards, row)
	}
	for i := range (Everyone &^ four).All() {
		shards = append(shards, d.row(i))
	}
	if err := completers[four]().Encode(shards); err != nil {
		panic(err) // there are ten, of one size
	}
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
