package input

import (
	"slices"
	"sync"
	"time"
)

// lateTries has the digests of the last confirmed requests without a key, of which an earlier try may
// still be on its way. They are wiped within seconds, as the requests' texts are (P4).
type lateTries struct {
	mu    sync.Mutex
	ids   [maxConnections]requestID
	count int
}

func (l *lateTries) expect(id requestID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	slot := &l.ids[l.count%len(l.ids)]
	*slot = id
	l.count++
	count := l.count
	time.AfterFunc(stallTime, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if isReplaced := l.count-count >= len(l.ids); !isReplaced {
			*slot = requestID{}
		}
	})
}

func (l *lateTries) has(id requestID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Contains(l.ids[:], id)
}
