package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// zeroEnd wipes out a file's last sector.
func zeroEnd(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	must(t, err)
	clear(content[len(content)-512:])
	must(t, os.WriteFile(path, content, 0o600))
}

// drainFirstDisk restarts the store, and lets it do all that it will.
func (r *rack) drainFirstDisk() {
	r.options.Drain = r.disks[:1]
	r.restart()
	for range 3 {
		r.tend()
	}
}

// copyFirstDisk copies its objects to the second, and returns the copies.
func (r *rack) copyFirstDisk() (copies []string) {
	must(r, errors.Join(r.store.Close(), os.CopyFS(r.disks[1], os.DirFS(r.disks[0]))))
	for _, path := range r.objects(0) {
		copies = append(copies, r.disks[1]+path[len(r.disks[0]):])
	}
	return copies
}

func TestADrainUsesTheSoundCopyOfAnObjectThatWasCopiedBadly(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	flip(t, r.copyFirstDisk()[0], middle)
	r.drainFirstDisk()
	r.expectWhole()
	r.expectStates("ok", "ok", "drained")
}

func TestASecondCopyOfAnObjectGoes(t *testing.T) {
	t.Parallel()
	for _, isDrained := range []bool{false, true} {
		r := newFilledRack(t)
		r.copyFirstDisk()
		if isDrained {
			r.drainFirstDisk()
			r.expectStates("ok", "ok", "drained")
		} else {
			r.restart()
			r.tend()
			r.tend()
		}
		r.expectWhole()
		if left := slices.Concat(r.objects(0), r.objects(1), r.objects(2)); len(left) != 6 {
			t.Errorf("six segments have the objects %q", left)
		}
	}
}

func TestAnEmptyObjectKeepsNoDrainFromEnding(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	must(t, os.Truncate(r.objects(0)[0], 0))
	r.drainFirstDisk()
	r.append(r.lacking())
	r.tend()
	r.expectStates("ok", "ok", "drained")
	r.expectWhole()
}

func TestAStrayWithoutItsTrailerIsTakenBackAndRemoved(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	zeroEnd(t, r.objects(0)[0])
	must(t, errors.Join(r.store.Close(), os.RemoveAll(r.dir)))
	r.drainFirstDisk()
	r.expectStates("ok", "ok", "drained")
	r.expectWhole()
	if r.store.Stats().Damaged != 1 {
		t.Errorf("it counts %d damaged files", r.store.Stats().Damaged)
	}
}

func TestAStrayThatIsStillBeingCopiedIsNotRemoved(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	path := r.objects(0)[0]
	content, err := os.ReadFile(path)
	must(t, errors.Join(err, r.store.Close(), os.RemoveAll(r.dir)))
	r.restart()
	for _, size := range []int{0, len(content) / 2, len(content) - 2, len(content) - 1, len(content)} {
		if _, err := os.Stat(path); err != nil {
			t.Fatalf("it was removed before it had %d bytes", size)
		}
		must(t, os.WriteFile(path, content[:size], 0o600))
		for _, d := range r.store.disks.all {
			must(t, errors.Join(r.store.lookAtDisk(d), r.store.verifyOn(d)))
		}
		must(t, errors.Join(r.store.verifySegments(), r.store.settleObjects()))
	}
	r.tend()
	r.expectWhole()
}

// The planted index lists one block, which reaches from the object's beginning up to the index itself.
func TestAnIndexThatAHostHasPlantedInAShareIsNotTakenForAStraysOwn(t *testing.T) {
	t.Parallel()
	trial, r := newRack(t), newRack(t)
	records := r.host.epochs(1, 3)
	trial.append(records)
	content, err := os.ReadFile(trial.objects(0)[0])
	must(t, err)
	data := records[2].Share.Data
	before := content[:bytes.Index(content, data)]
	block := segment.Piece{Epoch: 1, Span: records[1].Share.Span(), Extents: []frame.Extent{{Length: int64(len(before))}}, Sum: frame.Checksum(before)}
	planted := segment.Index{Stream: r.host.stream, Pieces: []segment.Piece{block}}
	copy(data, planted.AppendFrame(nil, 1<<63))
	r.append(records)

	zeroEnd(t, r.objects(0)[0])
	must(t, errors.Join(r.store.Close(), os.RemoveAll(r.dir)))
	r.drainFirstDisk()
	r.expectWhole()
}

// The same holds for a bucket, which no start waits for.
func TestObjectsThatANewDataFolderFindsLateAreIndexedWhereTheyLie(t *testing.T) {
	t.Parallel()
	r := newRack(t)
	must(t, r.store.startLog(4*mostLogsSkipped)) // as after some restarts
	r.write(1)
	objects := r.objects(0)
	must(t, errors.Join(r.store.Close(), os.RemoveAll(r.dir)))
	r.mounts.Set(r.disks[0], faultfs.Dead)
	r.restart()
	r.mounts.Set(r.disks[0], faultfs.None)
	r.tend()
	r.expectWhole()
	if logged := r.store.Stats().Logged; logged > 0 || !slices.Equal(r.objects(0), objects) {
		t.Errorf("it has copied %d bytes of %s into the data folder", logged, filepath.Base(objects[0]))
	}
	r.write(1)
	r.restart()
	r.expectWhole()
}

func TestASoundSegmentThatIsPutBackCountsAlthoughItsDamagedCopyWasMended(t *testing.T) {
	t.Parallel()
	dir, m := t.TempDir(), model{}
	s, records := open(t, dir, Options{manual: true}), newHost(0).epochs(2, 100)
	m.add(records...)
	must(t, s.Append(records))
	settle(t, s)
	path := s.path(s.view.Load().segments[0])
	sound, err := os.ReadFile(path)
	must(t, err)
	flip(t, path, middle)
	must(t, errors.Join(s.scrub(nil, s.unpaced()), s.mergeSegments(), s.Close()))

	must(t, os.WriteFile(path, sound, 0o600))
	s = open(t, dir, Options{manual: true})
	must(t, s.importer.retryKeptFiles())
	m.check(t, s)
	if _, err := os.Stat(path); err == nil {
		t.Error("it stays, although all of it is held")
	}
}

func TestTheScrubFindsDamageInAnObjectsOwnIndexes(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	damaged := r.objects(0)[:1]
	zeroEnd(t, damaged[0])
	must(t, r.store.scrub(r.store.disks.all[0], r.store.unpaced()))
	r.tend()
	r.tend()
	r.expectRemoved(damaged)
	r.expectWhole()
}
