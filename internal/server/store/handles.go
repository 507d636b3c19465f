package store

import (
	"sync"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// maxHandles bounds the files that stay open between reads.
const maxHandles = 256

// handles keeps readers' files open: opening one costs more than reading an
// index from it. A handle is held for one read, never across a callback.
type handles struct {
	mu     sync.Mutex
	open   map[*file]*handle
	closed bool
}

type handle struct {
	durable.File
	users int // the table counts as one
}

func (s *Store) readCached(f *file, buf []byte, offset int64) (int, error) {
	h := s.handles.take(f)
	if h == nil {
		in, err := s.fs.Open(s.path(f), durable.Read)
		if err != nil {
			return 0, err
		}
		h = s.handles.add(f, in)
	}
	defer s.handles.release(h)
	return h.ReadAt(buf, offset)
}

func (t *handles) take(f *file) *handle {
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.open[f]
	if h != nil {
		h.users++
	}
	return h
}

func (t *handles) add(f *file, in durable.File) *handle {
	h := &handle{in, 1}
	t.mu.Lock()
	if t.open == nil {
		t.open = map[*file]*handle{}
	}
	if t.open[f] == nil && !f.retired.Load() && !t.closed {
		t.open[f], h.users = h, 2
	}
	var victim *file
	if len(t.open) > maxHandles {
		for victim = range t.open {
			break
		}
	}
	t.mu.Unlock()
	t.drop(victim)
	return h
}

// release closes outside the lock, since closing a removed file frees its blocks.
func (t *handles) release(h *handle) {
	t.mu.Lock()
	h.users--
	last := h.users == 0
	t.mu.Unlock()
	if last {
		h.Close()
	}
}

func (t *handles) drop(f *file) {
	t.mu.Lock()
	h := t.open[f]
	delete(t.open, f)
	t.mu.Unlock()
	if h != nil {
		t.release(h)
	}
}

func (t *handles) close() {
	t.mu.Lock()
	open := t.open
	t.open, t.closed = nil, true
	t.mu.Unlock()
	for _, h := range open {
		t.release(h)
	}
}
