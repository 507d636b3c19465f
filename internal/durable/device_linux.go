package durable

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// An image of a disk keeps the times of change of all its files, even if the copy has holes. Nothing
// on the disk tells it from the original, and it may be put back onto the same device. But it can
// only come into use by being mounted. So Info.Changed stands for both the time and the mounting.

// A machine tells one mounting of a file system from all others.
type machine struct {
	root string // the folder that has its sys and proc
	// marks has a *mark for each device number. A disk may be changed while the process runs, so
	// each Stat of a folder checks that its mark still holds.
	marks sync.Map
}

var thisMachine = &machine{root: "/"}

// OnMachine returns OS as a new process sees it, on a machine that has its sys and proc in root.
// A test can so boot that machine, or mount its disk anew.
func OnMachine(root string) FS { return machineFS{machine: &machine{root: root}} }

type machineFS struct {
	osFS
	machine *machine
}

func (f machineFS) Stat(name string) (Info, error) { return f.machine.stat(name) }

// A mark tells where a file system is.
type mark struct {
	mounting int64 // differs from one mounting to another
	device   int64 // see Info.Device

	// The folder in /sys/fs that stands for this mounting, if there is one.
	folder string
	inode  uint64
}

func (m *machine) markOf(device uint64) *mark {
	known, isKnown := m.marks.Load(device)
	if !isKnown {
		number := fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
		made := new(mark)
		made.mounting = digest(m.mountingOf(number, made))
		if name := lastingName(filepath.Join(m.root, "sys/dev/block", number)); name != "" {
			made.device = digest(name)
		}
		known, _ = m.marks.LoadOrStore(device, made)
	}
	return known.(*mark)
}

// digest is never negative.
func digest(name string) int64 {
	sum := sha256.Sum256([]byte(name))
	return int64(binary.BigEndian.Uint64(sum[:]) >> 1)
}

func (m *machine) forgetIfUnmounted(device uint64) {
	known := m.markOf(device)
	if known.folder == "" {
		return
	}
	var folder unix.Stat_t
	err := unix.Stat(known.folder, &folder)
	if err == unix.ENOENT || err == nil && folder.Ino != known.inode {
		m.marks.CompareAndDelete(device, known)
	}
}

// mountingOf errs on the side of a new name, which only costs one reading of the files.
//
// ext4 and XFS make a folder in /sys/fs when they take a device into use, and the kernel gives
// each new folder there a new inode number. A mount's own ID would not do, since systemd gives
// a service new ones at each start.
func (m *machine) mountingOf(number string, made *mark) string {
	boot, err := os.ReadFile(filepath.Join(m.root, "proc/sys/kernel/random/boot_id"))
	if err != nil {
		return rand.Text()
	}
	deviceFolder, err := os.Readlink(filepath.Join(m.root, "sys/dev/block", number))
	if err != nil {
		return rand.Text()
	}
	for _, kind := range []string{"ext4", "xfs"} {
		var folder unix.Stat_t
		path := filepath.Join(m.root, "sys/fs", kind, filepath.Base(deviceFolder))
		if unix.Stat(path, &folder) == nil {
			made.folder, made.inode = path, folder.Ino
			return fmt.Sprintf("%s %s %d", boot, number, folder.Ino)
		}
	}
	return rand.Text()
}
