package input

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

const (
	// relpWindow bounds the unanswered commands of a connection. Beyond it, it is not read.
	relpWindow = 8192
	// answerTimeout is how long a client may leave an answer unread.
	answerTimeout = 30 * time.Second
	// hangUpTime is how long a client gets to hang up at its first 500.
	hangUpTime = 2 * time.Second

	relpOK     = "200 OK"
	relpOffers = relpOK + "\nrelp_version=0\nrelp_software=shardwitness\ncommands=syslog"
)

var (
	errNotRELP  = errors.New("this is not RELP: for plain syslog, listen with --syslog")
	errNotTaken = errors.New("a message was read, but the emitter did not take it")
	errHungUp   = errors.New("the client has hung up at a refusal")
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
	isDue  *atomic.Bool // if not nil, it is set just before the answer is written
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
		owesClose, err := readRELP(session, stop, c, in, from, out, owed)
		hadMore = in.buffered() > 0 || err == errNotTaken
		if err == errNotRELP || err == errTLS {
			out.refuseUnknownNumber(1, err)
		} else if (owesClose || hadMore) && hasBrokenOff(err) {
			// A client that has ended so may have lost what it had not sent, as rsyslog does even
			// with no answer owed. One that comes back repeats all whose answers it has not read.
			out.warn("a client has left without closing its session, so messages may be lost or repeated")
			out.noteGap(0)
		}
		if err != nil && stop.Err() == nil {
			// The client is gone or confused. During an outage its connections
			// would otherwise pile up here, waiting to be answered.
			time.AfterFunc(stallTime, hangUp)
		}
	}()
	var isDrained bool
	err := answerRELP(session, c, out, owed)
	if err == nil {
		io.WriteString(c, "0 serverclose 0\n")
		isDrained = discardRest(c) == 0
	}
	// What a client has sent before it died is still taken, since nobody will send it again.
	if !hasLeft(c) {
		hangUp()
		c.Close()
	}
	for range owed {
	}
	if stop.Err() != nil && (hadMore || !isDrained) {
		out.warn("a connection has ended while its sender may have had more")
		out.noteGap(0)
	}
}

// hasBrokenOff reports whether readRELP has ended without the client's "close", and not because of a stop.
func hasBrokenOff(err error) bool { return err != nil && !errors.Is(err, os.ErrDeadlineExceeded) }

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

// readRELP returns no error after a "close" or a stop. A client owes a "close" once it has opened a session and used it.
func readRELP(session, stop context.Context, c net.Conn, in *scanner, from emitter.Source, out *sink, owed chan<- relpAnswer) (owesClose bool, _ error) {
	if in.speaksTLS() {
		return false, errTLS
	}
	isSender := false // a scan of the port is none
	hasOpened := false
	wasRefused := false
	for stop.Err() == nil {
		f, err := in.relpFrame()
		if !isSender && (f.command == "open" || f.command == "syslog") {
			isSender = true
			left := out.lastingSender()
			defer left()
		}
		hasOpened = hasOpened || f.command == "open"
		owesClose = owesClose || hasOpened && f.command == "syslog"
		answer := relpAnswer{number: f.number, text: relpOK}
		switch {
		case err == errTooLarge:
			out.refuse(1, err)
			answer.text = "500 the message is larger than 1 MiB"
			if !wasRefused {
				answer.isDue = new(atomic.Bool)
			}
			wasRefused = true
		case err != nil:
			if err != errNotRELP && hasBrokenOff(err) && in.buffered() > 0 {
				out.refuse(1, errCut)
			}
			return owesClose, err
		case f.command == "syslog":
			mark, err := out.putFrom(session, from, f.data)
			if err != nil {
				return owesClose, errNotTaken
			}
			answer.entry = &mark
		case f.command == "open":
			answer.text = relpOffers
		case f.command == "close":
			owed <- answer
			return owesClose, nil
		default:
			answer.text = "500 only open, syslog and close are supported"
		}
		owed <- answer
		if answer.isDue != nil && hangsUpAt(session, answer, c, out) {
			return owesClose, errHungUp
		}
	}
	return owesClose, nil
}

// hangsUpAt waits to see whether the client stays after a refusal. rsyslog does not, and sends all later
// messages again. It reads answers only while it sends, so a quiet one stays for now, and must not be kept waiting.
func hangsUpAt(session context.Context, refusal relpAnswer, c net.Conn, out *sink) bool {
	out.signs.blocked.Add(1)
	defer out.signs.blocked.Add(-1)
	for !refusal.isDue.Load() {
		// A client that leaves before it can have heard has died, and will send nothing again.
		if !pause(session, hangUpTime/100) || hasLeft(c) && !refusal.isDue.Load() {
			return false
		}
	}
	for began := time.Now(); time.Since(began) < hangUpTime && pause(session, hangUpTime/100); {
		if isReset(c) { // a client that has only closed its sending side still wants its answers
			return true
		}
	}
	return false
}

func answerRELP(session context.Context, c net.Conn, out *sink, owed <-chan relpAnswer) error {
	var frame []byte
	for answer := range owed {
		if answer.entry != nil {
			if err := awaitSaved(session, out, *answer.entry, owed); err != nil {
				return err
			}
		}
		if answer.isDue != nil {
			answer.isDue.Store(true)
		}
		frame = fmt.Appendf(frame[:0], "%d rsp %d %s\n", answer.number, len(answer.text), answer.text)
		c.SetWriteDeadline(time.Now().Add(answerTimeout))
		if _, err := c.Write(frame); err != nil {
			return err
		}
	}
	return nil
}

// awaitSaved waits until the oldest entry that is owed an answer is saved. A client whose window
// has filled meanwhile keeps its later messages to itself, and the emitter never sees them wait (R25).
// No client says how large its window is, so it may be full whenever the client has stopped sending.
func awaitSaved(session context.Context, out *sink, entry emitter.Mark, owed <-chan relpAnswer) error {
	if out.isSettled(entry) {
		return out.awaitEntry(session, entry)
	}
	var stalled int32 // one while this client counts as unanswered
	setStalled := func(now int32) {
		out.signs.unanswered.Add(now - stalled)
		stalled = now
	}
	defer setStalled(0)
	for {
		before := len(owed)
		soon, cancel := context.WithTimeout(session, lookEvery)
		err := out.awaitEntry(soon, entry)
		cancel()
		if err != context.DeadlineExceeded {
			return err
		}
		if len(owed) == before {
			setStalled(1)
		} else {
			setStalled(0)
		}
	}
}
