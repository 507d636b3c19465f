package spool

import (
	"errors"
	"fmt"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
)

// fillUp sets room aside, lets another program take the rest of the disk, and then
// appends records and saves states until they have no room. It calls strike when
// the disk is full, and returns how many records it was told are safe.
func fillUp(disk *faultfs.FS, records []Record, states []State, strike func()) (safe int, err error) {
	s, _, err := Open(disk, "/spool", testFileSize)
	if err != nil {
		return 0, err
	}
	defer s.Close()
	if err := errors.Join(s.KeepClosingRoom(8<<10), s.Grow(8<<10), s.Reserve(64<<10)); err != nil {
		return 0, err
	}
	disk.SetCapacity(0)
	defer disk.SetCapacity(1 << 30)
	strike()
	for ; safe < len(records); safe++ {
		if _, err := s.Append(records[safe:safe+1], nil); err != nil {
			return safe, err
		}
		// The state soon wants to be rewritten, for which there is no room.
		if err := s.Save([]State{states[safe+1]}); err != nil {
			return safe + 1, err
		}
	}
	return safe, nil
}

func TestAFullDiskAndAFaultAtEveryStepLoseNothing(t *testing.T) {
	t.Parallel()
	records, states := history()
	disk, before := faultfs.New(), 0
	fitted, err := fillUp(disk, records, states, func() { before = disk.Steps() })
	var size int
	for _, record := range records[:fitted] {
		size += frameHead + len(record.append(nil))
	}
	if !errors.Is(err, ErrFull) || size <= 12<<10 {
		t.Fatalf("%d bytes fitted into the log's room and the closing room, and then: %v", size, err)
	}

	// The last round has no fault.
	for step := range disk.Steps() - before + 1 {
		for _, persist := range []bool{false, true} {
			disk := faultfs.New()
			safe, _ := fillUp(disk, records, states, func() { disk.Fail(faultfs.Fault{Step: step + 1, Persist: persist}) })
			failed := disk.Failed()
			for _, loss := range faultfs.Losses {
				if _, err := work(t, disk.Crash(loss, uint64(step)), records, states, safe, len(records)); err != nil {
					t.Fatalf("%s (persist %v), then %v: %v", failed, persist, loss, err)
				}
			}
		}
	}
}

// A followed log has a position for each of its rotated files. If those did not fit, a full disk could never be freed.
func TestAFullDiskHasRoomForAStateWithManyPositions(t *testing.T) {
	t.Parallel()
	_, states := history()
	state := states[1]
	state.Sources = nil
	for i := range 256 {
		state.Sources = append(state.Sources, Source{Name: fmt.Sprintf("%0100d", i), Position: make([]byte, 69)})
	}
	disk := faultfs.New()
	s, _, err := Open(disk, "/spool", testFileSize)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if err := errors.Join(s.Save([]State{state}), s.Reserve(8<<10)); err != nil {
		t.Fatal(err)
	}
	disk.SetCapacity(0)
	if err := s.Save([]State{state}); err != nil {
		t.Fatal(err)
	}
}
