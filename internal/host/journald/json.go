package journald

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// An entry is a record in systemd's "Journal JSON Format". That writes a value as a string or
// as an array of its bytes, and journalctl chooses the array for a single carriage return or
// colour code. Whoever gets one into a message would then hide it from grep. So all that is
// UTF-8 is a string here, and what is not has a readable copy in one more member.

const readableCopies = "__TEXT"

// appendEntry appends the JSON of r, whose fields are loaded. The result may be too large for an entry.
//
// Escapes and copies take room, and whoever chooses a message can pad it until they do not fit. The record is
// then still worth having, first with shorter copies and at last without any, so that grep misses its text.
func (fs *fields) appendEntry(b []byte, r record) (_ []byte, isReadable bool) {
	b = fs.appendMembers(appendAddress(b, r), utf8.Valid)
	b = append(fs.appendReadableCopies(b, utf8.Valid, mended), '}')
	if len(b) <= chain.MaxEntry {
		return b, true
	}
	clear(b)
	b = fs.appendMembers(appendAddress(b[:0], r), isPlainText)
	members := len(b)
	b = append(fs.appendReadableCopies(b, isPlainText, squeezed), '}')
	if len(b) <= chain.MaxEntry {
		return b, true
	}
	clear(b[members:])
	return append(b[:members], '}'), false
}

// appendAddress begins an object with the members that say where and when r was written.
func appendAddress(b []byte, r record) []byte {
	b = hex.AppendEncode(append(b, `{"__CURSOR":"s=`...), r.file.numbering[:])
	b = strconv.AppendUint(append(b, ";i="...), r.number, 16)
	b = hex.AppendEncode(append(b, ";b="...), r.boot[:])
	b = strconv.AppendUint(append(b, ";m="...), r.monotonic, 16)
	b = strconv.AppendUint(append(b, ";t="...), r.date, 16)
	b = strconv.AppendUint(append(b, ";x="...), r.hash, 16)
	b = strconv.AppendUint(append(b, `","__REALTIME_TIMESTAMP":"`...), r.date, 10)
	b = strconv.AppendUint(append(b, `","__MONOTONIC_TIMESTAMP":"`...), r.monotonic, 10)
	b = strconv.AppendUint(append(b, `","__SEQNUM":"`...), r.number, 10)
	b = hex.AppendEncode(append(b, `","__SEQNUM_ID":"`...), r.file.numbering[:])
	b = hex.AppendEncode(append(b, `","_BOOT_ID":"`...), r.boot[:])
	return append(b, '"')
}

// appendMembers appends one for each name, in the order in which the names first come.
func (fs *fields) appendMembers(b []byte, isString func([]byte) bool) []byte {
	for i, f := range fs.list {
		name := fs.name(f)
		if string(name) == "_BOOT_ID" || fs.hasName(fs.list[:i], name) {
			continue
		}
		b = append(appendString(append(b, ','), name), ':')
		if !fs.hasName(fs.list[i+1:], name) {
			b = appendValue(b, fs.value(f), isString)
			continue
		}
		b = append(b, '[')
		for _, other := range fs.list[i:] {
			if bytes.Equal(fs.name(other), name) {
				b = append(appendValue(b, fs.value(other), isString), ',')
			}
		}
		b[len(b)-1] = ']'
	}
	return b
}

func (fs *fields) hasName(among []field, name []byte) bool {
	for _, f := range among {
		if f.equals-f.start == len(name) && bytes.Equal(fs.name(f), name) {
			return true
		}
	}
	return false
}

// appendReadableCopies lists the fields that are no strings as NAME=value.
func (fs *fields) appendReadableCopies(b []byte, isString func([]byte) bool, copyOf func([]byte) []byte) []byte {
	before := `,"` + readableCopies + `":[`
	after := ""
	for _, f := range fs.list {
		if isString(fs.value(f)) {
			continue
		}
		readable := copyOf(fs.text[f.start:f.end])
		b = appendString(append(b, before...), readable)
		clear(readable)
		before, after = ",", "]"
	}
	return append(b, after...)
}

// mended returns a copy of text with U+FFFD for what is not UTF-8.
func mended(text []byte) []byte { return bytes.ToValidUTF8(text, []byte("\ufffd")) }

// squeezed returns a copy of text with one space for each run of control characters and of bytes that are not UTF-8.
func squeezed(text []byte) []byte {
	valid := bytes.ToValidUTF8(text, []byte{0})
	short := slices.CompactFunc(valid, func(a, b byte) bool { return a < ' ' && b < ' ' }) // which wipes the rest
	for i, c := range short {
		short[i] = max(c, ' ')
	}
	return short
}

func isPlainText(value []byte) bool {
	isControl := func(r rune) bool { return r < ' ' && r != '\t' && r != '\n' }
	return utf8.Valid(value) && !bytes.ContainsFunc(value, isControl)
}

func appendValue(b, value []byte, isString func([]byte) bool) []byte {
	if isString(value) {
		return appendString(b, value)
	}
	b = append(b, '[')
	for _, c := range value {
		b = append(strconv.AppendUint(b, uint64(c), 10), ',')
	}
	b[len(b)-1] = ']'
	return b
}

// appendString is not encoding/json's, which would leave copies of the text in its pools.
func appendString(b, text []byte) []byte {
	const digits = "0123456789abcdef"
	b = append(b, '"')
	for _, c := range text {
		switch {
		case c == '"', c == '\\':
			b = append(b, '\\', c)
		case c >= ' ':
			b = append(b, c)
		case c == '\n':
			b = append(b, `\n`...)
		case c == '\r':
			b = append(b, `\r`...)
		case c == '\t':
			b = append(b, `\t`...)
		default:
			b = append(b, '\\', 'u', '0', '0', digits[c>>4], digits[c&15])
		}
	}
	return append(b, '"')
}
