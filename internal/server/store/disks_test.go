package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A rack is a store with three disks, which the test works by hand.
type rack struct {
	*testing.T
	dir     string
	disks   []string
	mounts  *faultfs.Mounts
	options Options
	store   *Store
	host    *host
	model   model
}

// A roomyDisk is never filling, however full the machine's is.
type roomyDisk struct{ durable.FS }

func (roomyDisk) Space(string) (free, total int64, err error) { return 1 << 40, 1 << 40, nil }

func newRack(t *testing.T) *rack {
	root := t.TempDir()
	r := &rack{T: t, dir: filepath.Join(root, "data"), host: newHost(0), model: model{}}
	for _, name := range []string{"a", "b", "c"} {
		r.disks = append(r.disks, filepath.Join(root, name))
	}
	r.mounts = faultfs.Mount(roomyDisk{durable.OS}, r.disks...)
	r.options = Options{FS: r.mounts, Disks: r.disks, DiskAfter: -time.Hour, manual: true, catalogueOnDisk: true}
	r.store = open(t, r.dir, r.options)
	return r
}

// newFilledRack has two segments on each disk.
func newFilledRack(t *testing.T) *rack {
	r := newRack(t)
	r.write(6)
	r.expectObjects(2, 2, 2)
	return r
}

func (r *rack) write(segments int) {
	for range segments {
		r.append(r.host.epochs(2, 100))
	}
}

func (r *rack) append(records []Record) {
	r.model.add(records...)
	must(r, r.store.Append(records))
	settle(r, r.store)
	must(r, r.store.dealSegments())
}

func (r *rack) restart() {
	must(r, r.store.Close())
	r.store = open(r, r.dir, r.options)
}

// tend does once what the background would.
func (r *rack) tend() {
	r.Helper()
	s := r.store
	for _, d := range s.disks.all {
		must(r, s.lookAtDisk(d))
	}
	look(r, s)
	for range 2 {
		must(r, errors.Join(s.settleObjects(), s.verifySegments(), s.verifySuspended()))
		for _, d := range s.disks.all {
			must(r, s.verifyOn(d))
		}
	}
	must(r, errors.Join(s.expire(), s.freePurged(), s.mergeSegments(), s.dealSegments()))
}

func (r *rack) objects(disk int) []string {
	paths, err := filepath.Glob(filepath.Join(r.disks[disk], "*", "*"))
	must(r, err)
	return paths
}

func (r *rack) expectObjects(want ...int) {
	r.Helper()
	if got := []int{len(r.objects(0)), len(r.objects(1)), len(r.objects(2))}; !slices.Equal(got, want) {
		r.Fatalf("the disks have %v objects, want %v", got, want)
	}
}

func (r *rack) expectRemoved(paths []string) {
	r.Helper()
	for _, path := range paths {
		if _, err := os.Stat(path); err == nil {
			r.Errorf("%s is still there", path)
		}
	}
}

func (r *rack) expectStates(want ...string) {
	r.Helper()
	var got []string
	for _, d := range r.store.Disks() {
		got = append(got, d.State)
	}
	if !slices.Equal(got, want) {
		r.Fatalf("the disks are %q, want %q", got, want)
	}
}

func (r *rack) expectWhole() {
	r.Helper()
	r.model.check(r, r.store)
	if r.store.LacksObjects() || r.store.Unverified() > 0 {
		r.Fatalf("that it lacks objects is %t, and %d bytes are unverified", r.store.LacksObjects(), r.store.Unverified())
	}
}

// lacking returns, in order, the records that the store says it does not hold.
func (r *rack) lacking() []Record {
	r.Helper()
	held := tellsTheTruth(r.T, r.store, r.model)
	return slices.DeleteFunc(r.model.of(r.host.stream, chain.Everything), func(record Record) bool {
		_, isHeld := held[spanOf(record).Tip]
		return isHeld
	})
}

// expectOneDiskLost also checks that the store knows what it awaits, without which it would deny those records.
func (r *rack) expectOneDiskLost() []Record {
	r.Helper()
	lacking := r.lacking()
	if len(lacking) != len(r.model)/3 {
		r.Fatalf("it lacks %d records of %d", len(lacking), len(r.model))
	}
	for epoch := uint32(1); epoch <= r.host.epoch; epoch++ {
		awaited, err := r.store.FirstAwaitedIn(r.host.stream, chain.Only(epoch))
		must(r, err)
		if isLacking := slices.ContainsFunc(lacking, func(l Record) bool { return l.Epoch == epoch }); isLacking != (awaited != nil) {
			r.Fatalf("that it lacks epoch %d is %t, and it awaits %v", epoch, isLacking, awaited)
		}
	}
	return lacking
}

func (r *rack) cutBelow(epoch uint32) {
	name := r.host.stream
	must(r, r.store.AddCuts([]trust.Cut{{Host: name.Host, Life: name.Life, Epoch: epoch, FirstSeq: 1, Date: time.UnixMicro(r.host.now)}}))
	maps.DeleteFunc(r.model, func(_ chain.Hash, record Record) bool { return record.Epoch < epoch })
}

func TestAStoreGainsDisksAndDealsItsFinalSegmentsAmongThem(t *testing.T) {
	t.Parallel()
	r := newRack(t)
	must(t, errors.Join(r.store.Close(), os.RemoveAll(filepath.Dir(r.dir))))
	r.options.Disks, r.options.DiskAfter, r.options.FanIn = nil, 0, 2
	r.restart()
	r.write(13) // three final segments, and a fresh one
	r.tend()
	r.options.Disks = r.disks
	r.restart()
	r.tend()
	r.expectObjects(1, 1, 1)
	r.expectWhole()
	if left, _ := filepath.Glob(filepath.Join(r.dir, segmentDir, "*"+segmentExt)); len(left) != 1 {
		t.Errorf("the data folder has the segments %q", left)
	}
	r.restart()
	r.expectWhole()
	if r.store.Losses() > 0 {
		t.Error("a restart has shown a loss")
	}
}

func TestADiskThatIsAwayCostsOnlyItsOwnRecordsUntilItIsBack(t *testing.T) {
	t.Parallel()
	for state, trouble := range map[string]faultfs.Trouble{"failed": faultfs.Dead, "hung": faultfs.Hanging, "unmounted": faultfs.Unmounted} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(state, ", restart ", restarts), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					r := newFilledRack(t)
					r.mounts.Set(r.disks[1], trouble)
					defer r.mounts.Set(r.disks[1], faultfs.None)
					if restarts {
						r.restart()
					} else {
						r.tend()
					}
					r.expectStates("ok", state, "ok")
					r.expectOneDiskLost()
					r.write(2)
					r.expectObjects(3, 2, 3)
					if made := r.mounts.MadeBelowMountPoints(); len(made) > 0 {
						t.Errorf("it has tried to make %q", made)
					}

					r.mounts.Set(r.disks[1], faultfs.None)
					synctest.Wait()
					r.tend()
					r.expectStates("ok", "ok", "ok")
					r.expectWhole()
				})
			})
		}
	}
}

func TestAReadFromADiskThatHangsFailsAndTheNextDoesNotWait(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newFilledRack(t)
		r.mounts.Set(r.disks[0], faultfs.Hanging)
		defer r.mounts.Set(r.disks[0], faultfs.None)
		read := func(epoch uint32) error {
			return r.store.Read(r.host.stream, chain.Only(epoch), chain.Everything, true, func(Block) error { return nil })
		}
		if read(1) == nil || !r.store.LacksObjects() {
			t.Fatal("the read has passed over the disk in silence")
		}
		began := time.Now()
		if read(7) == nil || read(3) != nil || time.Since(began) > 0 {
			t.Fatal("later reads were wrong, or took", time.Since(began))
		}

		// No look has seen the disk away.
		r.mounts.Set(r.disks[0], faultfs.None)
		synctest.Wait()
		r.tend()
		r.expectWhole()
	})
}

func TestAFullOrUnwritableDiskLosesNothingAndTakesNothing(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	r.mounts.Set(r.disks[0], faultfs.Full)
	r.mounts.Set(r.disks[1], faultfs.ReadOnly)
	r.tend()
	r.write(2)
	r.expectStates("full", "unwritable", "ok")
	r.mounts.Set(r.disks[2], faultfs.Full)
	r.write(1)
	r.expectObjects(2, 2, 4)
	r.expectWhole()

	r.mounts.Set(r.disks[1], faultfs.None)
	for range 30 {
		must(t, r.store.lookAtDisk(r.store.disks.all[1]))
	}
	r.tend()
	r.expectObjects(2, 3, 4)
}

func TestAReplacedDiskIsUsedAndWhatItHadIsForgottenOnceItIsRepaired(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	old := r.disks[1] + ".old"
	must(t, os.Rename(r.disks[1], old))
	r.tend()
	r.expectStates("ok", "missing", "ok")
	must(t, os.Mkdir(r.disks[1], 0o700))
	r.tend()
	r.expectStates("ok", "ok", "ok")

	lacking := r.expectOneDiskLost()
	r.append(lacking[:len(lacking)-1])
	if r.tend(); !r.store.LacksObjects() || r.store.Disks()[1].Lost == 0 {
		t.Fatal("it has forgotten a record that is not repaired")
	}
	r.append(lacking[len(lacking)-1:])
	losses := r.store.Losses()
	r.tend()
	if r.expectWhole(); r.store.Losses() != losses {
		t.Error("forgetting counts as a loss, and so has the server compare anew for each segment")
	}

	// The old disk comes back in the place of the new one, which has nearly all that was repaired.
	r.expectObjects(3, 1, 2)
	must(t, errors.Join(os.RemoveAll(r.disks[1]), os.Rename(old, r.disks[1])))
	forgotten := r.objects(1)
	r.tend()
	r.tend()
	r.expectWhole()
	r.expectRemoved(forgotten)
}

func TestDisksMayChangePlacesAndAnotherServersIsLeftAlone(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	a, b := r.disks[0], r.disks[1]
	must(t, errors.Join(os.Rename(a, a+".out"), os.Rename(b, a), os.Rename(a+".out", b)))
	r.restart()
	if r.tend(); r.store.Losses() > 0 {
		t.Error("that was taken for a loss")
	}
	r.expectWhole()

	own := filepath.Dir(r.objects(2)[0])
	must(t, os.Rename(own, filepath.Join(r.disks[2], Owner{server: 7}.String())))
	r.tend()
	r.expectStates("ok", "ok", "foreign")
	r.expectOneDiskLost()
	r.write(2)
	r.expectObjects(3, 3, 2)
}

func TestAMistypedOrMissingDiskFlagLosesNothing(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	r.options.Disks = []string{r.disks[0], r.disks[1], r.disks[2] + "x"}
	r.restart()
	r.write(2)
	r.expectStates("ok", "ok", "missing", "unlisted")
	r.options.Disks = nil
	r.restart()
	r.write(1)
	r.tend()
	r.expectStates("unlisted", "unlisted", "unlisted")
	r.expectWhole()

	// Without the roster it cannot find them, and says so.
	must(t, errors.Join(r.store.Close(), os.Remove(filepath.Join(r.dir, rosterFile))))
	r.restart()
	if r.tend(); !r.store.LacksObjects() || len(r.lacking()) != len(r.model)*8/9 {
		t.Errorf("it lacks %d records of %d", len(r.lacking()), len(r.model))
	}
	r.options.Disks = r.disks
	r.restart()
	r.tend()
	r.expectObjects(3, 3, 3)
	r.expectWhole()
}

func TestADiskIsDrainedWithoutALoss(t *testing.T) {
	t.Parallel()
	for _, trouble := range []faultfs.Trouble{faultfs.None, faultfs.ReadOnly} {
		r := newFilledRack(t)
		r.mounts.Set(r.disks[0], trouble)
		r.options.Drain = r.disks[:1]
		r.restart()
		r.expectStates("ok", "ok", "draining")
		r.tend()
		r.expectStates("ok", "ok", "drained")
		must(t, os.RemoveAll(r.disks[0]))
		r.tend()
		losses := r.store.Losses()
		r.options.Disks, r.options.Drain = r.disks[1:], nil
		r.restart()
		r.expectStates("ok", "ok")
		r.expectObjects(0, 3, 3)
		if r.expectWhole(); losses+r.store.Losses() > 0 {
			t.Error("there was a loss")
		}
	}
}

func TestExpiryReachesADiskThatWasAway(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	before := r.objects(1)
	r.mounts.Set(r.disks[1], faultfs.Unmounted)
	r.tend()
	r.cutBelow(10) // all of one of its segments, and half of the other
	r.tend()
	r.expectObjects(0, 2, 1)
	r.restart()
	r.tend()
	r.mounts.Set(r.disks[1], faultfs.None)
	r.tend()
	r.expectRemoved(before)
	r.expectWhole()
}

func TestAPurgeReachesADiskThatWasAway(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	purged := r.model.of(r.host.stream, chain.Only(10))[50].Share.Data
	isOnDisk := func() bool {
		return slices.ContainsFunc(r.objects(1), func(path string) bool {
			b, err := os.ReadFile(path)
			must(t, err)
			return bytes.Contains(b, purged)
		})
	}
	r.mounts.Set(r.disks[1], faultfs.Dead)
	r.tend()
	r.store.SetPolicy(purging(r.host.stream, 10))
	maps.DeleteFunc(r.model, func(_ chain.Hash, record Record) bool { return record.Epoch >= 10 })
	if r.tend(); !isOnDisk() {
		t.Fatal("the share is not where this test expects it")
	}
	r.mounts.Set(r.disks[1], faultfs.None)
	if r.tend(); isOnDisk() {
		t.Error("the purged share is still there")
	}
	r.expectWhole()
}

func TestTheDisksOutliveADataFolderThatIsLostOrRolledBack(t *testing.T) {
	t.Parallel()
	for _, isRolledBack := range []bool{false, true} {
		r, backup := newFilledRack(t), t.TempDir()
		records := r.host.epochs(2, 5)
		r.model.add(records...)
		must(t, r.store.Append(records[:4]))
		if isRolledBack {
			restCatalogue(t, r.store)
			must(t, os.CopyFS(backup, os.DirFS(r.dir)))
		}
		r.append(records[4:])
		r.write(2)
		must(t, errors.Join(r.store.Close(), os.RemoveAll(r.dir), os.Rename(backup, r.dir)))
		r.restart()
		r.tend()
		r.tend()
		r.expectWhole()
		r.restart()
		r.expectWhole()
	}
}

func TestEachDisksScrubFindsItsRotAndDamagedIndexesCostNoRecord(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	s := r.store
	flip(t, r.objects(1)[0], func(int) int { return 10 })
	must(t, errors.Join(s.scrub(nil, s.unpaced()), s.scrub(s.disks.all[0], s.unpaced())))
	if s.Losses() > 0 {
		t.Fatal("the scrub of one disk has read another")
	}
	must(t, s.scrub(s.disks.all[1], s.unpaced()))
	if s.Losses() == 0 {
		t.Fatal("the rot was not found")
	}
	flip(t, s.path(s.view.Load().segments[0]), func(int) int { return 40 })
	r.tend()
	r.tend()
	if lacking := r.lacking(); len(lacking) != 1 {
		t.Errorf("it lacks %d records", len(lacking))
	}
}

func TestACopiedDiskIsUnverifiedUntilItHasBeenRead(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	copied := copyWithHoles(t, r.disks[0], segmentExt)
	must(t, errors.Join(os.RemoveAll(r.disks[0]), os.Rename(copied, r.disks[0])))
	for range 2 {
		if r.restart(); r.store.Unverified() != r.store.Disks()[0].Held {
			t.Fatalf("%d bytes are unverified of %+v", r.store.Unverified(), r.store.Disks()[0])
		}
	}
	must(t, r.store.verifyOn(r.store.disks.all[0]))
	if r.store.Unverified() > 0 || r.store.Losses() == 0 || len(r.lacking()) != 2 {
		t.Errorf("it lacks %d records, and %d bytes are unverified", len(r.lacking()), r.store.Unverified())
	}
}

func TestUsageCountsWhatIsOnTheDisks(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	free := func(int) error { return nil }
	exact, err := r.store.usage(math.MaxInt64, 0, free)
	must(t, err)
	sampled, err := r.store.usage(0, 2048, free)
	must(t, err)
	want, got := exact[r.host.stream], sampled[r.host.stream]
	if want < r.store.Stats().DiskBytes*8/10 || got < want*8/10 || got > want*12/10 {
		t.Errorf("of %d bytes it counts %d, and %d by samples", r.store.Stats().DiskBytes, want, got)
	}
}

func TestFailingEveryStepOfDealingAndDrainingLosesNothing(t *testing.T) {
	t.Parallel()
	for _, persists := range []bool{false, true} {
		for step, struck := 1, true; struck; step++ {
			machine := faultfs.New()
			options := Options{FS: machine, Disks: []string{"/a"}, DiskAfter: -time.Hour, manual: true}
			r := &rack{T: t, dir: "/data", options: options, store: open(t, "/data", options), host: newHost(0), model: model{}}
			r.append(r.host.epochs(1, 2))
			r.options.Disks, r.options.Drain = []string{"/b"}, []string{"/a"}
			r.restart()
			records := r.host.epochs(1, 2)
			r.model.add(records...)
			must(t, r.store.Append(records))
			settle(t, r.store)

			machine.Fail(faultfs.Fault{Step: step, Persist: persists, Halt: true})
			r.store.dealSegments()
			struck = machine.Failed() != ""
			r.options.FS = machine.Crash(faultfs.Tear, uint64(step))
			r.store.Close()
			r.store = open(t, r.dir, r.options)
			r.model.check(t, r.store)
			r.tend()
			r.expectWhole()
			onA, _ := r.options.FS.List("/a/" + Owner{}.String())
			onB, _ := r.options.FS.List("/b/" + Owner{}.String())
			if len(onA) != 0 || len(onB) != 2 {
				t.Fatalf("after failing to %s, the disks have %q and %q", machine.Failed(), onA, onB)
			}
			must(t, r.store.Close())
		}
	}
}

func TestADiskIsNeverCalledDrainedOrForgottenWhileItHasSomething(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	alias := r.disks[0] + ".link"
	must(t, os.Symlink(r.disks[0], alias))
	r.options.FS, r.options.Drain = r.mounts.FS, []string{alias}
	r.restart()
	r.tend()
	r.expectStates("ok", "ok", "ok", "duplicate")

	// Without their indexes, its objects are strays.
	must(t, errors.Join(r.store.Close(), os.RemoveAll(filepath.Join(r.dir, segmentDir))))
	r.options.Disks, r.options.Drain = r.disks[1:], nil
	r.restart()
	r.expectStates("ok", "ok", "unlisted")
	r.options.Drain = r.disks[:1]
	r.restart()
	r.expectStates("ok", "ok", "draining")
	r.tend()
	r.expectStates("ok", "ok", "drained")
	r.expectObjects(0, 3, 3)
	r.expectWhole()
}

// A wellUsedDisk has a quarter of its room left, and so counts as filling.
type wellUsedDisk struct{ durable.FS }

func (wellUsedDisk) Space(string) (free, total int64, err error) { return 1 << 38, 1 << 40, nil }

func TestADrainWaitsOnlyForTheSegmentsOfAFillingDataFolder(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	r.options.FS, r.options.Drain = wellUsedDisk{r.mounts}, r.disks[:1]
	r.restart()
	r.write(1)
	r.expectStates("ok", "ok", "draining")
	r.tend()
	r.expectStates("ok", "ok", "drained")
	r.expectWhole()
}
