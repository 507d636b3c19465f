package match

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
)

// A dictionary finds any of many fixed texts, in a time that hardly depends on their number.
//
// At each place of an entry it looks up the next few bytes in a sieve of bits. Only if some text
// may begin like that does it look up what follows, at each length that such a text has.
// An automaton would need some hundred bytes of memory for each byte of text, and this needs about two.
type dictionary struct {
	texts      map[string]struct{}
	sieves     []*sieve
	ignoreCase bool
	wholeWords bool
}

// A sieve is for the texts whose beginnings are taken at one width.
type sieve struct {
	mask    uint64           // keeps that many bytes of a word
	lengths map[uint64][]int // of the texts with each beginning
	bits    []uint64
	shift   int // takes a hash down to the number of a bit
}

const (
	wordSize = 8
	// bitsForABeginning lets about one place in 256 pass a sieve in vain.
	bitsForABeginning = 256
	mostBits          = 1 << 26
)

func newDictionary(texts []string, ignoreCase, wholeWords bool) *dictionary {
	d := &dictionary{texts: map[string]struct{}{}, ignoreCase: ignoreCase, wholeWords: wholeWords}
	for _, text := range texts {
		padded := d.prepare(nil, []byte(text))
		d.texts[string(padded[:len(text)])] = struct{}{}
		s := d.sieveFor(len(text))
		beginning := binary.LittleEndian.Uint64(padded) & s.mask
		if !slices.Contains(s.lengths[beginning], len(text)) {
			s.lengths[beginning] = append(s.lengths[beginning], len(text))
		}
	}
	for _, s := range d.sieves {
		s.fill()
	}
	return d
}

// sieveFor returns the sieve of the widest beginning that a text has: one, two, four or eight bytes.
func (d *dictionary) sieveFor(length int) *sieve {
	width := 1 << (bits.Len(uint(min(length, wordSize))) - 1)
	mask := ^uint64(0) >> (8 * (wordSize - width))
	for _, s := range d.sieves {
		if s.mask == mask {
			return s
		}
	}
	s := &sieve{mask: mask, lengths: map[uint64][]int{}}
	d.sieves = append(d.sieves, s)
	return s
}

func (s *sieve) fill() {
	wanted := min(max(len(s.lengths), 64)*bitsForABeginning, mostBits)
	order := bits.Len(uint(wanted - 1))
	s.bits = make([]uint64, 1<<order/64)
	s.shift = 64 - order
	for beginning := range s.lengths {
		bit := s.bitOf(beginning)
		s.bits[bit/64] |= 1 << (bit % 64)
	}
}

// bitOf is Fibonacci hashing.
func (s *sieve) bitOf(beginning uint64) uint64 {
	return beginning * 0x9e3779b97f4a7c15 >> (s.shift & 63)
}

// prepare appends a text as it is compared, and then a word of zeros, so that a word can be read at each of its places.
func (d *dictionary) prepare(to, text []byte) []byte {
	to = append(to, text...)
	if d.ignoreCase {
		for i, c := range to {
			to[i] = lowerCase[c]
		}
	}
	return binary.LittleEndian.AppendUint64(to, 0)
}

var lowerCase = func() (table [256]byte) {
	for c := range table {
		table[c] = byte(c)
	}
	for c := 'A'; c <= 'Z'; c++ {
		table[c] += 'a' - 'A'
	}
	return table
}()

var scratch = sync.Pool{New: func() any { return new([]byte) }}

func (d *dictionary) isIn(entry []byte) bool {
	padded := scratch.Get().(*[]byte)
	defer scratch.Put(padded)
	*padded = d.prepare((*padded)[:0], entry)
	for _, s := range d.sieves {
		if d.passes(s, *padded) {
			return true
		}
	}
	return false
}

func (d *dictionary) passes(s *sieve, padded []byte) bool {
	entry := padded[:len(padded)-wordSize]
	for at := range entry {
		beginning := binary.LittleEndian.Uint64(padded[at:at+wordSize]) & s.mask
		bit := s.bitOf(beginning)
		if s.bits[bit/64]>>(bit%64)&1 == 1 && d.beginsAt(entry, at, s.lengths[beginning]) {
			return true
		}
	}
	return false
}

// beginsAt reports whether a text of one of the lengths begins at a place.
func (d *dictionary) beginsAt(entry []byte, at int, lengths []int) bool {
	if d.wholeWords && at > 0 && isOfAWord(entry[at-1]) {
		return false
	}
	for _, length := range lengths {
		end := at + length
		if end > len(entry) || d.wholeWords && end < len(entry) && isOfAWord(entry[end]) {
			continue
		}
		if _, isText := d.texts[string(entry[at:end])]; isText {
			return true
		}
	}
	return false
}

func isOfAWord(c byte) bool {
	return c == '_' || '0' <= c && c <= '9' || 'a' <= lowerCase[c] && lowerCase[c] <= 'z'
}
