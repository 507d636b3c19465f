// Package disk keeps whole segments, called objects here, on one plain disk.
//
// Such a disk may die, hang, fill or be taken out at any moment, and that must cost nothing but its
// own bytes. So no call waits for it without end, and no file stays open between calls.
//
// The objects lie in a folder that is named after their owner. Only Look makes that folder, so a write
// fails once the disk is unmounted. If the file system below has such a folder too, the next look sees whose that is.
package disk

import (
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/gate"
)

// A State is a disk's health. Users see these words.
type State string

// The states. Only a sound disk takes objects.
const (
	Sound      State = "ok"
	Unwritable State = "unwritable"
	Missing    State = "missing" // its path leads nowhere
	Unmounted  State = "unmounted"
	Foreign    State = "foreign" // another server's
	Failed     State = "failed"
	Hung       State = "hung"
)

// Options describe a disk.
type Options struct {
	FS    durable.FS
	Path  string // absolute
	Owner string // the name of the folder
	// IsOwner reports whether a name is that of any server's folder.
	IsOwner func(name string) bool
	// IsBeingPut reports whether a Put of an object may be under way, be it by another path to the same disk.
	IsBeingPut func(name string) bool
	// MountPoint is what Health has said in an earlier run, if anything.
	MountPoint string
	// IsReadOnly forbids every change.
	IsReadOnly bool
	// IsDraining says that the disk must have been in use. An empty folder is then not that disk.
	IsDraining bool
}

// Health is what the last look has found.
type Health struct {
	State       State
	Cause       error // of Failed and Unwritable
	Free, Total int64
	Folder      [2]uint64 // the same for two paths to one folder; zero if that cannot be told
	Held        int64     // bytes in objects
	IsListed    bool      // every object on it has been seen
	// MountPoint is the lowest on whose file system the owner's folder has been seen.
	MountPoint string
}

// A Disk may be used by many goroutines, but by only one at a time for Look, and one for Put.
type Disk struct {
	opts   Options
	fs     durable.FS
	folder string

	mount atomic.Pointer[mount]

	// changing is held for a look, and to change a name. A look thus never undoes what is newer than it.
	changing gate.Lock
	seen     durable.Info // the folder, at the last listing
	looks    int

	mu           sync.Mutex
	health       Health
	writeFailure error // until a write has worked again
	objects      map[string]durable.Info
}

// New returns a disk that counts as missing until its first look.
func New(o Options) *Disk {
	d := &Disk{opts: o, fs: o.FS, folder: filepath.Join(o.Path, o.Owner), health: Health{State: Missing, MountPoint: o.MountPoint}}
	d.mount.Store(new(mount))
	return d
}

// Path returns the path that the operator has given.
func (d *Disk) Path() string { return d.opts.Path }

// MakePath makes the folders of a path that is new. If that fails, the next look finds it missing.
func (d *Disk) MakePath() { d.do(func() error { return d.fs.MkdirAll(d.opts.Path) }) }

// Health never waits for the disk.
func (d *Disk) Health() Health {
	d.mu.Lock()
	defer d.mu.Unlock()
	h := d.health
	if d.mount.Load().hangs() {
		h.State = Hung
	} else if h.State == Sound && d.writeFailure != nil {
		h.State, h.Cause = Unwritable, d.writeFailure
	}
	return h
}

// ForgetMountPoint has the next look take whichever file system it finds for the disk.
func (d *Disk) ForgetMountPoint() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.health.MountPoint = ""
}

// Object describes one as it was last seen. Its size is 0 if it is not there.
func (d *Disk) Object(name string) durable.Info {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.objects[name]
}

// Has reports whether an object was there at the last look, be it empty.
func (d *Disk) Has(name string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, isThere := d.objects[name]
	return isThere
}

// Count returns how many names Names would.
func (d *Disk) Count() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.objects)
}

// Names returns those of all objects, in order.
func (d *Disk) Names() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.objects))
}

// note records a change of our own. A size of 0 says that the object is gone. The caller holds changing.
func (d *Disk) note(name string, info durable.Info) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.objects == nil {
		return // the disk is away, and will be listed when it is back
	}
	d.health.Held += info.Size - d.objects[name].Size
	d.health.Free -= info.Size - d.objects[name].Size
	if info.Size == 0 {
		delete(d.objects, name)
	} else {
		d.objects[name] = info
	}
}

// ErrHung means that the disk has left this call, or an earlier one, without an answer.
var ErrHung = errors.New("the disk does not answer")
