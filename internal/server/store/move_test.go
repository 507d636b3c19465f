package store

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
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
