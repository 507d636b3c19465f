package store

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

const day = 24 * time.Hour

// today is a little after the times that hosts start with.
var today = time.UnixMicro(newHost(0).now).Add(time.Hour)

func at(t time.Time) func() time.Time { return func() time.Time { return t } }

// sealsAgo sets a host's clock to so long before today.
func (h *host) sealsAgo(age time.Duration) *host {
	h.now = today.Add(-age).UnixMicro()
	return h
}

// aged returns records as if servers had received them so long before today.
func aged(age time.Duration, records []Record) []Record {
	for i := range records {
		records[i].Received = today.Add(-age).UnixMicro()
	}
	return records
}

// A life takes a store through every kind of step that it has, and carries on
// after failures as a server would.
type life struct {
	options       Options
	offered, kept model // kept: Append returned nil
}

func newLife(o Options) *life {
	o.manual, o.FanIn, o.Now = true, 2, at(today)
	return &life{options: o, offered: model{}, kept: model{}}
}

func (l *life) live(t *testing.T, disk *faultfs.FS) {
	l.options.FS = disk
	s, err := Open("/data", l.options)
	if err != nil {
		return
	}
	defer s.Close()
	prepareToSort(t, s)
	a, b, failed := newHost(0), newHost(1), false
	add := func(age time.Duration, records []Record) {
		l.offered.add(aged(age, records)...)
		err := s.Append(records)
		if err == nil && failed {
			t.Fatal("Append worked again after a failure")
		} else if err == nil {
			l.kept.add(records...)
		}
		failed = err != nil && !errors.Is(err, ErrFull)
	}
	add(100*day, a.sealsAgo(100*day).epochs(2, 2))
	add(0, b.epochs(1, 9))
	s.turn()
	add(0, a.sealsAgo(0).epochs(1, 1))
	s.indexLogs()
	s.rewriteLogs()
	s.turn()
	s.rewriteLogs()
	s.mergeSegments()
	if s.bucket != nil {
		s.moveSegments()
	}
	s.AddCuts(cutOf(a, 2, 90*day))
	s.expire()
	if s.bucket != nil {
		s.moveSegments()
	}
	add(0, []Record{b.share(40), a.share(1)})
}

// recovers checks what a crash has left, and returns what the store held.
func (l *life) recovers(t *testing.T, disk *faultfs.FS) model {
	o := l.options
	o.FS = disk
	o.LogIdle = time.Nanosecond // so that no log waits for others
	s, err := Open("/data", o)
	must(t, err)
	defer s.Close()
	if s.account.vanished > 0 {
		t.Error("a segment that was replaced is taken for one that someone has deleted")
	}
	held := l.holds(t, s)
	// It is a working store again, with nothing left over.
	must(t, s.importer.retryKeptFiles())
	must(t, s.Append(newHost(7).epochs(1, 1)))
	settle(t, s)
	must(t, s.mergeSegments())
	if s.bucket != nil {
		must(t, s.removeUnwanted())
	}
	if again := l.holds(t, s); len(again) != len(held) {
		t.Fatalf("held %d records, and then %d", len(held), len(again))
	}
	logs, _ := disk.List("/data/log")
	segments, _ := disk.List("/data/segments")
	if len(logs) != 1 || len(segments) != s.Stats().Segments {
		t.Fatal("files are left over:", logs, segments)
	}
	return held
}

func (l *life) holds(t *testing.T, s *Store) model {
	held := model{}
	for _, st := range l.offered.streams() {
		for tip, r := range readBack(t, s, l.offered, st, chain.Everything) {
			held[tip] = r
		}
	}
	for tip, r := range l.kept {
		// Nothing may be missing unless the store still has the cut that explains it.
		isCut := r.Epoch < s.Cut(r.Stream).FirstKept()
		if _, ok := held[tip]; !ok && !isCut {
			t.Fatalf("lost %v epoch %d index %d", r.Stream, r.Epoch, r.Share.Index)
		}
	}
	return held
}

// failEveryStep fails each step of a life in turn, and recovers from each kind of crash.
func failEveryStep(t *testing.T, fault faultfs.Fault, losses []faultfs.Loss, options func() Options) {
	for fault.Step = 1; ; fault.Step++ {
		l, disk := newLife(options()), faultfs.New()
		disk.Fail(fault)
		if l.live(t, disk); disk.Failed() == "" {
			break
		}
		name := fmt.Sprintf("%d %s", fault.Step, strings.Fields(disk.Failed())[0])
		for _, loss := range losses {
			t.Run(name+" "+loss.String(), func(t *testing.T) { l.recovers(t, disk.Crash(loss, uint64(fault.Step))) })
		}
	}
	if fault.Step < 50 {
		t.Fatalf("a life has only %d steps", fault.Step)
	}
}

func TestFailingEveryStepLosesNothing(t *testing.T) {
	for name, fault := range map[string]faultfs.Fault{
		"error": {}, "error that persists": {Persist: true}, "no space": {Err: syscall.ENOSPC},
		"crash": {Halt: true}, "crash that persists": {Halt: true, Persist: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			failEveryStep(t, fault, faultfs.Losses, func() Options { return Options{} })
		})
		t.Run(name+" while logs are sorted together", func(t *testing.T) {
			t.Parallel()
			failEveryStep(t, fault, faultfs.Losses, func() Options { return sorting(2, nil) })
		})
	}
}

// What a server finds after a kill it may acknowledge, so a power cut just
// after the restart must not take it away.
func TestWhatARestartShowsIsOnTheDisk(t *testing.T) {
	t.Parallel()
	for step := 1; ; step++ {
		l, disk := newLife(Options{}), faultfs.New()
		disk.Fail(faultfs.Fault{Step: step, Halt: true})
		if l.live(t, disk); disk.Failed() == "" {
			break
		}
		o := l.options
		disk = disk.Kill()
		o.FS = disk
		s, err := Open("/data", o)
		must(t, err)
		l.kept = l.holds(t, s)
		after := disk.Crash(faultfs.LoseAll, 0)
		s.Close()
		l.recovers(t, after)
	}
}

// R8. A server acknowledges what it finds at a start. After a failed fsync, what was not
// written stays readable, and the next fsync succeeds without writing it.
func TestWhatARestartShowsAfterAFailedSyncIsOnTheDisk(t *testing.T) {
	t.Parallel()
	const syncOfACommit = 2 // the write is the first step
	options := func(disk *faultfs.FS) Options { return Options{FS: disk, manual: true} }

	for name, fail := range map[string]func(*testing.T, *Store, *faultfs.FS, []Record) *faultfs.FS{
		"a commit's sync fails": func(t *testing.T, s *Store, disk *faultfs.FS, records []Record) *faultfs.FS {
			disk.Fail(faultfs.Fault{Step: syncOfACommit})
			if s.Append(records) == nil || !strings.HasPrefix(disk.Failed(), "fsync") {
				t.Fatalf("the fault struck %q", disk.Failed())
			}
			s.Close()
			return disk.Kill()
		},
		"a kill, and the next start's sync fails": func(t *testing.T, s *Store, disk *faultfs.FS, records []Record) *faultfs.FS {
			disk.Fail(faultfs.Fault{Step: syncOfACommit, Halt: true})
			s.Append(records)
			for step := 1; ; step++ {
				next := disk.Kill()
				next.Fail(faultfs.Fault{Step: step})
				if s, err := Open("/data", options(next)); err == nil {
					s.Close()
				}
				if next.Failed() == "" {
					t.Fatal("a start syncs no log")
				} else if strings.HasPrefix(next.Failed(), "fsync /data/log/") {
					return next.Kill()
				}
			}
		},
	} {
		test := func(t *testing.T, hasRoom bool) {
			disk, h := faultfs.New(), newHost(0)
			l := &life{offered: model{}}
			s := open(t, "/data", options(disk))
			first, second := h.epochs(1, 2), h.epochs(1, 2)
			l.offered.add(first...)
			l.offered.add(second...)
			must(t, s.Append(first))
			disk = fail(t, s, disk, second)
			if !hasRoom {
				disk.SetCapacity(disk.Used())
			}

			shown := l.holds(t, open(t, "/data", options(disk)))
			kept := l.holds(t, open(t, "/data", options(disk.Crash(faultfs.LoseAll, 0))))
			if len(kept) < len(shown) {
				t.Errorf("the restart shows %d records, and a power cut leaves %d", len(shown), len(kept))
			}
		}
		t.Run(name, func(t *testing.T) { test(t, true) })
		t.Run(name+", on a full disk", func(t *testing.T) { test(t, false) })
	}
}

func TestACrashDuringRecoveryLosesNothing(t *testing.T) {
	t.Parallel()
	for step := 10; ; step += 3 {
		l, disk := newLife(Options{}), faultfs.New()
		disk.Fail(faultfs.Fault{Step: step, Halt: true})
		if l.live(t, disk); disk.Failed() == "" {
			break
		}
		for again := 1; ; again++ {
			o, second := l.options, disk.Crash(faultfs.Tear, uint64(step))
			o.FS = second
			second.Fail(faultfs.Fault{Step: again, Halt: true})
			if s, err := Open("/data", o); err == nil {
				s.Close()
				break
			}
			l.recovers(t, second.Crash(faultfs.Tear, uint64(again)))
		}
	}
}

func TestANearlyFullDiskPushesBackAndDeletesNothing(t *testing.T) {
	t.Parallel()
	disk := faultfs.New()
	disk.SetCapacity(2 << 20)
	s := open(t, "/data", Options{FS: disk, manual: true, Reserve: 1 << 20, Now: at(today)})
	s.SetPolicy(&trust.Cluster{RetentionDays: 90})
	h, m, afterFull := newHost(0), model{}, 0
	for {
		records, full := aged(89*day, h.sealsAgo(89*day).epochs(1, 100)), s.Full()
		if err := s.Append(records); errors.Is(err, ErrFull) {
			break
		} else if must(t, err); full {
			afterFull++
		}
		m.add(records...)
		settle(t, s)
		must(t, errors.Join(s.mergeSegments(), s.expire()))
	}
	if afterFull == 0 || !s.Full() {
		t.Fatal("Full gave no warning")
	}
	m.check(t, s)

	// Someone else takes the room between two looks at the disk.
	disk.SetCapacity(1 << 30)
	must(t, s.measureSpace())
	disk.SetCapacity(disk.Used() + 8192)
	records := h.epochs(1, 100)
	if err := s.Append(records); !errors.Is(err, ErrFull) {
		t.Fatal(err)
	}
	disk.SetCapacity(1 << 30)
	must(t, errors.Join(s.measureSpace(), s.Append(records[:1])))
	m.add(records[0])
	s = open(t, "/data", Options{FS: disk.Crash(faultfs.LoseAll, 0), manual: true})
	if m.check(t, s); s.Full() || s.Losses() > 0 {
		t.Fatal(s.Stats())
	}
}

func TestABacklogPushesBackUntilItIsRewritten(t *testing.T) {
	t.Parallel()
	s, h := open(t, "/data", Options{FS: faultfs.New(), manual: true, Backlog: 100 << 10}), newHost(0)
	must(t, s.Append(h.epochs(1, 200)))
	if !s.Full() {
		t.Fatal("not full:", s.Stats())
	}
	if settle(t, s); s.Full() {
		t.Fatal("still full:", s.Stats())
	}
}
