package outbound

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// slowDisks are servers behind one link, which all routes share. An offer waits for the sync that is
// under way, and then for two of its own. A challenge waits only for the link.
type slowDisks struct {
	*network
	began          time.Time
	sync           time.Duration
	bytesPerSecond int64
	freeAt         time.Time
	longestQueue   time.Duration // on the link
}

func newSlowDisks(t *testing.T, relays int, sync time.Duration, bytesPerSecond int64) *slowDisks {
	n := newNetwork(t, relays)
	return &slowDisks{network: n, began: n.now, sync: sync, bytesPerSecond: bytesPerSecond}
}

func (d *slowDisks) carry(route *Route, request Request) {
	const roundTrip = 30 * time.Millisecond
	size := int64(100)
	if request.Kind == Offer {
		size = request.Item.offerSize()
	}
	begins := slices.MaxFunc([]time.Time{d.freeAt, d.now}, time.Time.Compare)
	d.freeAt = begins.Add(time.Duration(size) * time.Second / time.Duration(d.bytesPerSecond))
	d.longestQueue = max(d.longestQueue, d.freeAt.Sub(d.now))
	due := d.freeAt.Add(roundTrip)
	if request.Kind == Offer {
		due = d.began.Add(due.Sub(d.began).Truncate(d.sync) + 3*d.sync)
	}
	if request.Kind == Offer {
		d.pending = append(d.pending, pendingOffer{route, request, due})
	}
}

// write cuts a batch of the given size twice a second. It keeps only this call's longest wait and queue.
func (d *slowDisks) write(minutes int, size uint32) {
	const every, step = 500 * time.Millisecond, 20 * time.Millisecond
	d.worst, d.longestQueue = 0, 0
	for range minutes {
		for i := range time.Minute / step {
			if i%(every/step) == 0 {
				d.spool(d.newBatch(0, size), nil)
			}
			d.answerWhatIsDue()
			for _, route := range slices.Collect(d.box.routes()) {
				d.box.Connected(route)
				d.review()
				for _, request := range d.requests(route) {
					d.carry(route, request)
				}
			}
			d.pass(step)
		}
		d.open(0, d.hosts[0].checkpoint.Epoch+1)
	}
}

// R36. The host has no window from quicker times, and the disks stay slow. With relays it keeps
// trying other routes (R32), each of which has to earn its room, so it waits longer.
func TestAHostKeepsPaceAlthoughTheDisksAreSlow(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		sync time.Duration
		size uint32
	}{{2 * time.Second, 40 << 10}, {3 * time.Second, 8 << 10}, {3 * time.Second, 40 << 10}, {5 * time.Second, 40 << 10}, {10 * time.Second, 8 << 10}} {
		for relays, longestWait := range map[int]time.Duration{0: 3*c.sync + time.Second, 4: 90 * time.Second, 40: 90 * time.Second} {
			t.Run(fmt.Sprint("syncs of ", c.sync, " for ", c.size, " bytes by ", relays, " relays"), func(t *testing.T) {
				t.Parallel()
				d := newSlowDisks(t, relays, c.sync, 10<<20)
				d.box.main.feeds[0] = feed{}
				d.write(10, c.size)
				d.write(20, c.size)
				d.checkWaits(t, longestWait)
				if delay := d.box.Delay(d.now.Add(c.sync)); relays == 0 && delay < c.sync {
					t.Errorf("batches do not grow, since saves seem to take %v", delay)
				}
			})
		}
	}
}

// The link carries a quarter of what the host writes. The queue may be twice as long as the save of one batch alone.
func TestSlowDisksDoNotMakeAHostOverfillANarrowLink(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{time.Second, 3 * time.Second, 10 * time.Second} {
		alone := 2100*time.Millisecond + 3*sync
		t.Run(fmt.Sprint(sync), func(t *testing.T) {
			t.Parallel()
			d := newSlowDisks(t, 0, sync, 20<<10)
			d.box.main.feeds[0] = feed{}
			d.write(10, 40<<10)
			if d.longestQueue > 2*alone {
				t.Errorf("the link had a queue of %v", d.longestQueue)
			}
		})
	}
}
