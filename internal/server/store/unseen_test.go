package store

import (
	"errors"
	"os"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func (r *rack) spansOnceAway() (count int) {
	must(r, r.store.SpansOnceAway(r.host.stream, chain.Everything, func(uint32, *chain.Span) error {
		count++
		return nil
	}))
	return count
}

func (r *rack) awaits() bool {
	awaits, err := r.store.AwaitsObject(r.host.stream)
	must(r, err)
	return awaits
}

func TestADiskThatIsAwayCountsAsAwayAfterEachStart(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	r.mounts.Set(r.disks[1], faultfs.Unmounted)
	for start := range 3 {
		r.restart()
		if r.store.Absences() == 0 || r.spansOnceAway() == 0 {
			t.Fatalf("after start %d, it knows of %d absences and %d spans", start+1, r.store.Absences(), r.spansOnceAway())
		}
		r.tend()
	}
}

// beginCopy leaves half of an object, as a copy that is under way does. The result writes the rest.
func (r *rack) beginCopy(hasFullLength bool) (finish func()) {
	path := r.objects(0)[0]
	content, err := os.ReadFile(path)
	must(r, err)
	out, err := os.Create(path)
	must(r, err)
	r.Cleanup(func() { out.Close() })
	write := func(part []byte) {
		_, err := out.Write(part)
		must(r, err)
	}
	write(content[:len(content)/2])
	if hasFullLength {
		must(r, out.Truncate(int64(len(content))))
	}
	return func() { write(content[len(content)/2:]) }
}

func TestWhatAShortObjectLacksIsAwaitedUntilItsCopyEnds(t *testing.T) {
	t.Parallel()
	for _, hasExpiredInPart := range []bool{false, true} {
		r := newFilledRack(t)
		finish := r.beginCopy(false)
		if hasExpiredInPart {
			r.cutBelow(2)
		}
		for range 2 {
			r.restart()
			r.tend()
			r.tend()
			if !r.awaits() {
				t.Fatal("it has forgotten what the object had")
			}
		}
		finish()
		r.tend()
		r.expectWhole()
	}
}

func TestAShortObjectGoesOnceItIsRepaired(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	short := r.objects(0)[:1]
	r.beginCopy(false)
	r.tend()
	r.append(r.lacking())
	r.tend()
	r.tend()
	r.expectWhole()
	r.expectRemoved(short)
}

func TestACopyThatHasItsFullLengthFromTheStartIsNotRemoved(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	finish := r.beginCopy(true)
	r.tend()
	must(t, errors.Join(r.store.lookAtDisk(r.store.disks.all[0]), r.store.settleObjects()))
	finish()
	r.tend()
	r.expectWhole()
}

func TestADiskThatRefusesRemovalsIsNotDrainedOnceItHasTheOnlyCopyAgain(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	r.mounts.Set(r.disks[0], faultfs.ReadOnly)
	r.drainFirstDisk()
	r.expectStates("ok", "ok", "drained")
	for _, path := range r.disks[1:] {
		r.mounts.Set(path, faultfs.Dead)
		must(t, r.store.lookAtDisk(r.store.diskAt(path)))
	}
	if r.store.Disks()[2].State == "drained" {
		t.Error("the operator is told to take it out")
	}
}
