package catalogue

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A pebbleFS gives Pebble the store's own file system. The catalogue's files
// then meet the same faults in tests as all the others, and nothing but package
// durable calls fsync.
type pebbleFS struct{ disk durable.FS }

var _ vfs.FS = pebbleFS{}

func (p pebbleFS) open(name string, mode durable.Mode) (vfs.File, error) {
	f, err := p.disk.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return &pebbleFile{File: f, name: name}, nil
}

// Create unlinks any old file first, since another name for it may be someone's backup.
func (p pebbleFS) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	err := p.disk.Remove(name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return p.open(name, durable.Create)
}

func (p pebbleFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return p.open(name, durable.Read)
}

func (p pebbleFS) OpenDir(name string) (vfs.File, error) {
	return &pebbleFile{File: folder{p.disk, name}, name: name}, nil
}

func (p pebbleFS) Stat(name string) (vfs.FileInfo, error) {
	if _, err := p.disk.List(name); err == nil {
		return pebbleInfo{name: name, isDir: true}, nil
	}
	f, err := p.open(name, durable.Read)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return f.Stat()
}

// RemoveAll removes a file, or a folder with all that is in it.
func (p pebbleFS) RemoveAll(name string) error {
	inside, _ := p.disk.List(name) // it fails for a file, which has nothing inside
	for _, child := range inside {
		if err := p.RemoveAll(filepath.Join(name, child)); err != nil {
			return err
		}
	}
	err := p.disk.Remove(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (p pebbleFS) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	free, total, err := p.disk.Space(dir)
	return vfs.DiskUsage{AvailBytes: uint64(free), TotalBytes: uint64(total), UsedBytes: uint64(total - free)}, err
}

// Lock does nothing: whoever opens a store has locked its folder.
func (p pebbleFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (p pebbleFS) Remove(name string) error                 { return p.disk.Remove(name) }
func (p pebbleFS) Rename(from, to string) error             { return p.disk.Rename(from, to) }
func (p pebbleFS) MkdirAll(dir string, _ os.FileMode) error { return p.disk.MkdirAll(dir) }
func (p pebbleFS) List(dir string) ([]string, error)        { return p.disk.List(dir) }
func (p pebbleFS) PathBase(path string) string              { return filepath.Base(path) }
func (p pebbleFS) PathJoin(elements ...string) string       { return filepath.Join(elements...) }
func (p pebbleFS) PathDir(path string) string               { return filepath.Dir(path) }
func (p pebbleFS) Unwrap() vfs.FS                           { return nil }

// Pebble needs the next three only for what the catalogue does without: a log of
// its own, checkpoints, and shared storage.

func (p pebbleFS) Link(string, string) error { return errors.ErrUnsupported }

func (p pebbleFS) ReuseForWrite(string, string, vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, errors.ErrUnsupported
}

func (p pebbleFS) OpenReadWrite(string, vfs.DiskWriteCategory, ...vfs.OpenOption) (vfs.File, error) {
	return nil, errors.ErrUnsupported
}

// A pebbleFile adds a position to a durable.File, for reading or writing in sequence.
type pebbleFile struct {
	durable.File
	name     string
	position int64
}

func (f *pebbleFile) Read(b []byte) (int, error) {
	n, err := f.ReadAt(b, f.position)
	f.position += int64(n)
	if n > 0 && err == io.EOF {
		return n, nil
	}
	return n, err
}

func (f *pebbleFile) Write(b []byte) (int, error) {
	n, err := f.WriteAt(b, f.position)
	f.position += int64(n)
	return n, err
}

func (f *pebbleFile) Stat() (vfs.FileInfo, error) {
	size, err := f.Size()
	return pebbleInfo{name: f.name, size: size}, err
}

func (f *pebbleFile) SyncData() error                         { return f.Sync() }
func (f *pebbleFile) SyncTo(int64) (fullSync bool, err error) { return true, f.Sync() }
func (f *pebbleFile) Preallocate(int64, int64) error          { return nil }
func (f *pebbleFile) Prefetch(int64, int64) error             { return nil }
func (f *pebbleFile) Fd() uintptr                             { return vfs.InvalidFd }

// A folder is a durable.File that can only be synced.
type folder struct {
	disk durable.FS
	name string
}

func (f folder) Sync() error                        { return f.disk.SyncDir(f.name) }
func (f folder) Close() error                       { return nil }
func (f folder) ReadAt([]byte, int64) (int, error)  { return 0, syscall.EISDIR }
func (f folder) WriteAt([]byte, int64) (int, error) { return 0, syscall.EISDIR }
func (f folder) Truncate(int64) error               { return syscall.EISDIR }
func (f folder) Size() (int64, error)               { return 0, syscall.EISDIR }

// A pebbleInfo is as much of a file's description as Pebble looks at.
type pebbleInfo struct {
	name  string
	size  int64
	isDir bool
}

func (i pebbleInfo) Name() string           { return filepath.Base(i.name) }
func (i pebbleInfo) Size() int64            { return i.size }
func (i pebbleInfo) IsDir() bool            { return i.isDir }
func (i pebbleInfo) Mode() fs.FileMode      { return 0o600 }
func (i pebbleInfo) ModTime() time.Time     { return time.Time{} }
func (i pebbleInfo) Sys() any               { return nil }
func (i pebbleInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
