package export

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strconv"
	"sync"
	"time"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/shardwitness/shardwitness/rebuild"
)

// AppendApart appends an entry that is not valid as a JSON line. It has no field
// "message", so that no importer takes it for a proven one.
func AppendApart(b []byte, e rebuild.Entry, why string) []byte {
	b = new(jsonEncoder).appendObject(b, &e, "claimed_message")
	b = append(b, `,"valid":false,"why":"`...)
	b = appendText(b, []byte(why), false)
	return append(b, "\"}\n"...)
}

// A jsonEncoder writes entries as JSON, and remembers what neighbours have in common.
type jsonEncoder struct {
	claimed, witnessed timeEncoder
	route              routeEncoder
}

// appendObject leaves the object open. Host names need no escapes.
func (j *jsonEncoder) appendObject(b []byte, e *rebuild.Entry, field string) []byte {
	b = append(b, `{"host":"`...)
	b = append(b, e.Host...)
	b = append(b, `","life":`...)
	b = strconv.AppendUint(b, uint64(e.Life), 10)
	b = append(b, `,"seq":`...)
	b = strconv.AppendUint(b, e.Seq, 10)
	b = append(b, `,"datetime":"`...)
	b = j.claimed.append(b, e.Time)
	b = append(b, `","timestamp_desc":"Time Sealed","`...)
	if !e.Witnessed.IsZero() {
		b = append(b, `witnessed":"`...)
		b = j.witnessed.append(b, e.Witnessed)
		b = append(b, `","`...)
	}
	b = j.route.append(b, e.Source, e.Sender)
	b = append(b, field...)
	b = append(b, `":"`...)
	b = appendText(b, e.Data, false)

	// JSON cannot hold bytes that are not UTF-8, and an investigator needs them exactly.
	if !utf8.Valid(e.Data) {
		b = append(b, `","`...)
		b = append(b, field...)
		b = append(b, `_base64":"`...)
		b = base64.StdEncoding.AppendEncode(b, e.Data)
	}
	return append(b, '"')
}

// A routeEncoder writes the fields of an entry's source, and escapes a run of the same only once.
type routeEncoder struct {
	source, sender string
	text           []byte
}

// append is called after a field's opening quote, and leaves another open.
func (e *routeEncoder) append(b []byte, source, sender string) []byte {
	if source != e.source || sender != e.sender {
		e.source, e.sender = source, sender
		e.text = appendOptional(e.text[:0], "source", source)
		e.text = appendOptional(e.text, "sender", sender)
	}
	return append(b, e.text...)
}

func appendOptional(b []byte, field, text string) []byte {
	if text == "" {
		return b
	}
	b = append(b, field...)
	b = append(b, `":"`...)
	b = appendText(b, []byte(text), false)
	return append(b, `","`...)
}

// A timeEncoder writes RFC 3339 with microseconds, and formats each second only once.
type timeEncoder struct {
	second int64
	text   []byte
}

func (e *timeEncoder) append(b []byte, t time.Time) []byte {
	if e.text == nil || t.Unix() != e.second {
		e.second = t.Unix()
		e.text = t.UTC().AppendFormat(e.text[:0], "2006-01-02T15:04:05")
	}
	b = append(b, e.text...)

	// Adding a million pads the microseconds to six digits. The point replaces its 1.
	point := len(b)
	b = strconv.AppendInt(b, 1e6+int64(t.Nanosecond()/1e3), 10)
	b[point] = '.'
	return append(b, 'Z')
}

// plain marks the bytes that stand for themselves in a JSON string. The characters of
// HTML are among them: investigators search these lines for "<script>" and "0>&1",
// and would take an escaped one for no hit.
var plain = func() (plain [256]bool) {
	for c := ' '; c <= '~'; c++ {
		plain[c] = c != '"' && c != '\\'
	}
	return plain
}()

// plainPrefix returns how many of text's first bytes are plain. It looks at eight at a time.
func plainPrefix(text []byte) (n int) {
	const ones, tops = 0x0101010101010101, 0x8080808080808080
	for ; n+8 <= len(text); n += 8 {
		x := binary.LittleEndian.Uint64(text[n:])
		// Each of these sets the top bit of a byte that is of its kind.
		aboveTilde := x | (x + ones)
		control := x - ' '*ones
		quote := (x ^ '"'*ones) - ones
		backslash := (x ^ '\\'*ones) - ones
		if (aboveTilde|control|quote|backslash)&tops != 0 {
			break
		}
	}
	for n < len(text) && plain[text[n]] {
		n++
	}
	return n
}

// appendText appends text as the inside of a JSON string, or for a terminal.
// Bytes that are not UTF-8 become U+FFFD.
func appendText(b, text []byte, terminal bool) []byte {
	for len(text) > 0 {
		n := plainPrefix(text)
		b = append(b, text[:n]...)
		text = text[n:]
		if len(text) == 0 {
			break
		}
		if text[0] < utf8.RuneSelf {
			b = appendRune(b, rune(text[0]), terminal)
			text = text[1:]
			continue
		}
		// Where one byte is not ASCII, more are likely to follow.
		b, n = appendForms(b, text, min(mixedStretch, len(text)), terminal)
		text = text[n:]
	}
	return b
}

// A form is what is written for a byte that stands alone: up to seven bytes, the
// first lowest, and their number in the highest.
type form uint64

// tables hold appendRune's answers for all bytes, and for the runes below U+10000.
type tables struct {
	forms   [256]form
	literal [1 << 16]bool
}

var jsonTables, terminalTables = tablesFor(false), tablesFor(true)

func tablesFor(terminal bool) func() *tables {
	return sync.OnceValue(func() *tables {
		t := new(tables)
		for c := range t.forms {
			var b [8]byte
			r, _ := utf8.DecodeRune([]byte{byte(c)})
			b[7] = byte(len(appendRune(b[:0], r, terminal)))
			t.forms[c] = form(binary.LittleEndian.Uint64(b[:]))
		}
		for r := range t.literal {
			t.literal[r] = isLiteral(rune(r), terminal)
		}
		return t
	})
}

// appendForms appends at least the first n bytes of text, and returns how many.
// It does not branch on the kind of each byte, which in binary data is a guess.
func appendForms(b, text []byte, n int, terminal bool) (_ []byte, done int) {
	// A byte takes at most six, the last rune may reach beyond n, and a form is stored as eight.
	b = slices.Grow(b, 6*(n+utf8.UTFMax)+8)
	at := len(b)
	room := b[:cap(b)]
	t := jsonTables
	if terminal {
		t = terminalTables
	}
	forms := &t().forms
	literal := &t().literal
	for done < n {
		for ; done+1 < n && !mayStartLongRune(text[done:]); done++ {
			f := forms[text[done]]
			binary.LittleEndian.PutUint64(room[at:], uint64(f))
			at += int(f >> 56)
		}
		r, size := utf8.DecodeRune(text[done:])
		switch {
		case size == 1:
			f := forms[text[done]]
			binary.LittleEndian.PutUint64(room[at:], uint64(f))
			at += int(f >> 56)
		case int(r) < len(literal) && literal[r]:
			// It has two bytes or three.
			room[at] = text[done]
			room[at+1] = text[done+1]
			room[at+size-1] = text[done+size-1]
			at += size
		default:
			at = len(appendRune(room[:at], r, terminal))
		}
		done += size
	}
	return room[:at], done
}

// mayStartLongRune reports whether the first two bytes are 11xxxxxx and 10xxxxxx.
func mayStartLongRune(text []byte) bool {
	return binary.LittleEndian.Uint16(text)&0xc0c0 == 0x80c0
}

// isLiteralASCII reports whether a character stands for itself. A terminal needs no
// escape for quotes or tabs, but one for every other control, or an intruder's entry could
// redraw the investigator's screen.
func isLiteralASCII(r rune, terminal bool) bool {
	if terminal {
		return r == '\t' || ' ' <= r && r <= '~'
	}
	return plain[r]
}

// appendRune is the rule for all text. It appends at most six bytes for each of r's own.
func appendRune(b []byte, r rune, terminal bool) []byte {
	switch {
	case r < utf8.RuneSelf && isLiteralASCII(r, terminal):
		return append(b, byte(r))
	case r == '"' || r == '\\':
		return append(b, '\\', byte(r))
	case r >= utf8.RuneSelf && isLiteral(r, terminal):
		return utf8.AppendRune(b, r)
	case r > 0xffff:
		high, low := utf16.EncodeRune(r)
		b = appendEscape(b, high)
		return appendEscape(b, low)
	}
	return appendEscape(b, r)
}

// hidden is the runes beyond ASCII that JSON lines escape: controls, line separators,
// and marks that are invisible or turn the direction of text. docs/formats/reports.md
// lists them, so that no version of Unicode changes a byte of the output.
var hidden = [...][2]rune{{0x80, 0x9f}, {0xad, 0xad}, {0x61c, 0x61c}, {0x180e, 0x180e}, {0x200b, 0x200f},
	{0x2028, 0x202e}, {0x2060, 0x206f}, {0xfeff, 0xfeff}, {0xfff9, 0xfffb}, {0xe0000, 0xe007f}}

// isLiteral reports whether a rune beyond ASCII stands for itself.
func isLiteral(r rune, terminal bool) bool {
	if terminal {
		return unicode.IsGraphic(r)
	}
	return !slices.ContainsFunc(hidden[:], func(g [2]rune) bool { return g[0] <= r && r <= g[1] })
}

func appendEscape(b []byte, r rune) []byte {
	const digits = "0123456789abcdef"
	return append(b, '\\', 'u', digits[r>>12&15], digits[r>>8&15], digits[r>>4&15], digits[r&15])
}
