package sim

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	port = 7400
	// sendWindow is how much a connection takes before its writer has to wait.
	sendWindow = 32 << 10
	// tagSize is how much of the end of a packet goes into the trace. TLS's tag is
	// there, and depends on all the rest.
	tagSize = 16

	// Some liars send junk without end. Each of their connections is held to this
	// many bytes a second, after a burst, so that a schedule stays cheap.
	liarRate  = 16 << 10
	liarBurst = 3 * time.Second
)

// A network joins the computers as TCP would: bytes arrive late but in order, a
// partition holds them up without losing any, and a reset loses what is under way.
type network struct {
	dice  *dice
	trace *trace

	mu        sync.Mutex
	computers map[string]*computer // by address
	blocked   map[route]int        // by how many partitions
	conns     []*conn              // the ends that their own side has not closed
}

// A route is one direction between two computers.
type route struct{ from, to *computer }

func newNetwork(dice *dice, trace *trace) *network {
	return &network{dice: dice, trace: trace, computers: map[string]*computer{}, blocked: map[route]int{}}
}

// block holds up all that is sent along the routes, until the result is called.
func (n *network) block(routes []route) (heal func()) {
	change := func(by int) {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, r := range routes {
			n.blocked[r] += by
		}
		for _, c := range n.conns {
			c.readable.raise()
		}
	}
	change(+1)
	return func() { change(-1) }
}

// reset breaks every connection of a computer, and both ends hear of it.
func (n *network) reset(at *computer) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range n.conns {
		if c.owner.computer == at || c.peer.owner.computer == at {
			c.breakOff()
		}
	}
}

// unplug breaks a process's own ends of its connections. The other ends hear
// nothing, as when a machine loses its power, until reset is called.
func (n *network) unplug(p *process) {
	n.mu.Lock()
	defer n.mu.Unlock()
	p.unplugged = true
	for _, c := range n.conns {
		if c.owner == p {
			c.breakOff()
			c.peer.arriving = nil
		}
	}
}

// setPower says whether a computer answers at all. One that does, and has no
// listener, refuses connections; one that does not lets them time out.
func (n *network) setPower(c *computer, on bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	c.poweredOff = !on
}

// dial connects a process to an address. Like a kernel, it tries again now and then.
func (n *network) dial(ctx context.Context, from *process, timeout time.Duration, address string) (net.Conn, error) {
	const retryEvery = 500 * time.Millisecond
	fail := func(err error) (net.Conn, error) { return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err} }
	n.mu.Lock()
	to := n.computers[address]
	n.mu.Unlock()
	roundTrip := 2 * (from.computer.distance + to.distance)
	for giveUp, wait := time.Now().Add(timeout), roundTrip; time.Now().Before(giveUp); wait = retryEvery {
		select {
		case <-ctx.Done():
			return fail(ctx.Err())
		case <-time.After(wait):
		}
		c, err := n.connect(from, to)
		if err != nil {
			return fail(err)
		} else if c != nil {
			return c, nil
		}
	}
	return fail(os.ErrDeadlineExceeded)
}

// connect returns neither a connection nor an error if no answer comes back.
func (n *network) connect(from *process, to *computer) (*conn, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	cutOff := n.blocked[route{from.computer, to}] > 0 || n.blocked[route{to, from.computer}] > 0
	l := to.listener
	switch {
	case from.unplugged || slices.Contains(from.unreachable, to):
		return nil, syscall.ENETUNREACH
	case cutOff || to.poweredOff:
		return nil, nil
	case l == nil || l.closed || l.owner.unplugged:
		return nil, syscall.ECONNREFUSED
	}
	near := &conn{network: n, owner: from, readable: newSignal(), writable: newSignal()}
	far := &conn{network: n, owner: l.owner, readable: newSignal(), writable: newSignal(), throttled: l.throttled}
	near.peer, far.peer = far, near
	n.conns = append(n.conns, near, far)
	l.waiting = append(l.waiting, far)
	l.changed.raise()
	return near, nil
}

// A listener takes the connections to one computer.
type listener struct {
	network   *network
	owner     *process
	throttled bool
	changed   signal

	// Guarded by network.mu.
	waiting []*conn
	closed  bool
}

func (n *network) listen(owner *process, throttled bool) *listener {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := &listener{network: n, owner: owner, throttled: throttled, changed: newSignal()}
	if !owner.unplugged {
		owner.computer.listener = l
	}
	return l
}

func (l *listener) Accept() (net.Conn, error) {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	for !l.closed {
		if len(l.waiting) > 0 {
			c := l.waiting[0]
			l.waiting = l.waiting[1:]
			return c, nil
		}
		l.network.await(l.changed, time.Time{})
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	for _, c := range l.waiting {
		c.peer.breakOff()
	}
	l.closed, l.waiting = true, nil
	l.changed.raise()
	return nil
}

func (l *listener) Addr() net.Addr { return l.owner.computer.address }

// A signal wakes the one goroutine that may be waiting for it.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// await lets go of n.mu until the signal is raised or, unless it is zero, the time has come.
func (n *network) await(s signal, until time.Time) {
	n.mu.Unlock()
	defer n.mu.Lock()
	if until.IsZero() {
		<-s
		return
	}
	timer := time.NewTimer(time.Until(until))
	defer timer.Stop()
	select {
	case <-s:
	case <-timer.C:
	}
}

// A packet is one write on its way. One without bytes says that the writer has hung up.
type packet struct {
	arrives time.Time
	bytes   []byte
}

// A conn is one end of a connection. It has one reader and one writer at a time.
type conn struct {
	network            *network
	owner              *process
	peer               *conn
	throttled          bool
	readable, writable signal

	// Guarded by network.mu.
	arriving                    []packet
	unread                      int       // bytes that this end has written, and its peer has not read
	spentUntil                  time.Time // of a throttled end's allowance
	closed, broken              bool
	readDeadline, writeDeadline time.Time
}

func (c *conn) breakOff() {
	c.broken, c.arriving = true, nil
	c.readable.raise()
	c.writable.raise()
}

func hasCome(t time.Time) bool { return !t.IsZero() && !time.Now().Before(t) }

// failure says why c cannot be used, with the given deadline.
func (c *conn) failure(op string, deadline time.Time) error {
	var err error
	switch {
	case c.closed:
		err = net.ErrClosed
	case c.broken:
		err = syscall.ECONNRESET
	case hasCome(deadline):
		err = os.ErrDeadlineExceeded
	default:
		return nil
	}
	return &net.OpError{Op: op, Net: "tcp", Err: err}
}

func (c *conn) Read(b []byte) (int, error) {
	n := c.network
	n.mu.Lock()
	defer n.mu.Unlock()
	for {
		if err := c.failure("read", c.readDeadline); err != nil {
			return 0, err
		}
		until := c.readDeadline
		if len(c.arriving) > 0 && n.blocked[route{c.peer.owner.computer, c.owner.computer}] == 0 {
			next := c.arriving[0].arrives
			if hasCome(next) {
				return c.take(b)
			}
			if until.IsZero() || next.Before(until) {
				until = next
			}
		}
		n.await(c.readable, until)
	}
}

// take reads from the first packet, which has arrived.
func (c *conn) take(b []byte) (int, error) {
	first := &c.arriving[0]
	if first.bytes == nil {
		return 0, io.EOF
	}
	taken := copy(b, first.bytes)
	first.bytes = first.bytes[taken:]
	if len(first.bytes) == 0 {
		c.arriving = c.arriving[1:]
	}
	c.peer.unread -= taken
	c.peer.writable.raise()
	return taken, nil
}

func (c *conn) Write(b []byte) (int, error) {
	n := c.network
	n.mu.Lock()
	defer n.mu.Unlock()
	for {
		if err := c.failure("write", c.writeDeadline); err != nil || len(b) == 0 {
			return 0, err
		}
		peerIsGone := c.peer.closed && !c.peer.owner.unplugged
		if c.unread >= sendWindow && peerIsGone {
			return 0, &net.OpError{Op: "write", Net: "tcp", Err: syscall.EPIPE}
		}
		if c.unread < sendWindow {
			c.send(bytes.Clone(b))
			return len(b), nil
		}
		n.await(c.writable, c.writeDeadline)
	}
}

// send puts a packet on its way to the peer.
func (c *conn) send(b []byte) {
	now, distance := time.Now(), c.owner.computer.distance+c.peer.owner.computer.distance
	arrives := now.Add(c.network.dice.between(distance, 2*distance))
	if c.throttled {
		if c.spentUntil.Before(now) {
			c.spentUntil = now
		}
		c.spentUntil = c.spentUntil.Add(time.Duration(len(b)) * time.Second / liarRate)
		arrives = arrives.Add(max(0, c.spentUntil.Sub(now)-liarBurst))
	}
	c.unread += len(b)
	c.network.trace.add(c.owner.computer.name, b[max(0, len(b)-tagSize):])
	if !c.peer.closed && !c.peer.broken {
		c.peer.arriving = append(c.peer.arriving, packet{arrives, b})
		c.peer.readable.raise()
	}
}

func (c *conn) Close() error {
	n := c.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if c.closed {
		return nil
	}
	if !c.broken {
		c.send(nil)
	}
	c.closed = true
	c.breakOff()
	c.peer.writable.raise()
	n.conns = slices.DeleteFunc(n.conns, func(other *conn) bool { return other == c })
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	c.readDeadline = t
	c.readable.raise()
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	c.writeDeadline = t
	c.writable.raise()
	return nil
}

func (c *conn) SetDeadline(t time.Time) error {
	c.SetReadDeadline(t)
	return c.SetWriteDeadline(t)
}

func (c *conn) LocalAddr() net.Addr  { return c.owner.computer.address }
func (c *conn) RemoteAddr() net.Addr { return c.peer.owner.computer.address }
