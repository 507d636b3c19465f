package export

import (
	"encoding/base64"
	"encoding/binary"
	"strconv"
	"time"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/shardwitness/shardwitness/rebuild"
)

// AppendApart appends an entry that is not valid as a JSON line. It has no field
// "message", so that no importer takes it for a proven one.
func AppendApart(b []byte, e rebuild.Entry, why string) []byte {
	b = append(new(liner).appendObject(b, &e, "claimed_message"), `,"valid":false,"why":"`...)
	return append(appendText(b, []byte(why), false), "\"}\n"...)
}

// A liner writes entries as JSON, and remembers what neighbours have in common.
type liner struct{ claimed, witnessed clock }

// appendObject leaves the object open. Host names need no escapes.
func (l *liner) appendObject(b []byte, e *rebuild.Entry, field string) []byte {
	b = append(append(append(b, `{"host":"`...), e.Host...), `","life":`...)
	b = append(strconv.AppendUint(b, uint64(e.Life), 10), `,"seq":`...)
	b = append(strconv.AppendUint(b, e.Seq, 10), `,"datetime":"`...)
	b = append(l.claimed.append(b, e.Time), `","timestamp_desc":"Time Sealed","`...)
	if !e.Witnessed.IsZero() {
		b = append(l.witnessed.append(append(b, `witnessed":"`...), e.Witnessed), `","`...)
	}
	b = appendText(append(append(b, field...), `":"`...), e.Data, false)
	if !utf8.Valid(e.Data) {
		b = append(append(append(b, `","`...), field...), `_base64":"`...)
		b = base64.StdEncoding.AppendEncode(b, e.Data)
	}
	return append(b, '"')
}

// A clock writes RFC 3339 with microseconds, and formats each second only once.
type clock struct {
	second int64
	text   []byte
}

func (c *clock) append(b []byte, t time.Time) []byte {
	if c.text == nil || t.Unix() != c.second {
		c.second, c.text = t.Unix(), t.UTC().AppendFormat(c.text[:0], "2006-01-02T15:04:05")
	}
	b = append(b, c.text...)
	point := len(b)
	b = strconv.AppendInt(b, 1e6+int64(t.Nanosecond()/1e3), 10)
	b[point] = '.'
	return append(b, 'Z')
}

// plain marks the bytes that stand for themselves in a JSON string that is also safe inside HTML.
var plain = func() (plain [256]bool) {
	for c := ' '; c <= '~'; c++ {
		plain[c] = c != '"' && c != '\\' && c != '<' && c != '>' && c != '&'
	}
	return plain
}()

// plainPrefix returns how many of text's first bytes are plain. It looks at eight at a time.
func plainPrefix(text []byte) (n int) {
	const ones, tops = 0x0101010101010101, 0x8080808080808080
	for ; n+8 <= len(text); n += 8 {
		x := binary.LittleEndian.Uint64(text[n:])
		quote, angle, slash := (x|4*ones)^'&'*ones, (x|2*ones)^'>'*ones, x^'\\'*ones // '"'|4 is '&', and '<'|2 is '>'
		if (x|(x+ones)|(x-' '*ones)|(quote-ones)|(angle-ones)|(slash-ones))&tops != 0 {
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
	for {
		n := plainPrefix(text)
		if b, text = append(b, text[:n]...), text[n:]; len(text) == 0 {
			return b
		}
		r, size := utf8.DecodeRune(text)
		switch text = text[size:]; {
		case terminal && (r == '\t' || ' ' <= r && r <= '~'):
			b = append(b, byte(r))
		case r == '"' || r == '\\':
			b = append(b, '\\', byte(r))
		case r == utf8.RuneError || r >= utf8.RuneSelf && unicode.IsGraphic(r):
			b = utf8.AppendRune(b, r)
		case r > 0xffff:
			high, low := utf16.EncodeRune(r)
			b = appendEscape(appendEscape(b, high), low)
		default: // controls, line separators, and the marks that reverse the direction of text
			b = appendEscape(b, r)
		}
	}
}

func appendEscape(b []byte, r rune) []byte {
	const digits = "0123456789abcdef"
	return append(b, '\\', 'u', digits[r>>12&15], digits[r>>8&15], digits[r>>4&15], digits[r&15])
}
