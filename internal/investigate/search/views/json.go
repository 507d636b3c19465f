package views

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"iter"
	"regexp"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// This file reads JSON. Unlike encoding/json, it does not give up on all for one fault: a header
// may come before the JSON, its end may have been cut off, and it may be another language's syntax.

const jsonSpace = " \t\r\n"

// stringEscapes are those of JSON, and of the writers that mix those with escapes of bytes, as Apache, OpenSSH and Python do.
// Both kinds are undone in one pass, or the \\x64 of an escaped path would turn into a letter. It leaves alone whatever is no escape.
var stringEscapes = escaping{'\\', readStringEscape}

func readStringEscape(to, text []byte, at int) ([]byte, int) {
	rest := text[at:]
	if len(rest) > 1 && shortEscapes[rest[1]] != 0 {
		return append(to, shortEscapes[rest[1]]), len(`\n`)
	}
	first, isUnit := escapedUnit(rest)
	if !isUnit {
		return readCharacterEscape(to, text, at)
	}
	second, _ := escapedUnit(rest[unitLength:])
	if pair := utf16.DecodeRune(first, second); pair != utf8.RuneError {
		return utf8.AppendRune(to, pair), 2 * unitLength
	}
	return utf8.AppendRune(to, first), unitLength
}

// readCharacterEscape reads Python's \U0001f600, or the escaped bytes of one character. A byte that
// begins no character of UTF-8 is taken for the character of that number, as in Python's \xfc.
func readCharacterEscape(to, text []byte, at int) ([]byte, int) {
	const long = len(`\U0001f600`)
	if rest := text[at:]; len(rest) >= long && rest[1] == 'U' {
		if r, isCharacter := characterOf(rest[len(`\U`):long], 16); isCharacter {
			return utf8.AppendRune(to, r), long
		}
	}
	start := len(to)
	to, first := readByteEscape(to, text, at)
	if first == 0 || to[start] < utf8.RuneSelf {
		return to, first
	}
	length := first
	for next := first; next > 0 && !utf8.FullRune(to[start:]) && bytes.HasPrefix(text[at+length:], []byte(`\`)); length += next {
		to, next = readByteEscape(to, text, at+length)
	}
	if utf8.Valid(to[start:]) {
		return to, length
	}
	return utf8.AppendRune(to[:start], rune(to[start])), first
}

var shortEscapes = [256]byte{'"': '"', '\'': '\'', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t', 'v': '\v'}

const unitLength = len(`\u00e9`)

// escapedUnit reads the unit of UTF-16 with which a text begins.
func escapedUnit(text []byte) (unit rune, isUnit bool) {
	if len(text) < unitLength || text[0] != '\\' || text[1] != 'u' {
		return 0, false
	}
	high, isHighHex := hexByte(text[2:])
	low, isLowHex := hexByte(text[4:])
	if !isHighHex || !isLowHex {
		return 0, false
	}
	return rune(high)<<8 | rune(low), true
}

// bytesInJSON gives the values that are not text, which OTLP has in base64, and the journal as arrays of numbers.
func bytesInJSON(text []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, member := range membersInBase64 {
			if !eachInBase64(text, member, yield) {
				return
			}
		}
		if bytes.Contains(text, []byte(`__CURSOR"`)) {
			eachArrayOfBytes(text, yield)
		}
	}
}

var membersInBase64 = []marker{newMarker(`bytesValue"`, 'V'), newMarker(`bytes_value"`, 'y'), newMarker(`protobuf"`, 'f')}

// OTLP/JSON allows both alphabets of base64, with or without padding.
var toRawBase64 = strings.NewReplacer("-", "+", "_", "/", "=", "")

func eachInBase64(text []byte, member marker, yield func([]byte) bool) (goesOn bool) {
	for {
		var hasMember bool
		if text, hasMember = member.after(text); !hasMember {
			return true
		}
		quoted, isString := bytes.CutPrefix(bytes.TrimLeft(text, ":"+jsonSpace), []byte(`"`))
		if !isString {
			continue
		}
		written, _ := cutAtQuote(quoted)
		if unescaped, isEscaped := stringEscapes.undo(nil, written); isEscaped {
			written = unescaped
		}
		value, _ := base64.RawStdEncoding.DecodeString(toRawBase64.Replace(string(written))) // as far as it is base64
		if len(value) > 0 && !yield(value) {
			return false
		}
	}
}

func eachArrayOfBytes(text []byte, yield func([]byte) bool) (goesOn bool) {
	for {
		before, inside, hasArray := bytes.Cut(text, []byte("["))
		if !hasArray {
			return true
		}
		text = bytes.TrimLeft(inside, "0123456789,"+jsonSpace)
		numbers := inside[:len(inside)-len(text)]
		if len(numbers) == 0 || !mayPrecedeValue(before) {
			continue
		}
		var value []byte
		isBytes := json.Unmarshal([]byte("["+string(numbers)+"]"), &value) == nil
		if isBytes && len(value) > 0 && !yield(value) {
			return false
		}
	}
}

// stringsInJSON gives the strings of a text, as they are written.
//
// ^ and $ must not match at every quote of plain text. So a string is known by what comes just before its
// quote, or by counting quotes from the start of the JSON. Outside JSON it must also have an escape.
func stringsInJSON(text []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		lengthOfJSON := len(fromStartOfJSON(text))
		isInPair := false
		before, rest := cutAtQuote(text)
		for len(rest) > 0 {
			isInJSON := len(rest) <= lengthOfJSON
			isInPair = isInJSON && !isInPair
			var written []byte
			written, rest = cutAtQuote(rest)
			isString := isInPair || mayPrecedeValue(before) && (isInJSON || bytes.IndexByte(written, '\\') >= 0)
			if isString && len(written) > 0 && !yield(written) {
				return
			}
			before = written
		}
	}
}

// startOfJSON fits an object or an array up to its first quote, and a text that is one string.
var startOfJSON = regexp.MustCompile(`(?:\{|\[(?:\s*[-+.\w]+\s*,)*)\s*"|^"(?:[^"\\\x00-\x1f]|\\.)*"\s*$`)

// fromStartOfJSON returns a text from where JSON seems to begin, or nil.
func fromStartOfJSON(text []byte) []byte {
	if found := startOfJSON.FindIndex(text); found != nil {
		return text[found[0]:]
	}
	return nil
}

func mayPrecedeValue(text []byte) bool {
	text = bytes.TrimRight(text, jsonSpace)
	return len(text) == 0 || strings.IndexByte("{[:,=>", text[len(text)-1]) >= 0
}

// cutAtQuote cuts a text around its first quote that is not escaped. Without one, all of it comes before.
func cutAtQuote(text []byte) (before, after []byte) {
	for i := 0; i < len(text); i++ {
		switch text[i] {
		case '\\':
			i++
		case '"':
			return text[:i], text[i+1:]
		}
	}
	return text, nil
}
