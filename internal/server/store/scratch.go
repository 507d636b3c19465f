package store

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// scratch lends out the memory that a whole log is read into. It is not the
// collector's, which would keep as much again, and has huge pages, since it is
// read all over. Mappings are kept for the next logs: having the kernel clear
// fresh pages cost more than the rest of rewriting.
type scratch struct {
	mu    sync.Mutex
	spare []mapping // the last to come back is the first to go out

	mappings atomic.Int32 // spare or lent
}

type mapping struct {
	bytes    []byte
	returned time.Time
}

// take returns at least size bytes, which may hold an earlier log. Of a larger
// mapping, only the pages that get used take memory. Its length is how far that is.
func (s *scratch) take(size, usual int64) ([]byte, error) {
	buf := s.pop(0)
	if int64(cap(buf)) >= size && buf != nil {
		return buf[:max(len(buf), int(size))], nil
	}
	s.unmap(buf)
	buf, err := s.mapFresh(max(size, usual))
	if err != nil {
		return nil, err
	}
	return buf[:size], nil
}

// touchedAtOnce is one huge page.
const touchedAtOnce = 2 << 20

// addTouched adds a spare mapping that has all its pages.
func (s *scratch) addTouched(size int64, pace pacer) error {
	buf, err := s.mapFresh(size)
	if err != nil {
		return err
	}
	for part := range slices.Chunk(buf, touchedAtOnce) {
		began := time.Now()
		for at := 0; at < len(part); at += os.Getpagesize() {
			part[at] = 0
		}
		if err := pace(len(part), time.Since(began)); err != nil {
			s.unmap(buf)
			return err
		}
	}
	s.giveBack(buf)
	return nil
}

func (s *scratch) mapFresh(size int64) ([]byte, error) {
	buf, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("no memory to read a log into: %w", err)
	}
	unix.Madvise(buf, unix.MADV_HUGEPAGE) // only advice
	s.mappings.Add(1)
	return buf, nil
}

// pop returns nil unless a spare mapping has been used at least so far.
func (s *scratch) pop(used int64) (buf []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.spare); n > 0 && int64(len(s.spare[n-1].bytes)) >= used {
		buf, s.spare = s.spare[n-1].bytes, s.spare[:n-1]
	}
	return buf
}

func (s *scratch) giveBack(buf []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spare = append(s.spare, mapping{buf, time.Now()})
}

// release unmaps what has lain unused for idle.
func (s *scratch) release(idle time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.spare) > 0 && time.Since(s.spare[0].returned) >= idle {
		s.unmap(s.spare[0].bytes)
		s.spare = s.spare[1:]
	}
}

func (s *scratch) unmap(buf []byte) {
	if buf != nil {
		s.mappings.Add(-1)
		unix.Munmap(buf[:cap(buf)]) // fails only for what was not mapped
	}
}
