package store

import (
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// A watchedDisk calls hook before each read and write.
type watchedDisk struct {
	durable.FS
	hook func(name string, isWrite bool, offset int64) error
}

type watchedFile struct {
	durable.File
	disk watchedDisk
	name string
}

func (d watchedDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return watchedFile{File: f, disk: d, name: name}, nil
}

func (f watchedFile) ReadAt(b []byte, offset int64) (int, error) {
	if err := f.disk.hook(f.name, false, offset); err != nil {
		return 0, err
	}
	return f.File.ReadAt(b, offset)
}

func (f watchedFile) WriteAt(b []byte, offset int64) (int, error) {
	if err := f.disk.hook(f.name, true, offset); err != nil {
		return 0, err
	}
	return f.File.WriteAt(b, offset)
}

// fillLog commits so many shares at a time, until the newest log is full.
func (m model) fillLog(t *testing.T, s *Store, h *host, shares int) {
	t.Helper()
	for s.writer.file.log.size.Load() < s.logSize() {
		records := h.epochs(1, shares)
		must(t, s.Append(records))
		m.add(records...)
	}
}

func TestABusyStoreDoesNotReadItsLogsBack(t *testing.T) {
	t.Parallel()
	var reads atomic.Int64
	disk := watchedDisk{FS: faultfs.New(), hook: func(name string, isWrite bool, _ int64) error {
		if strings.HasSuffix(name, logExt) && !isWrite {
			reads.Add(1)
		}
		return nil
	}}
	options := Options{FS: disk, manual: true, LogSize: 256 << 10, RetainsLogs: true}
	s, m, h := open(t, "/store", options), model{}, newHost(0)
	for i, c := range []struct {
		sharesOfCommit int
		isRead         bool
	}{
		{10, true},
		{10, true}, // it began before any log had been read into memory
		{10, false},
		{3, false},
		{500, true}, // it outgrows the memory
		{10, false},
	} {
		m.fillLog(t, s, h, c.sharesOfCommit)
		settle(t, s)
		if isRead := reads.Swap(0) > 0; isRead != c.isRead {
			t.Errorf("log %d was read back: %v", i, isRead)
		}
	}
	m.check(t, s)
	must(t, s.Close())
	m.check(t, open(t, "/store", options))
}

func TestAStoreThatStaysReadyDoesNotReadBackEvenTheFirstLogOfALoad(t *testing.T) {
	t.Parallel()
	var reads atomic.Int64
	disk := watchedDisk{FS: faultfs.New(), hook: func(name string, isWrite bool, _ int64) error {
		if strings.HasSuffix(name, logExt) && !isWrite {
			reads.Add(1)
		}
		return nil
	}}
	options := Options{FS: disk, manual: true, LogSize: 256 << 10, RetainsLogs: true, StaysReady: func() bool { return true }}
	s, m, h := open(t, "/store", options), model{}, newHost(0)
	for range 2 * s.mostRetained() {
		must(t, s.prepareScratch())
	}
	trickle := h.epochs(1, 1)
	must(t, s.Append(trickle))
	m.add(trickle...)
	settle(t, s)
	reads.Store(0)

	m.fillLog(t, s, h, 10)
	must(t, s.turn())
	m.fillLog(t, s, h, 10)
	settle(t, s)
	if mappings := s.scratch.mappings.Load(); reads.Load() > 0 || mappings != 3 {
		t.Errorf("it has read logs %d times, and has memory for %d", reads.Load(), mappings)
	}
	m.check(t, s)
	must(t, s.Close())
	m.check(t, open(t, "/store", options))
}

// R24. The copy in memory must not hide that the file has lost something, and may lose nothing by it.
func TestALogThatIsCutIsReportedAlthoughItIsRetained(t *testing.T) {
	t.Parallel()
	s, m, h := open(t, t.TempDir(), Options{manual: true, LogSize: 256 << 10, RetainsLogs: true}), model{}, newHost(0)
	m.fillLog(t, s, h, 10)
	settle(t, s)
	kept := h.epochs(1, 10)
	must(t, s.Append(kept))
	m.add(kept...)
	log := s.writer.file
	size := log.log.size.Load()
	must(t, s.Append(h.epochs(1, 10)))
	must(t, os.Truncate(s.path(log), size))

	later := h.epochs(1, 10)
	must(t, s.Append(later))
	m.add(later...)
	settle(t, s)
	if s.Losses() == 0 {
		t.Error("no loss is reported")
	}
	m.checkRange(t, s, h.stream, chain.Everything)
}

func TestAWriteThatFailsBehindTheRewriterKeepsTheLog(t *testing.T) {
	t.Parallel()
	var failAt atomic.Int64
	disk := watchedDisk{FS: faultfs.New(), hook: func(name string, isWrite bool, offset int64) error {
		if strings.HasSuffix(name, segmentExt+tmpExt) && isWrite && offset == failAt.Load() {
			return syscall.EIO
		}
		return nil
	}}
	s, m := open(t, "/store", Options{FS: disk, manual: true, LogSize: 4 * ioChunk}), model{}
	m.fillLog(t, s, newHost(0), 100)
	for chunk := range int64(4) {
		failAt.Store(chunk * ioChunk)
		must(t, s.turn())
		if err := s.rewriteLogs(); err == nil || s.Stats().Segments > 0 {
			t.Fatalf("the failure of write %d is not noticed", chunk)
		}
	}
	failAt.Store(-1)
	settle(t, s)
	m.check(t, s)
}

// It would otherwise wait for the listing and the removal of the one before, and soon find no memory to be retained in.
func TestALogIsRewrittenWhileTheOneBeforeIsStillAtWork(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isHeld atomic.Bool
		release := make(chan struct{})
		disk := watchedDisk{FS: faultfs.New(), hook: func(name string, isWrite bool, _ int64) error {
			if strings.HasSuffix(name, segmentExt+tmpExt) && isWrite && !isHeld.Swap(true) {
				<-release
			}
			return nil
		}}
		s, h := open(t, "/store", Options{FS: disk}), newHost(0)
		defer close(release)
		for range 2 {
			must(t, s.Append(h.epochs(1, 3)))
			time.Sleep(5 * time.Second)
		}
		if stats := s.Stats(); stats.Segments != 1 || stats.Logs != 2 {
			t.Errorf("there are %d segments and %d logs", stats.Segments, stats.Logs)
		}
	})
}

func TestAMergeRestsOnlyWhileItIsAheadOfNewSegments(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &Store{opts: Options{manual: true}, ctx: t.Context(), started: time.Now()}
		pace := s.aheadOfRewriting(0)
		restAfter := func(arrived int64) time.Duration {
			s.counts.rewritten.Add(arrived)
			s.lastAppend.Store(int64(s.elapsed()))
			began := time.Now()
			must(t, pace(2*ioChunk, 10*time.Millisecond))
			return time.Since(began)
		}
		if restAfter(ioChunk/2) == 0 {
			t.Error("it does not give way, although it is twice as fast")
		}
		if restAfter(2*ioChunk) > 0 {
			t.Error("it rests, although it is behind")
		}
	})
}

// Each merge would otherwise rest as if it were the only one that is due, and fall behind for a backlog anew.
func TestAMergeNeitherRestsNorWaitsWhileSegmentsHavePiledUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &Store{opts: Options{manual: true}, ctx: t.Context(), started: time.Now()}
		s.free.Store(1 << 40)
		s.GiveWayTo(func() bool { return s.elapsed() < time.Minute })
		var segments []*file
		for n := range uint64(4) {
			segments = append(segments, &file{first: n + 1, last: n + 1, Info: segment.Info{Size: mergeSlack}})
		}
		pace := s.aheadOfRewriting(newView(nil, segments, 0).freshBytesAfter(segments[:2]))
		must(t, pace(2*ioChunk, 10*time.Millisecond))
		if s.elapsed() > 0 {
			t.Errorf("it goes on after %v", s.elapsed())
		}
	})
}

func TestAMergeWaitsForABacklogOnlyUntilItIsFarBehind(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &Store{opts: Options{manual: true}, ctx: t.Context(), started: time.Now()}
		s.free.Store(1 << 40)
		s.GiveWayTo(func() bool { return s.elapsed() < time.Minute })
		pace := s.aheadOfRewriting(0)
		time.AfterFunc(10*time.Second, func() { s.counts.rewritten.Add(mergeSlack + ioChunk) })
		must(t, pace(ioChunk, 0))
		if waited := s.elapsed().Round(time.Second); waited != 10*time.Second {
			t.Errorf("it goes on after %v, and was far behind after 10 s", waited)
		}
		must(t, pace(1<<30, 0))
		if waited := s.elapsed().Round(time.Second); waited != time.Minute {
			t.Errorf("it goes on after %v, and the backlog ended after a minute", waited)
		}
	})
}
