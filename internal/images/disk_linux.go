package images

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A disk shows the folders of one image as a read-only file system, and nothing else. An image names the
// paths at which its server had further disks, and on this machine those may be anything.
//
// It does not embed the real file system, so a method that is added there cannot write here unnoticed.
type disk struct {
	folders []string // both as they were named, and without links
	hidden  string   // a file that it does not show, if any
}

func newDisk(image Image) disk {
	var d disk
	for _, folder := range image.folders() {
		absolute, _ := filepath.Abs(folder) // without a working folder, no relative name opens either
		d.folders = append(d.folders, absolute)
		if resolved, err := filepath.EvalSymlinks(absolute); err == nil {
			d.folders = append(d.folders, resolved)
		}
	}
	return d
}

// check passes only the image's folders and plain files. To open a pipe that an intruder has left would
// never end, and by a link to another image's keys he could speak for that server.
func (d disk) check(op, name string) error {
	notShown := &fs.PathError{Op: op, Path: name, Err: syscall.ENOENT}
	absolute, err := filepath.Abs(name)
	if err != nil {
		return err
	}
	if name == d.hidden || !d.shows(op, absolute) {
		return notShown
	}
	info, err := os.Stat(name)
	if err != nil {
		return err
	}
	resolved, err := filepath.EvalSymlinks(absolute)
	if err != nil || !d.shows(op, resolved) || !info.IsDir() && !info.Mode().IsRegular() {
		return notShown
	}
	return nil
}

// shows lets a store look at the folders above a disk, to find where that is mounted.
func (d disk) shows(op, path string) bool {
	return slices.ContainsFunc(d.folders, func(folder string) bool {
		return contains(folder, path) || op == "stat" && contains(path, folder)
	})
}

func contains(folder, path string) bool {
	inside, err := filepath.Rel(folder, path)
	return err == nil && filepath.IsLocal(inside)
}

func refuse(op, name string) error { return &fs.PathError{Op: op, Path: name, Err: syscall.EROFS} }

func (d disk) Open(name string, mode durable.Mode) (durable.File, error) {
	if mode&(durable.Write|durable.Create) != 0 {
		return nil, refuse("open", name)
	}
	if err := d.check("open", name); err != nil {
		return nil, err
	}
	return durable.OS.Open(name, mode)
}

func (d disk) Stat(name string) (durable.Info, error) {
	if err := d.check("stat", name); err != nil {
		return durable.Info{}, err
	}
	return durable.OS.Stat(name)
}

func (d disk) List(dir string) ([]string, error) {
	if err := d.check("list", dir); err != nil {
		return nil, err
	}
	return durable.OS.List(dir)
}

func (d disk) Space(dir string) (free, total int64, err error) {
	if err := d.check("statfs", dir); err != nil {
		return 0, 0, err
	}
	return durable.OS.Space(dir)
}

// MkdirAll succeeds for a folder that is there.
func (d disk) MkdirAll(dir string) error {
	if d.check("mkdir", dir) != nil {
		return refuse("mkdir", dir)
	}
	return nil
}

// Lock takes none, since any number of programs may read an image.
func (disk) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (disk) Rename(from, _ string) error { return refuse("rename", from) }
func (disk) Remove(name string) error    { return refuse("remove", name) }
func (disk) SyncDir(dir string) error    { return refuse("sync", dir) }
