package match

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
	"unicode/utf8"
)

// A dictionary finds any of many fixed texts, in a time that hardly depends on their number.
//
// It looks up a few bytes of an entry, a sample, in a sieve of bits. Only if some text may have those near
// its beginning does it look up what lies around them. The longer all texts are, the fewer places need a sample.
// An automaton would need some hundred bytes of memory for each byte of text, and this needs about two.
type dictionary struct {
	texts      map[string]struct{}
	sieves     []*sieve
	ignoreCase bool
	wholeWords bool
}

// A sieve is for the texts whose samples are taken at one width.
type sieve struct {
	mask uint64 // keeps that many bytes of a word
	// Each text is sampled at its first stride places. So wherever it lies in an entry, one of those is at a multiple of stride.
	stride  int
	extents map[uint64][]extent // of the texts with each sample
	bits    []uint64
	shift   int // takes a hash down to the number of a bit
}

// An extent says that a text of some length begins so many bytes before a sample.
type extent struct{ before, length int32 }

const (
	wordSize = 8
	// bitsForASample lets about one place in 256 pass a sieve in vain.
	bitsForASample = 256
	longestStride  = 8
	// mostSamples bounds the memory that a longer stride may take.
	mostSamples = 1 << 18
	mostBits    = 1 << 26
)

func newDictionary(texts []string, ignoreCase, wholeWords bool) *dictionary {
	d := &dictionary{texts: map[string]struct{}{}, ignoreCase: ignoreCase, wholeWords: wholeWords}
	var byWidth [wordSize + 1][]string
	add := func(prepared []byte) {
		text := string(prepared)
		if _, isKnown := d.texts[text]; !isKnown {
			d.texts[text] = struct{}{}
			width := 1 << (bits.Len(uint(min(len(text), wordSize))) - 1) // one, two, four or eight bytes
			byWidth[width] = append(byWidth[width], text)
		}
	}
	for _, text := range texts {
		prepared, isFoldable := d.prepare(nil, []byte(text))
		add(prepared)
		if isFoldable {
			add(appendFolded(nil, prepared))
		}
	}
	for width, texts := range byWidth {
		if len(texts) > 0 {
			d.sieves = append(d.sieves, newSieve(width, texts))
		}
	}
	return d
}

func newSieve(width int, texts []string) *sieve {
	s := &sieve{mask: ^uint64(0) >> (8 * (wordSize - width)), extents: map[uint64][]extent{}}
	s.stride = min(longestStride, max(mostSamples/len(texts), 1))
	for _, text := range texts {
		s.stride = min(s.stride, len(text)-width+1)
	}
	for _, text := range texts {
		for at := range s.stride {
			var word [wordSize]byte
			copy(word[:width], text[at:])
			sample := binary.LittleEndian.Uint64(word[:])
			its := extent{before: int32(at), length: int32(len(text))}
			if !slices.Contains(s.extents[sample], its) {
				s.extents[sample] = append(s.extents[sample], its)
			}
		}
	}
	s.fill()
	return s
}

func (s *sieve) fill() {
	wanted := min(max(len(s.extents), 64)*bitsForASample, mostBits)
	order := bits.Len(uint(wanted - 1))
	s.bits = make([]uint64, 1<<order/64)
	s.shift = 64 - order
	for sample := range s.extents {
		bit := s.bitOf(sample)
		s.bits[bit/64] |= 1 << (bit % 64)
	}
}

// bitOf is Fibonacci hashing.
func (s *sieve) bitOf(sample uint64) uint64 {
	return sample * 0x9e3779b97f4a7c15 >> (s.shift & 63)
}

// prepare appends a text as it is compared first. If case is ignored and the text has bytes beyond ASCII, it is then folded and compared again.
// The first comparison is for patterns that are not UTF-8, and for words that touch a letter which folds into ASCII.
func (d *dictionary) prepare(to, text []byte) (prepared []byte, isFoldable bool) {
	to = append(to, text...)
	if !d.ignoreCase {
		return to, false
	}
	var allBits byte
	for i, c := range to {
		to[i] = lowerCase[c]
		allBits |= c
	}
	return to, allBits >= utf8.RuneSelf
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
	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	prepared, isFoldable := d.prepare((*buffer)[:0], entry)
	*buffer = padded(prepared)
	if d.isInPadded(*buffer) {
		return true
	}
	if !isFoldable {
		return false
	}
	*buffer = padded(appendFolded((*buffer)[:0], entry))
	return d.isInPadded(*buffer)
}

// padded appends a word of zeros, so that a word can be read at each place of a text.
func padded(text []byte) []byte { return binary.LittleEndian.AppendUint64(text, 0) }

func (d *dictionary) isInPadded(padded []byte) bool {
	for _, s := range d.sieves {
		if d.passes(s, padded) {
			return true
		}
	}
	return false
}

func (d *dictionary) passes(s *sieve, padded []byte) bool {
	entry := padded[:len(padded)-wordSize]
	for at := 0; at < len(entry); at += s.stride {
		sample := binary.LittleEndian.Uint64(padded[at:at+wordSize]) & s.mask
		bit := s.bitOf(sample)
		if s.bits[bit/64]>>(bit%64)&1 == 1 && d.liesAround(entry, at, s.extents[sample]) {
			return true
		}
	}
	return false
}

// liesAround reports whether a text has one of some extents around a place.
func (d *dictionary) liesAround(entry []byte, at int, extents []extent) bool {
	for _, e := range extents {
		start := at - int(e.before)
		end := start + int(e.length)
		if start < 0 || end > len(entry) || d.wholeWords && touchesAWord(entry, start, end) {
			continue
		}
		if _, isText := d.texts[string(entry[start:end])]; isText {
			return true
		}
	}
	return false
}

func touchesAWord(entry []byte, start, end int) bool {
	return start > 0 && IsOfAWord(entry[start-1]) || end < len(entry) && IsOfAWord(entry[end])
}

// IsOfAWord reports whether a byte may not touch a match of whole words.
func IsOfAWord(c byte) bool {
	return c == '_' || '0' <= c && c <= '9' || 'a' <= lowerCase[c] && lowerCase[c] <= 'z'
}
