package fleet

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// A notingDisk notes the syncs and renames of one goroutine at a time.
type notingDisk struct {
	durable.FS
	steps []string
}

type notingFile struct {
	durable.File
	disk *notingDisk
	name string
}

func (d *notingDisk) note(step, name string) { d.steps = append(d.steps, step+" "+filepath.Base(name)) }

func (d *notingDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	file, err := d.FS.Open(name, mode)
	return notingFile{file, d, name}, err
}

func (f notingFile) Sync() error {
	f.disk.note("sync", f.name)
	return nil
}

func (d *notingDisk) SyncDir(dir string) error {
	d.note("sync", dir)
	return nil
}

func (d *notingDisk) Rename(from, _ string) error {
	d.note("rename", from)
	return nil
}

func TestAHostsOwnFilesAreSyncedBeforeItIsShelved(t *testing.T) {
	disk := &notingDisk{FS: durable.OS}
	s := &shelver{folder: &folder{dir: t.TempDir()}, disk: disk}
	written := &files{dir: s.folder.path(partialDir, "web-1")}
	written.create(evidenceFile)
	written.create(reportFile)
	if err := errors.Join(written.flush(), s.add("web-1"), s.wait()); err != nil {
		t.Fatal(err)
	}
	if want := []string{"sync evidence", "sync report.json", "sync web-1", "rename web-1"}; !slices.Equal(disk.steps, want) {
		t.Errorf("the steps were %q, want %q", disk.steps, want)
	}
}
