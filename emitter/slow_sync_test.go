package emitter_test

import (
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/durable"
)

// A stallingDisk has all the room in the world, but lets no sync end while it is stalled.
type stallingDisk struct {
	durable.FS
	isStalled atomic.Bool
}

func (d *stallingDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	file, err := d.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return stallingFile{file, d}, nil
}

type stallingFile struct {
	durable.File
	disk *stallingDisk
}

func (f stallingFile) Sync() error {
	for f.disk.isStalled.Load() {
		time.Sleep(time.Millisecond)
	}
	return f.File.Sync()
}

// R25. During one sync, a flood takes all the room that the spool will give it. A note and a count that
// come then must not have to wait, or the stream would call an input unreadable that never was.
func TestAFloodDuringASlowSyncLeavesRoomForNotesAndCounts(t *testing.T) {
	t.Parallel()
	w := up(t, "a")
	disk := &stallingDisk{FS: diskOf(t, w.Host("a"))}
	e := w.open(w.config("a").WithFS(disk))
	h := e.Hosts()[0]
	loud, quiet := h.Input("tcp"), h.Input("auth")
	w.save(h, []byte("before"))

	disk.isStalled.Store(true)
	defer disk.isStalled.Store(false)
	for _, size := range []int{4 << 10, 1} {
		for err := error(nil); err == nil; {
			_, err = loud.AppendWait(briefly(t), make([]byte, size))
		}
	}
	h.Flush()
	quiet.Report(emitter.SourceCut, 1)
	h.Refused(1)
	time.Sleep(100 * time.Millisecond) // the count's linger
	disk.isStalled.Store(false)
	check(t, e.Close(w.ctx))

	_, report := w.rebuild("a")
	if got := troubles(report); !maps.Equal(got, map[string]uint64{"auth cut": 1}) || refusals(report) != 1 {
		t.Errorf("the stream says %v, and that %d entries were refused", got, refusals(report))
	}
}

// R25. Entries are refused in each of hundreds of lingers while one sync lasts. A batch for each count would use up the room for notes.
func TestRefusalsDuringASlowSyncLeaveRoomForNotes(t *testing.T) {
	t.Parallel()
	const lingers = 300
	w := up(t, "a")
	disk := &stallingDisk{FS: diskOf(t, w.Host("a"))}
	config := w.config("a").WithFS(disk)
	e := w.open(config)
	h := e.Hosts()[0]
	quiet := h.Input("auth")
	w.save(h, []byte("before"))

	disk.isStalled.Store(true)
	defer disk.isStalled.Store(false)
	for range lingers {
		h.Refused(1)
		time.Sleep(config.Linger)
	}
	quiet.Report(emitter.SourceCut, 1)
	disk.isStalled.Store(false)
	check(t, e.Close(w.ctx))

	_, report := w.rebuild("a")
	if got := troubles(report); !maps.Equal(got, map[string]uint64{"auth cut": 1}) || refusals(report) != lingers {
		t.Errorf("the stream says %v, and that %d entries were refused", got, refusals(report))
	}
}
