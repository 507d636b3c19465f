package gate

import "sync"

// An RWLock is to a sync.RWMutex what a Lock is to a sync.Mutex. Once a writer
// waits, no new reader gets in before it. The zero value is unlocked.
type RWLock struct {
	writers Lock // held by the one writer that is in, or is next

	mu      sync.Mutex
	changed sync.Cond
	readers int
	closed  bool // to readers
}

// waitWhile is called with l.mu held, and lets go of it while it waits.
func (l *RWLock) waitWhile(blocked func() bool) {
	if l.changed.L == nil {
		l.changed.L = &l.mu
	}
	for blocked() {
		l.changed.Wait()
	}
}

// Lock waits until all readers, and all earlier writers, have left.
func (l *RWLock) Lock() {
	l.writers.Lock()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	l.waitWhile(func() bool { return l.readers > 0 })
}

// Unlock undoes Lock.
func (l *RWLock) Unlock() {
	l.mu.Lock()
	l.closed = false
	l.changed.Broadcast()
	l.mu.Unlock()
	l.writers.Unlock()
}

// RLock waits until no writer is in, or is waiting for the readers to leave.
func (l *RWLock) RLock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waitWhile(func() bool { return l.closed })
	l.readers++
}

// RUnlock undoes RLock.
func (l *RWLock) RUnlock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.readers--
	if l.readers == 0 && l.closed {
		l.changed.Broadcast()
	}
}
