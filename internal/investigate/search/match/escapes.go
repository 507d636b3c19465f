package match

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"regexp"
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
	if restored, isEscaped := withSyslogControls(text); isEscaped && m.matchesText(restored) {
		return true
	}
	finder := valueFinder{rest: fromFirstObject(text), wantsPlain: m.hasAnchor}
	for value := range finder.each {
		if m.matchesWrapped(value, depth+1) {
			return true
		}
	}
	return false
}

var (
	syslogPriority = regexp.MustCompile(`^<[0-9]{1,3}>`)
	syslogControl  = regexp.MustCompile(`#0[0-3][0-7]`)
)

// withSyslogControls puts back the control characters that rsyslog has written in octal.
func withSyslogControls(text []byte) (restored []byte, isEscaped bool) {
	if !bytes.Contains(text, []byte("#0")) || !syslogPriority.Match(text) {
		return nil, false
	}
	return syslogControl.ReplaceAllFunc(text, func(escape []byte) []byte {
		return []byte{(escape[2]-'0')*8 + escape[3] - '0'}
	}), true
}

const jsonSpace = " \t\r\n"

// fromFirstObject returns a text from where a JSON object seems to begin, or nil. A header
// may come before that object, and its end may have been cut off.
func fromFirstObject(text []byte) []byte {
	for {
		_, after, hasBrace := bytes.Cut(text, []byte("{"))
		if !hasBrace {
			return nil
		}
		text = bytes.TrimLeft(after, jsonSpace)
		if bytes.HasPrefix(text, []byte(`"`)) {
			return text
		}
	}
}

// A valueFinder goes through JSON. Unlike encoding/json, it does not give up on all for one fault.
type valueFinder struct {
	rest []byte
	// wantsPlain asks for the strings without an escape too. Only ^ and $ can tell those from the text around them.
	wantsPlain bool
}

// each passes on the strings without their escapes, and the bytes that a record has as numbers or in base64.
func (f *valueFinder) each(yield func([]byte) bool) {
	isOfJournal := bytes.Contains(f.rest, []byte(`"__CURSOR"`))
	var before []byte // the last string, which names the member
	for {
		at := bytes.IndexAny(f.rest, `"[`)
		if at < 0 {
			return
		}
		isString := f.rest[at] == '"'
		f.rest = f.rest[at+1:]

		var value []byte
		if isString {
			written := f.takeString()
			value = f.valueOf(before, written)
			before = written
		} else if isOfJournal {
			value = f.takeBytes()
		}
		if len(value) > 0 && !yield(value) {
			return
		}
	}
}

// takeString returns what stands before the closing quote, or before the end of a text that was cut off.
func (f *valueFinder) takeString() (written []byte) {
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

// takeBytes reads the array of numbers in which the journal has a value that is not text. It returns nil for any other array.
func (f *valueFinder) takeBytes() (value []byte) {
	after := bytes.TrimLeft(f.rest, "0123456789,"+jsonSpace)
	numbers := f.rest[:len(f.rest)-len(after)]
	f.rest = after
	if len(numbers) == 0 || json.Unmarshal([]byte("["+string(numbers)+"]"), &value) != nil {
		return nil
	}
	return value
}

// OTLP/JSON allows both alphabets of base64, with or without padding.
var toRawBase64 = strings.NewReplacer("-", "+", "_", "/", "=", "")

// valueOf returns what a string stands for, or nil if that need not be searched.
func (f *valueFinder) valueOf(member, written []byte) []byte {
	if string(member) == "bytesValue" || string(member) == "protobuf" {
		if value, err := base64.RawStdEncoding.DecodeString(toRawBase64.Replace(string(unescape(written)))); err == nil {
			return value
		}
	}
	if bytes.IndexByte(written, '\\') >= 0 {
		return unescape(written)
	}
	if f.wantsPlain {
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
