package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
)

// beginCopy writes the first half of a file over it. The copy either ends or breaks off.
func beginCopy(t *testing.T, path string) (end, breakOff func()) {
	whole, err := os.ReadFile(path)
	must(t, err)
	copying, err := os.Create(path)
	must(t, err)
	t.Cleanup(func() { copying.Close() })
	_, err = copying.Write(whole[:len(whole)/2])
	must(t, err)
	breakOff = func() {
		must(t, copying.Close())
		// A child that another test forks has the file open for a moment too.
		eventually(t, "the file has no writer", func() bool { return !durable.IsBeingWritten(durable.OS, path) })
	}
	end = func() {
		_, err := copying.Write(whole[len(whole)/2:])
		must(t, err)
		breakOff()
	}
	return end, breakOff
}

// newRackOnPlainDisk has one segment, which has moved to the disk if there is one. Only a real file system shows a writer.
func newRackOnPlainDisk(t *testing.T, hasDisk bool) (r *rack, segment string) {
	root := t.TempDir()
	r = &rack{T: t, dir: filepath.Join(root, "data"), host: newHost(0), model: model{}}
	if hasDisk {
		r.disks = []string{filepath.Join(root, "disk")}
	}
	r.options = Options{Disks: r.disks, DiskAfter: -time.Hour, Reserve: 1 << 20, manual: true}
	r.store = open(t, r.dir, r.options)
	records := r.host.epochs(40, 3)
	r.model.add(records...)
	must(t, r.store.Append(records))
	settle(t, r.store)
	if hasDisk {
		must(t, r.store.dealSegments())
	}
	segment = r.store.path(r.store.view.Load().segments[0])
	must(t, r.store.Close())
	return r, segment
}

func (r *rack) expectToWait(when string) {
	r.Helper()
	if !r.store.HasUnfinishedCopies() || r.store.Unverified() == 0 {
		r.Errorf("the store vouches for itself %s", when)
	}
}

func (r *rack) tendUntilItVouches() {
	r.Helper()
	for range 3 {
		r.tend()
		must(r, r.store.importer.retryKeptFiles())
	}
	if r.store.HasUnfinishedCopies() || r.store.Unverified() > 0 {
		r.Fatal("the store does not come to vouch for itself")
	}
}

func TestAStrayIsNotRemovedUnderItsWriter(t *testing.T) {
	r, _ := newRackOnPlainDisk(t, true)
	object := r.objects(0)[0]
	must(t, os.RemoveAll(r.dir))
	end, _ := beginCopy(t, object)
	r.restart()
	r.expectToWait("at the start")
	for range 3 {
		r.tend()
	}
	if !isThere(object) {
		t.Fatal("the object has been removed")
	}
	end()
	must(t, r.store.settleObjects())
	r.expectToWait("before it has seen the object's end")
	r.tendUntilItVouches()
	r.model.check(t, r.store)
}

func TestAStrayWhoseCopyBreaksOffKeepsNoStoreWaiting(t *testing.T) {
	r, _ := newRackOnPlainDisk(t, true)
	must(t, os.RemoveAll(r.dir))
	_, breakOff := beginCopy(t, r.objects(0)[0])
	r.restart()
	r.tend()
	breakOff()
	must(t, errors.Join(r.store.lookAtDisk(r.store.disks.all[0]), r.store.settleObjects()))
	if r.store.HasUnfinishedCopies() {
		t.Error("the store still waits")
	}
}

func TestACopyThatEndsWhileTheStoreIsClosedCountsUntilItIsRead(t *testing.T) {
	for _, c := range []struct {
		name                string
		isMended, breaksOff bool
	}{
		{name: "kept", isMended: true},
		{name: "kept, and broken off", isMended: true, breaksOff: true},
		{name: "not yet mended"},
	} {
		t.Run(c.name, func(t *testing.T) {
			r, segment := newRackOnPlainDisk(t, false)
			end, breakOff := beginCopy(t, segment)
			r.restart()
			if look(t, r.store); c.isMended {
				r.tend()
			}
			must(t, r.store.Close())
			if c.breaksOff {
				end = breakOff
			}
			end()
			r.restart()
			r.expectToWait("after the restart")
			if r.tendUntilItVouches(); !c.breaksOff {
				r.model.check(t, r.store)
			}
		})
	}
}

func TestAReplacedSegmentThatIsPutBackCountsUntilItIsRead(t *testing.T) {
	r, segment := newRackOnPlainDisk(t, false)
	whole, err := os.ReadFile(segment)
	must(t, errors.Join(err, os.Truncate(segment, durable.Block)))
	r.restart()
	r.tendUntilItVouches()
	replacement := r.store.look(r.store.view.Load().segments[0])
	must(t, r.store.Close())
	eventually(t, "the file system's clock has gone on", func() bool {
		must(t, os.WriteFile(segment, whole, 0o600))
		found, _ := durable.OS.Stat(segment)
		return found.Stamp > replacement.Stamp
	})
	r.restart()
	r.expectToWait("after the restart")
	r.tendUntilItVouches()
	r.model.check(t, r.store)
}

func TestALogThatIsPutBackCountsWhileThereIsNoRoomToTakeItBack(t *testing.T) {
	dir, h, m := t.TempDir(), newHost(0), model{}
	s := open(t, dir, Options{manual: true})
	records := h.epochs(40, 3)
	m.add(records...)
	must(t, s.Append(records))
	log := s.path(s.view.Load().logs[0])
	whole, err := os.ReadFile(log)
	must(t, errors.Join(err, s.Close(), os.Truncate(log, durable.Block)))

	s = open(t, dir, Options{manual: true})
	settle(t, s)
	replacement := s.look(s.view.Load().segments[0])
	must(t, s.Close())
	eventually(t, "the file system's clock has gone on", func() bool {
		must(t, os.WriteFile(log, whole, 0o600))
		found, _ := durable.OS.Stat(log)
		return found.Stamp > replacement.Stamp
	})

	s = open(t, dir, Options{manual: true, Reserve: 1 << 60})
	if !s.HasUnfinishedCopies() {
		t.Error("the store vouches for itself without the log's records")
	}
	must(t, s.Close())
	s = open(t, dir, Options{manual: true})
	if s.HasUnfinishedCopies() {
		t.Error("the store still waits, although it has room")
	}
	m.check(t, s)
}

func TestAKeptFileThatCannotBeReadKeepsNoStoreWaiting(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"log", "segment"} {
		dir := t.TempDir()
		s, disk := giveUp(t, dir, kind, newHost(0).epochs(10, 5))
		must(t, s.Close())
		for _, files := range []durable.FS{disk, freeze(disk, 0)} {
			s = open(t, dir, Options{FS: files})
			eventually(t, "the store waits no longer", func() bool { return !s.HasUnfinishedCopies() })
			must(t, s.Close())
		}
		if !isThere(disk.path) {
			t.Errorf("the %s has been removed", kind)
		}
	}
}

func TestIndexesThatAreBeingCopiedInAreAwaited(t *testing.T) {
	for _, breaksOff := range []bool{false, true} {
		r, indexes := newRackOnPlainDisk(t, true)
		end, breakOff := beginCopy(t, indexes)
		r.restart()
		r.expectToWait("at the start")
		r.tend()
		r.expectToWait("during the copy")
		if !isThere(indexes) {
			t.Fatal("the indexes have been removed under their writer")
		}
		if breaksOff {
			end = breakOff
		}
		end()
		r.tendUntilItVouches()
		r.model.check(t, r.store)
	}
}

func TestACopyEndsWithoutRoomForAMend(t *testing.T) {
	for _, breaksOff := range []bool{false, true} {
		r, segment := newRackOnPlainDisk(t, false)
		r.options.Reserve = 1 << 60
		r.restart()
		end, breakOff := beginCopy(t, segment)
		r.tend()
		r.expectToWait("during the copy")
		if breaksOff {
			end = breakOff
		}
		end()
		if r.tendUntilItVouches(); !breaksOff {
			r.model.check(t, r.store)
		}
	}
}

func TestIndexesThatAreCutShortAreMadeAgainBeforeTheStoreVouches(t *testing.T) {
	for _, losesCatalogue := range []bool{false, true} {
		for _, size := range []int64{0, 100} {
			r, indexes := newRackOnPlainDisk(t, true)
			must(t, os.Truncate(indexes, size))
			if losesCatalogue {
				must(t, os.RemoveAll(filepath.Join(r.dir, catalogueDir)))
			}
			r.restart()
			r.expectToWait("at the start")
			if look(t, r.store); r.store.HasUnfinishedCopies() {
				t.Error("the store still waits")
			}
			r.model.check(t, r.store)
		}
	}
}

func TestIndexesThatNoObjectCanMakeAgainKeepNoStoreWaiting(t *testing.T) {
	for _, objectSize := range []int64{0, durable.Block} {
		r, indexes := newRackOnPlainDisk(t, true)
		must(t, errors.Join(os.Truncate(indexes, 100), os.Truncate(r.objects(0)[0], objectSize)))
		r.restart()
		look(t, r.store)
		if must(t, r.store.checkFiles()); r.store.HasUnfinishedCopies() {
			t.Error("the store still waits")
		}
	}
}

func TestAStrayThatGoesOnFromAnOlderDataFolderCountsUntilItIsRead(t *testing.T) {
	t.Parallel()
	r := newRack(t)
	r.write(1)
	records := r.host.epochs(1, 3)
	r.model.add(records...)
	must(t, r.store.Append(records))
	backup := filepath.Join(t.TempDir(), "backup")
	for _, folder := range []string{logDir, segmentDir} {
		must(t, os.CopyFS(filepath.Join(backup, folder), os.DirFS(filepath.Join(r.dir, folder))))
	}
	r.write(1)
	must(t, errors.Join(r.store.Close(), os.RemoveAll(r.dir), os.Rename(backup, r.dir)))
	r.restart()
	if !r.store.HasUnfinishedCopies() {
		t.Error("the store vouches for its streams before it has read the object")
	}
	if must(t, r.store.settleObjects()); r.store.HasUnfinishedCopies() {
		t.Error("the object waits until all else is verified")
	}
	r.model.check(t, r.store)
}

func TestAStrayCountsUntilItIsRead(t *testing.T) {
	r, _ := newRackOnPlainDisk(t, true)
	must(t, os.RemoveAll(r.dir))
	r.restart()
	if !r.store.MayHoldMore() {
		t.Error("the store vouches for its streams before it has read the object")
	}
	if r.store.HasUnfinishedCopies() {
		t.Error("the store takes no writes meanwhile")
	}
	if must(t, r.store.settleObjects()); r.store.MayHoldMore() {
		t.Error("the store still waits")
	}
	r.model.check(t, r.store)
}

// While anything is unverified, no stray can go.
func TestAStrayThatStaysCountsOnlyUntilItIsRead(t *testing.T) {
	r := newFilledRack(t)
	backup := t.TempDir()
	must(t, os.CopyFS(backup, os.DirFS(r.disks[0])))
	r.drainFirstDisk()
	must(t, os.CopyFS(r.disks[1], os.DirFS(backup)))
	r.options.VerifiesAll = true
	r.restart()
	if !r.store.MayHoldMore() {
		t.Error("the store vouches for its streams before it has read the objects")
	}
	must(t, r.store.settleObjects())
	if r.store.MayHoldMore() || len(r.store.importer.findStrays(nil)) == 0 {
		t.Errorf("the store still waits (%t), or has removed its strays", r.store.MayHoldMore())
	}
}
