package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/catalogue"
)

// A failingDisk is the real disk, but from a chosen call on, all calls that
// need a file descriptor fail.
type failingDisk struct {
	durable.FS
	err    error
	left   atomic.Int64 // calls that will still work
	struck atomic.Bool
}

func newFailingDisk(err error) *failingDisk {
	d := &failingDisk{FS: durable.OS, err: err}
	d.left.Store(1 << 60)
	return d
}

func (d *failingDisk) call(name string) error {
	if d.left.Add(-1) >= 0 {
		return nil
	}
	d.struck.Store(true)
	return &fs.PathError{Op: "open", Path: name, Err: d.err}
}

func (d *failingDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	if err := d.call(name); err != nil {
		return nil, err
	}
	return d.FS.Open(name, mode)
}

func (d *failingDisk) List(dir string) ([]string, error) {
	if err := d.call(dir); err != nil {
		return nil, err
	}
	return d.FS.List(dir)
}

func (d *failingDisk) SyncDir(dir string) error {
	if err := d.call(dir); err != nil {
		return err
	}
	return d.FS.SyncDir(dir)
}

// sampleThatNeedsCompacting returns a sample whose catalogue starts a
// compaction as soon as it is opened, and has a key that nothing would make again.
func sampleThatNeedsCompacting(t *testing.T) (dir string, m model) {
	dir, m = sample(t)
	options := catalogue.New(catalogue.Options{Cache: defaultCatalogueCache, Disk: durable.OS}).DatabaseOptions()
	options.DisableAutomaticCompactions = true
	db, err := pebble.Open(filepath.Join(dir, catalogueDir), options)
	must(t, err)
	for range 6 {
		must(t, db.Set([]byte("witness"), nil, pebble.NoSync))
		must(t, db.Flush())
	}
	must(t, db.Close())
	return dir, m
}

// The failure begins at each call in turn, while the catalogue is opened again,
// written and read. Pebble works in goroutines of its own, where a panic would
// end the process.
func TestAFailingDiskNeverPanicsAndAShortageIsNoDamage(t *testing.T) {
	t.Parallel()
	sound, m := sampleThatNeedsCompacting(t)
	for _, cause := range []syscall.Errno{syscall.EMFILE, syscall.EROFS} {
		t.Run(fmt.Sprint(cause), func(t *testing.T) {
			t.Parallel()
			for calls := int64(0); ; calls++ {
				if !failAfter(t, sound, m, cause, calls) {
					break
				}
			}
			time.Sleep(300 * time.Millisecond) // for whatever Pebble has left running
		})
	}
}

// failAfter reports whether the work made enough calls to meet the failure.
func failAfter(t *testing.T, sound string, m model, cause syscall.Errno, calls int64) bool {
	dir, disk := t.TempDir(), newFailingDisk(cause)
	must(t, os.CopyFS(dir, os.DirFS(sound)))
	s := open(t, dir, Options{FS: disk, manual: true, catalogueOnDisk: true})
	defer s.Close()

	// Put the catalogue back to where it needs compacting, and have it reopened.
	s.catalogue.Abandon()
	must(t, os.RemoveAll(filepath.Join(s.dir, catalogueDir)))
	must(t, os.CopyFS(filepath.Join(s.dir, catalogueDir), os.DirFS(filepath.Join(sound, catalogueDir))))

	disk.left.Store(calls)
	s.tendCatalogue()
	s.rewriteLogs()
	for _, st := range m.streams() {
		s.Stretches(st)
		s.Read(st, chain.Everything, chain.Everything, true, func(Block) error { return nil })
	}
	s.tendCatalogue()
	disk.left.Store(1 << 60)

	must(t, s.tendCatalogue())
	m.check(t, s)
	if s.Losses() > 0 {
		t.Fatalf("%v after %d calls was taken for a loss: %v", cause, calls, s.TakeLosses())
	}
	if cause == syscall.EMFILE {
		_, closer, err := database(s).Get([]byte("witness"))
		if err != nil {
			t.Fatalf("a shortage after %d calls had the catalogue made again: %v", calls, err)
		}
		closer.Close()
	}
	return disk.struck.Load()
}

// A diskWithoutInodes is the real disk, on which no file can be made while it is exhausted.
type diskWithoutInodes struct {
	durable.FS
	exhausted bool
}

func (d *diskWithoutInodes) Open(name string, mode durable.Mode) (durable.File, error) {
	if d.exhausted && mode&durable.Create != 0 {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOSPC}
	}
	return d.FS.Open(name, mode)
}

func TestAStoreThatCanMakeNoFileStartsAndServes(t *testing.T) {
	t.Parallel()
	dir, m := sample(t)
	disk := &diskWithoutInodes{FS: durable.OS, exhausted: true}
	options := Options{FS: disk, manual: true}
	must(t, open(t, dir, options).Close())

	s := open(t, dir, options)
	m.check(t, s)
	records := newHost(7).epochs(1, 1)
	if err := s.Append(records); !errors.Is(err, ErrFull) {
		t.Fatal("a write without a log gave:", err)
	}

	disk.exhausted = false
	must(t, s.Append(records))
	m.add(records...)
	look(t, s)
	settle(t, s)
	if s.Stats().Damaged > 0 {
		t.Error("it reports damage")
	}
	must(t, s.Close())
	m.check(t, open(t, dir, options))
}
