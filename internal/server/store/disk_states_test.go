package store

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
)

func TestAFolderThatTheStoreHasNeverUsedIsNotCalledDrained(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	r.options.Drain = []string{t.TempDir()}
	r.restart()
	r.tend()
	r.expectStates("ok", "ok", "ok", "missing")
}

// A start before the disk was first mounted has made the owner's folder on the file system below.
func TestAMountPointIsNotTakenForItsDiskBecauseItHasTheOwnersFolder(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	point, away := r.disks[2], t.TempDir()+"/away"
	must(t, errors.Join(os.Rename(point, away), os.MkdirAll(filepath.Join(point, Owner{}.String()), 0o700)))
	r.options.FS = faultfs.Mount(r.mounts.FS, r.disks[:2]...)
	for range 2 {
		r.restart()
		r.write(2)
		r.tend()
		r.expectStates("ok", "ok", "unmounted")
	}
	r.expectObjects(4, 4, 0)

	// The operator gives the disk up, and copies its files to the file system below.
	must(t, errors.Join(os.RemoveAll(point), os.Rename(away, point)))
	r.restart()
	r.tend()
	r.expectStates("ok", "ok", "ok")
	r.expectWhole()
}

// An unownedDisk is one in whose top folder nothing may be made.
type unownedDisk struct {
	durable.FS
	top string
}

func (d *unownedDisk) MkdirAll(path string) error {
	if d.top != "" && strings.HasPrefix(path, d.top+string(filepath.Separator)) {
		return syscall.EACCES
	}
	return d.FS.MkdirAll(path)
}

func TestANewDiskWithTheWrongOwnerIsCalledUnwritable(t *testing.T) {
	t.Parallel()
	r := newRack(t)
	must(t, errors.Join(os.RemoveAll(r.disks[2]), os.Mkdir(r.disks[2], 0o700)))
	disk := &unownedDisk{FS: r.mounts, top: r.disks[2]}
	r.options.FS = disk
	r.restart()
	r.expectStates("ok", "ok", "unwritable")
	disk.top = ""
	r.tend()
	r.expectStates("ok", "ok", "ok")
}

// A slowlyRenamingDisk does something before each object gets its name.
type slowlyRenamingDisk struct {
	durable.FS
	meanwhile func()
}

func (d slowlyRenamingDisk) Rename(from, to string) error {
	if filepath.Base(filepath.Dir(to)) == (Owner{}).String() {
		d.meanwhile()
	}
	return d.FS.Rename(from, to)
}

func TestALookByASecondPathToADiskSpoilsNoMove(t *testing.T) {
	t.Parallel()
	r := newRack(t)
	alias := r.disks[0] + ".link"
	must(t, os.Symlink(r.disks[0], alias))
	r.options.Disks = append(r.options.Disks, alias)
	r.options.FS = slowlyRenamingDisk{FS: r.mounts, meanwhile: func() { r.store.diskAt(alias).Look() }}
	r.restart()
	r.write(1)
	r.expectObjects(1, 0, 0)
}
