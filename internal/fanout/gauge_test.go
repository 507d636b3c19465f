package fanout

import (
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
