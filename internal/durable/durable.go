// Package durable is the only package that calls fsync. Everything that must
// survive a crash goes through its FS, so tests can fail each step in turn.
package durable

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
)

// ErrLocked means that another process is using a folder.
var ErrLocked = errors.New("in use by another process: stop that one first, or choose another folder")

// Block is the alignment of memory, offsets and lengths for a Direct file.
const Block = 4096

// A Mode says how to open a file.
type Mode int

// Modes combine with |. Without Write or Create a file is read-only.
const (
	Read   Mode = 0
	Write  Mode = 1 << iota // an existing file
	Create                  // a new, empty file, in place of any old one
	Direct                  // past the page cache, where the file system allows it
)

// An FS is a file system. Nothing written is safe before Sync returns, and no
// new, renamed or removed name before SyncDir does.
type FS interface {
	Open(name string, mode Mode) (File, error)
	Stat(name string) (Info, error) // needs no file descriptor
	Rename(from, to string) error
	Remove(name string) error
	MkdirAll(dir string) error // makes the new folders durable too
	List(dir string) ([]string, error)
	SyncDir(dir string) error
	Lock(dir string) (io.Closer, error)
	Space(dir string) (free, total int64, err error)
}

// An Info describes what a name leads to: a file, or a folder.
type Info struct {
	Size     int64
	Identity uint64 // differs from that of all others which exist or are open
	Changed  int64  // differs after a file was written, cut or renamed, and once its file system is mounted anew; not for telling the time
	// Stamp is Changed without regard to the mounting, so it stays the same on a disk that is carried about.
	Stamp int64
	// Device stands for the serial numbers of the disks under it, and is 0 if one of them has none.
	Device int64
	// FileSystem differs between any two that are mounted at the same time.
	FileSystem uint64
}

// A File is an open file. After a failed Sync its contents are unknown, and
// syncing again proves nothing.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
	Truncate(size int64) error
	Size() (int64, error)
}

// EndsWithinBlock reports whether a read of n bytes has only met the end of a file that was cut in the
// middle of a block. A Direct file refuses to go on from there, since that offset is not aligned.
func EndsWithinBlock(mode Mode, n int, err error) bool {
	return mode == Direct && n%Block != 0 && errors.Is(err, syscall.EINVAL)
}

// ReadFile returns a whole file.
func ReadFile(fsys FS, name string) ([]byte, error) {
	f, err := fsys.Open(name, Read)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	b := make([]byte, size)
	if n, err := f.ReadAt(b, 0); n < len(b) {
		return nil, fmt.Errorf("reading %s: %w", name, err)
	}
	return b, nil
}

// WriteFile replaces a file. A crash leaves the old contents or the new.
func WriteFile(fsys FS, name string, data []byte) error {
	tmp := name + ".tmp"
	f, err := fsys.Open(tmp, Create)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, 0)
	if err == nil {
		err = f.Sync()
	}
	err = errors.Join(err, f.Close())
	if err == nil {
		err = fsys.Rename(tmp, name)
	}
	if err != nil {
		fsys.Remove(tmp)
		return err
	}
	return fsys.SyncDir(filepath.Dir(name))
}

// WriteZeros writes n zero bytes at an offset.
func WriteZeros(f File, offset, n int64) error {
	zeros := make([]byte, min(n, 1<<20))
	for n > 0 {
		written, err := f.WriteAt(zeros[:min(n, int64(len(zeros)))], offset)
		if err != nil {
			return err
		}
		offset += int64(written)
		n -= int64(written)
	}
	return nil
}

// Exists reports whether a file is there.
func Exists(fsys FS, name string) (bool, error) {
	f, err := fsys.Open(name, Read)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, f.Close()
}

// OS is the machine's own file system. What it creates is for the owner only.
var OS FS = osFS{}

type osFS struct{}

func (osFS) Rename(from, to string) error { return os.Rename(from, to) }
func (osFS) Remove(name string) error     { return os.Remove(name) }

// flag returns the mode as os.OpenFile takes it, apart from Direct.
func (m Mode) flag() int {
	switch {
	case m&Create != 0:
		return os.O_RDWR | os.O_CREATE | os.O_TRUNC
	case m&Write != 0:
		return os.O_RDWR
	}
	return os.O_RDONLY
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (o osFS) MkdirAll(dir string) error {
	dir = filepath.Clean(dir)
	if info, err := os.Stat(dir); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(dir)
	if parent != dir {
		if err := o.MkdirAll(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return o.SyncDir(parent)
}

func (osFS) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	return names, err
}

func (osFS) SyncDir(dir string) error {
	if runtime.GOOS == "windows" { // which cannot sync a folder
		return nil
	}
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
