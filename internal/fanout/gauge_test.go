package fanout

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// R32. No offer is ever answered, as a thief's need not be. Six servers are 30 ms away.
func TestTheQueueIsThatOfTheSeventhQuickestLink(t *testing.T) {
	t.Parallel()
	const step, distance = 5 * time.Millisecond, 30 * time.Millisecond
	r := newRig(t)
	r.d.timesLinks = true
	thief := r.newHost("thief")
	var echoAt [disperse.Servers]time.Time
	play := func(queues map[int]time.Duration, want time.Duration) {
		t.Helper()
		for range time.Second / step {
			thief.offerBatch(1)
			for server := range r.d.stats.Connected.All() {
				if !echoAt[server].IsZero() && !r.now.Before(echoAt[server]) {
					echoAt[server] = time.Time{}
					if err := r.d.echoed(server, r.now); err != nil {
						t.Fatal(err)
					}
				}
				if r.d.nextRound(server, nil, r.now).ping {
					echoAt[server] = r.now.Add(step + queues[server] + distance*time.Duration(min(server/4, 1)))
				}
			}
			r.pass(step)
		}
		if got := r.d.queue(r.now); (got - want).Abs() > step {
			t.Errorf("with the queues %v it says %v, and not %v", queues, got, want)
		}
	}
	const long = 200 * time.Millisecond
	play(nil, 0)
	play(map[int]time.Duration{0: long, 5: long, 9: long}, 0)
	play(map[int]time.Duration{4: long, 5: long, 6: long, 9: long}, long)
	for _, server := range []int{2, 4, 8} {
		r.d.disconnected(server)
	}
	play(nil, 0)
	play(map[int]time.Duration{0: long}, long-distance)

	for server := range r.d.stats.Connected.All() {
		r.d.echoed(server, r.now) // if a ping is under way
	}
	r.pass(2 * long)
	if got := r.d.queue(r.now); got > step {
		t.Errorf("a relay that has sent nothing since still says %v", got)
	}
	r.d.disconnected(0)
	if got := r.d.queue(r.now); got != NoQuorum {
		t.Errorf("with six servers it says %v", got)
	}
}

// R32. Three liars read at once and do not vote, so all saves wait for one slow server. A fifth of the offers are
// copies, which are saved at once. If that server is not needed, its pings are just as slow.
func TestASlowServersQueueCountsOnlyIfSavesWaitForIt(t *testing.T) {
	const slowPing = 125 * time.Millisecond
	for saveTakes, want := range map[time.Duration]time.Duration{slowPing + 150*time.Millisecond: slowPing, usualSyncs: 0} {
		t.Run(fmt.Sprint(saveTakes), func(t *testing.T) {
			r := newBegunRig(t)
			save := func(number int) {
				r.d.begun.noteSaved(&request{offersUpTo: uint64(number), cameAt: r.now.Add(-saveTakes)}, r.now)
			}
			saved := 0
			var sent []int // by each millisecond
			for passed := time.Duration(0); passed < 2*time.Second; passed += time.Millisecond {
				reading := disperse.Everyone.Without(0)
				if passed%slowPing == 0 {
					reading = disperse.Everyone
				}
				r.play(time.Millisecond, true, reading)
				if r.sent[1] == r.offered && r.offered%5 == 0 {
					save(r.offered)
				}
				sent = append(sent, r.sent[1])
				for ; passed >= saveTakes && saved < sent[(passed-saveTakes)/time.Millisecond]; saved++ {
					if (saved+1)%5 != 0 {
						save(saved + 1)
					}
				}
			}
			if got := r.d.queue(r.now); (got - want).Abs() > gaugeEvery {
				t.Errorf("the queue is taken to be %v, and not %v", got, want)
			}
		})
	}
}

// R32. A liar answers no ping, and a thief's offers are all that the relay has.
func TestAThiefAndALiarCannotFeignAQueue(t *testing.T) {
	r := newHorizonRig(t)
	r.savesAll = false
	r.hosts = r.hosts[:hostsOfLateSaves-1]
	for range 20 {
		r.play(100*time.Millisecond, true, disperse.Everyone.Without(0))
		if queue := r.d.queue(r.now); queue > 0 {
			t.Fatalf("the queue is taken to be %v", queue)
		}
	}
}

// R32. The servers answer every ping at once, and save nothing of forty hosts.
func TestLateSavesAloneCountAsAShortQueue(t *testing.T) {
	r := newBegunRig(t)
	expect := func(after, want time.Duration) {
		t.Helper()
		r.play(after, true, disperse.Everyone)
		if got := r.d.queueInSaves(r.now); (got - want).Abs() > 3*time.Millisecond {
			t.Errorf("the queue is taken to be %v, and not %v", got, want)
		}
	}
	expect(50*time.Millisecond, 0) // the oldest has waited for usualSave
	expect(60*time.Millisecond, 20*time.Millisecond)
	expect(time.Second, longestQueueInSaves)
}
