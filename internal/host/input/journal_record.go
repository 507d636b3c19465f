package input

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"strconv"
	"unicode"
	"unicode/utf8"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// journalctl is asked for its export format, and the JSON is made here. Any user can log a
// field of many megabytes, and journalctl needs forty times that to print it as JSON itself.

const cursorPrefix = "__CURSOR="

const errDamaged = refusal("journalctl could print only a part of a record")

var errNotExport = errors.New("journalctl printed something that is not a record")

// A journalRecord is one record, with its fields in the order in which each name first came.
type journalRecord struct {
	cursor  cursor
	refusal error // why it cannot be an entry, if it cannot

	names  []string
	values map[string][][]byte
	size   int // the least that its JSON takes
}

// journalRecord reads the next record. With an error, it returns as much as it has.
func (s *scanner) journalRecord() (*journalRecord, error) {
	r := &journalRecord{values: map[string][][]byte{}}
	for {
		if r.cursor.text != "" && s.has(0, '_') && s.has(1, '_') && string(s.peek(len(cursorPrefix))) == cursorPrefix {
			r.refusal = errDamaged // it goes on with the next one if it meets a damaged field
			return r, nil
		}
		line, err := s.wholeLine()
		if err == errTooLarge {
			r.refusal = err
			continue
		}
		if err != nil {
			return r, err
		}
		if r.cursor.text == "" {
			text, isCursor := bytes.CutPrefix(line, []byte(cursorPrefix))
			if !isCursor || len(text) == 0 {
				return r, errNotExport
			}
			r.cursor = parseCursor(string(text))
		}
		if len(line) == 0 {
			return r, nil
		}
		name, value, isText := bytes.Cut(line, []byte("="))
		if isText {
			r.add(string(name), value)
		} else if err := s.binaryField(r, string(name)); err != nil {
			return r, err
		}
	}
}

// wholeLine is line, for a writer that ends every line.
func (s *scanner) wholeLine() ([]byte, error) {
	line, err := s.line()
	if s.err != nil && s.buffered() == 0 && (err != nil || s.buf[s.start-1] != '\n') {
		return nil, s.err
	}
	return line, err
}

// binaryField reads a length of eight bytes, so many bytes, and a newline.
func (s *scanner) binaryField(r *journalRecord, name string) error {
	const lengthSize = 8
	if len(s.peek(lengthSize)) < lengthSize {
		return s.err
	}
	length := int(min(binary.LittleEndian.Uint64(s.take(lengthSize)), math.MaxInt32-1))
	if length > chain.MaxEntry {
		r.refusal = errTooLarge
		s.skip(length + 1)
		return nil
	}
	if len(s.peek(length+1)) <= length {
		return s.err
	}
	r.add(name, s.take(length + 1)[:length])
	return nil
}

func (r *journalRecord) add(name string, value []byte) {
	if r.refusal != nil {
		return
	}
	r.size += len(value) + len(`"",`)
	if r.values[name] == nil {
		r.names = append(r.names, name)
		r.size += len(name)
	}
	r.values[name] = append(r.values[name], bytes.Clone(value))
	if r.size > chain.MaxEntry {
		r.refusal = errTooLarge
	}
}

func (r *journalRecord) wipe() {
	for _, values := range r.values {
		for _, value := range values {
			clear(value)
		}
	}
}

// json returns the record in systemd's "Journal JSON Format". A field that is repeated is an array.
func (r *journalRecord) json() []byte {
	b := append(make([]byte, 0, 2*r.size), '{')
	for i, name := range r.names {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendJSONString(b, []byte(name))
		b = append(b, ':')
		values := r.values[name]
		if len(values) == 1 {
			b = appendJournalValue(b, values[0])
			continue
		}
		b = append(b, '[')
		for _, value := range values {
			b = append(appendJournalValue(b, value), ',')
		}
		b[len(b)-1] = ']'
	}
	return append(b, '}')
}

// appendJournalValue writes printable text as a string, and anything else as an array of its bytes.
func appendJournalValue(b, value []byte) []byte {
	if utf8.Valid(value) && !bytes.ContainsFunc(value, isUnprintable) {
		return appendJSONString(b, value)
	}
	b = append(b, '[')
	for _, c := range value {
		b = append(strconv.AppendUint(b, uint64(c), 10), ',')
	}
	b[len(b)-1] = ']'
	return b
}

func isUnprintable(r rune) bool {
	isControl := unicode.IsControl(r) && r != '\t' && r != '\n'
	isNoCharacter := r >= 0xfdd0 && r <= 0xfdef || r&0xfffe == 0xfffe
	return isControl || isNoCharacter
}

func appendJSONString(b, text []byte) []byte {
	const digits = "0123456789abcdef"
	b = append(b, '"')
	for _, c := range text {
		switch {
		case c == '"', c == '\\':
			b = append(b, '\\', c)
		case c == '\n':
			b = append(b, `\n`...)
		case c == '\t':
			b = append(b, `\t`...)
		case c < ' ':
			b = append(b, '\\', 'u', '0', '0', digits[c>>4], digits[c&15])
		default:
			b = append(b, c)
		}
	}
	return append(b, '"')
}

// priority returns what the flush rule goes by.
func (r *journalRecord) priority() (facility, severity int) {
	number := func(name string, otherwise int) int {
		values := r.values[name]
		if len(values) != 1 {
			return otherwise
		}
		n, err := strconv.Atoi(string(values[0]))
		if err != nil {
			return otherwise
		}
		return n
	}
	return number("SYSLOG_FACILITY", userFacility), number("PRIORITY", len(severities)-1)
}
