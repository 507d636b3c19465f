package catalogue

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/shardwitness/shardwitness/internal/durable"
)

const tablesCheckedAtOnce = 256

// seenFiles is the catalogue's files, as CheckFiles last saw them.
type seenFiles struct {
	made         uint64
	manifestName string
	manifest     durable.Info
	nextTable    int
}

// CheckFiles has the catalogue opened again if its files are not as Pebble
// left them. Pebble would go on with those that it has open, and the next start
// would have to make it again from all the segments.
func (c *Catalogue) CheckFiles() error {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.usable() != nil || c.overlaid.Load() || c.disk == nil {
		return nil
	}
	// Pebble changes its files too, but is done with that in a moment.
	for range 3 {
		sound, err := c.hasItsFiles()
		if sound || err != nil {
			return err
		}
	}
	c.Fail(errors.New("its files have been changed"))
	return nil
}

func (c *Catalogue) hasItsFiles() (bool, error) {
	names, err := c.disk.List(c.dir)
	if err != nil {
		return false, unlessMissing(err)
	}
	// An empty file's name says which manifest lists the tables. A manifest only grows.
	var manifestName string
	for _, name := range names {
		if strings.HasPrefix(name, "marker.manifest.") {
			manifestName = filepath.Ext(name)[1:]
		}
	}
	hasFormat := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "marker.format-version.") })
	if manifestName == "" || !hasFormat {
		return false, nil
	}
	manifest, err := c.disk.Stat(filepath.Join(c.dir, manifestName))
	if err != nil {
		return false, unlessMissing(err)
	}
	before := &c.seen
	if before.made == c.made && before.manifestName == manifestName {
		if manifest.Identity != before.manifest.Identity || manifest.Size < before.manifest.Size {
			return false, nil
		}
	}
	before.made, before.manifestName, before.manifest = c.made, manifestName, manifest

	levels, err := c.db.SSTables()
	if err != nil {
		return false, err
	}
	tables := slices.Concat(levels...)
	for range min(len(tables), tablesCheckedAtOnce) {
		before.nextTable = (before.nextTable + 1) % len(tables)
		table := &tables[before.nextTable]
		found, err := c.disk.Stat(filepath.Join(c.dir, table.BackingSSTNum.String()+".sst"))
		if err != nil || !table.Virtual && uint64(found.Size) != table.Size {
			before.nextTable += len(tables) - 1 // begin with it next time
			return false, unlessMissing(err)
		}
	}
	return true, nil
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	return err
}
