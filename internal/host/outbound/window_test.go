package outbound

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// A slowUplink carries a host's requests in the order of their writing, and takes any number at once.
// The servers answer what has come through it, unless they are pausing.
type slowUplink struct {
	*rig
	bytesPerSecond int64
	freeAt         time.Time
	pending        []pendingOffer

	longestQueue time.Duration
	longestGap   time.Duration // between two saves
	lastSave     time.Time
}

// withBacklogOnSlowUplink returns one whose host has yet to save so many batches of an earlier run.
func withBacklogOnSlowUplink(t *testing.T, bytesPerSecond int64, batches int) *slowUplink {
	l := &slowUplink{rig: newRig(t, 1, 0), bytesPerSecond: bytesPerSecond}
	l.lastSave = l.now
	l.checkpoint(0, 1)
	for range batches {
		l.batch(0, 8<<10)
	}
	return l
}

func (l *slowUplink) run(d time.Duration, serversAnswer bool) {
	const step = 10 * time.Millisecond
	for range d / step {
		if serversAnswer {
			l.answerWhatHasCome()
		}
		for _, request := range l.requests(l.box.main) {
			l.carry(request)
		}
		if len(l.settled) > 0 || l.box.Oldest(0) == nil {
			l.settled = nil
			l.lastSave = l.now
		}
		l.longestGap = max(l.longestGap, l.now.Sub(l.lastSave))
		l.pass(step)
	}
}

func (l *slowUplink) carry(request Request) {
	size := int64(100)
	if request.Kind == Offer {
		size = request.Item.offerSize()
	}
	begins := slices.MaxFunc([]time.Time{l.freeAt, l.now}, time.Time.Compare)
	l.freeAt = begins.Add(time.Duration(size) * time.Second / time.Duration(l.bytesPerSecond))
	l.longestQueue = max(l.longestQueue, l.freeAt.Sub(l.now))
	l.pending = append(l.pending, pendingOffer{l.box.main, request, l.freeAt})
}

func (l *slowUplink) answerWhatHasCome() {
	for len(l.pending) > 0 && !l.now.Before(l.pending[0].due) {
		next := l.pending[0]
		l.pending = l.pending[1:]
		if next.offer.Kind == Offer {
			l.save(next.route, next.offer)
		}
	}
}

// While the servers pause, the link runs empty. The first offer after that is answered at
// once, although a whole window was open when it was made. That does not show a quick link.
func TestAPauseOfTheServersDoesNotMakeAHostFillASlowLink(t *testing.T) {
	t.Parallel()
	for _, before := range []time.Duration{0, 20 * time.Second} {
		for pause := time.Second; pause < quorum.FreshFor; pause += time.Second {
			t.Run(fmt.Sprint("after ", before, " for ", pause), func(t *testing.T) {
				t.Parallel()
				l := withBacklogOnSlowUplink(t, 48<<10, 500)
				l.run(before, true)
				l.run(pause, false)
				l.run(2*time.Minute, true)
				if l.longestQueue > 8*time.Second {
					t.Errorf("the link had a queue of %v", l.longestQueue)
				}
				if l.longestGap > pause+quorum.FreshFor {
					t.Errorf("nothing was saved for %v", l.longestGap)
				}
				if l.box.Oldest(0) != nil {
					t.Error("the backlog is not saved")
				}
			})
		}
	}
}

// On these links even the least window takes longer than a queue may be. That looks like the
// route's own delay, but must not bring the first window back, which takes twice as long.
func TestAHostDoesNotOverfillTheSlowestLinksAgainAndAgain(t *testing.T) {
	t.Parallel()
	for _, bytesPerSecond := range []int64{slowestLink, 5 << 10} {
		t.Run(fmt.Sprint(bytesPerSecond, " bytes a second"), func(t *testing.T) {
			t.Parallel()
			l := withBacklogOnSlowUplink(t, bytesPerSecond, 500)
			l.run(time.Minute, true) // in which the first window drains
			l.longestQueue = 0
			l.longestGap = 0
			l.run(3*time.Minute, true)
			// Only a doubling shows that the delay is not the route's own.
			limit := 2 * leastWindow * time.Second / time.Duration(bytesPerSecond)
			if l.longestQueue >= limit || l.longestGap >= quorum.FreshFor {
				t.Errorf("the link had a queue of %v, and nothing was saved for %v", l.longestQueue, l.longestGap)
			}
		})
	}
}

// Each save takes longer than a queue may be, but it does so however little is open.
func TestAHostKeepsPaceAlthoughEverySaveTakesSixSeconds(t *testing.T) {
	t.Parallel()
	const took = 6 * time.Second
	for name, takesAfter := range map[string]func(time.Duration) time.Duration{
		"at once":         func(time.Duration) time.Duration { return took },
		"by degrees":      func(d time.Duration) time.Duration { return min(quick+d/10, took) },
		"after an outage": func(d time.Duration) time.Duration { return max(40*time.Second-d, 0) + took },
	} {
		for _, relays := range []int{0, 4, 40} {
			t.Run(fmt.Sprint(name, " with ", relays, " relays"), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, relays)
				began := n.now
				n.takes = func(string, *Item) time.Duration { return takesAfter(n.now.Sub(began)) }
				n.write(5 * time.Minute)
				n.expectNoWaitOver(2 * time.Minute)
				n.worst = 0
				n.write(time.Minute)
				n.expectNoWaitOver(3 * took)
			})
		}
	}
}

// writeLargeBatches has a host without relays write two batches a second for four minutes. Each save takes
// the given time, once the outage with which that begins is over. Only the last minute's waits are kept.
func writeLargeBatches(t *testing.T, size uint32, outage, took time.Duration) *network {
	const every = 500 * time.Millisecond
	n := newNetwork(t, 0)
	began := n.now
	n.takes = func(string, *Item) time.Duration { return max(outage-n.now.Sub(began), 0) + took }
	for range 4 {
		n.worst = 0
		for range time.Minute / every {
			n.spool(n.newBatch(0, size), nil)
			n.run(every)
		}
		n.open(0, n.hosts[0].checkpoint.Epoch+1)
	}
	return n
}

// A batch that is larger than the least window shows the route's own delay too, if it goes alone.
func TestAHostWithLargeBatchesKeepsPaceAlthoughSavesAreLate(t *testing.T) {
	t.Parallel()
	const took = 3 * time.Second
	for _, size := range []uint32{40 << 10, 100 << 10} {
		for _, outage := range []time.Duration{0, 40 * time.Second} {
			t.Run(fmt.Sprint(size, " bytes after ", outage), func(t *testing.T) {
				t.Parallel()
				writeLargeBatches(t, size, outage, took).expectNoWaitOver(3 * took)
			})
		}
	}
}

func TestAHostWithLargeBatchesKeepsPaceAlthoughEverySaveTakesFiveSeconds(t *testing.T) {
	t.Parallel()
	n := writeLargeBatches(t, 40<<10, 40*time.Second, 5*time.Second)
	n.checkWaits(t, 2*time.Minute)
}

// Promise 40. The host writes more in the time of one save than it can keep in memory.
func TestABusyHostKeepsPaceAlthoughEverySaveTakesEightSeconds(t *testing.T) {
	t.Parallel()
	n := writeLargeBatches(t, 1<<20, 0, 8*time.Second)
	n.checkWaits(t, 2*time.Minute)
}

// Promise 40. The host writes more in the time of one save than a route may have open.
func TestAVeryBusyHostKeepsPaceAlthoughEverySaveTakesEightSeconds(t *testing.T) {
	t.Parallel()
	n := writeLargeBatches(t, 2<<20, 0, 8*time.Second)
	knownbug.Expect(t, "a route's window has a bound, however long a save takes", func(t testing.TB) { n.checkWaits(t, 2*time.Minute) })
}

func TestAHostKeepsPaceAlthoughEverySaveTakesNineSeconds(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 0)
	n.setTimes(map[string]time.Duration{direct: 9 * time.Second})
	n.write(5 * time.Minute)
	n.checkWaits(t, 2*time.Minute)
}

// R32. All saves are late, and the host has gone direct with a backlog. Then that route alone fails.
func TestAHostLeavesADirectRouteThatFailsForARelayThatIsLate(t *testing.T) {
	t.Parallel()
	const late = 3 * time.Second
	for name, fails := range map[string]time.Duration{"silent": never, "giving up": givesUp} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 2)
			n.setTimes(map[string]time.Duration{direct: late, "r0": never, "r1": never})
			for !n.box.IsDirect() {
				n.write(time.Second)
			}
			n.setTimes(map[string]time.Duration{direct: fails, "r0": late, "r1": late})
			n.write(90 * time.Second)
			if n.box.IsDirect() {
				t.Errorf("it still goes direct: %+v", n.box.Stats())
			}
		})
	}
}

// R41. Neither late receipts nor those for what an earlier run has left need any word.
func TestReceiptsOfAnyAgeSaveAMarkedItem(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 0)
	items := []*Item{r.checkpoint(0, 1), r.batch(0, 1000), r.open(0, 2), r.batch(0, 1000)}
	offers := r.requests(r.box.main)
	r.pass(time.Hour)
	r.save(r.box.main, offers...)
	r.expectSaved(items...)
}

// Promise 40. The first slow save has the disks to itself. Each later one waits for a sync that is under
// way at both of its steps, and so takes nearly twice as long, however little the host has open.
func TestABusyHostKeepsPaceAlthoughOnlyItsFirstSaveFindsTheDisksIdle(t *testing.T) {
	t.Parallel()
	const every = 250 * time.Millisecond
	for _, idle := range []time.Duration{3 * time.Second, 4 * time.Second, 6 * time.Second} {
		t.Run(idle.String(), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 0)
			n.spool(n.newBatch(0, 200<<10), nil)
			n.run(time.Second)
			began := n.now
			n.takes = func(string, *Item) time.Duration {
				if n.now.Sub(began) < every {
					return idle
				}
				return 2*idle - 10*time.Millisecond
			}
			for range 5 {
				n.worst = 0
				for range time.Minute / every {
					n.spool(n.newBatch(0, 200<<10), nil)
					n.run(every)
				}
				n.open(0, n.hosts[0].checkpoint.Epoch+1)
			}
			n.expectNoWaitOver(3 * idle)
		})
	}
}
