package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// How a data folder is damaged. The first four befall a random subset of its files.
const (
	MixedDamage  = "mixed" // each file in one of the next three ways
	DeleteFiles  = "delete"
	CutFiles     = "cut"
	OlderFiles   = "older"
	DeleteStore  = "store"
	DeleteNewest = "newest"
)

// Damages lists the ways to damage a data folder.
var Damages = []string{MixedDamage, DeleteFiles, CutFiles, OlderFiles, DeleteStore, DeleteNewest}

// Damage harms a part of the data folder of server n, which may be running. How is
// one of Damages, and older files come from the named snapshot, which is
// then removed. It returns what it did to each file.
func (c *Cluster) Damage(n int, how, snapshot string, random *rand.Rand) (done []string, err error) {
	d := &damage{data: c.Data(n), older: c.serverPath(n, "snapshot-"+snapshot), random: random}
	switch how {
	case DeleteStore:
		err = d.deleteStore()
	case EmptyDisk:
		err = d.emptyDisk()
	case DeleteNewest:
		err = d.deleteNewest()
	default:
		err = d.harmSubset(how)
	}
	return d.done, errors.Join(err, os.RemoveAll(d.older))
}

type damage struct {
	data, older string // folders
	random      *rand.Rand
	done        []string
}

// deleteStore leaves only the files that the server keeps beside its store.
func (d *damage) deleteStore() error {
	// A running server makes new files meanwhile, so the folder goes at one stroke.
	gone := d.data + "-deleted"
	err := os.Rename(filepath.Join(d.data, "store"), gone)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // another fault was first
	}
	d.done = append(d.done, "deleted store")
	return errors.Join(err, os.RemoveAll(gone))
}

// deleteNewest takes the logs and the last segment. What is left is a sound store,
// only an earlier one, beside notes that speak of later progress.
func (d *damage) deleteNewest() error {
	names, _ := fs.Glob(os.DirFS(d.data), "store/log/*")
	segments, _ := fs.Glob(os.DirFS(d.data), "store/segments/*.segment")
	if len(segments) > 0 {
		names = append(names, slices.Max(segments))
	}
	for _, name := range names {
		if err := d.harm(DeleteFiles, name); err != nil {
			return err
		}
	}
	return nil
}

// harmSubset harms each file with the same chance, which it draws too, and at least one.
func (d *damage) harmSubset(how string) error {
	folders := []string{d.data}
	if how == OlderFiles || how == MixedDamage {
		folders = append(folders, d.older) // so that files which have since been removed can return
	}
	names, err := filesIn(folders)
	if err != nil || len(names) == 0 {
		return err
	}
	chance := 0.1 + 0.8*d.random.Float64()
	certain := d.random.IntN(len(names))
	for i, name := range names {
		if d.random.Float64() >= chance && i != certain {
			continue
		}
		way := how
		if how == MixedDamage {
			ways := []string{DeleteFiles, CutFiles, OlderFiles}
			way = ways[d.random.IntN(len(ways))]
		}
		if err := d.harm(way, name); err != nil {
			return err
		}
	}
	return nil
}

// filesIn returns the sorted names that are in any of the folders, relative to those.
func filesIn(folders []string) ([]string, error) {
	names := map[string]bool{}
	for _, folder := range folders {
		err := walk(folder, func(path string, entry fs.DirEntry) error {
			name, err := filepath.Rel(folder, path)
			if entry.Type().IsRegular() {
				names[name] = true
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return slices.Sorted(maps.Keys(names)), nil
}

func (d *damage) harm(way, name string) error {
	var what string
	var err error
	switch way {
	case DeleteFiles:
		what, err = "deleted", os.Remove(filepath.Join(d.data, name))
	case CutFiles:
		what, err = d.cut(name)
	case OlderFiles:
		what, err = d.putBack(name)
	default:
		err = fmt.Errorf("no damage is called %q", way)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil // the server has removed it meanwhile
	}
	d.done = append(d.done, what+" "+name)
	return err
}

// cut ends a file early. Half of the cuts fall between two blocks, where a log's
// commits end, and so leave nothing torn to be seen.
func (d *damage) cut(name string) (what string, err error) {
	const block = 4096
	path := filepath.Join(d.data, name)
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	size := int64(d.random.Float64() * float64(info.Size()))
	if d.random.IntN(2) == 0 {
		size -= size % block
	}
	return fmt.Sprintf("cut from %d to %d bytes", info.Size(), size), os.Truncate(path, size)
}

// putBack makes a file as it was in the snapshot, which may mean that there is none.
// A server that has it open sees the change if it is overwritten, as by cp, and
// does not if it is replaced, as by rsync.
func (d *damage) putBack(name string) (what string, err error) {
	path, older := filepath.Join(d.data, name), filepath.Join(d.older, name)
	contents, err := os.ReadFile(older)
	if errors.Is(err, fs.ErrNotExist) {
		return "deleted the newer", os.Remove(path)
	}
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return "", err
	}
	if d.random.IntN(2) == 0 {
		return "overwrote with the older", os.WriteFile(path, contents, 0o600)
	}
	return "replaced with the older", os.Rename(older, path)
}
