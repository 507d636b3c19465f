package input

import (
	"context"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"
)

// A client that has closed only its sending side, as socat does, still waits for its answer. Until something is written
// to it, that looks like a client that has gone. So the first byte of the answer, which is the same in all answers, is
// sent ahead. The kernel of a client that has gone then resets the connection.

const firstOfAnyAnswer = "H"

// A probe is that byte.
type probe struct {
	mu      sync.Mutex
	mayGo   bool // an answer is owed, and has not begun
	isAhead bool
}

func (p *probe) allow(mayGo bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mayGo = mayGo
}

// send never waits. If the socket has no room, then unread answers are a probe already.
func (p *probe) send(to syscall.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	raw, err := to.SyscallConn()
	if err != nil || !p.mayGo || p.isAhead {
		return
	}
	raw.Control(func(fd uintptr) {
		n, _ := syscall.Write(int(fd), []byte(firstOfAnyAnswer)) // a reset shows in the socket's state
		p.isAhead = n > 0
	})
}

func (p *probe) wasSent() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.isAhead
}

// writeRest writes a part of an answer, without what was sent ahead of it.
func (p *probe) writeRest(to net.Conn, answer []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	ahead := 0
	if p.isAhead && len(answer) > 0 {
		ahead = len(firstOfAnyAnswer)
		p.isAhead = false
	}
	n, err := to.Write(answer[ahead:])
	return ahead + n, err
}

// isGone reports whether the client is known to read no answer. For a distant one that takes a round trip after the first call.
func (c *requestConn) isGone() bool {
	if !c.hasLeft() {
		return false
	}
	c.probe.send(c.Conn.(*limitedConn).Conn.(syscall.Conn))
	return isReset(c.Conn)
}

// mayBeGone is also true while a reset may be on its way. Only on this machine does that come at once.
func (c *requestConn) mayBeGone() bool {
	from, isOnAPort := c.RemoteAddr().(*net.TCPAddr)
	isDistant := isOnAPort && !from.IP.IsLoopback()
	return c.isGone() || isDistant && c.hasLeft()
}

// watchClient is called at the start of a request, and end before its answer. present ends when the client is gone.
func (c *requestConn) watchClient(r *http.Request, out *sink) (present context.Context, end func()) {
	c.probe.allow(true)
	present, cancel := context.WithCancel(out.abort)
	forget := context.AfterFunc(r.Context(), func() {
		defer cancel()
		for present.Err() == nil && !c.isGone() {
			pause(present, grace/10)
		}
	})
	patience := time.AfterFunc(shortestTimeout, func() {
		isListening := c.probe.wasSent() && !c.isGone()
		c.hasWaited.Store(isListening || !c.hasLeft())
	})
	return present, func() {
		forget()
		patience.Stop()
		cancel()
		c.probe.allow(false)
	}
}
