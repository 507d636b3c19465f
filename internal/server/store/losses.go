package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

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

// traceLosses puts in doubt all that the untraced files held, and makes their
// losses takeable. The caller holds the catalogue's lock.
func (s *Store) traceLosses() error {
	a := &s.account
	a.tracing.Lock()
	defer a.tracing.Unlock()

	// The files stay in the list until their doubts are in place. One that is
	// hurt again meanwhile is added once more.
	a.mu.Lock()
	files := slices.Clone(a.untraced)
	var counted []*file
	for _, f := range files {
		f.untraced = false
		if f.counted {
			counted = append(counted, f)
		}
	}
	a.mu.Unlock()
	if len(files) == 0 {
		return nil
	}

	contents, known, err := s.contentsOfAll(counted)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(files, func(f *file) bool { return f.log != nil }) {
		// A commit that is under way may still be added to the log. Its records
		// must not outlive the loss in the server's caches.
		s.awaitCommitUnderWay()
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	losses := []Loss{lossOfAnything}
	if known && len(counted) == len(files) {
		losses = contents
	}
	for _, c := range contents {
		a.doubt(s.streams.ensure(c.Stream), c.Epochs)
	}
	a.untraced = slices.Delete(a.untraced, 0, len(files))
	s.losses.add(losses...)
	return nil
}

// contentsOfAll returns a range for each stream that covers all that some
// segments had of it. If their contents are not known, it covers everything.
func (s *Store) contentsOfAll(segments []*file) (all []Loss, known bool, err error) {
	covered := map[chain.Stream]chain.Range{}
	known = len(segments) <= maxTraced
	for i := 0; known && i < len(segments); i++ {
		known, err = s.catalogue.Contents(segments[i].id, func(name chain.Stream, epochs chain.Range) error {
			if before, ok := covered[name]; ok {
				epochs = before.Hull(epochs)
			}
			covered[name] = epochs
			return nil
		})
		if err != nil {
			return nil, false, err
		}
	}
	for _, st := range s.streams.inOrder() {
		if !known && st.last.Load() > 0 {
			all = append(all, Loss{st.name, chain.Range{First: 1, Last: st.last.Load()}})
		} else if epochs, ok := covered[st.name]; ok {
			all = append(all, Loss{st.name, epochs})
		}
	}
	return all, known, nil
}

// awaitCommitUnderWay returns once a commit that had begun has ended.
func (s *Store) awaitCommitUnderWay() {
	s.writer.mu.Lock()
	defer s.writer.mu.Unlock()
}
