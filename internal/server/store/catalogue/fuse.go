package catalogue

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// blownPause is how long Pebble waits to hear that it cannot create a file.
const blownPause = 50 * time.Millisecond

// A fuse stands between one opening of Pebble and the disk. After the first write
// that fails, it lets no change through, and the catalogue is opened anew.
//
// Pebble takes a failure to write its manifest, or to sync its folder, as the end
// of the process. Since a server with a full disk must go on serving, we do not let
// it exit, and it would then retry in a loop without a pause, or panic. So the fuse
// hides those two failures. What is on the disk stays as a crash at that moment
// would have left it, which the catalogue is made to survive.
type fuse struct {
	durable.FS
	onBlown func(error)
	cause   atomic.Pointer[error]
}

// watch blows the fuse if err is not nil, and returns err.
func (f *fuse) watch(err error) error {
	if err != nil && f.cause.CompareAndSwap(nil, &err) {
		f.onBlown(err)
	}
	return err
}

func (f *fuse) isBlown() bool { return f.cause.Load() != nil }

func (f *fuse) Open(name string, mode durable.Mode) (durable.File, error) {
	if mode == durable.Read {
		return f.FS.Open(name, mode)
	}
	// A marker is an empty file whose name says which manifest is in force.
	base := filepath.Base(name)
	isManifest := strings.HasPrefix(base, "MANIFEST") || strings.HasPrefix(base, "marker.")
	if !f.isBlown() {
		file, err := f.FS.Open(name, mode)
		if f.watch(err) == nil {
			return fusedFile{File: file, fuse: f, isManifest: isManifest}, nil
		}
	}
	if isManifest {
		// Pebble does not return from Open until it has begun a manifest.
		return discardedFile{}, nil
	}
	time.Sleep(blownPause) // every retry of Pebble's starts here
	return nil, *f.cause.Load()
}

// Remove keeps a file that the manifest on the disk may still name.
func (f *fuse) Remove(name string) error {
	if f.isBlown() {
		return nil
	}
	err := f.FS.Remove(name)
	if errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return f.watch(err)
}

func (f *fuse) SyncDir(dir string) error {
	f.watch(f.FS.SyncDir(dir))
	return nil
}

// A fusedFile is open for writing. A table's failures are passed on, since Pebble
// would otherwise read back what is not there.
type fusedFile struct {
	durable.File
	fuse       *fuse
	isManifest bool
}

func (f fusedFile) WriteAt(b []byte, offset int64) (int, error) {
	if f.isManifest && f.fuse.isBlown() {
		return len(b), nil
	}
	n, err := f.File.WriteAt(b, offset)
	f.fuse.watch(err)
	if f.isManifest {
		return len(b), nil
	}
	return n, err
}

func (f fusedFile) Sync() error {
	err := f.fuse.watch(f.File.Sync())
	if f.isManifest {
		return nil
	}
	return err
}

// A discardedFile takes whatever is written, and keeps none of it.
type discardedFile struct{}

func (discardedFile) WriteAt(b []byte, _ int64) (int, error) { return len(b), nil }
func (discardedFile) ReadAt([]byte, int64) (int, error)      { return 0, io.EOF }
func (discardedFile) Size() (int64, error)                   { return 0, nil }
func (discardedFile) Truncate(int64) error                   { return nil }
func (discardedFile) Sync() error                            { return nil }
func (discardedFile) Close() error                           { return nil }
