package durable

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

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
