//go:build !linux

package durable

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// This file has as much of a file system as an investigator needs on macOS and Windows. No host or server runs there.

func (osFS) Open(name string, mode Mode) (File, error) {
	f, err := OpenPrivate(name, mode.flag())
	if err != nil {
		return nil, err
	}
	return osFile{File: f, isNew: mode&Create != 0}, nil
}

// Lock leaves an empty file in the folder, since Windows cannot lock the folder itself.
func (osFS) Lock(dir string) (io.Closer, error) {
	lock := flock.New(filepath.Join(dir, ".lock"))
	isOurs, err := lock.TryLock()
	if err != nil {
		return nil, err
	}
	if !isOurs {
		return nil, fmt.Errorf("%s is %w", dir, ErrLocked)
	}
	return lock, nil
}

func (osFS) Stat(string) (Info, error)                   { return Info{}, errors.ErrUnsupported }
func (osFS) Space(string) (free, total int64, err error) { return 0, 0, errors.ErrUnsupported }

type osFile struct {
	*os.File
	isNew bool
}

// Close syncs a file that it has created, which a Syncer relies on.
func (f osFile) Close() (err error) {
	if f.isNew {
		err = f.Sync()
	}
	return errors.Join(err, f.File.Close())
}

// A Syncer has nothing to do here. These systems cannot sync a whole disk for a user, so each new file is synced when it is closed.
type Syncer struct{}

// NewSyncer returns the Syncer of the file system that a folder is on.
func NewSyncer(string) (*Syncer, error) { return new(Syncer), nil }

// Sync returns once all files that were created and closed before it are safe.
func (*Syncer) Sync() error { return nil }

// Close syncs nothing.
func (*Syncer) Close() error { return nil }

// IsBeingWritten cannot tell.
func IsBeingWritten(FS, string) bool { return false }
