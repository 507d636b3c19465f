package disk

import (
	"errors"
	"io/fs"
	"sync/atomic"
)

// A mount is the file system to which a disk's path leads. The calls that hang are counted
// here, so that they do not keep the store from another disk that is mounted in its place.
type mount struct {
	fileSystem atomic.Uint64 // 0 until it has been seen
	abandoned  atomic.Int64  // calls that have not returned in time, and are still under way
	probes     atomic.Int64  // those of lookForNewMount that are under way
	probedAt   int           // the look that began the last of them
}

func (m *mount) hangs() bool { return m.abandoned.Load() > 0 }

// lookForNewMount finds out, without waiting, whether the path of a hung disk leads elsewhere by now.
//
// For a local disk, the kernel answers that from its cache. If such a probe hangs too, it costs
// a thread. So each that does doubles the pause before the next.
func (d *Disk) lookForNewMount() {
	m := d.mount.Load()
	if d.looks < m.probedAt+1<<m.probes.Load() {
		return
	}
	m.probedAt = d.looks
	m.probes.Add(1)
	d.start(func() {
		defer m.probes.Add(-1)
		found, err := d.fs.Stat(d.folder)
		if errors.Is(err, fs.ErrNotExist) {
			found, err = d.fs.Stat(d.opts.Path)
		}
		if err != nil {
			return
		}
		if found.FileSystem != m.fileSystem.Load() {
			next := new(mount)
			next.fileSystem.Store(found.FileSystem)
			d.mount.CompareAndSwap(m, next)
		}
	})
}
