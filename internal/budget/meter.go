package budget

import (
	"context"
	"net"
)

// A Meter is what one network connection is charged on, from the moment that it is
// accepted. It closes the connection when the budget evicts it.
type Meter struct {
	*Connection
	ctx    context.Context
	hangUp func(reason error)
}

// NewMeter opens the account of a connection that has just been accepted. The connection
// is closed when ctx ends.
func (b *Budget) NewMeter(ctx context.Context, conn net.Conn) *Meter {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	hangUp := func(reason error) {
		stop()
		cancel(reason)
		conn.Close() // at once, since the budget has given its file to another
	}
	return &Meter{Connection: b.Arrive(conn.RemoteAddr(), hangUp), ctx: ctx, hangUp: hangUp}
}

// Context returns one that ends with the connection.
func (m *Meter) Context() context.Context { return m.ctx }

// HangUp closes the connection, and ends whatever is waiting on its behalf.
func (m *Meter) HangUp(reason error) { m.hangUp(reason) }

// Close hangs up, and gives back all that the connection holds.
func (m *Meter) Close() {
	m.hangUp(net.ErrClosed)
	m.Connection.Close()
}

// PayAhead charges for reads that brought almost nothing, and for bytes that room is
// about to be made for.
func (m *Meter) PayAhead(reads, bytes int) error {
	return m.Spend(m.ctx, Work(reads)*socketRead+Work(bytes))
}
