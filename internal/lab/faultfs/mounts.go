package faultfs

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A Trouble is what is wrong with one of several disks.
type Trouble int

// The troubles.
const (
	None      Trouble = iota
	Dead              // names and sizes still come from the kernel's cache, and no file can be opened or changed
	Hanging           // every call waits until the trouble ends
	Unmounted         // its mount point is an empty folder of the file system below
	ReadOnly
	Full
)

func (t Trouble) String() string {
	return [...]string{"sound", "dead", "hanging", "unmounted", "read-only", "full"}[t]
}

// Mounts makes some folders of a file system behave like disks of their own. A trouble does not
// reach the files that are open when it begins.
type Mounts struct {
	durable.FS

	mu              sync.Mutex
	points          []string
	troubles        map[string]Trouble
	changed         chan struct{} // closed when they do
	belowMountPoint []string
}

// Mount returns fsys with a disk at each of some absolute paths.
func Mount(fsys durable.FS, points ...string) *Mounts {
	return &Mounts{FS: fsys, points: points, troubles: map[string]Trouble{}, changed: make(chan struct{})}
}

// Set begins or ends a disk's trouble.
func (m *Mounts) Set(point string, trouble Trouble) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.troubles[point] = trouble
	close(m.changed)
	m.changed = make(chan struct{})
}

// MadeBelowMountPoints returns the folders that someone has tried to make where a disk was not mounted.
func (m *Mounts) MadeBelowMountPoints() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.belowMountPoint)
}

// reach waits while a name's disk hangs. It returns that disk's number from 1, or 0 for the file system below.
func (m *Mounts) reach(name string) (disk int, trouble Trouble) {
	disk = 1 + slices.IndexFunc(m.points, func(point string) bool { return name == point || strings.HasPrefix(name, point+"/") })
	for disk > 0 {
		m.mu.Lock()
		trouble, changed := m.troubles[m.points[disk-1]], m.changed
		m.mu.Unlock()
		if trouble != Hanging {
			return disk, trouble
		}
		<-changed
	}
	return 0, None
}

// A need is how much of a disk a call needs.
type need int

const (
	toLook need = iota
	toRead
	toChange
	toGrow
)

func (m *Mounts) check(op, name string, need need) error {
	var err error
	switch _, trouble := m.reach(name); {
	case trouble == Unmounted && !slices.Contains(m.points, name):
		err = syscall.ENOENT
	case trouble == Dead && need >= toRead:
		err = syscall.EIO
	case trouble == ReadOnly && need >= toChange:
		err = syscall.EROFS
	case trouble == Full && need >= toGrow:
		err = syscall.ENOSPC
	default:
		return nil
	}
	return &fs.PathError{Op: op, Path: name, Err: err}
}

// Open implements durable.FS.
func (m *Mounts) Open(name string, mode durable.Mode) (durable.File, error) {
	need := toRead
	if mode&durable.Create != 0 {
		need = toGrow
	} else if mode&durable.Write != 0 {
		need = toChange
	}
	if err := m.check("open", name, need); err != nil {
		return nil, err
	}
	return m.FS.Open(name, mode)
}

// Stat implements durable.FS.
func (m *Mounts) Stat(name string) (durable.Info, error) {
	if err := m.check("stat", name, toLook); err != nil {
		return durable.Info{}, err
	}
	info, err := m.FS.Stat(name)
	if disk, trouble := m.reach(name); err == nil && trouble != Unmounted {
		info.FileSystem += uint64(disk) << 48
	}
	return info, err
}

// List implements durable.FS.
func (m *Mounts) List(dir string) ([]string, error) {
	err := m.check("list", dir, toLook)
	if _, trouble := m.reach(dir); err != nil || trouble == Unmounted {
		return nil, err
	}
	return m.FS.List(dir)
}

// MkdirAll implements durable.FS.
func (m *Mounts) MkdirAll(dir string) error {
	err := m.check("mkdir", dir, toGrow)
	if errors.Is(err, fs.ErrNotExist) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.belowMountPoint = append(m.belowMountPoint, dir)
	}
	if err != nil {
		return err
	}
	return m.FS.MkdirAll(dir)
}

// Rename implements durable.FS.
func (m *Mounts) Rename(from, to string) error {
	if err := m.check("rename", from, toChange); err != nil {
		return err
	}
	return m.FS.Rename(from, to)
}

// Remove implements durable.FS.
func (m *Mounts) Remove(name string) error {
	if err := m.check("remove", name, toChange); err != nil {
		return err
	}
	return m.FS.Remove(name)
}

// Space implements durable.FS.
func (m *Mounts) Space(dir string) (free, total int64, err error) {
	free, total, err = m.FS.Space(dir)
	if _, trouble := m.reach(dir); trouble == Full {
		free = 0
	}
	return free, total, err
}
