// Package faultfs is a durable.FS in memory that fails on request, and knows
// what a crash would keep.
//
// A test runs its work once to count the Steps. Then, for each step, it runs the
// work again with a Fault there, calls Crash or Kill, and recovers from the result.
package faultfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// ErrHalted is what everything returns once the process or the machine is dead.
var ErrHalted = errors.New("the simulated machine has stopped")

// A Fault makes one step fail. The steps are: making a folder, and creating,
// writing, truncating, syncing, renaming or removing a file, and syncing a folder.
type Fault struct {
	Step    int   // 1 is the next
	Persist bool  // the step reaches the disk although it reports failure
	Halt    bool  // nothing works afterwards, as if the process had died there
	Err     error // syscall.EIO if nil
}

// An FS is one life of a process on a simulated disk. It is safe for concurrent use.
type FS struct {
	mu       sync.Mutex
	dirs     map[string]bool
	names    map[string]*node // what the process sees
	disk     map[string]entry // what is on the disk for certain
	unsynced []renaming
	locks    map[string]bool
	capacity int64

	identities uint64 // how many have been given

	steps  int
	fault  Fault // with Step counted from the start
	failed string
	halted bool
}

var _ durable.FS = (*FS)(nil)

// New returns an empty disk of 1 TiB.
func New() *FS {
	return &FS{
		dirs: map[string]bool{"/": true, ".": true}, names: map[string]*node{}, disk: map[string]entry{},
		locks: map[string]bool{}, capacity: 1 << 40,
	}
}

// Steps returns how many steps have been tried.
func (f *FS) Steps() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.steps
}

// Fail arranges a fault, in place of any that has not yet struck.
func (f *FS) Fail(fault Fault) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if fault.Step += f.steps; fault.Err == nil {
		fault.Err = syscall.EIO
	}
	f.fault, f.failed = fault, ""
}

// Failed describes the step that the fault struck, and is empty until it has.
func (f *FS) Failed() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.failed
}

// SetCapacity sizes the disk. A write that outgrows it is cut short with ENOSPC.
func (f *FS) SetCapacity(bytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.capacity = bytes
}

// Used returns the size of all files together.
func (f *FS) Used() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.used()
}

func (f *FS) used() (total int64) {
	for _, n := range f.names {
		total += int64(len(n.data))
	}
	return total
}

// step counts a step and calls do, unless a fault strikes that does not persist.
// If one strikes that does, do must take its change all the way to the disk.
func (f *FS) step(op, name string, do func(persist bool)) error {
	if f.steps++; f.steps != f.fault.Step {
		do(false)
		return nil
	}
	if f.fault.Persist {
		do(true)
	}
	f.failed, f.halted = op+" "+name, f.fault.Halt
	return &fs.PathError{Op: op, Path: name, Err: f.fault.Err}
}

// enter locks f and runs call, unless f has halted.
func (f *FS) enter(op, name string, call func(name string) error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	err := ErrHalted
	if !f.halted {
		err = call(filepath.Clean(name))
	}
	if err == nil || err == io.EOF || errors.As(err, new(*fs.PathError)) {
		return err
	}
	return &fs.PathError{Op: op, Path: name, Err: err}
}

// inDir is enter for a folder that must exist.
func (f *FS) inDir(op, dir string, call func(dir string) error) error {
	return f.enter(op, dir, func(dir string) error {
		if !f.dirs[dir] {
			return syscall.ENOENT
		}
		return call(dir)
	})
}

// Open implements durable.FS.
func (f *FS) Open(name string, mode durable.Mode) (durable.File, error) {
	h := &file{fs: f, name: name, mode: mode}
	err := f.enter("open", name, func(name string) error {
		h.node = f.names[name]
		switch {
		case f.dirs[name]:
			return syscall.EISDIR
		case !f.dirs[filepath.Dir(name)], h.node == nil && mode&durable.Create == 0:
			return syscall.ENOENT
		case h.node == nil:
			h.node = new(node)
			return f.rename("create", renaming{to: name, node: h.node})
		case mode&durable.Create != 0:
			return h.change("create", change{truncate: true})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return h, nil
}

// Stat implements durable.FS. Folders cannot be renamed here, and all have the
// identity 0.
func (f *FS) Stat(name string) (info durable.Info, err error) {
	err = f.enter("stat", name, func(name string) error {
		n := f.names[name]
		if n == nil && f.dirs[name] {
			return nil
		} else if n == nil {
			return syscall.ENOENT
		}
		if n.identity == 0 {
			f.identities++
			n.identity = f.identities
		}
		info = durable.Info{Size: int64(len(n.data)), Identity: n.identity, Changed: int64(n.changed), Stamp: int64(n.changed)}
		return nil
	})
	return info, err
}

// Rename implements durable.FS, for files. A rename between two folders is safe
// once the folder that it leads to is synced.
func (f *FS) Rename(from, to string) error {
	return f.enter("rename", from, func(from string) error {
		to = filepath.Clean(to)
		if f.names[from] == nil || !f.dirs[filepath.Dir(to)] {
			return syscall.ENOENT
		}
		return f.rename("rename", renaming{from: from, to: to, node: f.names[from]})
	})
}

// Remove implements durable.FS. An empty folder is removed durably.
func (f *FS) Remove(name string) error {
	return f.enter("remove", name, func(name string) error {
		switch {
		case f.names[name] != nil:
			return f.rename("remove", renaming{from: name})
		case !f.dirs[name]:
			return syscall.ENOENT
		case len(f.list(name)) > 0:
			return syscall.ENOTEMPTY
		}
		return f.step("remove", name, func(bool) {
			f.syncDir(name)
			delete(f.dirs, name)
		})
	})
}

// MkdirAll implements durable.FS.
func (f *FS) MkdirAll(dir string) error {
	return f.enter("mkdir", dir, func(dir string) error {
		if f.dirs[dir] {
			return nil
		}
		return f.step("mkdir", dir, func(bool) {
			for ; !f.dirs[dir]; dir = filepath.Dir(dir) {
				f.dirs[dir] = true
			}
		})
	})
}

// List implements durable.FS.
func (f *FS) List(dir string) (names []string, err error) {
	err = f.inDir("list", dir, func(dir string) error {
		names = f.list(dir)
		return nil
	})
	return names, err
}

func (f *FS) list(dir string) (names []string) {
	add := func(name string) {
		if name != dir && filepath.Dir(name) == dir {
			names = append(names, filepath.Base(name))
		}
	}
	for name := range f.names {
		add(name)
	}
	for name := range f.dirs {
		add(name)
	}
	slices.Sort(names)
	return names
}

// SyncDir implements durable.FS.
func (f *FS) SyncDir(dir string) error {
	return f.inDir("syncdir", dir, func(dir string) error {
		return f.step("syncdir", dir, func(bool) { f.syncDir(dir) })
	})
}

// Lock implements durable.FS.
func (f *FS) Lock(dir string) (io.Closer, error) {
	var held bool
	err := f.inDir("lock", dir, func(dir string) error {
		held, f.locks[dir] = f.locks[dir], true
		return nil
	})
	if err != nil {
		return nil, err
	} else if held {
		return nil, fmt.Errorf("%s is %w", dir, durable.ErrLocked)
	}
	return unlocker(sync.OnceFunc(func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.locks, filepath.Clean(dir))
	})), nil
}

type unlocker func()

func (u unlocker) Close() error {
	u()
	return nil
}

// Space implements durable.FS.
func (f *FS) Space(dir string) (free, total int64, err error) {
	err = f.inDir("statfs", dir, func(string) error {
		free, total = max(f.capacity-f.used(), 0), f.capacity
		return nil
	})
	return free, total, err
}
