package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A hiccupDisk fails one call on one file with EIO, as a path to a disk does that comes back.
type hiccupDisk struct {
	durable.FS
	path  string
	calls int // opens and reads until the failure
}

type hiccupFile struct {
	durable.File
	disk *hiccupDisk
	name string
}

func (d *hiccupDisk) call(op, name string) error {
	if name != d.path {
		return nil
	}
	if d.calls--; d.calls != 0 {
		return nil
	}
	return &fs.PathError{Op: op, Path: name, Err: syscall.EIO}
}

func (d *hiccupDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	if err := d.call("open", name); err != nil {
		return nil, err
	}
	f, err := d.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return hiccupFile{f, d, name}, nil
}

func (f hiccupFile) ReadAt(b []byte, offset int64) (int, error) {
	if err := f.disk.call("read", f.name); err != nil {
		return 0, err
	}
	return f.File.ReadAt(b, offset)
}

// A rewrite or a merge must not take one EIO for a hole, and delete a file all of whose bytes are sound.
func TestOneFailedReadDeletesNothing(t *testing.T) {
	for _, work := range []string{"rewrite", "merge"} {
		t.Run(work, func(t *testing.T) {
			for call := 1; ; call++ {
				dir, disk := t.TempDir(), &hiccupDisk{FS: durable.OS}
				s, h, m := open(t, dir, Options{FS: disk, manual: true, FanIn: 2}), newHost(0), model{}
				for i := range 2 {
					records := h.epochs(10, 5)
					must(t, s.Append(records))
					if m.add(records...); i == 0 || work == "merge" {
						settle(t, s)
					}
				}
				source := s.view.Load().logs[0]
				if work == "merge" {
					source = s.view.Load().segments[1]
				}
				disk.path, disk.calls = s.path(source), call
				must(t, s.turn())
				for range 2 { // the work may fail, and is then tried again
					s.rewriteLogs()
					s.mergeSegments()
				}
				must(t, s.Close())
				if disk.calls > 0 {
					return
				}
				s = open(t, dir, Options{manual: true})
				if left := len(readBack(t, s, m, h.stream, chain.Everything)); left != len(m) {
					t.Errorf("call %d failed once, and %d of %d records are gone from the disk", call, len(m)-left, len(m))
				}
			}
		})
	}
}

// A stretchDisk fails every read that reaches into the first block of one file, while it is failing.
type stretchDisk struct {
	durable.FS
	path    string
	failing bool
	number  syscall.Errno // EIO if zero
}

type stretchFile struct {
	durable.File
	disk *stretchDisk
}

func (d *stretchDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil || name != d.path {
		return f, err
	}
	return stretchFile{f, d}, nil
}

func (f stretchFile) ReadAt(b []byte, offset int64) (int, error) {
	if f.disk.failing && offset < durable.Block {
		return 0, &fs.PathError{Op: "read", Path: f.disk.path, Err: cmp.Or(f.disk.number, syscall.EIO)}
	}
	return f.File.ReadAt(b, offset)
}

func TestALogIsGivenUpOnlyOnceItHasFailedInEveryAttempt(t *testing.T) {
	t.Parallel()
	for _, failures := range []int{copyAttempts - 1, copyAttempts} {
		disk, m := &stretchDisk{FS: durable.OS}, model{}
		s, records := open(t, t.TempDir(), Options{FS: disk, manual: true}), newHost(0).epochs(10, 5)
		m.add(records...)
		must(t, errors.Join(s.Append(records), s.turn()))
		disk.path, disk.failing = s.path(s.view.Load().logs[0]), true
		for attempt := 1; attempt <= failures; attempt++ {
			if err := s.rewriteLogs(); errors.Is(err, errUnreadable) != (attempt < copyAttempts) {
				t.Fatalf("attempt %d gave %v", attempt, err)
			}
		}
		disk.failing = false
		must(t, s.rewriteLogs())
		look(t, s)
		if held := tellsTheTruth(t, s, m); (len(held) == len(m)) != (failures < copyAttempts) {
			t.Errorf("after %d failures it holds %d records of %d", failures, len(held), len(m))
		}
	}
}

func TestALogThatAStartFailedToReadLosesNothing(t *testing.T) {
	t.Parallel()
	dir, m := t.TempDir(), model{}
	s, records := open(t, dir, Options{manual: true}), newHost(0).epochs(10, 5)
	m.add(records...)
	must(t, errors.Join(s.Append(records), s.Close()))
	log := s.view.Load().logs[0]
	must(t, s.remove(s.pathOf(log, logIndexExt)))

	// Neither the index that a close saves nor the rewrite may make the failure final.
	disk := &stretchDisk{FS: durable.OS, path: s.path(log), failing: true}
	must(t, open(t, dir, Options{FS: disk, manual: true}).Close())
	s = open(t, dir, Options{FS: disk, manual: true})
	disk.failing = false
	must(t, s.rewriteLogs())
	look(t, s)
	m.check(t, s)
	if len(s.TakeLosses()) == 0 {
		t.Error("the server is not told that the store holds more than it did")
	}
}

// Merging, expiry and purging each make their own attempts, so eight can come within seconds.
func TestAttemptsInQuickSuccessionGiveUpNoFile(t *testing.T) {
	t.Parallel()
	disk := &stretchDisk{FS: durable.OS}
	s := open(t, t.TempDir(), Options{FS: disk, manual: true})
	must(t, errors.Join(s.Append(newHost(0).epochs(10, 5)), s.turn()))
	log := s.view.Load().logs[0]
	disk.path, disk.failing = s.path(log), true
	s.opts.manual = false // so that the time counts
	for range 2 * copyAttempts {
		if err := s.rewriteLogs(); !errors.Is(err, errUnreadable) {
			t.Fatal("an attempt gave", err)
		}
	}
	log.firstFailedCopy -= copyPatience
	must(t, s.rewriteLogs()) // a bad sector must not hold up rewriting for ever
}

func TestAFileThatCanBeReadAgainAfterALongFaultHasLostNothing(t *testing.T) {
	t.Parallel()
	dir, disk, h, m := t.TempDir(), &stretchDisk{FS: durable.OS}, newHost(0), model{}
	s, records := open(t, dir, Options{FS: disk, manual: true}), h.epochs(10, 5)
	m.add(records...)
	must(t, errors.Join(s.Append(records), s.turn()))
	disk.path, disk.failing = s.path(s.view.Load().logs[0]), true
	for range copyAttempts {
		s.rewriteLogs()
	}
	must(t, s.Close())

	held := readBack(t, open(t, dir, Options{manual: true}), m, h.stream, chain.Everything)
	if len(held) != len(m) {
		t.Errorf("it holds %d records of %d", len(held), len(m))
	}
}

// giveUp returns a store that has replaced a log or a segment whose first block still cannot be read.
func giveUp(t *testing.T, dir, kind string, records []Record) (*Store, *stretchDisk) {
	disk := &stretchDisk{FS: durable.OS}
	s := open(t, dir, Options{FS: disk, manual: true})
	must(t, errors.Join(s.Append(records), s.turn()))
	source, replace := s.view.Load().logs[0], s.rewriteLogs
	if kind == "segment" {
		settle(t, s)
		source = s.view.Load().segments[0]
		replace = func() error { return s.merge([]*file{source}, s.unpaced()) }
	}
	disk.path, disk.failing = s.path(source), true
	for range copyAttempts - 1 {
		replace()
	}
	must(t, replace())
	return s, disk
}

func isThere(path string) bool {
	_, err := durable.OS.Stat(path)
	return err == nil
}

func TestAKeptFileOutlastsRestartsAndIsTakenBackWhileTheStoreRuns(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"log", "segment"} {
		dir, records, m := t.TempDir(), newHost(0).epochs(10, 5), model{}
		m.add(records...)
		s, disk := giveUp(t, dir, kind, records)
		must(t, errors.Join(s.importer.retryKeptFiles(), s.Close()))
		s = open(t, dir, Options{FS: disk, manual: true})
		must(t, s.importer.retryKeptFiles())
		look(t, s)
		if len(tellsTheTruth(t, s, m)) == len(m) {
			t.Fatalf("the %s has been read in spite of the fault", kind)
		}

		s.TakeLosses()
		disk.failing = false
		must(t, s.importer.retryKeptFiles())
		look(t, s)
		m.check(t, s)
		if len(s.TakeLosses()) == 0 {
			t.Error("the server is not told that the store holds more than it did")
		}
		if isThere(disk.path) {
			t.Errorf("the %s is still kept", kind)
		}
	}
}

// A bad sector must not take a whole file's room for ever.
func TestAKeptFileGoesOnceItsOwnRecordsAreRepaired(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"log", "segment"} {
		h := newHost(0)
		records := h.epochs(1, 40)
		s, disk := giveUp(t, t.TempDir(), kind, records)

		// Rivals at the same positions are no reason to let it go.
		rivals := slices.Clone(records)
		for i := 1; i < len(rivals); i++ {
			rivals[i].Share.Root[0]++
			rivals[i].Share.Fingerprint = rivals[i].Share.Sum()
		}
		must(t, errors.Join(s.Append(rivals), s.importer.retryKeptFiles()))
		if !isThere(disk.path) {
			t.Fatalf("rivals have taken the place of the %s", kind)
		}

		must(t, errors.Join(s.Append(records), s.importer.retryKeptFiles()))
		if isThere(disk.path) {
			t.Errorf("the %s is still kept", kind)
		}
	}
}

// R8. The start after the failed sync cannot read that log, and so writes nothing again. For the
// start after that, it is no longer the last log.
func TestACommitWhoseSyncFailedIsWrittenAgainByTheFirstStartThatReadsIt(t *testing.T) {
	t.Parallel()
	const syncOfACommit = 2 // the write is the first step
	disk, h, l := faultfs.New(), newHost(0), &life{offered: model{}}
	offer := func(s *Store) error {
		records := h.epochs(1, 2)
		l.offered.add(records...)
		return s.Append(records)
	}
	s := open(t, "/data", Options{FS: disk, manual: true})
	must(t, offer(s))
	disk.Fail(faultfs.Fault{Step: syncOfACommit})
	if offer(s) == nil {
		t.Fatal("the sync has not failed")
	}

	disk = disk.Kill()
	unreadable := &stretchDisk{FS: disk, path: s.path(s.view.Load().logs[0]), failing: true}
	must(t, offer(open(t, "/data", Options{FS: unreadable, manual: true})))

	disk = disk.Kill()
	shown := l.holds(t, open(t, "/data", Options{FS: disk, manual: true}))
	kept := l.holds(t, open(t, "/data", Options{FS: disk.Crash(faultfs.LoseAll, 0), manual: true}))
	if len(kept) < len(shown) {
		t.Errorf("the restart shows %d records, and a power cut leaves %d", len(shown), len(kept))
	}
}

// keepAndTakeBack has the store give up a log or a segment, and then read it after all. It carries on
// after failures as a server would. It returns the path of that file, and arranges the fault first.
func keepAndTakeBack(t *testing.T, simulated *faultfs.FS, kind string, records []Record, fault faultfs.Fault) string {
	disk := &stretchDisk{FS: simulated}
	s := open(t, "/data", Options{FS: disk, manual: true})
	defer s.Close()
	must(t, errors.Join(s.Append(records), s.turn()))
	source, replace := s.view.Load().logs[0], s.rewriteLogs
	if kind == "segment" {
		settle(t, s)
		source = s.view.Load().segments[0]
		replace = func() error { return s.merge([]*file{source}, s.unpaced()) }
	}
	disk.path, disk.failing = s.path(source), true
	for range copyAttempts - 1 {
		replace()
	}
	simulated.Fail(fault)
	replace()
	s.importer.retryKeptFiles()
	disk.failing = false
	s.importer.retryKeptFiles()
	return disk.path
}

func TestFailingEveryStepOfKeepingAFileLosesNothing(t *testing.T) {
	t.Parallel()
	records, m := newHost(0).epochs(3, 5), model{}
	m.add(records...)
	recovers := func(t *testing.T, disk *faultfs.FS, path string) {
		// The fault outlasts one start.
		s := open(t, "/data", Options{FS: &stretchDisk{FS: disk, path: path, failing: true}, manual: true})
		must(t, errors.Join(s.importer.retryKeptFiles(), s.Close()))

		s = open(t, "/data", Options{FS: disk.Crash(faultfs.LoseAll, 0), manual: true})
		must(t, s.importer.retryKeptFiles())
		settle(t, s)
		look(t, s)
		m.check(t, s)
	}
	for _, kind := range []string{"log", "segment"} {
		for _, fault := range []faultfs.Fault{{}, {Persist: true}, {Err: syscall.ENOSPC}, {Halt: true}, {Halt: true, Persist: true}} {
			for fault.Step = 1; ; fault.Step++ {
				disk := faultfs.New()
				path := keepAndTakeBack(t, disk, kind, records, fault)
				if disk.Failed() == "" {
					break
				}
				name := fmt.Sprint(kind, " ", fault.Step, " ", strings.Fields(disk.Failed())[0])
				for _, loss := range faultfs.Losses {
					t.Run(name+" "+loss.String(), func(t *testing.T) { recovers(t, disk.Crash(loss, uint64(fault.Step)), path) })
				}
				t.Run(name+" kill", func(t *testing.T) { recovers(t, disk.Kill(), path) })
			}
			if fault.Step < 15 {
				t.Fatalf("keeping a %s has only %d steps", kind, fault.Step)
			}
		}
	}
}

// A garblingDisk gives zeros, and no error, for one read of a file.
type garblingDisk struct {
	durable.FS
	path  string
	reads int // until that one
}

type garblingFile struct {
	durable.File
	disk *garblingDisk
}

func (d *garblingDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil || name != d.path {
		return f, err
	}
	return garblingFile{f, d}, nil
}

func (f garblingFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	if f.disk.reads--; f.disk.reads == 0 {
		clear(b)
	}
	return n, err
}

// A disk that has failed reads for minutes may also give wrong bytes once as it comes back.
func TestOneWrongReadOfAKeptFileDeletesNothing(t *testing.T) {
	t.Parallel()
	records, m := newHost(0).epochs(3, 5), model{}
	m.add(records...)
	for _, kind := range []string{"log", "segment"} {
		for read := 1; ; read++ {
			s, failing := giveUp(t, t.TempDir(), kind, records)
			garbling := &garblingDisk{FS: durable.OS, path: failing.path, reads: read}
			failing.FS, failing.failing = garbling, false
			must(t, errors.Join(s.importer.retryKeptFiles(), s.importer.retryKeptFiles()))
			if garbling.reads > 0 {
				break
			}
			look(t, s)
			if held := tellsTheTruth(t, s, m); len(held) != len(m) {
				t.Errorf("read %d of the %s was wrong, and %d records of %d are left", read, kind, len(held), len(m))
			}
		}
	}
}
