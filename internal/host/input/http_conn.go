package input

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
)

const errNotHTTP = refusal("a request is not valid HTTP, or has ended within its header")

// A requestListener's connections count as refused the requests that net/http turns away by itself.
type requestListener struct {
	net.Listener
	out    *sink
	unread *atomic.Int32 // the connections whose first request has yet to come to the handler
}

func (l requestListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if onAPort, isTCP := conn.(*limitedConn).Conn.(*net.TCPConn); isTCP {
		onAPort.SetKeepAlive(false) // a client that has closed still answers those, which would pass for its stay
	}
	l.unread.Add(1)
	endUnread := sync.OnceFunc(func() { l.unread.Add(-1) })
	return &requestConn{Conn: conn, sender: conn.(*limitedConn).sender, out: l.out, endUnread: endUnread}, nil
}

type requestConn struct {
	net.Conn
	sender    string
	out       *sink
	endUnread func()

	// These are of the present request.
	hasBegun  atomic.Bool
	isHandled atomic.Bool  // it has come to the handler
	seenAfter atomic.Int64 // its client was still there after so long
	isOver    atomic.Bool  // the handler has returned, so nothing more of it will be taken

	probe        probe
	confirmation atomic.Pointer[confirmation] // of the last request

	// buffer is the one that net/http reads this connection through. It has the ends of bodies,
	// and goes to a pool when the connection ends.
	buffer []byte
	isTLS  bool
}

// Read first wipes what net/http has finished with.
func (c *requestConn) Read(p []byte) (int, error) {
	if len(p) <= len(c.buffer) {
		clear(p)
	}
	n, err := c.Conn.Read(p)
	c.watchForReset(err)
	if c.buffer == nil {
		c.buffer = p
		c.isTLS = newScanner(bytes.NewReader(p[:n]), 8).speaksTLS()
	}
	return n, err
}

func (c *requestConn) watchForReset(err error) {
	wasReset := errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
	if last := c.confirmation.Load(); last != nil && wasReset {
		last.isMissed.Store(true)
	}
}

// Close first learns whether the last confirmation was read. A client that has left just before it resets the connection.
func (c *requestConn) Close() error {
	last := c.confirmation.Swap(nil)
	if last == nil {
		return c.Conn.Close()
	}
	finish := func() error {
		awaitReplies(c)
		if c.owesReply() || hasFailed(c.socket()) {
			last.isMissed.Store(true)
		}
		last.conclude()
		return c.Conn.Close()
	}
	if !c.owesReply() {
		return finish()
	}
	c.socket().(*net.TCPConn).CloseWrite() // the client may be reading to the end
	go finish()
	return nil
}

// hasFailed reports whether a socket has a reset that no call has returned yet.
func hasFailed(socket syscall.Conn) (hasFailed bool) {
	if raw, err := socket.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			failure, _ := syscall.GetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_ERROR)
			hasFailed = failure != 0
		})
	}
	return hasFailed
}

// wipe is for a connection of which nothing more will be taken. The buffer may have bytes that
// net/http has yet to pass on, and it would pass on NULs in their place.
func (c *requestConn) wipe() { clear(c.buffer) }

// Write shows a request too. net/http does not call a connection active again for
// one that has arrived whole, but it answers it.
//
// If the client has left, an answer or a "100 Continue" passes for written, so that net/http goes on to any further requests.
// Otherwise an answer that cannot be written ends the connection. A "100 Continue" that cannot be
// written does not: the handler goes on to read the body, and wipes the buffer afterwards.
func (c *requestConn) Write(p []byte) (int, error) {
	c.hasBegun.Store(true)
	n, err := c.probe.writeRest(c.Conn, p)
	c.watchForReset(err)
	if err != nil && isReset(c.Conn) {
		return len(p), nil
	}
	if err != nil && c.isOver.Load() {
		c.wipe()
	}
	return n, err
}

// hasLeft reports whether the client has closed its sending side, at least. It knows sooner than the request's context does.
func (c *requestConn) hasLeft() bool { return hasLeft(c.Conn) }

func (c *requestConn) enter(state http.ConnState) {
	switch state {
	case http.StateActive:
		c.confirmation.Swap(nil).conclude()
		c.hasBegun.Store(true)
	case http.StateIdle:
		c.hasBegun.Store(false)
		c.isHandled.Store(false)
		c.seenAfter.Store(0)
		c.isOver.Store(false)
	case http.StateClosed:
		c.endUnread()
		if c.isTLS {
			c.out.refuseUnknownNumber(1, errTLS)
		} else if c.hasBegun.Load() && !c.isHandled.Load() {
			c.out.refuseUnknownNumber(1, errNotHTTP)
		}
	}
}

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

func connOf(r *http.Request) *requestConn { return r.Context().Value(connKey{}).(*requestConn) }
