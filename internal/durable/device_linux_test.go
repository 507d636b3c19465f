package durable

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// A madeUpMachine has one file, on a disk with a serial number. An image has the same files with
// the same times, which that file stands for.
type madeUpMachine struct {
	t          *testing.T
	root, file string
}

const bootID = "proc/sys/kernel/random/boot_id"

func newMadeUpMachine(t *testing.T) *madeUpMachine {
	m := &madeUpMachine{t: t, root: t.TempDir()}
	m.file = filepath.Join(m.root, "segment")
	m.write("segment", "")
	m.write(bootID, "first")
	m.attach("sda", "naa.1")
	return m
}

func (m *madeUpMachine) must(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *madeUpMachine) write(name, value string) {
	m.must(os.MkdirAll(filepath.Dir(filepath.Join(m.root, name)), 0o700))
	m.must(os.WriteFile(filepath.Join(m.root, name), []byte(value+"\n"), 0o600))
}

// attach puts a disk under the file's device number.
func (m *madeUpMachine) attach(disk, serial string) {
	m.write(filepath.Join("devices", disk, "device/wwid"), serial)
	var st unix.Stat_t
	m.must(unix.Stat(m.file, &st))
	link := filepath.Join(m.root, "sys/dev/block", fmt.Sprintf("%d:%d", unix.Major(st.Dev), unix.Minor(st.Dev)))
	m.must(os.MkdirAll(filepath.Dir(link), 0o700))
	m.must(os.RemoveAll(link))
	m.must(os.Symlink(filepath.Join(m.root, "devices", disk), link))
}

func (m *madeUpMachine) mount(kind, disk string) {
	m.must(os.MkdirAll(filepath.Join(m.root, "sys/fs", kind, disk), 0o700))
}

// unmount moves the folder away, so that its inode number is not used again.
func (m *madeUpMachine) unmount(kind, disk string) {
	m.must(os.Rename(filepath.Join(m.root, "sys/fs", kind, disk), filepath.Join(m.t.TempDir(), disk)))
}

// changed returns what Stat says of the file in a new process.
func (m *madeUpMachine) changed() int64 {
	defer func(real *machine) { thisMachine = real }(thisMachine)
	thisMachine = &machine{root: m.root}
	info, err := OS.Stat(m.file)
	m.must(err)
	return info.Changed
}

// The store vouches for a file that it has read for as long as Changed stays the same.
func TestAFileInAnImageOnAnotherDeviceCountsAsChanged(t *testing.T) {
	for _, disk := range []string{"sda", "sdb"} {
		m := newMadeUpMachine(t)
		m.mount("ext4", "sda")
		before := m.changed()
		m.unmount("ext4", "sda")
		m.attach(disk, "naa.2")
		m.mount("ext4", disk)
		if m.changed() == before {
			t.Errorf("on another disk, named %s, the file counts as unchanged", disk)
		}
	}
}

func TestAFileInAnImageOnTheSameDeviceCountsAsChanged(t *testing.T) {
	remount := func(m *madeUpMachine, kind string) {
		m.unmount(kind, "sda")
		m.mount(kind, "sda")
	}
	boot := func(m *madeUpMachine, _ string) { m.write(bootID, "second") }
	nothing := func(*madeUpMachine, string) {}
	for _, c := range []struct {
		name, kind string
		between    func(m *madeUpMachine, kind string)
		isChanged  bool
	}{
		{"ext4 that has stayed mounted", "ext4", nothing, false},
		{"XFS that has stayed mounted", "xfs", nothing, false},
		{"ext4 that is mounted anew", "ext4", remount, true},
		{"XFS that is mounted anew", "xfs", remount, true},
		{"after a boot", "ext4", boot, true},
		{"a file system that tells nothing", "other", nothing, true},
	} {
		m := newMadeUpMachine(t)
		m.mount(c.kind, "sda")
		before := m.changed()
		c.between(m, c.kind)
		if isChanged := m.changed() != before; isChanged != c.isChanged {
			t.Errorf("%s: that the file has changed is %t", c.name, isChanged)
		}
	}
}

func TestAMachineThatTellsNothingVouchesForNoFileAfterARestart(t *testing.T) {
	for _, hidden := range []string{"proc", "sys/dev"} {
		m := newMadeUpMachine(t)
		m.mount("ext4", "sda")
		m.must(os.RemoveAll(filepath.Join(m.root, hidden)))
		before := m.changed()
		if m.changed() == before {
			t.Errorf("without %s, the file counts as unchanged", hidden)
		}
	}
}
