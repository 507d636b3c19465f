package wire

import "errors"

// A Meter is charged for what the other side makes a connection use (R26). An error
// from it ends the connection.
type Meter interface {
	// Hold comes before memory is allocated, and Release after it was let go.
	Hold(bytes int) error
	Release(bytes int)
	// Ample reports whether there is memory for buffers that only save time.
	Ample() bool
	// PayAhead is told of work for a frame that is not whole yet, and may never be:
	// reads that brought almost nothing, or bytes that room is about to be made for.
	// It may wait.
	PayAhead(reads, bytes int) error
}

// unmetered is the meter of a connection that nobody pays for.
type unmetered struct{}

func (unmetered) Hold(int) error          { return nil }
func (unmetered) Release(int)             {}
func (unmetered) Ample() bool             { return true }
func (unmetered) PayAhead(int, int) error { return nil }

// SetMeter charges m for the buffers that the connection has, and for all that it
// uses from now on. Nobody may be sending or receiving.
func (c *Conn) SetMeter(m Meter) error {
	c.socket.meter = m
	return m.Hold(cap(c.in) + c.outHeld)
}

const (
	// A read of less than tinyRead bytes costs more than its bytes do. The meter is
	// told when one frame has taken tinyReadsAtOnce more of them.
	tinyRead        = 512
	tinyReadsAtOnce = 32

	// maxSwallowed is how many bytes TLS may read without giving out any. That is a little more
	// than its largest record, and ten times what our handshake takes.
	//
	// The library cannot be told a limit. It would collect a quarter of a megabyte for one
	// handshake message, even after the handshake, on any number of connections. With this
	// bound its buffers fit into the price of a connection.
	maxSwallowed = 18 << 10
)

var errSwallowed = errors.New("the other side sends TLS messages that carry no data")

// countRead notes a read of the socket, or of TLS, that brought n bytes.
func (s *socket) countRead(n int) error {
	if n >= tinyRead {
		return nil
	}
	s.tinyReads++
	if s.tinyReads < tinyReadsAtOnce {
		return nil
	}
	s.tinyReads = 0
	return s.meter.PayAhead(tinyReadsAtOnce, 0)
}
