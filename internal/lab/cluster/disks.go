package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// EmptyDisk is damage that puts an empty disk in the place of one of a server's. It needs Cluster.Disks.
const EmptyDisk = "disk"

// disksFolder is within the data folder, so that whatever wipes, copies or measures that covers the disks too.
const disksFolder = "disks"

// diskFlags has segments move at once, since few runs last until one is final.
func (c *Cluster) diskFlags(n int) (flags []string) {
	if c.Disks == 0 {
		return nil
	}
	for disk := range c.Disks {
		flags = append(flags, "--disk", filepath.Join(c.Data(n), disksFolder, fmt.Sprint(disk)))
	}
	return append(flags, "--disk-after=1s")
}

// emptyDisk takes one that has something.
func (d *damage) emptyDisk() error {
	objects, err := fs.Glob(os.DirFS(d.data), disksFolder+"/*/*/*.segment")
	if len(objects) == 0 {
		return cmp.Or(err, errors.New("no segment has reached a disk yet: let this fault come later"))
	}
	folder := filepath.Dir(objects[d.random.IntN(len(objects))])
	gone := d.data + "-deleted"
	if err := os.Rename(filepath.Join(d.data, folder), gone); err != nil {
		return err
	}
	size, err := DiskUsage(gone)
	d.done = append(d.done, fmt.Sprintf("emptied %s of %d bytes", filepath.Dir(folder), size))
	return errors.Join(err, os.RemoveAll(gone))
}
