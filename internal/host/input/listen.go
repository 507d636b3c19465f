package input

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/host/descriptors"
)

// errNoPort is for "" and ":", which package net takes to mean every interface.
var errNoPort = errors.New("use PORT for loopback, HOST:PORT or unix://PATH")

// A streamListener takes connections on a port, or on a Unix socket.
type streamListener struct {
	net.Listener
	file *socketFile // nil for a port
}

// listenStream also returns where it listens, or has tried to. That begins with scheme for a port.
func listenStream(address, scheme string) (l streamListener, at string, err error) {
	if path, isSocket := strings.CutPrefix(address, unixScheme); isSocket && path != "" {
		l.Listener, l.file, err = makeSocket("unix", path, net.ListenUnix)
		return l, address, err
	}
	if address == "" || address == ":" || strings.Contains(address, "/") {
		return l, "", errNoPort
	}
	address = Loopback(address)
	l.Listener, err = net.Listen(networkFor("tcp", address), address)
	if err != nil {
		return l, scheme + address, err
	}
	return l, scheme + withChosenPort(address, l.Addr()), nil
}

// mayPass reports whether a failure to listen is one that another program can cause, or end.
func mayPass(err error) bool {
	isOfListening := errors.As(err, new(*net.OpError))
	return isOfListening && (errors.Is(err, unix.EADDRINUSE) || errors.Is(err, unix.EADDRNOTAVAIL) || errors.Is(err, unix.ENOENT))
}

// An awaitedListener is one whose address could not be had at the start. Any local user can take a
// port while the emitter is down, and must not keep the other inputs from being read that way.
type awaitedListener struct {
	open  func(place string) (adapter, string, error)
	place string
	why   error
}

func (l *awaitedListener) run(stop context.Context, out *sink) error {
	out.log.Warn("cannot listen, and will keep trying", "error", l.why)
	for {
		out.input.Report(emitter.SourceUnreadable, 0)
		if !pause(stop, lookEvery) {
			return nil
		}
		listener, at, err := l.open(l.place)
		if err != nil {
			continue
		}
		if c, ok := listener.(io.Closer); ok {
			defer c.Close()
		}
		out.log.Info("listening at last", "address", at)
		return listener.run(stop, out)
	}
}

// A limitedListener serves at most maxConnections at once.
//
// Any local user can hold them all, and so keep the syslog daemon out. Hanging up on
// an idle one would be no cure: the intruder could then have the daemon's connection
// closed, and syslog loses the message that it writes next. So the newcomer waits, and
// its wait is sealed as a delay (R25).
type limitedListener struct {
	net.Listener
	out       *sink
	slots     chan struct{}
	closed    chan struct{}
	closeOnce sync.Once
}

func limitConnections(l net.Listener, out *sink) *limitedListener {
	return &limitedListener{
		Listener: l,
		out:      out,
		slots:    make(chan struct{}, maxConnections),
		closed:   make(chan struct{}),
	}
}

// Accept takes a connection before it has a slot for it, since nothing else shows
// that a client is waiting.
func (l *limitedListener) Accept() (net.Conn, error) {
	l.out.signs.beginListening()
	c, err := l.Listener.Accept()
	l.out.signs.endListening()
	if socket, isSocket := c.(syscall.Conn); isSocket && descriptors.CheckConnection(socket) != nil {
		c.Close()
		l.out.warn("a client is turned away", "error", descriptors.ErrTooMany)
		l.out.noteGap(0)                                      // it may have written and left
		err = &net.OpError{Op: "accept", Err: syscall.EMFILE} // after which net/http tries again
	}
	if err != nil {
		if !errors.Is(err, net.ErrClosed) {
			l.out.input.Report(emitter.SourceUnreadable, 0)
		}
		return nil, err
	}
	if !l.awaitSlot() {
		c.Close()
		l.out.noteUnreadClients()
		return nil, net.ErrClosed
	}
	return &limitedConn{Conn: c, sender: senderOf(c), release: sync.OnceFunc(func() { <-l.slots })}, nil
}

// awaitSlot reports false if the listener is closed first.
func (l *limitedListener) awaitSlot() bool {
	select {
	case l.slots <- struct{}{}:
		return true
	default:
	}
	l.out.warn("the connections are all in use, and a client is waiting", "connections", maxConnections)
	l.out.signs.blocked.Add(1)
	defer l.out.signs.blocked.Add(-1)
	select {
	case l.slots <- struct{}{}:
		return true
	case <-l.closed:
		return false
	}
}

func (l *limitedListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.Listener.Close()
}

// hasQueue reports whether the kernel has connections that were not accepted yet.
func (l streamListener) hasQueue() bool {
	isQueued, _ := poll(l.Listener.(syscall.Conn), unix.POLLIN)
	return isQueued
}

// poll reports, without waiting, whether a socket has one of the events, or has failed. A closed one gives an error.
func poll(socket syscall.Conn, events int16) (hasEvent bool, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return false, err
	}
	err = raw.Control(func(fd uintptr) {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: events}}, 0)
		hasEvent = ready > 0
	})
	return hasEvent, err
}

// A limitedConn gives its slot back when it is closed.
type limitedConn struct {
	net.Conn
	sender  string
	release func()
}

func (c *limitedConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}

// hasLeft reports whether a connection of a limitedListener is closed at either end.
func hasLeft(c net.Conn) bool { return hasEnded(c, unix.POLLRDHUP) }

// isReset is hasLeft for a connection that has ended in both directions.
func isReset(c net.Conn) bool { return hasEnded(c, unix.POLLHUP) }

func hasEnded(c net.Conn, event int16) bool {
	hasEvent, err := poll(c.(*limitedConn).Conn.(syscall.Conn), event)
	return hasEvent || err != nil
}

// streams is an adapter that gives each connection to serve.
type streams struct {
	streamListener
	serve serveFunc
}

type serveFunc func(stop context.Context, c net.Conn, from emitter.Source, out *sink)

func listenStreams(address string, serve serveFunc) (adapter, string, error) {
	l, at, err := listenStream(address, "tcp://")
	if err != nil {
		return nil, at, err
	}
	return streams{l, serve}, at, nil
}

func (s streams) run(stop context.Context, out *sink) error {
	endWatch := s.file.watch(stop, out)
	defer endWatch()
	listener := limitConnections(s.Listener, out)
	// Closing at once would reset the connections that the kernel has queued,
	// whose senders may have written and left.
	defer context.AfterFunc(stop, func() {
		time.Sleep(grace / 5)
		if s.hasQueue() {
			out.noteUnreadClients()
		}
		endWatch() // closing takes the name away
		listener.Close()
	})()
	var serving sync.WaitGroup
	defer serving.Wait()
	for {
		c, err := listener.Accept()
		if err != nil {
			if !pause(stop, 100*time.Millisecond) {
				return nil
			}
			out.warn("cannot accept a connection", "error", err)
			continue
		}
		serving.Go(func() {
			defer c.Close()
			defer context.AfterFunc(stop, func() { c.SetReadDeadline(time.Now().Add(grace)) })()
			defer context.AfterFunc(out.abort, func() { c.Close() })()
			s.serve(stop, c, out.from("", c.(*limitedConn).sender), out)
		})
	}
}

// noteUnreadClients is for a stop that hangs up on clients which have waited for their turn. What they have sent is lost.
func (s *sink) noteUnreadClients() {
	s.input.Report(emitter.SourceUnreadable, 0)
	s.noteGap(0)
}

// noteGap seals, at this place in the stream, that a listener may have dropped so many entries. Zero is for an unknown number.
func (s *sink) noteGap(count uint64) { (*batching.Input)(s.input).ReportGap(count) }

const errTLS = refusal("a sender speaks TLS, and listeners do not: turn that off, or have a local collector end it")

// speaksTLS reports whether a connection begins with a client's greeting. It waits for no byte
// that a sender of anything else might never send.
func (s *scanner) speaksTLS() bool {
	const handshake, version, clientHello = 22, 3, 1
	return s.has(0, handshake) && s.has(1, version) && s.has(5, clientHello)
}
