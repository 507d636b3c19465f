//go:build slow

package store

import (
	"fmt"
	"strings"
	"sync"
	"testing"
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

// At full size, making a lost catalogue again takes long, and whatever runs the server may kill it
// meanwhile, many times. That must come to an end. The store is to start on a full disk too.
func TestStartsThatAreKilledStillMakeALostCatalogueAgain(t *testing.T) {
	t.Parallel()
	const segments, starts = 40, 3 // one start has the time for 26 of them
	for name, free := range map[string]int64{"with room": 1 << 30, "on a nearly full disk": 8 << 20, "with no room at all": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk, h := faultfs.New(), newHost(0)
			s := open(t, "/data", Options{FS: disk, manual: true}) // its catalogue is in memory, and so is lost
			for range segments {
				must(t, s.Append(h.epochs(1, 2)))
				settle(t, s)
			}
			must(t, s.Close())
			disk.SetCapacity(disk.Used() + free)

			var listed []string
			for range starts {
				slow, killed := &slowSegments{FS: disk}, make(chan *faultfs.FS, 1)
				kill := time.AfterFunc(catalogue.SaveEvery*13/10, func() { killed <- slow.Kill() })
				s, err := Open("/data", Options{FS: slow, manual: true, catalogueOnDisk: true, Reserve: 64 << 20})
				inTime := kill.Stop()
				if err == nil {
					s.Close()
				}
				if inTime {
					must(t, err)
					t.Logf("it was done after %d kills", len(listed))
					return
				}
				count := 0
				slow.listed.Range(func(_, _ any) bool { count++; return true })
				listed, disk = append(listed, fmt.Sprint(count)), <-killed
			}
			fail := func(t testing.TB) {
				t.Errorf("no start came to an end: they listed %s of %d segments", strings.Join(listed, ", "), segments)
			}
			if free > 0 {
				fail(t)
				return
			}
			knownbug.Expect(t, "on a disk with no room, a start that is killed while it makes a lost catalogue again keeps none of its progress", fail)
		})
	}
}
