package views

import (
	"bytes"
	"unicode/utf8"
)

// This file undoes the escapes of single bytes, and takes out colour codes.

// An escaping writes some things as sequences that begin with one byte, its sign.
type escaping struct {
	sign byte
	// read appends what the sequence at a place stands for, and returns its length. That is zero if the sign begins none.
	read func(to, text []byte, at int) (extended []byte, length int)
}

// undo is a decoder.
func (e escaping) undo(to, text []byte) (_ []byte, isDecoded bool) {
	copied := 0
	for from := 0; ; {
		skipped := bytes.IndexByte(text[from:], e.sign)
		if skipped < 0 {
			break
		}
		at := from + skipped
		var length int
		to, length = e.read(append(to, text[copied:at]...), text, at)
		isDecoded = isDecoded || length > 0
		copied = at + length
		from = at + max(length, 1)
	}
	if !isDecoded {
		return to, false
	}
	return append(to, text[copied:]...), true
}

// syslogEscapes are those of rsyslog and sudo, which write a tab as #011. Sudo also writes a space so.
// Any text may be their work, since a template decides what rsyslog's files look like.
var syslogEscapes = escaping{'#', func(to, text []byte, at int) ([]byte, int) {
	const del = 0x7f
	if c, isOctal := octalByte(text[at+1:]); isOctal && (c <= ' ' || c == del) {
		return append(to, c), len("#011")
	}
	return to, 0
}}

// byteEscapes are the \x22 of nginx, Apache, systemd and the kernel, and the \303 of OpenSSH and strace.
// Some of those leave a backslash as it is, so these are also undone without the other escapes of strings.
var byteEscapes = escaping{'\\', readByteEscape}

func readByteEscape(to, text []byte, at int) ([]byte, int) {
	rest := text[at+1:]
	if len(rest) > 0 && rest[0] == 'x' {
		if c, isHex := hexByte(rest[1:]); isHex {
			return append(to, c), len(`\x22`)
		}
	}
	if c, isOctal := octalByte(rest); isOctal {
		return append(to, c), len(`\303`)
	}
	if bytes.HasPrefix(rest, []byte("e[")) { // as Ruby and shells write a colour code
		return append(to, escape), len(`\e`)
	}
	return to, 0
}

// xmlEscapes are the five that XML defines, as in a Windows event, and characters by their numbers.
var xmlEscapes = escaping{'&', func(to, text []byte, at int) ([]byte, int) {
	const longest = len("&#x0010FFFF;")
	if reference, isByNumber := bytes.CutPrefix(text[at:min(at+longest, len(text))], []byte("&#")); isByNumber {
		number, _, isEnded := bytes.Cut(reference, []byte(";"))
		digits, base := number, 10
		if len(number) > 0 && number[0]|0x20 == 'x' {
			digits, base = number[1:], 16
		}
		if r, isCharacter := characterOf(digits, base); isCharacter && isEnded {
			return utf8.AppendRune(to, r), len("&#;") + len(number)
		}
	}
	for i, entity := range [...]string{"&amp;", "&lt;", "&gt;", "&quot;", "&apos;"} {
		if bytes.HasPrefix(text[at:], []byte(entity)) {
			return append(to, `&<>"'`[i]), len(entity)
		}
	}
	return to, 0
}}

var urlEscapes = escaping{'%', func(to, text []byte, at int) ([]byte, int) {
	if c, isHex := hexByte(text[at+1:]); isHex {
		return append(to, c), len("%20")
	}
	return to, 0
}}

// undoForm is a decoder. Only in a form does a plus sign stand for a space, so this reading is a view beside that of a URL.
func undoForm(to, text []byte) (_ []byte, isDecoded bool) {
	start := len(to)
	to, isForm := withFormSpaces(to, text)
	if !isForm {
		return to, false
	}
	end := len(to)
	if extended, isEscaped := urlEscapes.undo(to, to[start:end]); isEscaped {
		return append(extended[:start], extended[end:]...), true
	}
	return to, true
}

// withFormSpaces is a decoder. It puts a space for each plus sign in a word such as "cmd=wget+x".
func withFormSpaces(to, text []byte) (_ []byte, isDecoded bool) {
	if bytes.IndexByte(text, '+') < 0 {
		return to, false
	}
	lastPlus := bytes.LastIndexByte(text, '+')
	firstValue := bytes.IndexByte(text, '=')
	if firstValue < 0 || lastPlus < firstValue {
		return to, false
	}
	start := len(to)
	to = append(to, text...)
	isInValue := false
	for i := firstValue; i <= lastPlus; i++ {
		switch c := text[i]; {
		case c == '=':
			isInValue = true
		case c == ' ' || c == '"':
			isInValue = false
		case c == '+' && isInValue:
			to[start+i], isDecoded = ' ', true
		}
	}
	return to, isDecoded
}

const escape = 0x1b

// colourCodes are a terminal's control sequences (ECMA-48), such as ESC [ 1 ; 3 1 m, and its ESC ( B. They stand for nothing.
var colourCodes = escaping{escape, func(to, text []byte, at int) ([]byte, int) {
	rest := text[at:]
	if bytes.HasPrefix(rest, []byte("\x1b(B")) {
		return to, len("\x1b(B")
	}
	if !bytes.HasPrefix(rest, []byte("\x1b[")) {
		return to, 0
	}
	end := len("\x1b[")
	for end < len(rest) && ' ' <= rest[end] && rest[end] <= '?' {
		end++
	}
	if end == len(rest) || rest[end] < '@' || rest[end] > '~' {
		return to, 0
	}
	return to, end + 1
}}

// characterOf reads the number of a character.
func characterOf(digits []byte, base int) (r rune, isCharacter bool) {
	for _, digit := range digits {
		value := int(digitValues[digit])
		if value >= base || r > utf8.MaxRune {
			return 0, false
		}
		r = r*rune(base) + rune(value)
	}
	return r, len(digits) > 0 && utf8.ValidRune(r)
}

// hexByte reads the two digits with which a text begins.
func hexByte(text []byte) (c byte, isHex bool) {
	if len(text) < 2 {
		return 0, false
	}
	high, low := digitValues[text[0]], digitValues[text[1]]
	return high<<4 | low, high < 16 && low < 16
}

// octalByte reads the three digits with which a text begins.
func octalByte(text []byte) (c byte, isOctal bool) {
	if len(text) < 3 {
		return 0, false
	}
	high, middle, low := digitValues[text[0]], digitValues[text[1]], digitValues[text[2]]
	return high<<6 | middle<<3 | low, high < 4 && middle < 8 && low < 8
}

// digitValues has 16 for a byte that is no hexadecimal digit.
var digitValues = func() (values [256]byte) {
	for c := range values {
		values[c] = 16
	}
	for value := range byte(16) {
		values["0123456789abcdef"[value]] = value
		values["0123456789ABCDEF"[value]] = value
	}
	return values
}()
