// Package views gives the texts that an entry stands for, once its writers' encodings are undone.
//
// A program, a container's runtime, a collector and the emitter may each have wrapped a message in JSON. nginx
// writes a quote as \x22, a URL has %20 for a space, and auditd writes a command in hexadecimal. Each of
// those splits a pattern, or puts a letter or a digit beside it.
//
// Nothing in an entry says who wrote it, so every decoding that fits is tried. The entry's own bytes are always
// a view too, and so is each step on the way. A wrong guess can thus cause a needless hit, and hides no earlier view.
package views

import (
	"bytes"
	"sync"
)

const (
	// deepestWrapping is how often a message may have been wrapped.
	deepestWrapping = 6
	// largestKeptArena keeps one huge entry from tying up memory for good.
	largestKeptArena = 1 << 20
)

// Each passes on every view of an entry, the entry itself first, until yield returns false. It reports whether
// it got to the end. A view is valid only during its call, and the same text may come more than once.
func Each(entry []byte, yield func(view []byte) bool) bool {
	return walk(entry, false, yield)
}

// EachOfValues is like Each, but takes JSON apart, and gives the views of each string by itself.
// Each has the same text among its neighbours, so only a pattern with ^ or $ needs these.
func EachOfValues(entry []byte, yield func(view []byte) bool) bool {
	return walk(entry, true, yield)
}

// An arena holds the views on the way from the entry to the present one, so that a walk allocates nothing.
type arena struct{ bytes []byte }

var arenas = sync.Pool{New: func() any { return new(arena) }}

// A decoder appends what a text stands for, and reports whether that differs from the text.
type decoder func(to, text []byte) (extended []byte, isDecoded bool)

// decode returns the text itself if the decoder changes nothing.
func (a *arena) decode(decode decoder, text []byte) (decoded []byte, isDecoded bool) {
	start := len(a.bytes)
	extended, isDecoded := decode(a.bytes, text)
	if !isDecoded {
		a.bytes = extended[:start]
		return text, false
	}
	a.bytes = extended
	return extended[start:], true
}

// release gives up all that was decoded since the arena had a length.
func (a *arena) release(length int) { a.bytes = a.bytes[:length] }

type walker struct {
	*arena
	byValue bool
	yield   func([]byte) bool
}

func walk(entry []byte, byValue bool, yield func([]byte) bool) bool {
	own := arenas.Get().(*arena)
	isFinished := walker{arena: own, byValue: byValue, yield: yield}.visit(entry, place{})
	if cap(own.bytes) <= largestKeptArena {
		arenas.Put(own)
	}
	return isFinished
}

// A place says how the walk has come to a text.
type place struct {
	depth int
	// isInEscapes is set inside JSON that was itself escaped. The walk enters such JSON only once, which bounds its work.
	isInEscapes bool
	// isInnermost is set if no string has had a quote in it. The quotes that are left then begin no further JSON.
	isInnermost bool
}

func (w walker) visit(text []byte, at place) bool {
	defer w.release(len(w.bytes))
	plain, goesOn := w.undoEscapes(text)
	if !goesOn || at.depth == deepestWrapping {
		return goesOn
	}
	at.depth++
	if !w.unwrap(text, at) {
		return false
	}
	// The escapes may have hidden JSON, as when nginx logs a request's body.
	if bytes.Equal(plain, text) || at.isInEscapes {
		return true
	}
	at.isInEscapes, at.isInnermost = true, false
	return w.unwrap(plain, at)
}

// escapings are in the order in which they are undone: those of the last writer first.
var escapings = []decoder{syslogEscapes.undo, byteEscapes.undo, auditFields.undo, colourCodes.undo, xmlEscapes.undo}

// deepestURL is how often a URL may have been escaped, as when it is the parameter of another.
const deepestURL = 3

// undoEscapes passes on a text, and what each escaping in turn leaves of it. It returns the last of those.
func (w walker) undoEscapes(text []byte) (plain []byte, goesOn bool) {
	if !w.yield(text) {
		return nil, false
	}
	for _, undo := range escapings {
		var isDecoded bool
		if text, isDecoded = w.decode(undo, text); isDecoded && !w.yield(text) {
			return nil, false
		}
	}
	for range deepestURL {
		// Only in a form does a plus sign stand for a space, so that reading is a view beside the other.
		if form, isForm := w.decode(withFormSpaces, text); isForm {
			form, _ = w.decode(urlEscapes.undo, form)
			if !w.yield(form) {
				return nil, false
			}
		}
		var isDecoded bool
		if text, isDecoded = w.decode(urlEscapes.undo, text); !isDecoded {
			break
		}
		if !w.yield(text) {
			return nil, false
		}
	}
	return text, true
}

// unwrap visits the messages that a text has inside it.
func (w walker) unwrap(text []byte, at place) bool {
	defer w.release(len(w.bytes))
	if command, isCommand := w.decode(commandLine, text); isCommand && !w.visit(command, place{depth: at.depth, isInEscapes: at.isInEscapes}) {
		return false
	}
	mayBeJSON := !at.isInnermost && bytes.IndexByte(text, '"') >= 0
	if mayBeJSON {
		for value := range bytesInJSON(text) {
			if !w.visit(value, at) {
				return false
			}
		}
	}
	if w.byValue {
		return !mayBeJSON || w.visitStrings(text, at)
	}
	// Python, Java and logfmt have JSON's escapes without its quotes. All are undone at once, so a pattern may reach from one string into the next.
	if !mayBeJSON && hasWindowsPath(text) {
		return true
	}
	unescaped, isEscaped := w.decode(jsonEscapes.undo, text)
	if !isEscaped {
		return true
	}
	at.isInnermost = !hasEscapedQuote(text)
	return w.visit(unescaped, at)
}

func (w walker) visitStrings(text []byte, at place) bool {
	start := len(w.bytes)
	for written := range stringsInJSON(text) {
		value, _ := w.decode(jsonEscapes.undo, written)
		if !w.visit(value, at) {
			return false
		}
		w.release(start)
	}
	return true
}
