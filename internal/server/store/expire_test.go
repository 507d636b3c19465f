package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

func clockAt(now func() time.Time) Options { return Options{manual: true, Now: now} }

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

// cutOf returns a cut of h's stream whose date is so long before today. The store checks no signature.
func cutOf(h *host, firstKept uint32, age time.Duration) []trust.Cut {
	date := today.Add(-age).UTC().Truncate(time.Second)
	return []trust.Cut{{Host: h.stream.Host, Life: h.stream.Life, Date: date, Epoch: firstKept, FirstSeq: 1}}
}

// wantCut fails unless s shows a cut at an epoch, and holds exactly what m has from there on.
func wantCut(t *testing.T, s *Store, m model, st chain.Stream, firstKept uint32) {
	t.Helper()
	life, err := s.Locate(st, chain.Whole, freeOfCharge)
	if err != nil || life.Cut.FirstKept() != firstKept || s.Keepable(st).First != firstKept {
		t.Fatalf("%v: it would keep %v and has %+v, want a cut at %d (%v)", st, s.Keepable(st), life, firstKept, err)
	}
	want := len(m.of(st, chain.Range{First: firstKept, Last: chain.Everything.Last}))
	if got := len(readBack(t, s, m, st, chain.Everything)); got != want {
		t.Fatalf("%v: %d records, want %d", st, got, want)
	}
	stretches, err := s.Stretches(st)
	must(t, err)
	if (len(stretches) > 0) != (want > 0) || want > 0 && stretches[0].Epochs.First != max(firstKept, 1) {
		t.Fatalf("%v: the stretches are %+v", st, stretches)
	}
}

func segmentBytes(t *testing.T, dir string) int64 {
	_, size := filesIn(t, filepath.Join(dir, segmentDir))
	return size
}

func TestOnlyACutFreesTheDisk(t *testing.T) {
	t.Parallel()
	dir, h, dead := t.TempDir(), newHost(0), newHost(2)
	options := clockAt(at(today.Add(3650 * day)))
	options.Policy = &trust.Cluster{RetentionDays: 1}
	s := open(t, dir, options)
	gone := aged(200*day, dead.sealsAgo(200*day).epochs(3, 1))
	must(t, s.Append(gone))
	m := history(t, s, h)
	m.add(gone...)
	before := segmentBytes(t, dir)
	must(t, s.expire())
	wantCut(t, s, m, h.stream, 0)
	wantCut(t, s, m, dead.stream, 0)

	must(t, s.AddCuts(cutOf(h, 10, 90*day)))
	wantCut(t, s, m, h.stream, 10)
	must(t, s.AddCuts(cutOf(h, 55, 45*day)))
	must(t, s.AddCuts(cutOf(h, 10, 90*day))) // cuts only rise
	must(t, s.AddCuts(cutOf(dead, trust.WholeLife, 45*day)))
	must(t, s.expire())
	must(t, s.mergeSegments())
	if after := segmentBytes(t, dir); after > before/2 {
		t.Fatalf("%d of %d bytes are left", after, before)
	}
	wantBothCuts := func() {
		t.Helper()
		wantCut(t, s, m, h.stream, 55)
		wantCut(t, s, m, dead.stream, trust.WholeLife)
		if len(s.Streams("")) != 2 || s.Last(dead.stream) != 0 || s.Losses() > 0 {
			t.Fatal(s.Streams(""), s.Last(dead.stream), s.TakeLosses())
		}
	}
	wantBothCuts()

	// The files alone show that what is gone was cut, and is no loss.
	must(t, s.Close())
	must(t, os.RemoveAll(filepath.Join(dir, catalogueDir)))
	s = open(t, dir, options)
	wantBothCuts()
}

// What a cut has deleted is gone for good, so the store must not be left without the cut.
func TestCutsOutliveTheirFileOrTheCatalogue(t *testing.T) {
	t.Parallel()
	dir, h, unheld := t.TempDir(), newHost(0), newHost(2)
	s := open(t, dir, clockAt(at(today)))
	m := history(t, s, h)
	must(t, s.AddCuts(cutOf(h, 10, 90*day)))
	older := copyOf(t, dir)[cutsFile]
	must(t, s.AddCuts(append(cutOf(unheld, 7, 45*day), cutOf(h, 55, 45*day)...)))
	must(t, s.expire())
	digest := s.Cuts().Digest

	path := filepath.Join(dir, cutsFile)
	written := copyOf(t, dir)[cutsFile]
	must(t, os.Truncate(path, 3))
	look(t, s)
	if !bytes.Equal(copyOf(t, dir)[cutsFile], written) {
		t.Fatal("the cuts were not written again")
	}

	loseCatalogue := func() error { return os.RemoveAll(filepath.Join(dir, catalogueDir)) }
	for _, harm := range []func() error{
		func() error { return os.Remove(path) }, loseCatalogue,
		func() error { return os.Truncate(path, 100) }, loseCatalogue,
		func() error { return os.WriteFile(path, older, 0o600) }, loseCatalogue,
	} {
		must(t, s.Close())
		must(t, harm())
		s = open(t, dir, clockAt(at(today)))
		tellsTheTruth(t, s, m)
		wantCut(t, s, m, h.stream, 55)
		wantCut(t, s, m, unheld.stream, 7)
		if s.Cuts().Digest != digest {
			t.Fatal("the digest of the same cuts has changed")
		}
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

func TestNothingIsDeletedUnderACutThatIsNotSynced(t *testing.T) {
	t.Parallel()
	h, disk := newHost(0), &unsyncedFolder{FS: durable.OS}
	options := clockAt(at(today))
	options.FS = disk
	s := open(t, t.TempDir(), options)
	m := history(t, s, h)
	disk.failing = true
	if err := s.AddCuts(cutOf(h, 55, 45*day)); !errors.Is(err, syscall.EIO) {
		t.Fatal("the write did not fail:", err)
	}
	disk.failing = false
	must(t, s.expire())
	must(t, s.merge(s.view.Load().segments, s.unpaced()))
	wantCut(t, s, m, h.stream, 0)
}

// Cuts are how a full disk gets room again.
func TestAFullStoreTakesACutAndGetsRoomBack(t *testing.T) {
	t.Parallel()
	disk, h := faultfs.New(), newHost(0)
	disk.SetCapacity(4 << 20)
	s := open(t, "/data", Options{FS: disk, manual: true, Reserve: 2 << 20, Now: at(today)})
	for !s.Full() {
		must(t, s.Append(aged(100*day, h.epochs(1, 100))))
		settle(t, s)
	}
	must(t, s.AddCuts(cutOf(h, h.epoch, 90*day)))
	must(t, s.expire())
	if s.Full() {
		t.Fatal("it is still full:", s.Stats())
	}
}

// The server's clock was far ahead while it took the first epochs.
func TestRoomIsFreedOfRecordsThatSeemYoung(t *testing.T) {
	t.Parallel()
	dir, h := t.TempDir(), newHost(0)
	s := open(t, dir, clockAt(at(today)))
	must(t, s.Append(aged(-365*day, h.epochs(10, 20))))
	settle(t, s)
	must(t, s.Append(aged(100*day, h.epochs(1, 1))))
	settle(t, s)
	before := segmentBytes(t, dir)
	must(t, s.AddCuts(cutOf(h, h.epoch, 90*day)))
	must(t, s.expire())
	if after := segmentBytes(t, dir); after > before/2 {
		t.Fatalf("%d of %d bytes are left", after, before)
	}
}

func TestRoomIsFreedUnasked(t *testing.T) {
	t.Parallel()
	s, h := open(t, t.TempDir(), Options{LogIdle: time.Millisecond}), newHost(0)
	must(t, s.Append(aged(100*day, h.epochs(10, 20))))
	eventually(t, "the log is rewritten", func() bool { return s.Stats().FreshBytes > 0 })
	must(t, s.AddCuts(cutOf(h, trust.WholeLife, 90*day)))
	eventually(t, "the segment is empty", func() bool {
		stats := s.Stats()
		return stats.FreshBytes+stats.MergedBytes <= durable.Block
	})
}

// A diskWithoutRoomForCuts has room for all but the cuts file, while it is refusing.
type diskWithoutRoomForCuts struct {
	durable.FS
	refusing bool
}

func (d *diskWithoutRoomForCuts) Open(name string, mode durable.Mode) (durable.File, error) {
	if d.refusing && filepath.Base(name) == cutsFile+tmpExt {
		return nil, syscall.ENOSPC
	}
	return d.FS.Open(name, mode)
}

func TestACutThatFindsNoRoomIsObeyedAndDeletesNothingUntilItIsSynced(t *testing.T) {
	t.Parallel()
	h, files := newHost(0), faultfs.New()
	disk := &diskWithoutRoomForCuts{FS: files, refusing: true}
	options := clockAt(at(today))
	options.FS = disk
	s := open(t, "/data", options)
	m := history(t, s, h)
	afterAPowerCut := func() *Store {
		options.FS = files.Image(faultfs.LoseAll, 0)
		return open(t, "/data", options)
	}

	must(t, s.AddCuts(cutOf(h, 55, 45*day)))
	wantCut(t, s, m, h.stream, 55)
	if err := s.expire(); !errors.Is(err, syscall.ENOSPC) {
		t.Error("expiry gave", err)
	}
	wantCut(t, afterAPowerCut(), m, h.stream, 0)

	disk.refusing = false
	before := files.Used()
	must(t, s.expire())
	if files.Used() >= before {
		t.Error("no room was freed")
	}
	wantCut(t, afterAPowerCut(), m, h.stream, 55)
}

// Cuts of the first layout cannot be checked any more. To take their file for a damaged one would
// drop them on all ten servers at once, and what has expired would then look lost.
func TestAStoreWithCutsOfTheFirstLayoutIsLeftAlone(t *testing.T) {
	t.Parallel()
	dir, h := t.TempDir(), newHost(0)
	s := open(t, dir, clockAt(at(today)))
	history(t, s, h)
	must(t, s.Close())

	const firstKindOfCuts, addedBytes, signatureBytes = 8, 1 + 32, 64
	cut := cutOf(h, 10, 90*day)[0].Append(nil)
	signatureAt := len(cut) - signatureBytes
	encoded := frame.Begin(nil, s.opts.Owner.stamp(), firstKindOfCuts)
	encoded = append(append(encoded, cut[:signatureAt-addedBytes]...), cut[signatureAt:]...)
	must(t, os.WriteFile(filepath.Join(dir, cutsFile), frame.End(encoded, 0), 0o600))

	before := copyOf(t, dir)
	s, err := Open(dir, clockAt(at(today)))
	if err == nil {
		s.Close()
		t.Fatal("the store opens without its cuts")
	}
	if !strings.Contains(err.Error(), "earlier release") {
		t.Errorf("the error is %q", err)
	}
	after := copyOf(t, dir)
	for name, content := range before {
		if !bytes.Equal(after[name], content) {
			t.Errorf("%s has changed", name)
		}
	}
}

// Repair puts old records into the same segments as live ones.
func TestACutFreesAFewOldRecordsAmongManyNewOnes(t *testing.T) {
	t.Parallel()
	dir, repaired, busy := t.TempDir(), newHost(0), newHost(2)
	s, m := open(t, dir, clockAt(at(today))), model{}
	old := aged(100*day, repaired.sealsAgo(100*day).epochs(1, 1))
	live := aged(0, busy.sealsAgo(0).epochs(10, 20))
	m.add(live...)
	must(t, errors.Join(s.Append(old), s.Append(live)))
	settle(t, s)

	must(t, errors.Join(s.AddCuts(cutOf(repaired, 2, 90*day)), s.expire()))
	m.check(t, s)
	for name, content := range copyOf(t, dir) {
		if bytes.Contains(content, old[1].Share.Data) {
			t.Errorf("%s still has the share", name)
		}
	}
}
