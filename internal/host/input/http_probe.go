package input

import (
	"context"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A client that has closed only its sending side, as socat does, still waits for its answer. Until something is written
// to it, that looks like a client that has gone. So the answer's first bytes, which are the same in all answers, are sent
// ahead one by one. The client's kernel acknowledges each while the client is there, and otherwise resets the connection.

const startOfAnyAnswer = "HTTP/1."

// A probe sends those bytes.
type probe struct {
	mu    sync.Mutex
	mayGo bool // an answer is owed, and has not begun
	ahead int
}

func (p *probe) allow(mayGo bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mayGo = mayGo
}

// send writes the next byte, unless so many are ahead already. It never waits. If the socket has no room, then
// unread answers are a probe already.
func (p *probe) send(to syscall.Conn, most int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	raw, err := to.SyscallConn()
	if err != nil || !p.mayGo || p.ahead >= most {
		return
	}
	raw.Control(func(fd uintptr) {
		if n, _ := syscall.Write(int(fd), []byte{startOfAnyAnswer[p.ahead]}); n > 0 { // a reset shows in the socket's state
			p.ahead++
		}
	})
}

// writeRest writes a part of an answer, without what was sent ahead of it.
func (p *probe) writeRest(to net.Conn, answer []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	ahead := min(p.ahead, len(answer))
	p.ahead -= ahead
	n, err := to.Write(answer[ahead:])
	return ahead + n, err
}

func (c *requestConn) socket() syscall.Conn { return c.Conn.(*limitedConn).Conn.(syscall.Conn) }

// tcpInfo returns nothing for a Unix socket, or one that is closed.
func (c *requestConn) tcpInfo() (info *unix.TCPInfo) {
	if raw, err := c.socket().SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			if found, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = found
			}
		})
	}
	return info
}

// isGone reports whether the client is known to read no answer.
func (c *requestConn) isGone() bool {
	if !c.hasLeft() {
		return false
	}
	c.probe.send(c.socket(), 1)
	return isReset(c.Conn)
}

// mayBeGone is also true while a reset may be on its way.
func (c *requestConn) mayBeGone() bool { return c.isGone() || c.hasLeft() && c.owesReply() }

// owesReply reports whether the client's kernel has yet to acknowledge what was written, or to reset the connection.
func (c *requestConn) owesReply() bool {
	info := c.tcpInfo()
	return info != nil && (info.Unacked > 0 || info.Notsent_bytes > 0) && !isReset(c.Conn)
}

// askClients finds out whether some clients that have closed their sending sides are still there. One may have
// gone since it last acknowledged a byte. Only the last asking before an answer gets the last byte.
func askClients(isLast bool, clients ...*requestConn) {
	most := len(startOfAnyAnswer)
	if !isLast {
		most--
	}
	var asked []*requestConn
	for _, c := range clients {
		if c.hasLeft() {
			c.probe.send(c.socket(), most)
			asked = append(asked, c)
		}
	}
	awaitReplies(asked...)
}

func awaitReplies(clients ...*requestConn) {
	deadline := time.Now().Add(longestRoundTrip)
	for _, c := range clients {
		for c.owesReply() && time.Now().Before(deadline) {
			time.Sleep(replyInterval)
		}
	}
}

// stay returns for how long the client is known to have been there after its request. The kernel dates the last
// data and the last other sign of a TCP client, so that also holds for one which came and went in a pause of the emitter.
func (c *requestConn) stay() time.Duration {
	stay := time.Duration(c.seenAfter.Load())
	if info := c.tcpInfo(); info != nil {
		stay = max(stay, time.Duration(int64(info.Last_data_recv)-int64(info.Last_ack_recv))*time.Millisecond)
	}
	return stay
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
	lookAfter := func(d time.Duration) *time.Timer {
		return time.AfterFunc(d, func() {
			if !c.mayBeGone() {
				c.seenAfter.Store(max(int64(d), c.seenAfter.Load()))
			}
		})
	}
	first, second := lookAfter(shortestTimeout), lookAfter(usualTimeout)
	return present, func() {
		forget()
		first.Stop()
		second.Stop()
		cancel()
		c.probe.allow(false)
	}
}
