package fanout

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// playSlowly has all servers take 100 ms over each ping, and save so many offers meanwhile. It returns the most that they had begun.
func (r *horizonRig) playSlowly(length time.Duration, savedEachTime int, saved *int) (mostBegun int) {
	const step = 100 * time.Millisecond
	for range length / step {
		r.play(step-time.Millisecond, true, 0)
		r.play(time.Millisecond, true, disperse.Everyone)
		mostBegun = max(mostBegun, r.sent[0]-*saved)
		for range min(savedEachTime, r.sent[0]-*saved) {
			*saved++
			r.d.begun.noteSaved(&request{offersUpTo: uint64(*saved)}, r.now)
		}
	}
	return mostBegun
}

func newBegunRig(t *testing.T) *horizonRig {
	r := newHorizonRig(t)
	r.savesAll = false
	r.play(30*time.Millisecond, true, disperse.Everyone) // which shows the distance
	return r
}

// The servers read all that they are sent, and finish a third of the load.
func TestServersThatAreShortOfTimeAreSentMoreOnlyAsTheyFinish(t *testing.T) {
	r := newBegunRig(t)
	saved := 0
	if begun := r.playSlowly(5*time.Second, 33, &saved); begun > 333 {
		t.Errorf("they have had %d offers begun, which is over a second's work", begun)
	}
	if saved < 33*49 {
		t.Errorf("they have run out of work, and saved only %d", saved)
	}
}

// playWithSavesAfter has pings show a queue, and each offer saved a fixed time after it is sent. The history is of what was sent by each step.
func (r *horizonRig) playWithSavesAfter(length, took time.Duration, saved *int, history *[]int) {
	const step = 100 * time.Millisecond
	for range length / step {
		due := (*history)[max(len(*history)-int(took/step)+1, 1)-1]
		r.playSlowly(step, max(due-*saved, 0), saved)
		*history = append(*history, r.sent[0])
	}
}

// Other relays keep a queue standing at the servers. Then those stall, so that one relay has a backlog.
func TestARelayGainsOnItsBacklogBehindAStandingQueue(t *testing.T) {
	r := newBegunRig(t)
	saved, history := 0, []int{0}
	r.playWithSavesAfter(4*time.Second, 100*time.Millisecond, &saved, &history)
	r.playWithSavesAfter(3*time.Second, 400*time.Millisecond, &saved, &history)
	r.playSlowly(300*time.Millisecond, 0, &saved)
	r.expectBehind(0, 0)

	r.playSlowly(time.Second, 0, &saved)
	r.playWithSavesAfter(10*time.Second, 500*time.Millisecond, &saved, &history)
	r.expectBehind(0, 0)
}

// A slow disk makes each save take longer than the bound allows for, however few are begun.
func TestARelayOfManyHostsKeepsPaceAlthoughEverySaveIsLate(t *testing.T) {
	r := newBegunRig(t)
	for range 1000 {
		r.d.open(nil)
	}
	saved, history := 0, []int{0}
	r.playWithSavesAfter(20*time.Second, 1500*time.Millisecond, &saved, &history)
	r.expectBehind(0, 0)
}

func TestAServerThatSavesDoWithoutIsSentNoMoreThanItFinishesEither(t *testing.T) {
	r := newBegunRig(t)
	saved := 0
	r.playSlowly(5*time.Second, 33, &saved)
	r.finishesNothing = r.finishesNothing.With(9)
	before := r.sent
	r.playSlowly(5*time.Second, 33, &saved)
	if toOthers, toIt := r.sent[0]-before[0], r.sent[9]-before[9]; toOthers < 33*49 || toIt > 550 {
		t.Errorf("it is sent %d offers, and the others %d", toIt, toOthers)
	}
}

func TestSlowSavesAloneHoldNothingBack(t *testing.T) {
	r := newBegunRig(t)
	saved := 0
	r.playSlowly(2*time.Second, 0, &saved)
	r.play(shortOfTimeLasts+time.Second, true, disperse.Everyone)
	r.expectBehind(0, 0)
}

// R26. A thief has left more offers than may be begun, and none of them is ever saved.
func TestOneSavePassesOverAllHopelessOffersBeforeIt(t *testing.T) {
	r := newBegunRig(t)
	r.play(time.Second, true, disperse.Everyone)
	saved := r.sent[0] - 1
	r.playSlowly(2*time.Second, 100, &saved)
	if behind := r.offered - r.sent[0]; behind > leastBegun {
		t.Errorf("%d offers are held back", behind)
	}
}

// R26. Here they have yet to be sent, so no later save can come.
func TestHopelessOffersInTheLineHoldUpThoseBehindThemOnlyForAFewWaits(t *testing.T) {
	r := newBegunRig(t)
	saved := 0
	r.playSlowly(2*time.Second, 0, &saved)
	for range 6 * hopelessAfter / (100 * time.Millisecond) {
		r.play(99*time.Millisecond, false, 0)
		r.play(time.Millisecond, true, disperse.Everyone)
	}
	if r.sent[0] < 2000 {
		t.Errorf("only %d have been sent", r.sent[0])
	}
}

// Hosts hang up while their offers wait in the relay, and call again. Other relays keep the servers busy.
func TestOffersThatEndUnsavedDoNotCloseTheBound(t *testing.T) {
	r := newBegunRig(t)
	saved := 0
	r.playSlowly(2*time.Second, 33, &saved)
	for n, h := range r.hosts {
		r.d.close(h.stream)
		r.hosts[n] = r.newHost(fmt.Sprint("again-", n))
	}
	before := r.sent[0]
	r.playSlowly(20*time.Second, 0, &saved)
	if r.sent[0] == before {
		t.Errorf("nothing is begun, and in 20 s none of %d open offers is sent", r.d.stats.OpenOffers)
	}
}

// Each newest offer is the copy of a batch that another relay has brought, and the servers finish nothing else.
func TestCopiesThatAreSavedAtOnceDoNotOpenTheBound(t *testing.T) {
	r := newBegunRig(t)
	saved := 0
	r.playSlowly(5*time.Second, 33, &saved)
	before := r.sent[0]
	for range 5 {
		r.d.begun.noteSaved(&request{offersUpTo: uint64(r.sent[0])}, r.now)
		r.playSlowly(100*time.Millisecond, 0, &saved)
	}
	if begun := r.sent[0] - before; begun > 5+33 {
		t.Errorf("five copies have let %d more offers begin", begun)
	}
}
