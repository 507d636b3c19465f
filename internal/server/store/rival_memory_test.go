package store

import (
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A heapWatchingDisk notes the most live memory that it finds at every so many reads.
type heapWatchingDisk struct {
	durable.FS
	isOn        atomic.Bool
	reads, most atomic.Uint64
}

type heapWatchingFile struct {
	durable.File
	disk *heapWatchingDisk
}

func (d *heapWatchingDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return heapWatchingFile{f, d}, nil
}

func (f heapWatchingFile) ReadAt(b []byte, offset int64) (int, error) {
	if d := f.disk; d.isOn.Load() && d.reads.Add(1)%16 == 0 {
		d.most.Store(max(d.most.Load(), liveHeapNow()))
	}
	return f.File.ReadAt(b, offset)
}

func liveHeapNow() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

// One small rival in an epoch has tidy read all of that epoch into memory. A whole chapter would be
// 1 GiB, if a thief has filled its 256 epochs. This test has 32 epochs, of the largest size.
func TestRivalsNeverBringAWholeChapterIntoMemory(t *testing.T) {
	const epochs, shares, units = 32, 8, 8000
	const epochBytes = shares * units * 64
	for name, work := range map[string]func(*Store, chain.Stream) error{
		"Stretches": func(s *Store, name chain.Stream) error {
			_, err := s.Stretches(name)
			return err
		},
		"readUnread": func(s *Store, _ chain.Stream) error { return s.readUnread() },
		"EpochSizes": func(s *Store, name chain.Stream) error {
			return s.EpochSizes(name, chain.Everything, func(EpochSize) error { return nil })
		},
		"a merge": func(s *Store, _ chain.Stream) error { return s.mergeSegments() },
	} {
		t.Run(name, func(t *testing.T) {
			dir, disk := t.TempDir(), &heapWatchingDisk{FS: durable.OS}
			s, thief := open(t, dir, Options{FS: disk, manual: true, FanIn: 2}), newHost(0)
			var rivals []Record // as repair brings them in
			for range epochs {
				records := []Record{thief.begin(0)}
				copied := *thief
				rivals = append(rivals, copied.share(1))
				for range shares {
					records = append(records, thief.share(units))
				}
				must(t, s.Append(records))
			}
			settle(t, s)
			must(t, s.Append(rivals))
			settle(t, s)
			defer os.RemoveAll(filepath.Join(dir, segmentDir))

			before := liveHeapNow()
			disk.isOn.Store(true)
			must(t, work(s, thief.stream))
			if held := int64(disk.most.Load()) - int64(before); held > 8*epochBytes {
				t.Errorf("it held %d MiB at once, where one epoch has %d", held>>20, epochBytes>>20)
			}
		})
	}
}
