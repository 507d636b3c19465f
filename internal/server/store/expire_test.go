package store

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

var ninetyDays = &trust.Cluster{RetentionDays: 90}

func clockAt(now func() time.Time) Options {
	return Options{manual: true, Now: now, closing: func() {}}
}

// history gives each host an epoch a day, the first one 99.5 days ago, in a
// segment for every ten days.
func history(t *testing.T, s *Store, hosts ...*host) model {
	m := model{}
	for d := range 100 {
		age := time.Duration(100-d)*day - day/2
		var records []Record
		for _, h := range hosts {
			h.now = today.Add(-age).UnixMicro()
			records = append(records, aged(age, h.epochs(1, 2))...)
		}
		must(t, s.Append(records))
		if m.add(records...); d%10 == 9 {
			settle(t, s)
		}
	}
	return m
}

func wantFloor(t *testing.T, s *Store, m model, st chain.Stream, floor uint32) {
	t.Helper()
	life, err := s.Locate(st, chain.Whole)
	if err != nil || life.Cut.FirstKept() != floor || s.Floor(st) != floor {
		t.Fatalf("%v: floor %d and %+v, want %d (%v)", st, s.Floor(st), life, floor, err)
	}
	if got, want := len(readBack(t, s, m, st, chain.Everything)), len(m.of(st, chain.Range{First: floor, Last: 1000})); got != want {
		t.Fatalf("%v: %d records, want %d", st, got, want)
	}
}

func TestExpiryFreesTheDiskAndKeepsDayNinety(t *testing.T) {
	t.Parallel()
	dir, h, dead := t.TempDir(), newHost(0), newHost(2)
	s := open(t, dir, clockAt(at(today)))
	gone := aged(200*day, dead.sealsAgo(200*day).epochs(3, 1))
	must(t, s.Append(gone))
	m := history(t, s, h)
	m.add(gone...)
	_, before := filesIn(t, filepath.Join(dir, segmentDir))
	must(t, s.expire())
	wantFloor(t, s, m, h.stream, 0) // there is no policy yet

	s.SetPolicy(ninetyDays)
	must(t, s.expire())
	wantFloor(t, s, m, h.stream, 10)
	s.SetPolicy(&trust.Cluster{RetentionDays: 45})
	must(t, s.expire())
	must(t, s.mergeSegments())
	if _, after := filesIn(t, filepath.Join(dir, segmentDir)); after > before/2 {
		t.Fatalf("%d of %d bytes are left", after, before)
	}
	must(t, s.Close())
	must(t, os.RemoveAll(filepath.Join(dir, catalogueDir)))
	s = open(t, dir, clockAt(at(today)))
	wantFloor(t, s, m, h.stream, 55)
	wantFloor(t, s, m, dead.stream, 3)
	if len(s.Streams("")) != 2 || s.Last(dead.stream) != 3 || s.Losses() > 0 {
		t.Fatal(s.Streams(""), s.Last(dead.stream), s.TakeLosses())
	}
}

func TestAHoldStopsItsHostsFloorUntilReleased(t *testing.T) {
	t.Parallel()
	s := open(t, t.TempDir(), clockAt(at(today)))
	held, free, missed := newHost(0), newHost(2), newHost(4)
	m := history(t, s, held, free, missed)
	s.SetPolicy(&trust.Cluster{RetentionDays: 90, Holds: []trust.Hold{
		{Hosts: "*-0", Since: today.Add(-96 * day), Until: today.Add(-94 * day)},
		{Hosts: "host-2", Until: today.Add(-150 * day)},
	}})
	must(t, s.expire())
	wantFloor(t, s, m, held.stream, 4)
	wantFloor(t, s, m, free.stream, 10)
	wantFloor(t, s, m, missed.stream, 10)
	s.SetPolicy(ninetyDays)
	must(t, s.expire())
	wantFloor(t, s, m, held.stream, 10)
}

func TestAHoldThatArrivesDuringAPassIsObeyed(t *testing.T) {
	t.Parallel()
	s, h := open(t, t.TempDir(), clockAt(at(today))), newHost(0)
	m := history(t, s, h)
	s.SetPolicy(ninetyDays)
	s.opts.closing = func() { s.SetPolicy(&trust.Cluster{RetentionDays: 90, Holds: []trust.Hold{{Hosts: "*"}}}) }
	must(t, s.expire())
	must(t, s.expire())
	wantFloor(t, s, m, h.stream, 0)
}

// The batch passed the server's check of the floor just before that rose.
func TestALateBatchKeepsItsCheckpoint(t *testing.T) {
	t.Parallel()
	s, h, m := open(t, t.TempDir(), clockAt(at(today))), newHost(0), model{}
	old := aged(100*day, h.sealsAgo(100*day).epochs(3, 1))
	late := aged(0, []Record{h.share(1)})
	old = append(old, aged(100*day, h.epochs(2, 1))...)
	m.add(append(old, late...)...)
	must(t, s.Append(old))
	settle(t, s)
	s.SetPolicy(ninetyDays)
	s.opts.closing = func() {
		if s.OpenFrom(h.stream) != 5 {
			t.Error("the server is not told to refuse the epochs that are due")
		}
		must(t, s.Append(late))
	}
	must(t, s.expire())
	wantFloor(t, s, m, h.stream, 2)
}

func TestABatchThatWaitsForRoomIsNotAcknowledgedBelowTheFloor(t *testing.T) {
	t.Parallel()
	s, h := open(t, t.TempDir(), clockAt(at(today))), newHost(0)
	must(t, s.Append(aged(100*day, h.sealsAgo(100*day).epochs(1, 1))))
	late := aged(0, []Record{h.share(1)})
	must(t, s.Append(aged(100*day, h.epochs(1, 1))))
	settle(t, s)
	s.SetPolicy(ninetyDays)
	s.opts.Reserve = 1 << 60
	if must(t, s.expire()); !errors.Is(s.Append(late), ErrFull) {
		t.Fatal("the disk is not full")
	}
	if s.opts.Reserve = 1; s.Append(late) == nil {
		t.Fatal("it was taken, though no reader will see it")
	}
}

func TestWhatIsClosedStaysUntilThePeersHaveClosedItToo(t *testing.T) {
	t.Parallel()
	dir, h, agreed := t.TempDir(), newHost(0), uint32(0)
	options := clockAt(at(today))
	options.HighestFloor = func(chain.Stream, uint32) uint32 { return agreed }
	s := open(t, dir, options)
	m := history(t, s, h)
	s.SetPolicy(ninetyDays)
	must(t, s.expire())
	must(t, s.Close())

	s = open(t, dir, options)
	if closed := s.Closed(h.stream); closed != 10 || s.OpenFrom(h.stream) != 10 || !s.Keepable(h.stream).Has(1) {
		t.Fatalf("after a restart it is closed below %d, and repair may bring %v", closed, s.Keepable(h.stream))
	}
	wantFloor(t, s, m, h.stream, 0)
	s.SetPolicy(ninetyDays)
	for _, step := range []struct{ agreed, floor uint32 }{{6, 6}, {2, 6}, {50, 10}} {
		agreed = step.agreed
		must(t, s.expire())
		wantFloor(t, s, m, h.stream, step.floor)
	}
}

// An unsyncedFolder is a disk on which renaming works, and syncing a folder can fail.
type unsyncedFolder struct {
	durable.FS
	failing bool
}

func (d *unsyncedFolder) SyncDir(dir string) error {
	if d.failing {
		return syscall.EIO
	}
	return d.FS.SyncDir(dir)
}

// The next start finds the new floors file, so nothing may be acknowledged against it meanwhile.
func TestEpochsStayRefusedIfAFailedWriteMayHaveClosedThem(t *testing.T) {
	t.Parallel()
	h, disk := newHost(0), &unsyncedFolder{FS: durable.OS}
	options := clockAt(at(today))
	options.FS = disk
	options.closing = func() { disk.failing = true }
	s := open(t, t.TempDir(), options)
	history(t, s, h)
	s.SetPolicy(ninetyDays)
	if err := s.expire(); !errors.Is(err, syscall.EIO) {
		t.Fatal("the write did not fail:", err)
	}
	disk.failing = false
	if s.OpenFrom(h.stream) != 10 || s.Closed(h.stream) != 0 {
		t.Fatalf("it takes offers from epoch %d on, and tells its peers %d", s.OpenFrom(h.stream), s.Closed(h.stream))
	}
}

func TestAClockMovedAheadDeletesNothing(t *testing.T) {
	t.Parallel()
	dir, h, now := t.TempDir(), newHost(0), today
	options := clockAt(func() time.Time { return now })
	s := open(t, dir, options)
	m := history(t, s, h)
	pass := func(paused bool, floor uint32) {
		t.Helper()
		s.SetPolicy(ninetyDays)
		if must(t, s.expire()); s.Stats().ExpiryPaused != paused {
			t.Fatal("paused:", !paused)
		}
		wantFloor(t, s, m, h.stream, floor)
	}
	restart := func() {
		must(t, s.Close())
		s = open(t, dir, options)
	}
	now = today.Add(365 * day)
	pass(true, 0)
	restart()
	pass(true, 0)
	must(t, os.Remove(filepath.Join(dir, clockFile)))
	restart()
	pass(true, 0)
	now = today
	pass(false, 10)
	for step := range 10 { // nor does one that creeps
		now = now.Add(day - time.Minute)
		restart()
		pass(step >= 3, 10)
	}
	options.ClockIs = today.Add(10 * day) // it really is ten days later
	restart()
	pass(false, 20)
	now = now.Add(365 * day) // and the operator's word does not cover another jump
	restart()
	pass(true, 20)
}

func TestRecordsReceivedUnderAClockMovedBackDoNotExpireEarly(t *testing.T) {
	t.Parallel()
	h, now, m := newHost(0), today, model{}
	s := open(t, t.TempDir(), clockAt(func() time.Time { return now }))
	now = today.Add(-365 * day)
	records := aged(365*day, h.sealsAgo(365*day).epochs(2, 1))
	m.add(records...)
	must(t, s.Append(records))
	settle(t, s)
	now = today
	s.SetPolicy(ninetyDays)
	must(t, s.expire())
	wantFloor(t, s, m, h.stream, 0)
}

// A new disk remembers no time, so its steady clock starts from the wrong one too.
func TestANewDiskUnderAWrongClockClosesNothingYoung(t *testing.T) {
	t.Parallel()
	cases := map[string]struct{ clockError, seemingAge time.Duration }{
		"behind, with too few honest peers to know": {-365 * day, 365 * day},
		"ahead": {365 * day, 0},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			dir, h := t.TempDir(), newHost(0)
			options := clockAt(at(today.Add(c.clockError)))
			options.Policy = ninetyDays
			options.PeersConfirm = func(own int64) bool { return own == today.UnixMicro() }
			s := open(t, dir, options)
			must(t, s.Append(aged(c.seemingAge, h.epochs(3, 1))))
			settle(t, s)
			must(t, s.expire())
			if !s.Stats().ExpiryPaused {
				t.Error("the operator is not told")
			}
			must(t, s.Close())

			options.Now, options.ClockIs = at(today), today
			s = open(t, dir, options)
			must(t, s.expire())
			if closed := s.OpenFrom(h.stream); closed > 0 {
				t.Fatalf("it has closed the epochs below %d, which are an hour old", closed)
			}
		})
	}
}

func TestAHostCannotPutOffExpiryByClaimingTheFuture(t *testing.T) {
	t.Parallel()
	s, h := open(t, t.TempDir(), clockAt(at(today))), newHost(0)
	h.now = today.Add(3650 * day).UnixMicro()
	m := model{}
	records := aged(100*day, h.epochs(3, 1))
	m.add(records...)
	must(t, s.Append(records))
	settle(t, s)
	s.SetPolicy(ninetyDays)
	must(t, s.expire())
	wantFloor(t, s, m, h.stream, 3)
}
