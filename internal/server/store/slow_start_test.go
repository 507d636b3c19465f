package store

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/server/store/catalogue"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// A slowSegments is a disk on which each segment's indexes take a while to read.
type slowSegments struct {
	*faultfs.FS
	listed sync.Map
}

func (d *slowSegments) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil || !strings.HasSuffix(name, segmentExt) {
		return f, err
	}
	return slowSegment{f, d, name}, nil
}

type slowSegment struct {
	durable.File
	disk *slowSegments
	name string
}

func (f slowSegment) ReadAt(b []byte, offset int64) (int, error) {
	if len(b) > segment.TrailerSize {
		if _, isKnown := f.disk.listed.LoadOrStore(f.name, true); !isKnown {
			time.Sleep(catalogue.SaveEvery / 20)
		}
	}
	return f.File.ReadAt(b, offset)
}

const segmentsToList = 40 // one start has the time for 26 of them

// withLostCatalogue returns the disk of a closed store, with so many bytes free.
func withLostCatalogue(t *testing.T, free int64) *faultfs.FS {
	disk, h := faultfs.New(), newHost(0)
	s := open(t, "/data", Options{FS: disk, manual: true}) // its catalogue is in memory, and so is lost
	for range segmentsToList {
		must(t, s.Append(h.epochs(1, 2)))
		settle(t, s)
	}
	must(t, s.Close())
	disk.SetCapacity(disk.Used() + free)
	return disk
}

// startUntil kills a start that takes too long. It returns the disk that this leaves, or nil if the start has come to an end.
func startUntil(t *testing.T, disk *faultfs.FS, patience time.Duration) *faultfs.FS {
	slow, killed := &slowSegments{FS: disk}, make(chan *faultfs.FS, 1)
	kill := time.AfterFunc(patience, func() { killed <- slow.Kill() })
	s, err := Open("/data", Options{FS: slow, manual: true, catalogueOnDisk: true, Reserve: 64 << 20})
	inTime := kill.Stop()
	if err == nil {
		s.Close()
	}
	if !inTime {
		return <-killed
	}
	must(t, err)
	return nil
}

// At full size, making a lost catalogue again takes long, and whatever runs the server may kill it
// meanwhile, many times. That must come to an end.
func TestStartsThatAreKilledStillMakeALostCatalogueAgain(t *testing.T) {
	t.Parallel()
	for name, free := range map[string]int64{"with room": 1 << 30, "on a nearly full disk": 8 << 20} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := withLostCatalogue(t, free)
				for range 3 {
					if disk = startUntil(t, disk, catalogue.SaveEvery*13/10); disk == nil {
						return
					}
				}
				t.Error("no start came to an end")
			})
		})
	}
}

// A start that can write nothing leaves the disk as it found it, so the next cannot tell that there was one.
func TestWithNoRoomAtAllAKilledStartCostsOnlyItsTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := startUntil(t, withLostCatalogue(t, 0), catalogue.SaveEvery*13/10)
		s := open(t, "/data", Options{FS: disk, manual: true, catalogueOnDisk: true, Reserve: 64 << 20})
		m := model{}
		m.add(newHost(0).epochs(segmentsToList, 2)...)
		m.check(t, s)
	})
}

// Promise 44. The disk has some room, but less than a sixteenth of the reserve.
func TestStartsThatAreKilledComeToAnEndInTheLastRoom(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := withLostCatalogue(t, 3<<20)
		for starts := 0; starts < 3 && disk != nil; starts++ {
			disk = startUntil(t, disk, catalogue.SaveEvery*13/10)
		}
		knownbug.Expect(t, "a start keeps no progress in the last sixteenth of the reserve", func(t testing.TB) {
			if disk != nil {
				t.Error("no start came to an end")
			}
		})
	})
}
