package ledger

import (
	"context"
	"sync"
	"sync/atomic"
)

// This file has carriers wait for the server's own work. Offers that wait for the peers do not count, so a thief's cannot hold up a carrier.
//
// Work that waits for a processor is kept short, since more offers would only take that processor. Votes that wait for the disk
// are bounded only by their memory. A link that stood idle through each slow sync would seldom have the room to make up for it.

// A backlog is an amount of work that carriers wait for, once it has reached a limit.
type backlog struct {
	limit  int64
	amount atomic.Int64

	mu       sync.Mutex
	shrunken chan struct{} // closed when there is less; nil unless someone waits
}

func (b *backlog) isFull() bool { return b.amount.Load() >= b.limit }

func (b *backlog) add(amount int) {
	after := b.amount.Add(int64(amount))
	if amount >= 0 || after >= b.limit {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.shrunken != nil {
		close(b.shrunken)
		b.shrunken = nil
	}
}

// awaitRoom returns at once if there is some.
func (b *backlog) awaitRoom(ctx context.Context) error {
	shrunken := b.whenShrunken()
	if shrunken == nil {
		return nil
	}
	select {
	case <-shrunken:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// whenShrunken returns nil if the backlog is short already.
func (b *backlog) whenShrunken() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.isFull() {
		return nil
	}
	if b.shrunken == nil {
		b.shrunken = make(chan struct{})
	}
	return b.shrunken
}

// AddToBacklog counts other work of this server's own as so many offers. The caller takes them off again once it is done.
func (l *Ledger) AddToBacklog(offers int) { l.backlog.add(offers) }

// AwaitRoom waits while the server is behind with its own work. After a stall, the fleet's backlog thus waits
// in the sockets. In memory it would grow late, be asked about, and put the server further behind.
func (l *Ledger) AwaitRoom(ctx context.Context) error {
	for l.backlog.isFull() || l.unsyncedBytes.isFull() {
		l.NoteReadingPaused()
		if err := l.backlog.awaitRoom(ctx); err != nil {
			return err
		}
		if err := l.unsyncedBytes.awaitRoom(ctx); err != nil {
			return err
		}
	}
	return nil
}
