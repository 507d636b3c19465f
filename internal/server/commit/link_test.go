package commit

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/server/beat"
)

func TestAQueueOnTheLinkRaisesTheLoadQuicklyAndForAWhile(t *testing.T) {
	var meter linkMeter
	var now time.Duration
	expect := func(length, queue time.Duration, least, most uint8) {
		t.Helper()
		var load uint8
		for range length / beat.Short {
			now += beat.Short
			load = meter.observe(now, queue)
		}
		if load < least || load > most {
			t.Errorf("after a queue of %v for %v, the load is %d", queue, length, load)
		}
	}
	expect(time.Minute, 8*time.Millisecond, 0, 0)
	now += time.Minute // one late frame after a silence is no load
	expect(beat.Short, 20*time.Millisecond, 0, 20)
	expect(120*time.Millisecond, 30*time.Millisecond, 255, 255)
	expect(300*time.Millisecond, 0, 200, 250)
	expect(5*time.Second, 0, 0, 0)
}

func TestTheLoadStaysUpForAsLongAsTheLinkHasNoRoomForSmallerBatches(t *testing.T) {
	var meter linkMeter
	var now time.Duration
	loadAfter := func(length, queue time.Duration, percentOfLink int) (load uint8) {
		for range length / beat.Short {
			now += beat.Short
			meter.flow.note(1000*percentOfLink, queue, now)
			load = meter.observe(now, queue)
		}
		return load
	}
	loadAfter(time.Second, 0, 70)
	loadAfter(300*time.Millisecond, 30*time.Millisecond, 100)
	if load := loadAfter(2*time.Second, 0, 96); load < 220 {
		t.Errorf("on a link that is nearly full, the load has sunk to %d", load)
	}
	if load := loadAfter(2*time.Second, 0, 70); load != 0 {
		t.Errorf("on a link with room, the load is still %d", load)
	}

	// A queue with hardly any offers in it is not the link's, as when a fleet's checkpoints are opened.
	loadAfter(300*time.Millisecond, 30*time.Millisecond, 5)
	if load := loadAfter(2*time.Second, 0, 70); load != 0 {
		t.Errorf("after a queue with another cause, the load is still %d", load)
	}
	if load := loadAfter(15*time.Millisecond, 60*time.Millisecond, 70); load != 0 {
		t.Errorf("a hiccup makes the load %d", load)
	}
}
