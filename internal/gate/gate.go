// Package gate has a lock for work that takes time, such as a write and its sync.
//
// A sync.Mutex is for a few fields, and is let go before anything is waited for.
// Where callers really must take turns at something slow, they use a gate.Lock.
// The type tells a reader that waiting for it can take as long as a disk does.
// It also matters to the simulator, whose clock moves only while every goroutine
// waits: it counts a wait for a gate.Lock, but not one for a sync.Mutex.
package gate

import (
	"sync"
	"sync/atomic"
)

// A Lock lets one caller through at a time, in the order of their arrival. The
// zero value is unlocked. While nobody has to wait, it costs what a mutex does.
type Lock struct {
	tickets atomic.Uint64 // how many callers have arrived
	serving atomic.Uint64 // how many have left

	mu sync.Mutex
	// Each waiter has a channel of its own, by its ticket. To wake them all at each turn
	// would cost the square of their number.
	waiters map[uint64]chan struct{}
}

// Lock waits until all earlier callers have unlocked l.
func (l *Lock) Lock() {
	ticket := l.tickets.Add(1) - 1
	if l.serving.Load() == ticket {
		return
	}
	if turn := l.register(ticket); turn != nil {
		<-turn
	}
}

// register returns a channel that is closed at a ticket's turn, or nil if that has come.
func (l *Lock) register(ticket uint64) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.serving.Load() == ticket {
		return nil
	}
	if l.waiters == nil {
		l.waiters = map[uint64]chan struct{}{}
	}
	turn := make(chan struct{})
	l.waiters[ticket] = turn
	return turn
}

// TryLock locks l if nobody holds it, and reports whether it did.
func (l *Lock) TryLock() bool {
	serving := l.serving.Load()
	return l.tickets.CompareAndSwap(serving, serving+1)
}

// Unlock lets the next caller through.
func (l *Lock) Unlock() {
	next := l.serving.Add(1)
	if l.tickets.Load() == next {
		return
	}
	// A waiter looks at serving with mu held, so it cannot miss this call.
	l.mu.Lock()
	defer l.mu.Unlock()
	if turn := l.waiters[next]; turn != nil {
		delete(l.waiters, next)
		close(turn)
	}
}
