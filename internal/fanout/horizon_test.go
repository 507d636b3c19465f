package fanout

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A horizonRig has many hosts offer a batch each millisecond, of which none is ever answered.
type horizonRig struct {
	*rig
	hosts   []*rigHost
	batch   *chain.Batch
	offered int
	sent    [disperse.Servers]int

	// savesAll keeps the bound on what is begun out of the way, as if each offer were saved at once.
	savesAll bool
	// finishesNothing has the servers that do not even count as keeping up with what they read.
	finishesNothing disperse.Set
}

func newHorizonRig(t *testing.T) *horizonRig {
	t.Parallel()
	r := &horizonRig{rig: newRig(t), savesAll: true}
	r.d.timesLinks = true
	for n := range 40 {
		r.hosts = append(r.hosts, r.newHost(fmt.Sprint("web-", n)))
	}
	r.batch = r.hosts[0].host.Batch(chain.More)
	return r
}

// play lets only some servers read, and so echo their pings.
func (r *horizonRig) play(length time.Duration, offers bool, reading disperse.Set) {
	for range length / time.Millisecond {
		if offers {
			h := r.hosts[r.offered%len(r.hosts)]
			r.d.offer(h.stream, h.nextID(), Offer{Checkpoint: h.checkpoint, Batch: r.batch}, r.now)
			r.offered++
		}
		if r.savesAll {
			r.d.begun.counted, r.d.begun.unsaved = queue[begunOffer]{}, 0
			r.d.begun.latelySaved = fading{amount: float64(r.offered), at: r.now}
		}
		for server := range disperse.Servers {
			for _, m := range r.d.nextRound(server, nil, r.now).messages {
				if m.part == share {
					r.sent[server]++
				}
			}
			if reading.Has(server) {
				if !r.finishesNothing.Has(server) {
					c := r.d.links[server].connection
					c.highestAnswered = c.open.next
				}
				r.d.echoed(server, r.now) // if a ping is under way
			}
		}
		r.pass(time.Millisecond)
	}
}

func (r *horizonRig) expectBehind(server int, want time.Duration) {
	r.t.Helper()
	behind := time.Duration(r.offered-r.sent[server]) * time.Millisecond
	if (behind - want).Abs() > gaugeEvery+2*time.Millisecond {
		r.t.Errorf("server %d has yet to be sent %v of offers, and should %v", server, behind, want)
	}
}

func TestThreeServersThatReadNothingHoldUpOnlyThemselves(t *testing.T) {
	r := newHorizonRig(t)
	r.play(time.Second, true, disperse.Everyone.Without(2).Without(4).Without(8))
	r.expectBehind(0, 0)
	r.expectBehind(4, time.Second-horizonAhead)
	if queue := r.d.queue(r.now); queue != 0 {
		t.Errorf("the queue is taken to be %v", queue)
	}
}

func TestNoServerIsSentMuchMoreThanTheSeventhHasReadAndThatBacklogCountsAsAQueue(t *testing.T) {
	r := newHorizonRig(t)
	r.play(100*time.Millisecond, true, disperse.Everyone)
	r.play(2*time.Second, true, disperse.Everyone>>4)
	r.expectBehind(0, 2*time.Second-horizonAhead)

	r.play(gaugeEvery+2*time.Millisecond, false, disperse.Everyone>>3)
	if queue := r.d.queue(r.now); queue < time.Second {
		t.Errorf("pings are quick again, and the queue is taken to be %v", queue)
	}
	r.play(400*time.Millisecond, false, disperse.Everyone>>3)
	r.expectBehind(0, 0)
	r.expectBehind(6, 0)
}

// One host brings two fifths as much as all others.
func TestTheLoudestHostFallsNoFurtherBehindInAnOverloadThanTheOthers(t *testing.T) {
	r := newHorizonRig(t)
	loudest := r.newHost("loudest")
	large := loudest.host.Batch(chain.More, make([]byte, 4*loudAfter))
	const quietSize = shareOverhead + 64
	const largeEvery = 5 * loudAfter / 2 / quietSize
	for n := range 200 {
		r.hosts = append(r.hosts, &rigHost{stream: r.d.open(nil), checkpoint: r.hosts[n%40].checkpoint})
	}
	r.play(300*time.Millisecond, true, disperse.Everyone) // all checkpoints are sent
	for n := range 30 * largeEvery {
		if n%largeEvery == 0 {
			r.d.offer(loudest.stream, loudest.nextID(), Offer{Checkpoint: loudest.checkpoint, Batch: large}, r.now)
		}
		r.play(time.Millisecond, true, 0)
	}

	for r.d.links[0].connection.progress.sent < r.d.newest*2/3 {
		r.play(time.Millisecond, false, disperse.Everyone)
	}
	if left := len(loudest.stream.tracks[0].waiting); left > 10 {
		t.Errorf("when the others have a third of their backlog left, it has %d of 30 batches", left)
	}
}
