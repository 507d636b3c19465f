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
	// marks has an int64 for each device number. A server holds its folder open, so its file
	// system stays mounted for as long as the process runs.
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

// markOf returns a number, never negative, that differs from one mounting to another.
func (m *machine) markOf(device uint64) int64 {
	mark, isKnown := m.marks.Load(device)
	if !isKnown {
		sum := sha256.Sum256([]byte(m.mountingOf(device)))
		mark, _ = m.marks.LoadOrStore(device, int64(binary.BigEndian.Uint64(sum[:])>>1))
	}
	return mark.(int64)
}

// mountingOf errs on the side of a new name, which only costs one reading of the files.
//
// ext4 and XFS make a folder in /sys/fs when they take a device into use, and the kernel gives
// each new folder there a new inode number. A mount's own ID would not do, since systemd gives
// a service new ones at each start.
func (m *machine) mountingOf(device uint64) string {
	boot, err := os.ReadFile(filepath.Join(m.root, "proc/sys/kernel/random/boot_id"))
	if err != nil {
		return rand.Text()
	}
	number := fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
	deviceFolder, err := os.Readlink(filepath.Join(m.root, "sys/dev/block", number))
	if err != nil {
		return rand.Text()
	}
	for _, kind := range []string{"ext4", "xfs"} {
		var folder unix.Stat_t
		err := unix.Stat(filepath.Join(m.root, "sys/fs", kind, filepath.Base(deviceFolder)), &folder)
		if err == nil {
			return fmt.Sprintf("%s %s %d", boot, number, folder.Ino)
		}
	}
	return rand.Text()
}
