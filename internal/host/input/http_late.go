package input

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// lateTries has the digests of the last confirmed requests without a key, of which another try may still come: an
// earlier one that is on its way, or a later one of a client that has not read its 200. They are
// wiped within seconds, as the requests' texts are (P4), unless the answer is known by then to have been missed.
type lateTries struct {
	mu    sync.Mutex
	last  [maxConnections]*confirmation
	count int
}

// A confirmation is the 200 of one request.
type confirmation struct {
	id requestID // of one without a key; under the lock of the lateTries
	// isMissed says that its connection was reset before the next request. The kernel
	// does that when a client closes with the answer unread, or before that has come.
	// It is also set if that kernel has not acknowledged the answer.
	isMissed atomic.Bool
	// concluded, if not nil, is called when the connection has shown all that it will of that.
	concluded func()
}

// conclude may be called on nil.
func (c *confirmation) conclude() {
	if c != nil && c.concluded != nil {
		c.concluded()
	}
}

// beginConfirmation comes just before the client is told.
func (c *requestConn) beginConfirmation(next *confirmation) {
	next.isMissed.Store(c.isGone())
	c.confirmation.Store(next)
}

func (l *lateTries) expect(id requestID, client *requestConn) {
	c := &confirmation{id: id}
	client.beginConfirmation(c)
	l.mu.Lock()
	defer l.mu.Unlock()
	slot := &l.last[l.count%len(l.last)]
	if *slot != nil {
		(*slot).id = requestID{}
	}
	*slot = c
	l.count++
	wipe := func() { l.wipe(c) }
	time.AfterFunc(stallTime, func() {
		if c.isMissed.Load() {
			time.AfterFunc(keepDigestFor, wipe)
		} else {
			wipe()
		}
	})
}

// mayBeRepeatedBy reports whether a try may be of a request that was confirmed.
func (l *lateTries) mayBeRepeatedBy(t *try, id requestID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.last[:], func(c *confirmation) bool {
		return c != nil && c.id == id && (t.client.mayBeGone() || c.isMissed.Load())
	})
}

func (l *lateTries) has(id requestID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.last[:], func(c *confirmation) bool { return c != nil && c.id == id })
}

// missed returns a confirmation of a request that its client has not read, if there is one.
func (l *lateTries) missed(id requestID) *confirmation {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.last {
		if c != nil && c.id == id && c.isMissed.Load() {
			return c
		}
	}
	return nil
}

func (l *lateTries) wipe(c *confirmation) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c.id = requestID{}
}
