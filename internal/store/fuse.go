package store

import (
	"errors"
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
	if f.isBlown() {
		time.Sleep(blownPause) // every retry of Pebble's starts here
		return nil, *f.cause.Load()
	}
	file, err := f.FS.Open(name, mode)
	if err != nil {
		return nil, f.watch(err)
	}
	return fusedFile{File: file, fuse: f, isManifest: strings.HasPrefix(filepath.Base(name), "MANIFEST")}, nil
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
