// Package views gives the texts that an entry stands for, once its writers' encodings are undone.
//
// A program, a container's runtime, a collector and the emitter may each have wrapped a message in JSON. nginx
// writes a quote as \x22, a URL has %20 for a space, and auditd writes a command in hexadecimal. Each of
// those splits a pattern, or puts a letter or a digit beside it.
//
// Nothing in an entry says who wrote it, or in which order. So the entry is a view, and so is whatever any decoder
// makes of any view. The writers' true order is one of those ways, whatever the others spoil. A wrong guess can thus
// cause a needless hit, and never a miss. If an entry has too many views to try, the walk says so.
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
	// mostWork keeps the longest entry from taking over a second or so.
	mostWork = 64 << 20
	// mostSteps from an entry to a view bounds the memory of a walk.
	mostSteps = 24

	// These keep one huge entry from tying up memory for good.
	largestKeptArena = 1 << 20
	mostKeptHashes   = 64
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

// decoders are all but the one of JSON's escapes, which depends on the way to a view.
var decoders = []decoder{
	syslogEscapes.undo, byteEscapes.undo, auditFields.undo, colourCodes.undo, xmlEscapes.undo, urlEscapes.undo, undoForm, commandLine,
}

// A view is a text, and how the walk has come to it.
type view struct {
	text  []byte
	steps int
	// mayBeJSON is false if it has no quote but those of JSON whose escapes have been undone.
	mayBeJSON bool
}

// A memory is used again by later walks, so that those allocate nothing.
type memory struct {
	arena []byte              // the views on the way from the entry to the present one
	seen  map[uint64]struct{} // the hashes of the views so far; empty while the entry is the only one
}

var memories = sync.Pool{New: func() any { return &memory{seen: map[uint64]struct{}{}} }}

// hashSeed is random, so that nobody can write an entry of which one view hides another.
var hashSeed = maphash.MakeSeed()

type walker struct {
	*memory
	entry    view
	byValue  bool
	workLeft int
	end      End
}

type yielder = func(view []byte) bool

func walk(entry []byte, byValue bool, yield yielder) End {
	w := walker{memory: memories.Get().(*memory), byValue: byValue, workLeft: min(workForAByte*len(entry)+workForAnEntry, mostWork)}
	w.entry = view{text: entry, mayBeJSON: bytes.IndexByte(entry, '"') >= 0}
	w.visit(w.entry, yield)
	if cap(w.arena) <= largestKeptArena && len(w.seen) <= mostKeptHashes {
		clear(w.seen)
		memories.Put(w.memory)
	}
	return w.end
}

// visit passes on a view, and all that can be made of it. Like the other steps of a walk, it reports whether that goes on.
func (w *walker) visit(v view, yield yielder) (goesOn bool) {
	w.workLeft -= len(v.text) + workForAView
	switch {
	case w.workLeft < 0:
		w.end = GaveUp
		return false
	case !yield(v.text):
		w.end = Stopped
		return false
	case !w.unwrapJSON(v, yield):
		return false
	}
	for _, decode := range decoders {
		if !w.visitDecoded(decode, v, yield) {
			return false
		}
	}
	return true
}

// unwrapJSON undoes the escapes of all strings at once, so a pattern may reach from one into the next.
// Python, Java and logfmt have those escapes without JSON's quotes.
func (w *walker) unwrapJSON(v view, yield yielder) (goesOn bool) {
	undo := stringEscapesOutsidePaths.undo
	if v.mayBeJSON {
		undo = stringEscapes.undo
		if !w.visitBytes(v, yield) {
			return false
		}
	}
	if w.byValue && v.mayBeJSON {
		if hasStrings, goesOn := w.visitStrings(v, yield); hasStrings {
			return goesOn
		}
	}
	v.mayBeJSON = false
	return w.visitDecoded(undo, v, yield)
}

func (w *walker) visitBytes(v view, yield yielder) (goesOn bool) {
	for value := range bytesInJSON(v.text) {
		if !w.visitNew(v.part(value), yield) {
			return false
		}
	}
	return true
}

func (w *walker) visitStrings(v view, yield yielder) (hasStrings, goesOn bool) {
	for written := range stringsInJSON(v.text) {
		hasStrings = true
		start := len(w.arena)
		value, _ := w.decode(stringEscapes.undo, written)
		goesOn := w.visitNew(v.part(value), yield)
		w.arena = w.arena[:start]
		if !goesOn {
			return true, false
		}
	}
	return hasStrings, true
}

// part returns the view of a value that was taken out of v.
func (v view) part(value []byte) view {
	return view{text: value, steps: v.steps + 1, mayBeJSON: bytes.IndexByte(value, '"') >= 0}
}

func (w *walker) visitDecoded(decode decoder, v view, yield yielder) (goesOn bool) {
	start := len(w.arena)
	text, isDecoded := w.decode(decode, v.text)
	if !isDecoded {
		return true
	}
	hasNewQuotes := bytes.Contains(v.text, []byte(`\"`)) || bytes.Count(text, []byte(`"`)) > bytes.Count(v.text, []byte(`"`))
	goesOn = w.visitNew(view{text: text, steps: v.steps + 1, mayBeJSON: v.mayBeJSON || hasNewQuotes}, yield)
	w.arena = w.arena[:start]
	return goesOn
}

// decode leaves its result in the arena. It returns the text itself if the decoder changes nothing.
func (w *walker) decode(decode decoder, text []byte) (decoded []byte, isDecoded bool) {
	start := len(w.arena)
	extended, isDecoded := decode(w.arena, text)
	if !isDecoded {
		w.arena = extended[:start]
		return text, false
	}
	w.arena = extended
	return extended[start:], true
}

// visitNew leaves out a view to which another way has led. Most decoders give the same in either order, and that keeps the views few.
func (w *walker) visitNew(v view, yield yielder) (goesOn bool) {
	if len(w.seen) == 0 {
		w.seen[w.entry.hash()] = struct{}{}
	}
	hash := v.hash()
	if _, isSeen := w.seen[hash]; isSeen {
		return true
	}
	if v.steps > mostSteps {
		w.end = GaveUp
		return false
	}
	w.seen[hash] = struct{}{}
	return w.visit(v, yield)
}

func (v view) hash() uint64 {
	hash := maphash.Bytes(hashSeed, v.text)
	if v.mayBeJSON {
		return ^hash
	}
	return hash
}
