package catalogue

import (
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An overlay lets Pebble read its files from a disk that cannot be written:
// all that it changes is kept in memory, and is forgotten with the overlay.
// Pebble never writes to a file that it made in an earlier run.
type overlay struct {
	vfs.FS  // in memory
	disk    vfs.FS
	removed sync.Map // names on the disk
}

func (o *overlay) onDisk(name string, err error) bool {
	_, removed := o.removed.Load(name)
	return errors.Is(err, fs.ErrNotExist) && !removed
}

func (o *overlay) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := o.FS.Open(name, options...)
	if o.onDisk(name, err) {
		return o.disk.Open(name, options...)
	}
	return f, err
}

func (o *overlay) Stat(name string) (vfs.FileInfo, error) {
	info, err := o.FS.Stat(name)
	if o.onDisk(name, err) {
		return o.disk.Stat(name)
	}
	return info, err
}

func (o *overlay) Remove(name string) error {
	err := o.FS.Remove(name)
	if o.onDisk(name, err) {
		err = nil
	}
	o.removed.Store(name, true)
	return err
}

func (o *overlay) List(dir string) ([]string, error) {
	names, err := o.FS.List(dir)
	below, _ := o.disk.List(dir) // there may be no catalogue yet
	for _, name := range below {
		if _, removed := o.removed.Load(o.PathJoin(dir, name)); !removed {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), err
}
