package durable

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// An image of a disk keeps the times of change of all its files, even if the copy has holes. Only
// the device under them is another. So Info.Changed stands for both the time and the device.

// A machine tells its devices apart.
type machine struct {
	root  string   // the folder that has its sys and proc
	marks sync.Map // an int64 for each device number
}

var thisMachine = &machine{root: "/"}

// markOf returns a number, never negative, that differs from one device to another.
func (m *machine) markOf(device uint64) int64 {
	mark, isKnown := m.marks.Load(device)
	if !isKnown {
		sum := sha256.Sum256([]byte(m.nameOf(device)))
		mark, _ = m.marks.LoadOrStore(device, int64(binary.BigEndian.Uint64(sum[:])>>1))
	}
	return mark.(int64)
}

// nameOf errs on the side of a new name, which only costs one reading of the files. A device that
// has no serial number keeps its name for as long as it stays attached and the machine stays up.
func (m *machine) nameOf(device uint64) string {
	number := fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
	dir := filepath.Join(m.root, "sys/dev/block", number)
	if name := lastingName(dir); name != "" {
		return name
	}
	boot := attribute(m.root, "proc/sys/kernel/random/boot_id")
	if boot == "" {
		return rand.Text()
	}
	return strings.Join([]string{boot, number, attribute(diskOf(dir), "diskseq")}, " ")
}

// lastingName names a block device by the serial numbers of the disks that it lies on. It returns
// nothing if one of them has none. Labels and UUIDs alone would not do, since an image copies those.
func lastingName(dir string) string {
	disk := diskOf(dir)
	place := attribute(dir, "partition") + attribute(disk, "dm/uuid")

	// RAID, LVM and encryption lie on other devices.
	lower, _ := filepath.Glob(filepath.Join(disk, "slaves", "*"))
	var names []string
	for _, dir := range lower {
		names = append(names, lastingName(dir))
	}
	if len(lower) == 0 {
		names = append(names, serialOf(disk))
	}
	if slices.Contains(names, "") {
		return ""
	}
	slices.Sort(names)
	return fmt.Sprintf("%s on %q", place, slices.Compact(names))
}

func serialOf(disk string) string {
	for _, name := range []string{"wwid", "device/wwid", "serial", "device/serial"} {
		if serial := attribute(disk, name); serial != "" {
			return serial
		}
	}
	return ""
}

// diskOf returns the folder of the disk that a partition is on, or that of any other device itself.
func diskOf(dir string) string {
	resolved, err := filepath.EvalSymlinks(dir)
	if err != nil || attribute(dir, "partition") == "" {
		return dir
	}
	return filepath.Dir(resolved)
}

// attribute returns nothing for one that cannot be read.
func attribute(dir, name string) string {
	b, _ := os.ReadFile(filepath.Join(dir, name))
	return strings.TrimSpace(string(b))
}
