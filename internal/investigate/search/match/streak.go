package match

import (
	"regexp/syntax"
	"unicode/utf8"
)

// A streak is some bytes in a row, each from one set. An expression for a hash or a token, such as
// [a-f0-9]{64}, requires no text, but it does require a streak. Every entry has the zero streak.
type streak struct {
	length int
	allows [256]bool
}

// streakIn returns a streak that every match of an expression has.
func streakIn(re *syntax.Regexp) (s streak) {
	switch re.Op {
	case syntax.OpRepeat:
		if re.Sub[0].Op == syntax.OpCharClass {
			// Each character takes at least one byte.
			return streak{length: re.Min, allows: bytesOfClass(re.Sub[0].Rune)}
		}
	case syntax.OpCapture, syntax.OpPlus:
		return streakIn(re.Sub[0])
	case syntax.OpConcat:
		for _, part := range re.Sub {
			if other := streakIn(part); other.length > s.length {
				s = other
			}
		}
	case syntax.OpAlternate:
		s = streakIn(re.Sub[0])
		for _, alternative := range re.Sub[1:] {
			other := streakIn(alternative)
			s.length = min(s.length, other.length)
			for b := range s.allows {
				s.allows[b] = s.allows[b] || other.allows[b]
			}
		}
	}
	return s
}

// bytesOfClass returns at least the bytes that a class can match. Each of its ranges is a first and a last character.
// The parser has already added their other cases, if those count.
func bytesOfClass(ranges []rune) (set [256]bool) {
	const lastByte = 0xff
	for i := 0; i < len(ranges); i += 2 {
		first, last := ranges[i], ranges[i+1]
		if last >= utf8.RuneSelf {
			// Any byte beyond ASCII may be part of such a character, or be taken for the replacement character.
			first = min(first, utf8.RuneSelf)
			last = lastByte
		}
		for b := first; b <= last; b++ {
			set[b] = true
		}
	}
	return set
}

func (s *streak) isIn(entry []byte) bool {
	// Each place is tried from its end, since one wrong byte there rules out all places that include it.
	// The bytes from start up to checked are known to be allowed, so none is read twice.
	for start, checked := 0, 0; start+s.length <= len(entry); {
		end := start + s.length
		at := end
		for at > checked && s.allows[entry[at-1]] {
			at--
		}
		if at == checked {
			return true
		}
		start, checked = at, end
	}
	return false
}
