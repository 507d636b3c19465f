package disk

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/shardwitness/shardwitness/internal/durable"
)

const (
	// A look lists the objects if their folder has changed, if they are few, and once in so many looks.
	fewObjects = 256
	listEvery  = 30

	// A disk has failed if it can read none of so many objects in a row. The kernel answers all else from its cache.
	objectsTried = 3

	tmpExt = ".tmp"
)

// Look finds out how the disk is, and what is on it. It reports whether the objects are not as they were.
// It takes an empty disk into use.
func (d *Disk) Look() (hasChanged bool) {
	d.changing.Lock()
	defer d.changing.Unlock()
	d.looks++
	found := Health{MountPoint: d.Health().MountPoint}
	objects, err := d.survey(&found)
	switch {
	case durable.IsShortage(err):
		return false // that says nothing about the disk
	case errors.Is(err, ErrHung):
		found.State = Hung
		d.lookForNewMount()
	case errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || durable.IsFull(err):
		found.State, found.Cause = Unwritable, err
	case err != nil:
		found.State, found.Cause = Failed, err
	}
	for _, info := range objects {
		found.Held += info.Size
	}

	d.mu.Lock()
	defer d.mu.Unlock()
	hasChanged = !maps.Equal(d.objects, objects)
	d.health, d.objects = found, objects
	if found.State != Sound {
		d.writeFailure = nil // another disk may come in its place
	}
	return hasChanged
}

// survey returns no objects unless they can be read.
func (d *Disk) survey(found *Health) (objects map[string]durable.Info, err error) {
	folder, err := d.stat(d.folder)
	if errors.Is(err, fs.ErrNotExist) {
		found.State, err = d.takeIntoUse(found.MountPoint)
		if found.State != Sound || err != nil {
			return nil, err
		}
		folder, err = d.stat(d.folder)
	}
	if err != nil {
		return nil, err
	}
	d.mount.Load().fileSystem.Store(folder.FileSystem)

	objects = d.objects // only the holder of changing writes it
	isListed := d.Health().IsListed
	if folder != d.seen || len(objects) <= fewObjects || d.looks%listEvery == 0 {
		if objects, isListed, err = d.list(); err != nil {
			return nil, err
		}
	}
	if folder != d.seen || found.MountPoint == "" {
		mountPoint, device, err := d.mountPoint()
		if err != nil {
			return nil, err
		}
		if len(mountPoint) < len(found.MountPoint) {
			// A start before the disk was first mounted has left this folder below it, perhaps with objects.
			found.State, d.seen = Unmounted, durable.Info{}
			return objects, nil
		}
		if device == folder.FileSystem { // or else it has just been unmounted
			found.MountPoint = mountPoint
		}
	}
	if err := d.tryToRead(objects); err != nil {
		return nil, err
	}
	space, err := call(d, func() (space Health, err error) {
		space.Free, space.Total, err = d.fs.Space(d.folder)
		return space, err
	})
	if err != nil {
		return nil, err
	}
	if d.Health().State == Unwritable && d.looks%listEvery == 0 {
		d.tryToWrite()
	}
	d.seen, found.IsListed = folder, isListed
	if folder.Identity != 0 {
		found.Folder = [2]uint64{folder.FileSystem, folder.Identity}
	}
	found.State, found.Free, found.Total = Sound, space.Free, space.Total
	return objects, nil
}

func (d *Disk) stat(path string) (durable.Info, error) {
	return call(d, func() (durable.Info, error) { return d.fs.Stat(path) })
}

// takeIntoUse makes the owner's folder, unless the path has no disk or another server's.
//
// A new disk and a bare mount point are both empty. But the latter lies on a file system that is
// mounted further up than the one on which the folder was.
func (d *Disk) takeIntoUse(formerMountPoint string) (State, error) {
	names, err := call(d, func() ([]string, error) { return d.fs.List(d.opts.Path) })
	if errors.Is(err, fs.ErrNotExist) {
		return Missing, nil
	} else if err != nil {
		return Failed, err
	}
	mountPoint, _, err := d.mountPoint()
	switch {
	case err != nil:
		return Failed, err
	case len(mountPoint) < len(formerMountPoint):
		return Unmounted, nil
	case slices.ContainsFunc(names, d.opts.IsOwner):
		return Foreign, nil
	case d.opts.IsReadOnly || d.opts.IsDraining:
		return Missing, nil
	}
	return Sound, d.do(func() error { return d.fs.MkdirAll(d.folder) })
}

// mountPoint returns the highest folder of the disk's path that is on the same file system as its end.
func (d *Disk) mountPoint() (path string, fileSystem uint64, err error) {
	path = d.opts.Path
	own, err := d.stat(path)
	for err == nil && path != filepath.Dir(path) {
		var parent durable.Info
		parent, err = d.stat(filepath.Dir(path))
		if parent.FileSystem != own.FileSystem {
			break
		}
		path = filepath.Dir(path)
	}
	return path, own.FileSystem, err
}

// list also removes what a Put has left unfinished. An object that cannot be looked at counts as missing.
func (d *Disk) list() (_ map[string]durable.Info, areAllSeen bool, _ error) {
	names, err := call(d, func() ([]string, error) { return d.fs.List(d.folder) })
	if err != nil {
		return nil, false, err
	}
	areAllSeen = true
	objects := make(map[string]durable.Info, len(names))
	for _, name := range names {
		path := filepath.Join(d.folder, name)
		if filepath.Ext(name) == tmpExt {
			if !d.opts.IsBeingPut(strings.TrimSuffix(name, tmpExt)) && !d.opts.IsReadOnly {
				d.do(func() error { return d.fs.Remove(path) }) // the next listing tries again
			}
			continue
		}
		info, err := d.stat(path)
		if errors.Is(err, ErrHung) || durable.IsShortage(err) {
			return nil, false, err
		}
		if err == nil {
			objects[name] = info
		} else if !errors.Is(err, fs.ErrNotExist) {
			areAllSeen = false
		}
	}
	return objects, areAllSeen, nil
}

// tryToRead reads a block of the next object in turn, past the cache.
func (d *Disk) tryToRead(objects map[string]durable.Info) (err error) {
	names := slices.Sorted(maps.Keys(objects))
	for i := range min(objectsTried, len(names)) {
		_, err = d.read(names[(d.looks+i)%len(names)], durable.Block, 0, durable.Direct)
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	}
	return err
}

func (d *Disk) tryToWrite() {
	path := filepath.Join(d.folder, "probe"+tmpExt)
	d.NoteWrite(d.do(func() error {
		return errors.Join(durable.WriteFile(d.fs, path, []byte{1}), d.fs.Remove(path))
	}))
}
