package match

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
)

// This file finds the messages inside an entry, as they were logged.
//
// The emitter and its clients wrap a message in JSON, and rsyslog writes a tab as #011. That splits
// a pattern, or puts a letter or a digit beside it. The entry's own bytes are always searched too,
// so a wrong guess about an entry's form can cause a needless hit, and never a miss.

// deepestWrapping is how often a message may have been wrapped, such as by a program, a container's runtime, a collector and the emitter.
const deepestWrapping = 6

// matchesWrapped reports whether a text has a pattern, or a message inside it does.
func (m *Matcher) matchesWrapped(text []byte, depth int) bool {
	if m.matchesText(text) {
		return true
	}
	if depth == deepestWrapping {
		return false
	}
	if restored, isEscaped := withSyslogControls(text); isEscaped && m.matchesWrapped(restored, depth+1) {
		return true
	}
	// A pattern may reach from one string into the next.
	if restored, isEscaped := withoutJSONEscapes(text); isEscaped && m.matchesText(restored) {
		return true
	}
	finder := valueFinder{rest: text, onlyStrings: m.hasAnchor}
	if m.hasAnchor {
		finder.plainWithin = len(fromStartOfJSON(text))
	}
	for value := range finder.each {
		if m.matchesWrapped(value, depth+1) {
			return true
		}
	}
	return false
}

var syslogControl = regexp.MustCompile(`#0[0-3][0-7]`)

// withSyslogControls puts back the control characters that rsyslog has written in octal.
// Any text may be its work, since a template decides what its files look like.
func withSyslogControls(text []byte) (restored []byte, isEscaped bool) {
	if !bytes.Contains(text, []byte("#0")) || !syslogControl.Match(text) {
		return nil, false
	}
	return syslogControl.ReplaceAllFunc(text, func(escape []byte) []byte {
		return []byte{(escape[2]-'0')*8 + escape[3] - '0'}
	}), true
}

// withoutJSONEscapes undoes all that come after a quote.
func withoutJSONEscapes(text []byte) (restored []byte, isEscaped bool) {
	_, quoted, _ := bytes.Cut(text, []byte(`"`))
	if bytes.IndexByte(quoted, '\\') < 0 {
		return nil, false
	}
	return slices.Concat(text[:len(text)-len(quoted)], unescape(quoted)), true
}

const jsonSpace = " \t\r\n"

// startOfJSON fits an object or an array up to its first quote, and a text that is one string.
var startOfJSON = regexp.MustCompile(`(?:\{|\[(?:\s*[-+.\w]+\s*,)*)\s*"|^"(?:[^"\\\x00-\x1f]|\\.)*"\s*$`)

// fromStartOfJSON returns a text from where JSON seems to begin, or nil. A header
// may come before that, and its end may have been cut off.
func fromStartOfJSON(text []byte) []byte {
	if bytes.IndexByte(text, '"') < 0 {
		return nil
	}
	if found := startOfJSON.FindIndex(text); found != nil {
		return text[found[0]:]
	}
	return nil
}

// A valueFinder goes through JSON. Unlike encoding/json, it does not give up on all for one fault.
// It passes on whatever follows a quote and has an escape, so neither a stray quote nor another language's syntax hides that.
type valueFinder struct {
	rest []byte
	// onlyStrings keeps ^ and $ from matching at any quote of plain text. A string is known by
	// what comes just before its quote, or by counting quotes from the start of the JSON.
	onlyStrings bool
	// plainWithin asks for the strings without an escape too, in so many bytes at the text's
	// end. Only ^ and $ can tell those from the text around them.
	plainWithin int
}

// each passes on the strings without their escapes, and the bytes that a record has as numbers or in base64.
func (f *valueFinder) each(yield func([]byte) bool) {
	isOfJournal := bytes.Contains(f.rest, []byte(`"__CURSOR"`))
	var member []byte
	isInPair := false
	before := f.takeUpToQuote()
	for len(f.rest) > 0 {
		wantsPlain := len(f.rest) <= f.plainWithin
		written := f.takeUpToQuote()
		isInPair = wantsPlain && !isInPair
		if !f.onlyStrings || isInPair || mayPrecedeString(before) {
			if value := valueOf(member, written, wantsPlain); len(value) > 0 && !yield(value) {
				return
			}
		}
		if isOfJournal && !eachArrayOfBytes(written, yield) {
			return
		}
		member, before = before, written
	}
}

func mayPrecedeString(text []byte) bool {
	text = bytes.TrimRight(text, jsonSpace)
	return len(text) == 0 || strings.IndexByte("{[:,=>", text[len(text)-1]) >= 0
}

// takeUpToQuote returns what stands before the next quote that is not escaped, or before the end.
func (f *valueFinder) takeUpToQuote() (written []byte) {
	for i := 0; i < len(f.rest); i++ {
		switch f.rest[i] {
		case '\\':
			i++
		case '"':
			written, f.rest = f.rest[:i], f.rest[i+1:]
			return written
		}
	}
	written, f.rest = f.rest, nil
	return written
}

// eachArrayOfBytes passes on the arrays of numbers in which the journal has values that are not text.
func eachArrayOfBytes(text []byte, yield func([]byte) bool) (goesOn bool) {
	for {
		_, inside, hasArray := bytes.Cut(text, []byte("["))
		if !hasArray {
			return true
		}
		text = bytes.TrimLeft(inside, "0123456789,"+jsonSpace)
		numbers := inside[:len(inside)-len(text)]
		var value []byte
		isBytes := len(numbers) > 0 && json.Unmarshal([]byte("["+string(numbers)+"]"), &value) == nil
		if isBytes && len(value) > 0 && !yield(value) {
			return false
		}
	}
}

// OTLP/JSON allows both alphabets of base64, with or without padding.
var toRawBase64 = strings.NewReplacer("-", "+", "_", "/", "=", "")

// valueOf returns what a string stands for, or nil if that need not be searched.
func valueOf(member, written []byte, wantsPlain bool) []byte {
	switch string(member) {
	case "bytesValue", "bytes_value", "protobuf":
		if value, err := base64.RawStdEncoding.DecodeString(toRawBase64.Replace(string(unescape(written)))); err == nil {
			return value
		}
	}
	if bytes.IndexByte(written, '\\') >= 0 {
		return unescape(written)
	}
	if wantsPlain {
		return written
	}
	return nil
}

// jsonEscapes finds some in a row, so that the two halves of a surrogate pair stay together.
var jsonEscapes = regexp.MustCompile(`(?:\\(?:["\\/bfnrt]|u[0-9a-fA-F]{4}))+`)

// unescape leaves alone whatever is no escape of JSON, and bytes that are not UTF-8.
func unescape(written []byte) []byte {
	return jsonEscapes.ReplaceAllFunc(written, func(escapes []byte) []byte {
		var text string
		json.Unmarshal([]byte(`"`+string(escapes)+`"`), &text) // the expression admits only valid ones
		return []byte(text)
	})
}
