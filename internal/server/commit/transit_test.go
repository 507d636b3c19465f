package commit

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/flow"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func TestAStopwatchSeesAQueueWhateverTheClocksAndTheDistance(t *testing.T) {
	const step = 10 * time.Millisecond
	const offset = 77 * time.Hour
	for _, slew := range []time.Duration{-4 * time.Microsecond, 0, 4 * time.Microsecond} { // in each step
		var stopwatch flow.Stopwatch
		var sent, arrival time.Duration
		timeFrame := func(queue time.Duration) time.Duration {
			sent += step + slew
			arrival += step
			return stopwatch.Queued(sent, offset+arrival+queue)
		}
		for range time.Hour / step {
			if queued := timeFrame(0); queued > time.Millisecond {
				t.Fatalf("with a slew of %v and no queue, a frame has queued for %v after %v", slew, queued, arrival)
			}
		}
		for range 30 * time.Second / step {
			queued := timeFrame(200 * time.Millisecond)
			if queued < 170*time.Millisecond || queued > 201*time.Millisecond {
				t.Fatalf("with a slew of %v, a queue of 200 ms is taken for %v", slew, queued)
			}
		}
		if queued := timeFrame(0); queued > time.Millisecond {
			t.Errorf("with a slew of %v, a queue that has gone is taken for %v", slew, queued)
		}
	}
}

func TestOnlyMostOfTheRelaysCanMakeTheTransitLong(t *testing.T) {
	var transit transit
	now := time.Minute
	usualWith := func(slowRelays int) time.Duration {
		now += transitEvery
		for relay := range 10 {
			queued := time.Millisecond
			if relay < slowRelays {
				queued = time.Hour
			}
			transit.note(trust.Key{byte(relay)}, queued, now)
		}
		return transit.usualWait(now)
	}
	if usual := usualWith(5); usual != time.Millisecond {
		t.Errorf("half of the relays make it %v", usual)
	}
	if usual := usualWith(6); usual != time.Hour {
		t.Errorf("a queue that most relays meet is taken for %v", usual)
	}
	if usual := transit.usualWait(now + 2*timingLasts); usual != 0 {
		t.Errorf("it is still %v when no relay is sending", usual)
	}
}

// R17. The link has no queue. Two of three relays let their clocks run at half speed, which looks like one that grows.
func TestRelaysThatLieAboutTheirClocksCannotMakeALinkSeemFull(t *testing.T) {
	var transit transit
	var backlog backlog
	var stopwatches [3]flow.Stopwatch
	var now, heeded time.Duration
	for now < time.Minute {
		now += 100 * time.Millisecond
		for relay, sent := range []time.Duration{now, now / 2, now / 2} {
			transit.note(trust.Key{byte(relay)}, stopwatches[relay].Queued(sent, now), now)
		}
		heeded = backlog.observe(now, transit.usualWait(now))
	}
	if heeded > time.Millisecond {
		t.Errorf("offers are taken to queue for %v", heeded)
	}
}

func TestRepairStandsBackForABacklogButNotForMoreThanAThirdOfTheTime(t *testing.T) {
	const step = 100 * time.Millisecond
	for _, claimedFor := range []time.Duration{step, 20 * time.Second, 90 * time.Second} {
		var backlog backlog
		var heededFor time.Duration
		for now := step; now < time.Hour; now += step {
			claimed := time.Duration(0)
			if now%(2*claimedFor) < claimedFor {
				claimed = time.Second
			}
			heeded := backlog.observe(now, claimed)
			if heeded > 0 {
				heededFor += step
			}
			if now < 45*time.Second && heeded != claimed {
				t.Fatalf("a backlog is not heeded after %v", now)
			}
		}
		if heededFor > time.Hour/3+believedAtOnce {
			t.Errorf("relays that claim one for %v at a time are heeded for %v of an hour", claimedFor, heededFor)
		}
	}
}

func TestWithoutAQueueOtherWorkStandsBackOnlyIfThreeAreOutAndAHeavyLoadLingers(t *testing.T) {
	const now, twoPeers, threePeers = time.Minute, 0b0110, 0b1110
	for name, c := range map[string]struct {
		out        disperse.Set
		load       uint8
		records    int
		standsBack bool
	}{
		"all of that":      {threePeers, 40, 2 * heavyLoad, true},
		"two are out":      {twoPeers, 40, 2 * heavyLoad, false},
		"the least linger": {threePeers, 0, 2 * heavyLoad, false},
		"a light load":     {threePeers, 40, heavyLoad / 2, false},
	} {
		var committer Committer
		committer.loads.uptime = func() time.Duration { return now }
		committer.loads.Note(0, c.load)
		committer.loads.NoteBystanders(c.out)
		committer.load.recentRecords = float64(c.records) * loadWindow.Seconds()
		if backlog := committer.heededBacklog(now); backlog > 0 != c.standsBack {
			t.Errorf("%s: the backlog counts as %v", name, backlog)
		}
	}
}

// R17. Three liars can make a server needed for as long as they like.
func TestANeededServerStandsBackAtOnceButNotForMoreThanAThirdOfTheTime(t *testing.T) {
	const step = 100 * time.Millisecond
	var b backlog
	var heededFor time.Duration
	for now := step; now < time.Hour; now += step {
		if withQueue := b; withQueue.observe(now, time.Second) == 0 {
			t.Fatalf("after %v nothing is left for a true backlog", now)
		}
		isHeeded := b.observe(now, b.bridge(now, b.whileNeeded())) > 0
		if isHeeded {
			heededFor += step
		}
		if now < neededAtOnce && !isHeeded {
			t.Fatalf("other work goes on after %v", now)
		}
	}
	if heededFor < time.Hour/4 || heededFor > time.Hour/3+believedAtOnce {
		t.Errorf("other work stands back for %v of an hour", heededFor)
	}
}

// Two of three relays let their clocks run at half speed, on a link with no queue.
func TestRelaysThatLieAboutTheirClocksCannotSlowRepairForLong(t *testing.T) {
	const step = 100 * time.Millisecond
	var transit transit
	var backlog backlog
	var stopwatches [3]flow.Stopwatch
	var heededFor time.Duration
	for now := step; now < time.Minute; now += step {
		for relay, sent := range []time.Duration{now, now / 2, now / 2} {
			transit.note(trust.Key{byte(relay)}, stopwatches[relay].Queued(sent, now), now)
		}
		if backlog.observe(now, transit.usualWait(now)) > time.Millisecond {
			heededFor += step
		}
	}
	knownbug.Expect(t, "repair heeds the relays' word for 50 s at a stretch", func(t testing.TB) {
		if heededFor > 10*time.Second {
			t.Errorf("repair stands back for %v", heededFor)
		}
	})
}
