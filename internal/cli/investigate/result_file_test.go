package investigate

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
)

func TestAResultReplacesALinkedFileOnlyOnceItIsWhole(t *testing.T) {
	dir := t.TempDir()
	earlier, link := filepath.Join(dir, "earlier"), filepath.Join(dir, "link")
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	check(os.WriteFile(earlier, []byte("old"), 0o600))
	check(os.Symlink(earlier, link))
	for _, want := range []string{"old", "new"} {
		result, err := createResult(link)
		check(err)
		result.WriteString("new")
		check(result.Flush())
		if want == "new" {
			check(result.keep())
		}
		result.discard()

		got, err := os.ReadFile(earlier)
		check(err)
		names, err := os.ReadDir(dir)
		check(err)
		if string(got) != want || len(names) != 2 {
			t.Errorf("the file has %q, want %q, and the folder has %v", got, want, names)
		}
	}
}

// A watchedDisk lists the steps that make a file durable.
type watchedDisk struct {
	durable.FS
	steps []string
}

type watchedFile struct {
	durable.File
	disk *watchedDisk
}

func (d *watchedDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	file, err := d.FS.Open(name, mode)
	return watchedFile{file, d}, err
}

func (f watchedFile) Sync() error {
	if size, _ := f.Size(); size > 0 {
		f.disk.steps = append(f.disk.steps, "sync the contents")
	}
	return f.File.Sync()
}

func (d *watchedDisk) Rename(from, to string) error {
	d.steps = append(d.steps, "rename")
	return d.FS.Rename(from, to)
}

func (d *watchedDisk) SyncDir(dir string) error {
	d.steps = append(d.steps, "sync the folder")
	return d.FS.SyncDir(dir)
}

func TestAResultIsSyncedBeforeItGetsItsName(t *testing.T) {
	result, err := createResult(filepath.Join(t.TempDir(), "evidence"))
	if err != nil {
		t.Fatal(err)
	}
	defer result.discard()
	disk := &watchedDisk{FS: result.disk}
	result.disk = disk
	result.WriteString("all that a purge leaves")
	if err := result.keep(); err != nil {
		t.Fatal(err)
	}
	if want := []string{"sync the contents", "rename", "sync the folder"}; !slices.Equal(disk.steps, want) {
		t.Errorf("the steps are %q, want %q", disk.steps, want)
	}
}

// A listingDisk notes what a folder holds whenever a file is opened to be synced.
type listingDisk struct {
	durable.FS
	folder string
	names  []string
}

func (d *listingDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	names, err := d.List(d.folder)
	if err != nil {
		return nil, err
	}
	d.names = append(d.names, names...)
	return d.FS.Open(name, mode)
}

// A command that is killed while it waits for the disk must not leave evidence under a hidden name.
func TestAResultGetsNoHiddenNameUntilItIsSynced(t *testing.T) {
	folder := t.TempDir()
	result, err := createResult(filepath.Join(folder, "evidence"))
	if err != nil {
		t.Fatal(err)
	}
	defer result.discard()
	disk := &listingDisk{FS: result.disk, folder: folder}
	result.disk = disk
	before, err := disk.List(folder) // empty, if the file system has files without names
	if err != nil {
		t.Fatal(err)
	}
	result.WriteString("secrets")
	if err := result.keep(); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(disk.names, before) {
		t.Errorf("during the sync the folder holds %q, want %q", disk.names, before)
	}
}

type diskWithUnreadableFolders struct{ durable.FS }

func (diskWithUnreadableFolders) SyncDir(string) error { return os.ErrPermission }

func TestAResultInAFolderThatCannotBeReadIsSyncedOnceItHasItsName(t *testing.T) {
	result, err := createResult(filepath.Join(t.TempDir(), "evidence"))
	if err != nil {
		t.Fatal(err)
	}
	defer result.discard()
	disk := &watchedDisk{FS: result.disk}
	result.disk = diskWithUnreadableFolders{disk}
	result.syncAll = func(path string) error {
		disk.steps = append(disk.steps, "sync the file system")
		return syncFileSystemOf(path)
	}
	result.WriteString("all that a purge leaves")
	if err := result.keep(); err != nil {
		t.Fatal(err)
	}
	if want := []string{"sync the contents", "rename", "sync the file system"}; !slices.Equal(disk.steps, want) {
		t.Errorf("the steps are %q, want %q", disk.steps, want)
	}
}

func TestAResultBehindALinkToANewFileIsSynced(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	if err := os.Symlink("evidence", link); err != nil {
		t.Fatal(err)
	}
	result, err := createResult(link)
	if err != nil {
		t.Fatal(err)
	}
	defer result.discard()
	disk := &watchedDisk{FS: result.disk}
	result.disk = disk
	result.WriteString("all that a purge leaves")
	if err := result.keep(); err != nil {
		t.Fatal(err)
	}
	if !slices.Contains(disk.steps, "sync the folder") {
		t.Errorf("the steps are %q", disk.steps)
	}
}
