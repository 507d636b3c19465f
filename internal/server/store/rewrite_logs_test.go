package store

import (
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// sorting returns the options of a store that rewrites so many logs together.
func sorting(logs int, disk durable.FS) Options {
	const logSize = 256 << 10
	return Options{FS: disk, manual: true, LogSize: logSize, SegmentSize: 32 * logSize, LogIdle: time.Hour,
		LogsAtOnce: logs, RetainsLogs: true, StaysReady: func() bool { return true }}
}

// openReady returns a store whose newest log, and all that follow, are retained.
func openReady(t *testing.T, dir string, o Options) *Store {
	s := open(t, dir, o)
	must(t, s.turnPast(0))
	return s
}

// fillLogs has several streams in each, and ends the last.
func (m model) fillLogs(t *testing.T, s *Store, hosts []*host, logs int) {
	for range logs {
		for _, h := range hosts[1:] {
			records := h.epochs(1, 3)
			must(t, s.Append(records))
			m.add(records...)
		}
		m.fillLog(t, s, hosts[0], 10)
		must(t, s.turn())
	}
}

func threeHosts() []*host { return []*host{newHost(2), newHost(0), newHost(5)} }

func TestABusyStoreWritesEachRecordTwiceAndReadsNoLog(t *testing.T) {
	t.Parallel()
	var logReads atomic.Int64
	disk := watchedDisk{FS: faultfs.New(), hook: func(name string, isWrite bool, _ int64) error {
		if strings.HasSuffix(name, logExt) && !isWrite {
			logReads.Add(1)
		}
		return nil
	}}
	options := sorting(3, disk)
	options.FanIn = 2
	s, m, hosts := openReady(t, "/store", options), model{}, threeHosts()
	for range 12 {
		m.fillLogs(t, s, hosts, 1)
		must(t, s.rewriteLogs())
		must(t, s.mergeSegments())
		m.check(t, s)
	}
	stats := s.Stats()
	if stats.Merged > 0 || stats.Rewritten > stats.Logged || stats.Logs != 1 || stats.FreshBytes > durable.Block || logReads.Load() > 0 {
		t.Errorf("it has read logs %d times: %+v", logReads.Load(), stats)
	}
	must(t, s.Close())
	m.check(t, open(t, "/store", options))
}

func TestLogsWaitForOthersOnlyWhileThatHelps(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change   func(*Store, *faultfs.FS)
		segments int
	}{
		"they wait":           {func(*Store, *faultfs.FS) {}, 0},
		"nothing more comes":  {func(s *Store, _ *faultfs.FS) { s.opts.LogIdle = 0 }, 1},
		"the fleet has gone":  {func(s *Store, _ *faultfs.FS) { s.opts.StaysReady = nil }, 2},
		"the disk is filling": {func(s *Store, disk *faultfs.FS) { disk.SetCapacity(disk.Used() + 1<<20) }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			disk := faultfs.New()
			s, m := open(t, "/store", sorting(3, disk)), model{}
			m.fillLogs(t, s, threeHosts(), 2)
			c.change(s, disk)
			must(t, s.measureSpace())
			must(t, s.rewriteLogs())
			if m.check(t, s); s.Stats().Segments != c.segments {
				t.Errorf("%+v", s.Stats())
			}
		})
	}
}

func TestLogsThatWaitForOthersAreNoBacklog(t *testing.T) {
	t.Parallel()
	options := sorting(3, faultfs.New())
	options.Backlog = 2 * options.LogSize
	s, m, hosts := open(t, "/store", options), model{}, threeHosts()
	m.fillLogs(t, s, hosts, 4)
	if room := s.Room(); s.Full() || room.Backlog < room.MostBacklog*3/4 {
		t.Errorf("it holds hosts back: %+v", room)
	}
	m.fillLogs(t, s, hosts, 2)
	if !s.Full() {
		t.Errorf("nothing bounds the logs: %+v", s.Stats())
	}
}

// R24. No segment may cover the number of a log that was deleted, or it could not be put back.
func TestALogThatIsDeletedWhileItWaitsCostsOnlyItselfAndCanBePutBack(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	options := sorting(3, nil)
	s, all, others, hosts := openReady(t, dir, options), model{}, model{}, threeHosts()
	others.fillLogs(t, s, hosts, 1)
	path := s.path(s.writer.file)
	all.fillLogs(t, s, hosts, 1)
	others.fillLogs(t, s, hosts, 1)
	bytes, err := os.ReadFile(path)
	must(t, err)
	must(t, os.Remove(path))
	must(t, s.checkLogs())
	s.opts.LogIdle = 0
	must(t, s.rewriteLogs())
	if s.Losses() == 0 || s.Stats().Logs != 1 {
		t.Errorf("%d losses: %+v", s.Losses(), s.Stats())
	}
	for _, h := range hosts {
		others.checkRange(t, s, h.stream, chain.Everything)
	}

	must(t, s.Close())
	must(t, os.WriteFile(path, bytes, 0o600))
	for _, r := range others {
		all.add(r)
	}
	all.check(t, open(t, dir, options))
}

func TestAStartScansNoLogThatWasWaitingForOthers(t *testing.T) {
	t.Parallel()
	disk := faultfs.New()
	s, m := open(t, "/store", sorting(3, disk)), model{}
	m.fillLogs(t, s, threeHosts(), 2)
	must(t, s.keepHouse())

	watched := watchedDisk{FS: disk.Crash(faultfs.LoseAll, 0), hook: func(name string, isWrite bool, _ int64) error {
		if strings.HasSuffix(name, logExt) && s == nil {
			t.Errorf("the start uses %s", name)
		}
		return nil
	}}
	s = nil
	s = open(t, "/store", sorting(3, watched))
	m.check(t, s)
}

func TestRewritingRestsOnlyWhileItIsAheadOfNewLogs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, hosts := openReady(t, "/store", sorting(2, faultfs.New())), model{}, threeHosts()
		m.fillLogs(t, s, hosts, 2)
		pace := s.aheadOfNewLogs(s.view.Load().logs[1:3])
		restAfter := func(bytes int) time.Duration {
			began := time.Now()
			must(t, pace(bytes, 0))
			return time.Since(began)
		}
		if restAfter(ioChunk) == 0 {
			t.Error("it hurries, although no new log has come")
		}
		m.fillLogs(t, s, hosts, 4)
		if restAfter(ioChunk) > 0 {
			t.Error("it rests, although it is behind")
		}
	})
}

func TestALoneLogAmongSeveralIsMergedWithThem(t *testing.T) {
	t.Parallel()
	options := sorting(2, faultfs.New())
	options.LogIdle, options.SegmentSize, options.FanIn = time.Nanosecond, 1<<30, 4
	s, m, hosts := open(t, "/store", options), model{}, threeHosts()
	for i := range 8 {
		m.fillLogs(t, s, hosts, 1+i%2)
		must(t, s.rewriteLogs())
		must(t, s.mergeSegments())
	}
	if m.check(t, s); s.Stats().Segments != 2 {
		t.Errorf("%+v", s.Stats())
	}
}

func TestLogsThatACrashLeavesBesideTheirSegmentAreComparedAfterTheStart(t *testing.T) {
	t.Parallel()
	for step := 1; ; step++ {
		disk, m := faultfs.New(), model{}
		s := open(t, "/store", sorting(3, disk))
		m.fillLogs(t, s, threeHosts(), 3)
		disk.Fail(faultfs.Fault{Step: step, Halt: true})
		if s.rewriteLogs(); disk.Failed() == "" {
			t.Fatal("no log is removed")
		} else if !strings.HasPrefix(disk.Failed(), "remove") {
			continue
		}
		disk = disk.Kill()
		s = open(t, "/store", sorting(3, disk))
		if m.check(t, s); s.MayHoldMore() {
			t.Error("the server has to wait for them")
		}
		before, _ := disk.List("/store/log")
		must(t, s.importer.retryKeptFiles())
		after, _ := disk.List("/store/log")
		if len(before) != 4 || len(after) != 1 || s.Stats().Logged > 0 {
			t.Errorf("the logs are %q, and then %q: %+v", before, after, s.Stats())
		}
		return
	}
}

func TestAStoreSortsOnlyAsManyLogsAsItHasTouchedTheMemoryFor(t *testing.T) {
	t.Parallel()
	s, err := Open("/store", sorting(3, faultfs.New()))
	must(t, err)
	defer s.Close()
	for mappings, want := range []int{1, 1, 1, 1, 1, 2, 2, 3, 3} {
		if got := s.logsOfSegment(); got != want {
			t.Errorf("after %d steps it sorts %d logs", mappings, got)
		}
		must(t, s.prepareScratch())
	}
}

func TestMemoryIsTouchedSlowlyOnlyUnderLoad(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &Store{ctx: t.Context(), started: time.Now()}
		for logged, isSlow := range map[int64]bool{heavyLoad / 100: false, 2 * heavyLoad: true} {
			pace := s.slowlyUnderLoad()
			time.Sleep(time.Second)
			s.counts.logged.Add(logged)
			s.lastAppend.Store(int64(s.elapsed()))
			began := time.Now()
			must(t, pace(touchedAtOnce, 10*time.Millisecond))
			if rest := time.Since(began); rest > 0 != isSlow {
				t.Errorf("with %d bytes a second it rests for %v", logged, rest)
			}
		}
	})
}
