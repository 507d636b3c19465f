package input

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// listenSyslog takes each syslog message as an entry. Messages are not parsed,
// so RFC 5424, RFC 3164 and what is neither are all kept as they came.
func listenSyslog(url string) (adapter, string, error) {
	switch scheme, address, _ := strings.Cut(url, "://"); {
	case address == "":
	case scheme == "tcp":
		return listenStreams(address, serveSyslog)
	case scheme == "udp":
		return listenUDP(address)
	case scheme == "unix":
		return listenUnix(address)
	}
	return nil, "", errors.New("use tcp://ADDR, udp://ADDR or unix://PATH")
}

func serveSyslog(_ context.Context, c net.Conn, from emitter.Source, out *sink) {
	conn := &drainedConn{Conn: c, patience: lastWait}
	stream := newSyslogStream(conn, 16<<10, &out.signs)
	stream.in.claim = out.newStreamClaim(out.abort)
	defer stream.in.claim.release()
	if stream.in.speaksTLS() {
		out.refuseUnknownNumber(1, errTLS)
		return
	}
	next := func() ([]byte, error) {
		message, err := stream.next()
		if err == nil && stream.seemsCutShort {
			return message, errSeemsCutShort
		}
		return message, err
	}
	out.drainFrom(from, stream.in, next) // however a connection ends, the others go on
	if !conn.isDrained {
		out.warn("a connection has ended while its sender may have had more")
		out.noteGap(0)
	}
}

// lastWait is for how long, in all, a sender is waited for once the deadline of a stop has passed.
const lastWait = grace / 2

// A drainedConn reads on past the deadline of a stop, for as long as it hardly has to wait. That
// deadline can pass while the input waits for room, and a sender never repeats what it has written.
type drainedConn struct {
	net.Conn
	isOverdue bool
	patience  time.Duration // what is left of lastWait
	isDrained bool          // the sender has ended or fallen silent, and all of its bytes were read
	hasSent   bool          // a byte has come
}

func (c *drainedConn) Read(p []byte) (int, error) {
	if !c.isOverdue {
		n, err := c.read(p)
		c.isOverdue = errors.Is(err, os.ErrDeadlineExceeded)
		if !c.isOverdue {
			c.isDrained = c.endsWithAllRead(err)
			return n, err
		}
	}
	began := time.Now()
	c.SetReadDeadline(began.Add(c.patience))
	n, err := c.read(p)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		c.isDrained = c.patience >= lastWait/2
	} else {
		c.isDrained = c.endsWithAllRead(err)
	}
	c.patience -= time.Since(began)
	return n, err
}

func (c *drainedConn) read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.hasSent = true
	}
	return n, err
}

// endsWithAllRead reports whether the error of a read shows that the sender had nothing more.
//
// Only an orderly end comes after the last byte. A sender can write, close and exit while the
// input is pushed back. Its kernel gives up on the rest after some minutes, and resets the connection.
// Nothing pushes a connection's first byte back, so a reset without any is a probe of the port,
// as load balancers make them.
func (c *drainedConn) endsWithAllRead(err error) bool {
	isProbe := !c.hasSent && errors.Is(err, syscall.ECONNRESET)
	return err == io.EOF || isProbe
}

// A syslogStream cuts one connection into messages, in either framing of RFC 6587.
//
// The first message decides which. A sender that ends messages with newlines passes on
// the newlines in an intruder's text too, and what follows one may look like a count.
// To believe that count would swallow the messages after it.
//
// Some senders, such as Python's, end messages with a NUL. So that ends one too, unless the
// sender has first shown that it uses newlines. A newline always ends one: whatever a message
// holds, it cannot make the later ones wait for an end that never comes.
type syslogStream struct {
	conn  io.Reader
	in    *scanner // reads conn through Read
	signs *signs

	hasBegun  bool
	hasCounts bool   // the first message had one
	isJSON    bool   // the first message began as an object does
	ends      string // the bytes that end a message without a count; empty until that is known
	lastEnd   string // that of the last such message

	// seemsCutShort means that the connection was closed inside its last message, which is kept.
	// Some senders end each message by closing, but theirs cannot be told from one that is cut short.
	seemsCutShort bool

	isInMessage bool
	isAwaited   bool        // the rest of this message has had to be waited for
	overdue     *time.Timer // runs from then; all messages share it, since a sender can make each one wait
}

func newSyslogStream(conn io.Reader, bufferSize int, signs *signs) *syslogStream {
	s := &syslogStream{conn: conn, signs: signs}
	s.in = newScanner(s, bufferSize)
	return s
}

// next returns the next message.
func (s *syslogStream) next() ([]byte, error) {
	s.skipSecondEnd()
	s.in.peek(1) // a sender may be silent between messages for as long as it likes
	s.isInMessage = true
	defer s.endMessage()

	if !s.hasBegun {
		s.hasBegun = true
		_, _, s.hasCounts = s.count()
		s.isJSON = s.in.has(0, '{')
		if !s.opensMessage(0) {
			s.ends = newlineOnly
		}
	}
	if !s.hasCounts {
		return s.line()
	}
	length, start, isCounted := s.count()
	if !isCounted {
		return s.line()
	}
	frame := start + length
	if length > chain.MaxEntry {
		s.in.skip(frame)
		return nil, errTooLarge
	}
	if len(s.in.peek(frame)) < frame {
		part, err := s.in.rest() // with its count, which shows how short it is
		s.seemsCutShort = err == nil
		return part, err
	}
	return s.in.take(frame)[start:], nil
}

const (
	newlineOnly  = "\n"
	nul          = "\x00"
	newlineOrNUL = newlineOnly + nul
)

// line returns a message that runs to its ending byte, or to the end of the connection.
func (s *syslogStream) line() ([]byte, error) {
	if s.ends == "" && s.lastEnd == newlineOnly && s.beginsAsTheFirstDid() {
		s.ends = newlineOnly
	}
	message, end, err := s.in.endedBy(cmp.Or(s.ends, newlineOrNUL), chain.MaxEntry)
	s.lastEnd = end
	if end == nul {
		s.ends = newlineOrNUL
	}
	if err == nil && end == "" {
		s.seemsCutShort = true
	}
	return message, err
}

// beginsAsTheFirstDid reports whether a second message begins here, and not a further line of
// the first, which may well be JSON or markup.
func (s *syslogStream) beginsAsTheFirstDid() bool {
	if s.isJSON {
		return s.in.has(0, '{')
	}
	if !s.in.has(0, '<') {
		return false
	}
	_, end := s.in.number(1)
	return end > 1 && s.in.has(end, '>')
}

// skipSecondEnd passes over the NUL of a sender that ends each message with a newline and a NUL.
func (s *syslogStream) skipSecondEnd() {
	if s.ends != newlineOnly && s.lastEnd == newlineOnly && s.in.has(0, 0) {
		s.in.take(1)
		s.ends, s.lastEnd = newlineOrNUL, nul
	}
}

// count returns the length of the next message and where it starts, if it is counted.
// A number is a count only before what opens a message, since a stray line may begin with one too.
func (s *syslogStream) count() (length, start int, isCounted bool) {
	length, end := s.in.number(0)
	isCounted = length > 0 && s.in.has(end, ' ') && s.opensMessage(end+1)
	return length, end + 1, isCounted
}

// opensMessage reports whether a priority or a JSON object begins at bytes ahead.
func (s *syslogStream) opensMessage(at int) bool { return s.in.has(at, '<') || s.in.has(at, '{') }

// Read marks the input as held back while a message stays unfinished (R25). If its count
// is too high, or its sender ends messages in some other way, all that is sent after it
// waits here, and the host would look like one with nothing to say.
func (s *syslogStream) Read(p []byte) (int, error) {
	if s.isInMessage && !s.isAwaited {
		s.isAwaited = true
		if s.overdue == nil {
			s.overdue = time.AfterFunc(lookEvery, func() { s.signs.blocked.Add(1) })
		} else {
			s.overdue.Reset(lookEvery)
		}
	}
	return s.conn.Read(p)
}

func (s *syslogStream) endMessage() {
	s.isInMessage = false
	if !s.isAwaited {
		return
	}
	wasInTime := s.overdue.Stop()
	if !wasInTime {
		s.signs.blocked.Add(-1)
	}
	s.isAwaited = false
}
