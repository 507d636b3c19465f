package durable

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// deviceOn returns what Stat says of a file's device on a made-up machine. The file's device is the folder
// devices/disk/part there if the attributes have one, and otherwise devices/disk.
func deviceOn(t *testing.T, file string, attributes map[string]string) int64 {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	root := t.TempDir()
	for name, value := range attributes {
		must(os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700))
		must(os.WriteFile(filepath.Join(root, name), []byte(value+"\n"), 0o600))
	}
	device := filepath.Join(root, "devices/disk")
	if attributes["devices/disk/part/partition"] != "" {
		device = filepath.Join(device, "part")
	}
	var st unix.Stat_t
	must(unix.Stat(file, &st))
	link := filepath.Join(root, "sys/dev/block", fmt.Sprintf("%d:%d", unix.Major(st.Dev), unix.Minor(st.Dev)))
	must(os.MkdirAll(filepath.Dir(link), 0o700))
	must(os.Symlink(device, link))

	defer func(real *machine) { thisMachine = real }(thisMachine)
	thisMachine = &machine{root: root}
	info, err := OS.Stat(file)
	must(err)
	return info.Device
}

// The store vouches for a file that it has read for as long as it stays on its device. An image
// has the same files with the same times, which one file on two made-up machines stands for.
func TestADeviceIsKnownAgainOnlyByItsSerialNumbers(t *testing.T) {
	const boot = "proc/sys/kernel/random/boot_id"
	type attributes = map[string]string
	disk := attributes{boot: "first", "devices/disk/device/wwid": "naa.1"}
	partition := attributes{boot: "first", "devices/disk/wwid": "eui.1", "devices/disk/part/partition": "1"}
	volume := attributes{boot: "first", "devices/disk/dm/uuid": "LVM-1", "devices/disk/slaves/a/serial": "A", "devices/disk/slaves/b/serial": "B"}
	partlyNameless := attributes{boot: "first", "devices/disk/slaves/a/serial": "A", "devices/disk/slaves/b/serial": ""}
	nameless := attributes{boot: "first", "devices/disk/diskseq": "9"}

	file := filepath.Join(t.TempDir(), "segment")
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		name           string
		before, change attributes
		isChanged      bool
	}{
		{"the same disk after a boot", disk, attributes{boot: "second"}, false},
		{"another disk", disk, attributes{"devices/disk/device/wwid": "naa.2"}, true},
		{"the same partition after a boot", partition, attributes{boot: "second"}, false},
		{"another partition", partition, attributes{"devices/disk/part/partition": "2"}, true},
		{"a partition of another disk", partition, attributes{"devices/disk/wwid": "eui.2"}, true},
		{"the same volume after a boot", volume, attributes{boot: "second"}, false},
		{"another volume", volume, attributes{"devices/disk/dm/uuid": "LVM-2"}, true},
		{"a volume on another disk", volume, attributes{"devices/disk/slaves/b/serial": "C"}, true},
		{"a volume on a nameless disk after a boot", partlyNameless, attributes{boot: "second"}, true},
		{"a nameless disk that has stayed", nameless, nil, true},
		{"a nameless disk after a boot", nameless, attributes{boot: "second"}, true},
		{"a nameless disk that is attached anew", nameless, attributes{"devices/disk/diskseq": "10"}, true},
		{"a machine that tells nothing", attributes{}, nil, true},
	} {
		after := maps.Clone(c.before)
		maps.Copy(after, c.change)
		device := deviceOn(t, file, c.before)
		if isChanged := device == 0 || device != deviceOn(t, file, after); isChanged != c.isChanged {
			t.Errorf("%s: that the device may be another is %t", c.name, isChanged)
		}
	}
}
