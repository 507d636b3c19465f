package input

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

const (
	// relpWindow bounds the unanswered commands of a connection. Beyond it, it is not read.
	relpWindow = 8192
	// answerTimeout is how long a client may leave an answer unread.
	answerTimeout = 30 * time.Second

	relpOK     = "200 OK"
	relpOffers = relpOK + "\nrelp_version=0\nrelp_software=shardwitness\ncommands=syslog"
)

var (
	errNotRELP  = errors.New("this is not RELP: for plain syslog, listen with --syslog")
	errNotTaken = errors.New("a message was read, but the emitter did not take it")
)

func listenRELP(address string) (adapter, string, error) { return listenStreams(address, serveRELP) }

// A relpFrame is "number command length[ data]\n".
type relpFrame struct {
	number  int
	command string
	data    []byte
}

// relpFrame returns the next frame. With errTooLarge it lacks only its data.
func (s *scanner) relpFrame() (f relpFrame, err error) {
	number, end := s.number(0)
	if end == 0 || !s.has(end, ' ') {
		return f, s.notRELP()
	}
	start := end + 1
	for end = start; !s.has(end, ' '); end++ {
		if end-start == 32 {
			return f, s.notRELP()
		}
	}
	f = relpFrame{number: number, command: string(s.peek(end)[start:])}
	start = end + 1
	length, end := s.number(start)
	if s.has(end, ' ') {
		end++
	} else if length > 0 || end == start {
		return f, s.notRELP()
	}
	if length > chain.MaxEntry {
		s.skip(end + length + 1)
		return f, errTooLarge
	}
	if !s.has(end+length, '\n') {
		return f, s.notRELP()
	}
	f.data = s.take(end + length + 1)[end : end+length]
	return f, nil
}

// notRELP tells a stream that is wrong from one that has merely ended.
func (s *scanner) notRELP() error {
	if s.err != nil {
		return s.err
	}
	return errNotRELP
}

// A relpAnswer is owed to the client, and is due once the entry, if any, is saved.
type relpAnswer struct {
	number int
	text   string
	entry  *emitter.Mark
}

// serveRELP answers a message only once it is saved (P1). Whatever is left
// unanswered, the client sends again on its next connection, unless it ends first.
// At a shutdown it does, so a stop that may have left messages unread seals a note (R25).
func serveRELP(stop context.Context, c net.Conn, from emitter.Source, out *sink) {
	session, hangUp := context.WithCancel(out.abort)
	defer hangUp()
	owed := make(chan relpAnswer, relpWindow)
	in := newScanner(c, 16<<10)
	in.claim = out.newStreamClaim(session)
	var hadMore bool // the reader's, until it closes owed
	go func() {
		defer close(owed)
		defer in.claim.release()
		defer in.wipe()
		err := readRELP(session, stop, in, from, out, owed)
		hadMore = in.buffered() > 0 || err == errNotTaken
		if err == errNotRELP || err == errTLS {
			out.refuseUnknownNumber(1, err)
		}
		if err != nil && stop.Err() == nil {
			// The client is gone or confused. During an outage its connections
			// would otherwise pile up here, waiting to be answered.
			time.AfterFunc(stallTime, hangUp)
		}
	}()
	var isDrained bool
	if answerRELP(session, c, out, owed) == nil {
		io.WriteString(c, "0 serverclose 0\n")
		isDrained = discardRest(c) == 0
	}
	hangUp()
	c.Close()
	for range owed {
	}
	if stop.Err() != nil && (hadMore || !isDrained) {
		out.warn("a connection has ended while its sender may have had more")
		out.input.Report(emitter.SourceDropped, 0)
	}
}

// discardRest reads for a moment more, and returns how many bytes came. Closing with
// commands unread resets the connection, which can take the last answers with it.
func discardRest(c net.Conn) int64 {
	c.SetReadDeadline(time.Now().Add(grace))
	in := newScanner(c, 4<<10)
	for in.fill() {
		in.take(in.buffered())
	}
	return in.offset
}

func readRELP(session, stop context.Context, in *scanner, from emitter.Source, out *sink, owed chan<- relpAnswer) error {
	if in.speaksTLS() {
		return errTLS
	}
	isSender := false // a scan of the port is none
	for stop.Err() == nil {
		f, err := in.relpFrame()
		if !isSender && (f.command == "open" || f.command == "syslog") {
			isSender = true
			left := out.lastingSender()
			defer left()
		}
		answer := relpAnswer{number: f.number, text: relpOK}
		switch {
		case err == errTooLarge:
			out.refuse(1, err)
			answer.text = "500 the message is larger than 1 MiB"
		case err != nil:
			return err
		case f.command == "syslog":
			mark, err := out.putFrom(session, from, f.data)
			if err != nil {
				return errNotTaken
			}
			answer.entry = &mark
		case f.command == "open":
			answer.text = relpOffers
		case f.command == "close":
			owed <- answer
			return nil
		default:
			answer.text = "500 only open, syslog and close are supported"
		}
		owed <- answer
	}
	return nil
}

func answerRELP(session context.Context, c net.Conn, out *sink, owed <-chan relpAnswer) error {
	var frame []byte
	for answer := range owed {
		if answer.entry != nil {
			if err := awaitSaved(session, out, *answer.entry, owed); err != nil {
				return err
			}
		}
		frame = fmt.Appendf(frame[:0], "%d rsp %d %s\n", answer.number, len(answer.text), answer.text)
		c.SetWriteDeadline(time.Now().Add(answerTimeout))
		if _, err := c.Write(frame); err != nil {
			return err
		}
	}
	return nil
}

// awaitSaved waits until the oldest entry that is owed an answer is saved. A client
// whose window has filled meanwhile keeps its later messages to itself, and the
// emitter never sees them wait (R25).
func awaitSaved(session context.Context, out *sink, entry emitter.Mark, owed <-chan relpAnswer) error {
	for len(owed)+1 < smallRELPWindow {
		soon, cancel := context.WithTimeout(session, lookEvery)
		_, err := out.host.Wait(soon, entry)
		cancel()
		if err != context.DeadlineExceeded {
			return err
		}
	}
	out.signs.unanswered.Add(1)
	defer out.signs.unanswered.Add(-1)
	_, err := out.host.Wait(session, entry)
	return err
}
