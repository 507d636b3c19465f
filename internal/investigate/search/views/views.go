// Package views gives the texts that an entry stands for, once its writers' encodings are undone.
//
// A program, a container's runtime, a collector and the emitter may each have wrapped a message in JSON. nginx
// writes a quote as \x22, a URL has %20 for a space, and auditd writes a command in hexadecimal. Each of
// those splits a pattern, or puts a letter or a digit beside it.
//
// Nothing in an entry says who wrote it, or in which order. So the entry is a view, and so is whatever any decoder
// makes of any view. The writers' true order is one of those ways, whatever the others spoil. A wrong guess can thus
// cause a needless hit, and never a miss. The walk takes the views with the fewest steps first, and says so if there are too many.
package views

import (
	"bytes"
	"hash/maphash"
	"sync"
)

const (
	// All views of an entry may take workForAByte times its size, and workForAnEntry more. Each counts for workForAView more than its size.
	workForAByte   = 240
	workForAnEntry = 64 << 10
	workForAView   = 16
	// mostWork bounds the time and the memory that the longest entry takes.
	mostWork = 32 << 20

	arenaSize = 64 << 10
	// These keep one huge entry from tying up memory for good.
	largestKeptScratch = 1 << 20
	mostKeptViews      = 64
)

// An End says why a walk has ended.
type End int

// The ends.
const (
	Finished End = iota // every view was passed on
	Stopped             // by yield
	GaveUp              // there are more views than can be tried
)

// Each passes on every view of an entry, the entry itself first, until yield returns false. A view is valid only during its call.
func Each(entry []byte, yield func(view []byte) bool) End {
	return walk(entry, false, yield)
}

// EachOfValues is like Each, but takes JSON apart, and gives the views of each string by itself.
// Each has the same text among its neighbours, so only a pattern with ^ or $ needs these.
func EachOfValues(entry []byte, yield func(view []byte) bool) End {
	return walk(entry, true, yield)
}

// A decoder appends what a text stands for, and reports whether that differs from the text.
type decoder func(to, text []byte) (extended []byte, isDecoded bool)

// decoders are all but the one of JSON's escapes, which a walk by values applies to each string.
var decoders = []decoder{
	syslogEscapes.undo, byteEscapes.undo, auditFields.undo, colourCodes.undo, xmlEscapes.undo, urlEscapes.undo, undoForm, commandLine,
}

// A memory is used again by later walks, so that most allocate nothing.
type memory struct {
	views   [][]byte            // all so far, in the order of their steps
	seen    map[uint64]struct{} // their hashes; empty while the entry is the only one
	arena   []byte              // their texts, as far as those fit
	scratch []byte              // what a decoder has just made
}

var memories = sync.Pool{New: func() any { return &memory{seen: map[uint64]struct{}{}, arena: make([]byte, 0, arenaSize)} }}

func (m *memory) release() {
	if cap(m.scratch) > largestKeptScratch || len(m.views) > mostKeptViews {
		return
	}
	clear(m.views)
	clear(m.seen)
	m.views, m.arena = m.views[:0], m.arena[:0]
	memories.Put(m)
}

// keep returns a copy of a text.
func (m *memory) keep(text []byte) []byte {
	start := len(m.arena)
	if start+len(text) > cap(m.arena) {
		return bytes.Clone(text)
	}
	m.arena = append(m.arena, text...)
	return m.arena[start:]
}

// decode returns the text itself if the decoder changes nothing. Any other result is valid until the next call.
func (m *memory) decode(decode decoder, text []byte) (decoded []byte, isDecoded bool) {
	if m.scratch, isDecoded = decode(m.scratch[:0], text); !isDecoded {
		return text, false
	}
	return m.scratch, true
}

// hashSeed is random, so that nobody can write an entry of which one view hides another.
var hashSeed = maphash.MakeSeed()

type walker struct {
	*memory
	byValue  bool
	workLeft int
	end      End
}

type yielder = func(view []byte) bool

func walk(entry []byte, byValue bool, yield yielder) End {
	if !yield(entry) {
		return Stopped
	}
	w := walker{memory: memories.Get().(*memory), byValue: byValue}
	defer w.release()
	w.workLeft = min(workForAByte*len(entry)+workForAnEntry, mostWork)
	w.views = append(w.views, entry)
	for next := 0; next < len(w.views); next++ {
		if !w.expand(w.views[next], yield) {
			break
		}
	}
	return w.end
}

// expand adds the views that are one step from another. Like the other parts of a walk, it reports whether that goes on.
func (w *walker) expand(view []byte, yield yielder) (goesOn bool) {
	if !w.unwrapJSON(view, yield) {
		return false
	}
	for _, decode := range decoders {
		if !w.addDecoded(decode, view, yield) {
			return false
		}
	}
	return true
}

// unwrapJSON undoes the escapes of all strings at once, so a pattern may reach from one into the next.
// Python, Java and logfmt have those escapes without JSON's quotes.
func (w *walker) unwrapJSON(view []byte, yield yielder) (goesOn bool) {
	hasQuote := bytes.IndexByte(view, '"') >= 0
	if hasQuote && !w.addBytes(view, yield) {
		return false
	}
	if hasQuote && w.byValue {
		if hasStrings, goesOn := w.addStrings(view, yield); hasStrings {
			return goesOn
		}
	}
	return w.addDecoded(stringEscapes.undo, view, yield)
}

func (w *walker) addBytes(view []byte, yield yielder) (goesOn bool) {
	for value := range bytesInJSON(view) {
		if !w.add(value, yield) {
			return false
		}
	}
	return true
}

func (w *walker) addStrings(view []byte, yield yielder) (hasStrings, goesOn bool) {
	for written := range stringsInJSON(view) {
		hasStrings = true
		value, _ := w.decode(stringEscapes.undo, written)
		if !w.add(value, yield) {
			return true, false
		}
	}
	return hasStrings, true
}

func (w *walker) addDecoded(decode decoder, view []byte, yield yielder) (goesOn bool) {
	text, isDecoded := w.decode(decode, view)
	return !isDecoded || w.add(text, yield)
}

// add passes on a view, unless another way has led to it. Most decoders give the same in either order, and that keeps the views few.
func (w *walker) add(view []byte, yield yielder) (goesOn bool) {
	if len(w.seen) == 0 {
		w.seen[maphash.Bytes(hashSeed, w.views[0])] = struct{}{}
	}
	hash := maphash.Bytes(hashSeed, view)
	if _, isSeen := w.seen[hash]; isSeen {
		return true
	}
	if w.workLeft -= len(view) + workForAView; w.workLeft < 0 {
		w.end = GaveUp
		return false
	}
	if !yield(view) {
		w.end = Stopped
		return false
	}
	w.seen[hash] = struct{}{}
	w.views = append(w.views, w.keep(view))
	return true
}
