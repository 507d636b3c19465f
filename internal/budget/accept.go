package budget

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"
)

// AcceptAll serves each caller on a goroutine of handlers, until the listener is closed.
// A connection is closed when serve returns, or when ctx ends.
//
// It never stops accepting. Callers who waited in the kernel's queue would be served
// in the order in which they came, so an attacker could keep all others behind it.
func (b *Budget) AcceptAll(ctx context.Context, listener net.Listener, log *slog.Logger, handlers *sync.WaitGroup, serve func(*Meter, net.Conn)) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil || errors.Is(err, net.ErrClosed) {
				return
			}
			b.Complain(log, "cannot accept a connection; is the limit on open files too low?", "error", err)
			time.Sleep(acceptRetry)
			continue
		}
		meter := b.NewMeter(ctx, conn)
		handlers.Go(func() {
			defer meter.Close()
			serve(meter, conn)
		})
	}
}

// Complain logs a warning that outsiders can bring about, but only one a second, or
// they could fill the operator's disk with them. The metrics count them all.
func (b *Budget) Complain(log *slog.Logger, message string, args ...any) {
	second := int64(b.uptime()/time.Second) + 1
	previous := b.lastComplaint.Swap(second)
	if previous != second {
		log.Warn(message, args...)
	}
}
