package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// withLargeSegments has each two logs become a large segment, of which three fit into an object.
func withLargeSegments(o Options) Options {
	o.LogSize, o.SegmentSize, o.LogIdle = 32<<10, 256<<10, time.Hour
	o.LogsAtOnce, o.RetainsLogs, o.StaysReady = 2, true, func() bool { return true }
	return o
}

func (m model) writeLargeSegments(t *testing.T, s *Store, hosts []*host, segments int) {
	for range 2 * segments {
		for _, h := range hosts {
			records := h.epochs(1, 16)
			must(t, s.Append(records))
			m.add(records...)
		}
		settle(t, s)
	}
}

func newRackOfLargeSegments(t *testing.T) *rack {
	r := newRack(t)
	r.options = withLargeSegments(r.options)
	r.options.DiskAfter = time.Hour
	r.restart()
	return r
}

func TestLargeSegmentsAreMergedOnTheirWayToADisk(t *testing.T) {
	t.Parallel()
	r, hosts := newRackOfLargeSegments(t), threeHosts()
	r.model.writeLargeSegments(t, r.store, hosts, 3)
	r.tend()
	r.expectObjects(0, 0, 0)
	r.model.writeLargeSegments(t, r.store, hosts, 4)
	r.tend()
	r.expectObjects(1, 1, 0)
	if stats := r.store.Stats(); stats.Merged > 0 || stats.Segments != 3 {
		t.Errorf("%+v", stats)
	}
	r.expectWhole()

	r.model.writeLargeSegments(t, r.store, hosts, 1)
	r.options.DiskAfter = -time.Hour
	r.restart()
	r.tend()
	r.expectObjects(1, 1, 1)
	r.expectWhole()

	// The objects are whole segments, which outlive the data folder.
	must(t, errors.Join(r.store.Close(), os.RemoveAll(r.dir)))
	r.restart()
	r.tend()
	r.expectWhole()
}

func TestDamageThatAMergingMoveFindsCostsOnlyItsOwnBlock(t *testing.T) {
	t.Parallel()
	r, hosts := newRackOfLargeSegments(t), threeHosts()
	r.model.writeLargeSegments(t, r.store, hosts, 4)
	second := r.store.view.Load().segments[1]
	flip(t, r.store.path(second), func(int) int { return 4000 })
	must(t, r.store.dealSegments())
	r.expectObjects(1, 0, 0)

	held := 0
	for _, h := range hosts {
		held += len(readBack(t, r.store, r.model, h.stream, chain.Everything))
	}
	if object := r.store.view.Load().segments[0]; len(r.model)-held != 16 || r.store.Losses() == 0 || object.hurt.Load() {
		t.Errorf("it holds %d records of %d, after %d losses", held, len(r.model), r.store.Losses())
	}
}

// A spoilingDisk changes a bit of the first write to an object.
type spoilingDisk struct {
	durable.FS
	isDone *atomic.Bool
}

type spoilingFile struct {
	durable.File
	isDone *atomic.Bool
}

func (d spoilingDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil || !strings.HasSuffix(name, segmentExt+tmpExt) || strings.Contains(name, "/"+segmentDir+"/") {
		return f, err
	}
	return spoilingFile{File: f, isDone: d.isDone}, nil
}

func (f spoilingFile) WriteAt(b []byte, offset int64) (int, error) {
	if !f.isDone.Swap(true) {
		b[len(b)/2] ^= 1
	}
	return f.File.WriteAt(b, offset)
}

func TestAMergedObjectThatDoesNotReadBackGoesToAnotherDisk(t *testing.T) {
	t.Parallel()
	r := newRackOfLargeSegments(t)
	r.options.FS = spoilingDisk{FS: r.options.FS, isDone: new(atomic.Bool)}
	r.restart()
	r.model.writeLargeSegments(t, r.store, threeHosts(), 4)
	must(t, r.store.dealSegments())
	r.expectObjects(0, 1, 0)
	r.expectWhole()
}

// An empty object could never be drained.
func TestSegmentsThatHaveExpiredWholeMakeNoObject(t *testing.T) {
	t.Parallel()
	r, hosts := newRackOfLargeSegments(t), threeHosts()
	r.model.writeLargeSegments(t, r.store, hosts, 4)
	for _, h := range hosts {
		must(t, r.store.AddCuts(cutOf(h, trust.WholeLife, 0)))
	}
	must(t, r.store.dealSegments())
	if stats := r.store.Stats(); stats.DiskBytes > 0 || stats.Segments != 2 {
		t.Errorf("%+v", stats)
	}
}

func TestFailingEveryStepOfAMergingMoveLosesNothing(t *testing.T) {
	t.Parallel()
	options := func(disk *faultfs.FS) Options {
		return withLargeSegments(Options{FS: disk, manual: true, Disks: []string{"/disks/a", "/disks/b"}, DiskAfter: -time.Hour})
	}
	for _, fault := range []faultfs.Fault{{}, {Persist: true}, {Halt: true}, {Halt: true, Persist: true}} {
		for fault.Step = 1; ; fault.Step++ {
			disk, m := faultfs.New(), model{}
			s := open(t, "/data", options(disk))
			m.writeLargeSegments(t, s, threeHosts(), 2)
			disk.Fail(fault)
			s.dealSegments()
			if disk.Failed() == "" {
				break
			}
			for _, loss := range faultfs.Losses {
				t.Run(fmt.Sprint(fault, loss), func(t *testing.T) {
					after := open(t, "/data", options(disk.Crash(loss, uint64(fault.Step))))
					m.check(t, after)
					must(t, errors.Join(after.importer.retryKeptFiles(), after.verifySegments(), after.readUnreadOn(nil), after.dealSegments(), after.settleObjects()))
					if m.check(t, after); after.Stats().Segments != 1 || after.Stats().DiskBytes == 0 {
						t.Errorf("%+v", after.Stats())
					}
				})
			}
			s.Close()
		}
		if fault.Step < 12 {
			t.Errorf("a move has only %d steps", fault.Step)
		}
	}
}

// writeSplitEpochs leaves each host an epoch that goes on in the next large segment, so that a merge has runs to join.
func (m model) writeSplitEpochs(t *testing.T, s *Store, segments int) {
	hosts := threeHosts()
	for log := range 2 * segments {
		for _, h := range hosts {
			var records []Record
			if log == 0 {
				records = append(records, h.begin(0))
			}
			for range 16 {
				records = append(records, h.share(8))
			}
			must(t, s.Append(records))
			m.add(records...)
		}
		settle(t, s)
	}
}

func TestNoStartAfterAKillInAMergingMoveStopsWrites(t *testing.T) {
	t.Parallel()
	options := func(disk *faultfs.FS) Options {
		return withLargeSegments(Options{FS: disk, manual: true, Disks: []string{"/disks/a"}, DiskAfter: -time.Hour})
	}
	for step := 1; ; step++ {
		disk, m := faultfs.New(), model{}
		s := open(t, "/data", options(disk))
		m.writeSplitEpochs(t, s, 2)
		disk.Fail(faultfs.Fault{Step: step, Halt: true})
		s.dealSegments()
		killedAt := disk.Failed()
		if killedAt == "" {
			break
		}
		for start := range 3 {
			disk = disk.Kill()
			if s = open(t, "/data", options(disk)); s.HasUnfinishedCopies() {
				t.Errorf("start %d after a kill at %q takes no writes", start, killedAt)
			}
		}
		must(t, errors.Join(s.importer.retryKeptFiles(), s.verifySegments(), s.readUnreadOn(nil), s.dealSegments(), s.verifyOn(s.disks.all[0]), s.settleObjects()))
		names, err := s.sortedSegmentNames()
		if m.check(t, s); len(names) != 1 || err != nil || s.MayHoldMore() {
			t.Errorf("a kill at %q leaves %q: %v", killedAt, names, err)
		}
	}
}

// The server's word counts for nothing until then, and a block for each host of the fleet takes minutes.
func TestTheObjectOfAnUnfinishedMergingMoveIsComparedByItsIndexes(t *testing.T) {
	t.Parallel()
	r := newRackOfLargeSegments(t)
	r.model.writeSplitEpochs(t, r.store, 2)
	must(t, r.store.Close())
	backup := filepath.Join(t.TempDir(), "backup")
	must(t, os.CopyFS(backup, os.DirFS(r.dir)))
	r.options.DiskAfter = -time.Hour
	r.restart()
	must(t, r.store.dealSegments())
	r.expectObjects(1, 0, 0)
	must(t, r.store.Close())

	var isComparing atomic.Bool
	r.options.FS = watchedDisk{FS: r.mounts, hook: func(name string, _ bool, offset int64) error {
		if isComparing.Load() && strings.HasSuffix(name, segmentExt) && offset < 1000 {
			t.Errorf("the comparison reads a block of %s", name)
		}
		return nil
	}}
	r.dir = backup
	r.restart()
	isComparing.Store(true)
	must(t, r.store.settleObjects())
	if isComparing.Store(false); r.store.MayHoldMore() {
		t.Error("the store still waits")
	}
	r.model.check(t, r.store)
}

// A clampedDisk takes no segment into the data folder while that is full. Once a segment has been removed, there is room again.
type clampedDisk struct {
	durable.FS
	holdsRewriting, isFull *atomic.Bool
}

func (d clampedDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	isNewSegment := strings.HasPrefix(name, "/data/") && strings.HasSuffix(name, segmentExt+tmpExt)
	if isNewSegment && (d.holdsRewriting.Load() || d.isFull.Load()) {
		return nil, noRoom("open", name)
	}
	return d.FS.Open(name, mode)
}

func (d clampedDisk) Remove(name string) error {
	err := d.FS.Remove(name)
	if err == nil && strings.HasSuffix(name, segmentExt) {
		d.isFull.Store(false)
	}
	return err
}

func (d clampedDisk) Space(dir string) (free, total int64, err error) {
	if strings.HasPrefix(dir, "/data") && d.isFull.Load() {
		return 0, 1 << 40, nil
	}
	return 1 << 40, 1 << 40, nil
}

func TestAFullDataFolderFreesItselfByMovesAlthoughLogsAreWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, m, h := clampedDisk{faultfs.New(), new(atomic.Bool), new(atomic.Bool)}, model{}, newHost(0)
		s := open(t, "/data", Options{FS: disk, Disks: []string{"/disks/a"}, LogSize: 64 << 10, Backlog: 4 << 20})
		write := func() {
			records := h.epochs(1, 100)
			m.add(records...)
			must(t, s.Append(records))
			time.Sleep(5 * time.Second)
		}
		write()
		for disk.holdsRewriting.Store(true); s.lag() <= 1; {
			write()
		}
		disk.isFull.Store(true)
		disk.holdsRewriting.Store(false)
		time.Sleep(5 * time.Minute)
		if stats := s.Stats(); stats.Full || stats.DiskBytes == 0 || s.lag() > 0 {
			t.Errorf("%+v", stats)
		}
		m.check(t, s)
	})
}
