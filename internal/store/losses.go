package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/chain"
)

// maxLosses is how many losses wait to be taken. More become a loss of anything.
const maxLosses = 1 << 16

// A Loss names epochs of which the store may hold less than it did.
type Loss struct {
	Stream chain.Stream // zero if it may be any epoch of any stream
	Epochs chain.Range
}

var lossOfAnything = Loss{Epochs: chain.Everything}

// A lossList tells the server what it must drop from its caches. It is not kept
// on the disk: a server that starts has no caches, and compares everything.
type lossList struct {
	count atomic.Uint64

	mu      sync.Mutex
	waiting []Loss
}

// begin is called before a loss is shown to readers.
func (l *lossList) begin() { l.count.Add(1) }

// add is called after losses have been shown to readers.
func (l *lossList) add(losses ...Loss) {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.count.Add(1)
	if len(l.waiting) > 0 && l.waiting[0] == lossOfAnything {
		return
	}
	if len(l.waiting)+len(losses) > maxLosses || slices.Contains(losses, lossOfAnything) {
		l.waiting = []Loss{lossOfAnything}
		return
	}
	l.waiting = append(l.waiting, losses...)
}

// Losses returns a number that rises before any reader can see that the store
// has lost something, and again when TakeLosses can say what. Expiry is no loss.
func (s *Store) Losses() uint64 { return s.losses.count.Load() }

// TakeLosses returns the losses since the last call. Stretches, Outlines and
// Read already leave out what is lost.
func (s *Store) TakeLosses() []Loss {
	l := &s.losses
	l.mu.Lock()
	defer l.mu.Unlock()
	taken := l.waiting
	l.waiting = nil
	return taken
}
