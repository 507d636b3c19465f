package wire

import "io"

// ErrNothingYet is what Receive returns on a polled connection, in place of waiting. What has come of a frame is kept.
var ErrNothingYet error = nothingYet{}

// TLS goes on after a temporary error, as it does after a deadline.
type nothingYet struct{}

func (nothingYet) Error() string   { return "nothing more has arrived" }
func (nothingYet) Timeout() bool   { return true }
func (nothingYet) Temporary() bool { return true }

// unnoticedBytes may lie in a polled socket before the system tells anyone.
const unnoticedBytes = 512 << 10

// CanBePolled reports whether the connection is plain TCP on Linux.
func (c *Conn) CanBePolled() bool { return c.socket.raw != nil }

// BeginPolling is for a reader that comes round by itself. Receive then never waits for the network, and packets wake no thread.
func (c *Conn) BeginPolling() {
	c.socket.isPolled, c.socket.isDrained = true, false
	wakeOnlyFor(c.socket.raw, unnoticedBytes) // it only saves work
}

// EndPolling has Receive wait again.
func (c *Conn) EndPolling() error {
	c.socket.isPolled = false
	return wakeOnlyFor(c.socket.raw, 1)
}

// IsPolled is for the reader.
func (c *Conn) IsPolled() bool { return c.socket.isPolled }

// poll reads what has arrived. After a read that did not fill its buffer, it spares the call that would find nothing.
func (s *socket) poll(b []byte) (int, error) {
	if s.isDrained {
		s.isDrained = false
		return 0, ErrNothingYet
	}
	n, err := s.in.run("read", s.raw.Read, b, false)
	switch {
	case err != nil:
		return 0, err
	case s.in.isPutOff:
		return 0, ErrNothingYet
	case n == 0:
		return 0, io.EOF
	}
	s.isDrained = n < len(b)
	return n, nil
}
