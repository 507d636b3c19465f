//go:build linux

package machine

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/durable"
)

const lockTries, lockRetry = 100, 10 * time.Millisecond

// LockFile implements Machine. A lock lasts for as long as the open file does,
// and a mapping keeps that open without a descriptor, of which a process that
// carries thousands of hosts has too few.
func (Real) LockFile(name string) (io.Closer, error) {
	f, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	// A killed process keeps its mappings while anyone is looking at it in /proc.
	for range lockTries {
		err = unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if !errors.Is(err, unix.EWOULDBLOCK) {
			break
		}
		time.Sleep(lockRetry)
	}
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("%s is %w", filepath.Dir(name), durable.ErrLocked)
	} else if err != nil {
		return nil, &os.PathError{Op: "lock", Path: name, Err: err}
	}
	m, err := unix.Mmap(int(f.Fd()), 0, 1, unix.PROT_NONE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("locking %s: %w: raise vm.max_map_count, or carry fewer hosts", name, err)
	}
	return mapping(m), nil
}

type mapping []byte

func (m mapping) Close() error { return unix.Munmap(m) }
