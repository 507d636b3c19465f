package ledger

import (
	"context"
	"sync"
	"sync/atomic"
)

// A backlog counts the offers that wait for this server's own work: for their votes to be synced, or to be stored.
// Those that wait for the peers do not count, so a thief's cannot hold up a carrier.
type backlog struct {
	offers atomic.Int64

	mu       sync.Mutex
	shrunken chan struct{} // closed when there are fewer; nil unless someone waits
}

func (b *backlog) add(offers int) {
	after := b.offers.Add(int64(offers))
	if offers >= 0 || after >= MaxBacklog {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.shrunken != nil {
		close(b.shrunken)
		b.shrunken = nil
	}
}

// whenShrunken returns nil if the backlog is short already.
func (b *backlog) whenShrunken() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.offers.Load() < MaxBacklog {
		return nil
	}
	if b.shrunken == nil {
		b.shrunken = make(chan struct{})
	}
	return b.shrunken
}

// AddToBacklog counts other work of this server's own as so many offers. The caller takes them off again once it is done.
func (l *Ledger) AddToBacklog(offers int) { l.backlog.add(offers) }

// AwaitRoom waits while the server is behind with its votes. After a stall, the fleet's backlog thus waits
// in the sockets. In memory it would grow late, be asked about, and put the server further behind.
func (l *Ledger) AwaitRoom(ctx context.Context) error {
	for l.backlog.offers.Load() >= MaxBacklog {
		shrunken := l.backlog.whenShrunken()
		if shrunken == nil {
			break
		}
		l.NoteReadingPaused()
		select {
		case <-shrunken:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
