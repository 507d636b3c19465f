package repair

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A link carries so many bytes a second, in the order in which they were sent.
type link struct {
	bytesPerSecond float64
	mu             sync.Mutex
	busyUntil      time.Time
}

// queue returns how long it is until some more bytes have arrived.
func (l *link) queue(bytes int) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	backlog := max(time.Until(l.busyUntil), 0)
	backlog += time.Duration(float64(bytes) / l.bytesPerSecond * float64(time.Second))
	l.busyUntil = time.Now().Add(backlog)
	return backlog
}

// repairOver has all the fetches that memory allows use a link for three minutes. The last three
// peers take the given time over each ping, whatever the link does. It returns the longest queue
// on the link, and the part of it that was used, both in the last two minutes.
func repairOver(l *link, liarsTake time.Duration) (longest time.Duration, used float64) {
	return repairAtADistance(l, 30*time.Millisecond, liarsTake, time.Minute)
}

// repairAtADistance is repairOver for any round trip, and looks at the two minutes after some time.
func repairAtADistance(l *link, roundTrip, liarsTake, after time.Duration) (longest time.Duration, used float64) {
	return repairThrough(newThrottle(), l, roundTrip, liarsTake, after)
}

func repairThrough(t *throttle, l *link, roundTrip, liarsTake, after time.Duration) (longest time.Duration, used float64) {
	const room = 512 << 10
	const answers = disperse.Needed * room / 2
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()

	running.Go(func() { t.run(ctx) })
	for peer := 1; peer < disperse.Servers; peer++ {
		running.Go(func() {
			for sleep(ctx, pingEvery) {
				took := roundTrip + l.queue(0)
				if peer >= disperse.Quorum {
					took = liarsTake
				}
				end := t.timePing(peer)
				sleep(ctx, min(took, silentAfter))
				end(nil)
			}
		})
	}
	var arrived atomic.Int64
	for range allBytes / room {
		running.Go(func() {
			for ctx.Err() == nil && t.enter(ctx, room) == nil {
				sleep(ctx, roundTrip+l.queue(answers))
				arrived.Add(answers)
				t.leave(room)
			}
		})
	}

	time.Sleep(after)
	arrived.Store(0)
	const seconds = 120
	for range seconds {
		time.Sleep(time.Second)
		longest = max(longest, l.queue(0))
	}
	return longest, float64(arrived.Load()) / (seconds * l.bytesPerSecond)
}

func TestRepairUsesALinkWithoutQueueingPingsOutOfTime(t *testing.T) {
	for _, bytesPerSecond := range []float64{2e6, 6.5e6, 50e6, 400e6} {
		for _, liarsTake := range []time.Duration{time.Millisecond, silentAfter} {
			synctest.Test(t, func(t *testing.T) {
				longest, used := repairOver(&link{bytesPerSecond: bytesPerSecond}, liarsTake)
				if longest >= silentAfter || used < 0.9 {
					t.Errorf("at %g bytes a second, with liars who take %v, the queue reached %v, and %.2f of the link was used",
						bytesPerSecond, liarsTake, longest, used)
				}
			})
		}
	}
}

// Live writes that queue behind a first flood are late, and are then repaired at four times the cost.
func TestRepairDoesNotBeginWithAFlood(t *testing.T) {
	for _, bytesPerSecond := range []float64{1.3e6, 6.5e6} {
		synctest.Test(t, func(t *testing.T) {
			longest, _ := repairAtADistance(&link{bytesPerSecond: bytesPerSecond}, 30*time.Millisecond, time.Millisecond, 0)
			if longest >= silentAfter {
				t.Errorf("at %g bytes a second, the queue reached %v", bytesPerSecond, longest)
			}
		})
	}
}

// A ping to the other side of the world is slow without any queue.
func TestRepairSoonUsesAWideLinkThatIsLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, used := repairAtADistance(&link{bytesPerSecond: 200e6}, 300*time.Millisecond, time.Millisecond, 0); used < 0.9 {
			t.Errorf("%.2f of the link was used", used)
		}
	})
}

// Over a satellite every ping takes longer than the longest queue, although there is none.
func TestDistanceIsNotTakenForAQueue(t *testing.T) {
	const roundTrip = 600 * time.Millisecond
	for _, liarsTake := range []time.Duration{time.Millisecond, silentAfter} {
		synctest.Test(t, func(t *testing.T) {
			throttle := newThrottle()
			for peer := 1; peer < disperse.Servers; peer++ { // each is pinged before its list is read
				end := throttle.timePing(peer)
				time.Sleep(roundTrip)
				end(nil)
			}
			longest, used := repairThrough(throttle, &link{bytesPerSecond: 50e6}, roundTrip, liarsTake, time.Minute)
			if longest >= silentAfter || used < 0.9 {
				t.Errorf("with liars who take %v, the queue reached %v, and %.2f of the link was used", liarsTake, longest, used)
			}
		})
	}
}
