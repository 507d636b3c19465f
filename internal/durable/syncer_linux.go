package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// A Syncer syncs a whole file system at once, for a caller with very many small files.
// It also waits for what other programs have written there.
type Syncer struct{ dir *os.File }

// NewSyncer returns the Syncer of the file system that a folder is on. Make it before
// writing: the kernel tells it only of failures that come later, and from Linux 5.8 on.
func NewSyncer(dir string) (*Syncer, error) {
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	return &Syncer{dir: f}, nil
}

// Sync returns once all files and names that were written before it are safe.
func (s *Syncer) Sync() error {
	if err := unix.Syncfs(int(s.dir.Fd())); err != nil {
		return &os.PathError{Op: "syncfs", Path: s.dir.Name(), Err: err}
	}
	return nil
}

// Close syncs nothing.
func (s *Syncer) Close() error { return s.dir.Close() }
