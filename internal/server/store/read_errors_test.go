package store

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// sectorErrors are what Linux gives for a failed read, besides EIO.
var sectorErrors = []syscall.Errno{syscall.ENODATA, syscall.EILSEQ, syscall.EREMOTEIO, syscall.ETIMEDOUT, syscall.ENOLINK}

func TestABadSectorIsFoundWhateverItsError(t *testing.T) {
	t.Parallel()
	for _, number := range sectorErrors {
		disk := &stretchDisk{FS: durable.OS, number: number}
		s := open(t, t.TempDir(), Options{FS: disk, manual: true})
		must(t, s.Append(newHost(0).epochs(2, 5)))
		settle(t, s)
		disk.path, disk.failing = s.path(s.view.Load().segments[0]), true
		if err := s.scrub(nil, s.unpaced()); err != nil || s.Stats().Damaged != 1 {
			t.Errorf("%v: the scrub finds %d damaged files (%v)", number, s.Stats().Damaged, err)
		}
		if err := s.mergeSegments(); !errors.Is(err, errUnreadable) {
			t.Errorf("%v: mending does not wait for what is unread: %v", number, err)
		}
	}
}

func TestAMediumErrorInTheLastLogStopsNoStart(t *testing.T) {
	t.Parallel()
	dir, disk := t.TempDir(), &stretchDisk{FS: durable.OS, number: syscall.ENODATA}
	s, records, m := open(t, dir, Options{manual: true}), newHost(0).epochs(2, 5), model{}
	m.add(records...)
	log := s.view.Load().logs[0]
	must(t, errors.Join(s.Append(records), s.Close(), os.Remove(s.pathOf(log, logIndexExt))))

	disk.path, disk.failing = s.path(log), true
	s = open(t, dir, Options{FS: disk, manual: true})
	disk.failing = false
	settle(t, s)
	m.check(t, s)
}

func TestAMediumErrorOnADiskIsNoMissingObject(t *testing.T) {
	t.Parallel()
	disk := &stretchDisk{FS: roomyDisk{durable.OS}, number: syscall.ENODATA}
	r := &rack{T: t, disks: []string{t.TempDir()}, host: newHost(0), model: model{}}
	r.store = open(t, t.TempDir(), Options{FS: disk, Disks: r.disks, DiskAfter: -time.Hour, manual: true})
	r.write(1)
	disk.path, disk.failing = r.objects(0)[0], true
	must(t, r.store.scrub(r.store.disks.all[0], r.store.unpaced()))
	if f := r.store.view.Load().segments[0]; f.lacksObject() || f.failedReads.Load() == 0 {
		t.Errorf("that the object is missing is %t, after %d failed reads", f.lacksObject(), f.failedReads.Load())
	}
}

func TestABadSectorCostsOnlyTheRecordsInIt(t *testing.T) {
	t.Parallel()
	for _, disks := range [][]string{nil, {t.TempDir()}} {
		disk := &stretchDisk{FS: roomyDisk{durable.OS}}
		r := &rack{T: t, disks: disks, host: newHost(0), model: model{}}
		r.store = open(t, t.TempDir(), Options{FS: disk, Disks: disks, DiskAfter: -time.Hour, manual: true})
		r.append(r.host.epochs(20, 10))
		f := r.store.view.Load().segments[0]
		disk.path, disk.failing = r.store.path(f), true
		if f.onDisk {
			disk.path = r.objects(0)[0]
		}
		must(t, r.store.scrub(f.disk.Load(), r.store.unpaced()))
		r.model.checkRange(t, r.store, r.host.stream, chain.Range{First: 2, Last: 20})
	}
}

// A refusingDisk does not let one file be opened.
type refusingDisk struct {
	durable.FS
	path string
}

func (d *refusingDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	if name == d.path {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EACCES}
	}
	return d.FS.Open(name, mode)
}

func TestTheScrubGoesOnPastASegmentThatCannotBeOpened(t *testing.T) {
	t.Parallel()
	disk, h := &refusingDisk{FS: durable.OS}, newHost(0)
	s := open(t, t.TempDir(), Options{FS: disk, manual: true})
	for range 2 {
		must(t, s.Append(h.epochs(2, 5)))
		settle(t, s)
	}
	segments := s.view.Load().segments
	disk.path = s.path(segments[0])
	flip(t, s.path(segments[1]), func(int) int { return 0 })
	must(t, s.scrub(nil, s.unpaced()))
	if s.Stats().Damaged != 1 || s.Unverified() != segments[0].Size {
		t.Fatalf("%d files are damaged, and %d bytes unverified", s.Stats().Damaged, s.Unverified())
	}
	disk.path = ""
	must(t, s.verifySegments())
	if s.Unverified() > 0 || segments[0].hurt.Load() {
		t.Error("the segment does not count again")
	}
}
