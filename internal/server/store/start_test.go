package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A badInodeDisk has one file that can be listed, and nothing else.
type badInodeDisk struct {
	durable.FS
	path string
	err  syscall.Errno
}

func (d badInodeDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	if name == d.path {
		return nil, &fs.PathError{Op: "open", Path: name, Err: d.err}
	}
	return d.FS.Open(name, mode)
}

func (d badInodeDisk) Stat(name string) (durable.Info, error) {
	if name == d.path {
		return durable.Info{}, &fs.PathError{Op: "stat", Path: name, Err: d.err}
	}
	return d.FS.Stat(name)
}

// Damage must not keep a store from opening, even if it is in an inode.
// For a damaged inode ext4 and XFS return EUCLEAN or EBADMSG, and for a bad sector EIO.
func TestOneUnreadableFileDoesNotKeepAStoreFromOpening(t *testing.T) {
	for _, kind := range []string{"log", "segment"} {
		for _, cause := range []syscall.Errno{syscall.EIO, syscall.EUCLEAN, syscall.EBADMSG} {
			dir, h, sound := t.TempDir(), newHost(0), model{}
			s := open(t, dir, Options{manual: true})
			records := h.epochs(3, 2)
			sound.add(records...)
			must(t, s.Append(records))
			settle(t, s)
			must(t, s.Append(newHost(2).epochs(3, 2)))
			bad := s.path(s.view.Load().logs[0])
			if kind == "segment" {
				settle(t, s)
				bad = s.path(s.view.Load().segments[1])
			}
			must(t, s.Close())

			s, err := Open(dir, Options{FS: badInodeDisk{durable.OS, bad, cause}, manual: true})
			if err != nil {
				t.Errorf("one %s gives %q, and the store does not open", kind, cause)
				continue
			}
			sound.check(t, s)
			s.Close()
		}
	}
}

// Someone may copy the old disk's files into a store that has begun anew, to save time. A start must
// not take the new ones for replaced.
func TestOldFilesThatAreCopiedInReplaceNothingNew(t *testing.T) {
	oldDisk, newDisk, h, m := t.TempDir(), t.TempDir(), newHost(0), model{}
	write := func(dir string, logs int) {
		s := open(t, dir, Options{manual: true, FanIn: 4})
		for range logs {
			records := h.epochs(2, 2)
			m.add(records...)
			must(t, s.Append(records))
			settle(t, s)
		}
		must(t, s.mergeSegments())
		must(t, s.Close())
	}
	write(oldDisk, 4)
	write(newDisk, 3)
	must(t, os.CopyFS(filepath.Join(newDisk, segmentDir), os.DirFS(filepath.Join(oldDisk, segmentDir))))

	s, err := Open(newDisk, Options{manual: true})
	must(t, err)
	defer s.Close()
	if held := len(readBack(t, s, m, h.stream, chain.Range{First: 9, Last: h.epoch})); held != 18 {
		t.Errorf("the start has left %d of the 18 records that the new disk had acknowledged", held)
	}
}

// Both stores have the same beginning here, and the same files up to the backup.
func TestFilesFromAfterABackupReplaceNothingThatWasWrittenSinceItWasRestored(t *testing.T) {
	t.Parallel()
	original, restored, h, m := t.TempDir(), t.TempDir(), newHost(0), model{}
	write := func(s *Store, logs int) {
		for range logs {
			records := h.epochs(2, 2)
			m.add(records...)
			must(t, s.Append(records))
			settle(t, s)
		}
	}
	s := open(t, original, Options{manual: true, FanIn: 4})
	write(s, 2)
	must(t, os.CopyFS(filepath.Join(restored, segmentDir), os.DirFS(filepath.Join(original, segmentDir))))
	write(s, 2)
	must(t, s.mergeSegments())
	must(t, s.Close())

	s = open(t, restored, Options{manual: true})
	write(s, 2)
	must(t, s.Close())
	must(t, os.CopyFS(filepath.Join(restored, segmentDir), os.DirFS(filepath.Join(original, segmentDir))))
	m.check(t, open(t, restored, Options{manual: true}))
}

// A fillingDisk has no room left once a segment has been opened.
type fillingDisk struct {
	durable.FS
	isFull atomic.Bool
}

func (d *fillingDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	if filepath.Ext(name) == segmentExt {
		d.isFull.Store(true)
	}
	return d.FS.Open(name, mode)
}

func (d *fillingDisk) Space(string) (free, total int64, err error) {
	if d.isFull.Load() {
		return 1 << 20, 1 << 40, nil
	}
	return 1 << 30, 1 << 40, nil
}

// A catalogue can take gigabytes. If it took the last of the disk, no cut could be written, and nothing would ever expire.
func TestACatalogueThatIsMadeAgainLeavesRoomForTheCuts(t *testing.T) {
	t.Parallel()
	dir, m := sample(t)
	must(t, os.RemoveAll(filepath.Join(dir, catalogueDir)))
	s := open(t, dir, Options{FS: &fillingDisk{FS: durable.OS}, manual: true, catalogueOnDisk: true})
	if !s.catalogue.IsOverlaid() {
		t.Error("the catalogue goes on writing to the disk")
	}
	m.check(t, s)
}

// On a disk with no room the catalogue is made in memory, so a start that is killed has to begin anew.
func TestTheServersUnitGivesAStartAllTheTimeThatItNeeds(t *testing.T) {
	unit, err := os.ReadFile("../../../deploy/systemd/shardwitness-server.service")
	must(t, err)
	if !strings.Contains(string(unit), "\nTimeoutStartSec=infinity\n") {
		t.Error("systemd would kill a start that makes a lost catalogue again")
	}
}

// A readOnlyDisk opens no file for writing, like a file system that has met an error.
type readOnlyDisk struct{ durable.FS }

func (d readOnlyDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	if mode&(durable.Write|durable.Create) != 0 {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EROFS}
	}
	return d.FS.Open(name, mode)
}

func (readOnlyDisk) Remove(name string) error {
	return &fs.PathError{Op: "remove", Path: name, Err: syscall.EROFS}
}

func TestAStoreOnAReadOnlyFileSystemStartsAndServes(t *testing.T) {
	t.Parallel()
	dir, m := sample(t)
	s, err := Open(dir, Options{FS: readOnlyDisk{durable.OS}, manual: true})
	must(t, err)
	defer s.Close()
	m.check(t, s)
}

func TestAStoreOnAReadOnlyFileSystemServesWithADamagedCatalogueAndChangesNothing(t *testing.T) {
	t.Parallel()
	dir, m := sample(t)
	manifests, err := filepath.Glob(filepath.Join(dir, catalogueDir, "MANIFEST-*"))
	must(t, err)
	for _, manifest := range manifests {
		must(t, os.Remove(manifest))
	}
	must(t, os.WriteFile(filepath.Join(dir, segmentDir, "left"+tmpExt), nil, 0o600))
	before := copyOf(t, dir)

	s := open(t, dir, Options{FS: readOnlyDisk{durable.OS}})
	m.check(t, s)
	if err := s.Append(newHost(5).epochs(1, 1)); !errors.Is(err, ErrFull) {
		t.Error("an append gives", err)
	}
	must(t, s.Close())
	if !reflect.DeepEqual(before, copyOf(t, dir)) {
		t.Error("the store has changed its files")
	}
}
