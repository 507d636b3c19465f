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

	mu    sync.Mutex
	moved sync.Cond // serving has grown
}

// Lock waits until all earlier callers have unlocked l.
func (l *Lock) Lock() {
	ticket := l.tickets.Add(1) - 1
	if l.serving.Load() == ticket {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.moved.L == nil {
		l.moved.L = &l.mu
	}
	for l.serving.Load() != ticket {
		l.moved.Wait()
	}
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
	l.moved.Broadcast()
}
