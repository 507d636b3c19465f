package input

import (
	"bytes"
	"io"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// A scanner cuts a stream into entries. Unlike bufio's, it changes no byte, goes
// on after an oversize entry, and wipes what it has given out: a slice that it
// returns is valid until the next call.
type scanner struct {
	r    io.Reader
	err  error // why nothing more can be read
	size int   // of buf, except while a larger entry passes through
	// claim, if not nil, is asked before buf gets another size.
	claim *bufferClaim

	buf                []byte
	wiped, start, stop int   // buf[wiped:start] was given out, and buf[start:stop] is next
	offset             int64 // of buf[start] in the stream
}

func newScanner(r io.Reader, size int) *scanner { return &scanner{r: r, size: size} }

func (s *scanner) buffered() int { return s.stop - s.start }

// end makes the scanner read no more than it already has.
func (s *scanner) end(err error) { s.err = err }

func (s *scanner) wipe() { clear(s.buf[:s.stop]) }

// release wipes what was last given out.
func (s *scanner) release() {
	clear(s.buf[s.wiped:s.start])
	s.wiped = s.start
}

// fill reads more, and reports false if there is no more.
func (s *scanner) fill() bool {
	if s.err != nil {
		return false
	}
	s.release()
	held, into := s.buffered(), s.buf
	if held == len(s.buf) || held <= len(s.buf)/4 && len(s.buf) > s.size {
		size := max(s.size, 2*held)
		s.err = s.claim.resize(size)
		if s.err != nil {
			return false
		}
		into = make([]byte, size)
		seal.Erasing(func() { copy(into, s.buf[s.start:s.stop]) })
		s.wipe()
	} else if s.start > 0 {
		seal.Erasing(func() { copy(into, s.buf[s.start:s.stop]) })
		clear(into[held:s.stop])
	}
	n, err := s.r.Read(into[held:])
	s.buf, s.wiped, s.start, s.stop, s.err = into, 0, 0, held+n, err
	return n > 0 || err == nil
}

// peek returns the next n bytes without consuming them, or fewer if the stream ends.
func (s *scanner) peek(n int) []byte {
	s.release()
	for s.buffered() < n && s.fill() {
	}
	return s.buf[s.start:min(s.stop, s.start+n)]
}

// take consumes n bytes that are buffered.
func (s *scanner) take(n int) []byte {
	s.start += n
	s.offset += int64(n)
	return s.buf[s.start-n : s.start]
}

// skip consumes n bytes without holding them, or fewer if the stream ends.
func (s *scanner) skip(n int) {
	for n > 0 && (s.buffered() > 0 || s.fill()) {
		n -= len(s.take(min(n, s.buffered())))
	}
}

// line returns the next line without its newline.
func (s *scanner) line() ([]byte, error) { return s.lineOf(chain.MaxEntry) }

// lineOf is line for lines of up to limit bytes. It skips a longer one and returns errTooLarge.
func (s *scanner) lineOf(limit int) ([]byte, error) {
	line, _, err := s.endedBy("\n", limit)
	return line, err
}

// endedBy is lineOf for lines that any of the given bytes may end. It also returns that byte,
// or nothing if the stream has ended first.
func (s *scanner) endedBy(ends string, limit int) (line []byte, end string, err error) {
	s.release()
	searched, skipped := 0, false
	for {
		var i int
		// The search leaves text in vector registers, which the next signal would spill to memory.
		seal.Erasing(func() { i = bytes.IndexAny(s.buf[s.start+searched:s.stop], ends) })
		if i >= 0 {
			line = s.take(searched + i + 1)
			line, end = line[:len(line)-1], string(line[len(line)-1:])
			if skipped || len(line) > limit {
				return nil, end, errTooLarge
			}
			return line, end, nil
		}
		if searched = s.buffered(); searched > limit {
			s.take(searched)
			searched, skipped = 0, true
		}
		if !s.fill() {
			break
		}
	}
	if skipped {
		s.take(s.buffered())
		return nil, "", errTooLarge
	}
	line, err = s.rest()
	return line, "", err
}

// rest deals with what is left of a stream that has ended. If its writer ended
// it, that is a last entry. Otherwise it is part of one.
func (s *scanner) rest() ([]byte, error) {
	rest := s.take(s.buffered())
	switch {
	case len(rest) == 0:
		return nil, s.err
	case s.err != io.EOF:
		return nil, errCut
	case len(rest) > chain.MaxEntry:
		return nil, errTooLarge
	}
	return rest, nil
}

// number reads up to nine digits, at bytes ahead, without consuming them. It
// waits for the byte after them and for no other, which may never come.
func (s *scanner) number(at int) (value, end int) {
	for end = at; end < at+9; end++ {
		b := s.peek(end + 1)
		if len(b) <= end || b[end] < '0' || b[end] > '9' {
			break
		}
		value = 10*value + int(b[end]-'0')
	}
	return value, end
}

// has reports whether c comes at bytes ahead.
func (s *scanner) has(at int, c byte) bool {
	b := s.peek(at + 1)
	return len(b) > at && b[at] == c
}
