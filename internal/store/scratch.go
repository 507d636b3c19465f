package store

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// scratch lends out the memory that a whole log is read into. It is not the
// collector's, which would keep as much again, and has huge pages, since it is
// read all over. One mapping is kept for the next log: having the kernel clear
// fresh pages cost more than the rest of rewriting.
type scratch struct {
	mu       sync.Mutex
	spare    []byte
	returned time.Time
}

// take returns at least size bytes, which may hold an earlier log. Of a larger
// mapping, only the pages that get used take memory.
func (s *scratch) take(size, usual int64) ([]byte, error) {
	buf := s.swap(nil)
	if int64(len(buf)) >= size && buf != nil {
		return buf, nil
	}
	unmap(buf)
	buf, err := unix.Mmap(-1, 0, int(max(size, usual)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("no memory to read a log into: %w", err)
	}
	unix.Madvise(buf, unix.MADV_HUGEPAGE) // only advice
	return buf, nil
}

func (s *scratch) giveBack(buf []byte) { unmap(s.swap(buf)) }

func (s *scratch) swap(buf []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	buf, s.spare, s.returned = s.spare, buf, time.Now()
	return buf
}

// release unmaps the spare if it has lain unused for idle.
func (s *scratch) release(idle time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.returned) >= idle {
		unmap(s.spare)
		s.spare = nil
	}
}

func unmap(buf []byte) {
	if buf != nil {
		unix.Munmap(buf) // fails only for what was not mapped
	}
}
