package commit

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// loadWithAllCoresBusy returns what an eight-core server reports after three seconds of quick commits.
func loadWithAllCoresBusy(recordsPerSecond int) (load uint8) {
	const cores, commitsPerSecond = 8, 250
	var now time.Duration
	meter := loadMeter{cores: cores, processorTime: func() time.Duration { return cores * now }}
	for range 3 * commitsPerSecond {
		now += time.Second / commitsPerSecond
		load = meter.observe(now, recordsPerSecond/commitsPerSecond, 2*time.Millisecond, load)
	}
	return load
}

func TestBusyProcessorsLengthenTheLingerOnlyIfBatchesAreTheCause(t *testing.T) {
	if load := loadWithAllCoresBusy(20_000); load > 10 {
		t.Errorf("with few batches, an attacker's other work makes the load %d", load)
	}
	if load := loadWithAllCoresBusy(200_000); load != 255 {
		t.Errorf("with many batches, the load is only %d", load)
	}
}

func TestAServerThatKeepsUpLeavesTheLingerAloneAndOneThatDoesNotLengthensIt(t *testing.T) {
	const cores, commitsPerSecond, recordsPerSecond = 8, 250, 180_000
	var now time.Duration
	meter := loadMeter{cores: cores, processorTime: func() time.Duration { return cores * now / 2 }}
	loadAfterASecond := func(wait time.Duration) (load uint8) {
		for range commitsPerSecond {
			now += time.Second / commitsPerSecond
			load = meter.observe(now, recordsPerSecond/commitsPerSecond, wait, load)
		}
		return load
	}
	if load := loadAfterASecond(8 * time.Millisecond); load != 0 {
		t.Errorf("with short waits and half of its processors free, the load is %d", load)
	}
	if load := loadAfterASecond(100 * time.Millisecond); load != 255 {
		t.Errorf("with long waits, the load is only %d", load)
	}
}

func TestOthersWorkOnTheProcessorsLengthensTheLingerOfALargeFleetOnly(t *testing.T) {
	const cores, commitsPerSecond = 8, 200
	loadAt := func(recordsPerSecond int, busy float64) (load uint8) {
		var now time.Duration
		meter := loadMeter{cores: cores, processorTime: func() time.Duration { return cores * now / 2 }, busyShare: func() float64 { return busy }}
		for range 3 * commitsPerSecond {
			now += time.Second / commitsPerSecond
			load = meter.observe(now, recordsPerSecond/commitsPerSecond, 2*time.Millisecond, load)
		}
		return load
	}
	roomy, full, small := loadAt(180_000, 0.75), loadAt(180_000, 0.97), loadAt(20_000, 1)
	if roomy != 0 || full != 255 || small > 10 {
		t.Errorf("the load is %d with room, %d without, and %d for a small fleet without", roomy, full, small)
	}
}

func TestACollectionLeavesTheLingerAlone(t *testing.T) {
	const cores, commitEvery = 8, 5 * time.Millisecond
	var now, used time.Duration
	meter := loadMeter{cores: cores, processorTime: func() time.Duration { return used }}
	for ; now < 5*time.Second; now += commitEvery {
		coresInUse := time.Duration(cores / 2)
		if isCollecting := now > 3*time.Second && now < 3200*time.Millisecond; isCollecting {
			coresInUse = cores
		}
		used += coresInUse * commitEvery
		if load := meter.observe(now, 900, 2*time.Millisecond, 0); load != 0 {
			t.Fatalf("after %v the load is %d", now, load)
		}
	}
}

// R45. Hostile relays can make their offers seem to have queued.
func TestOnlyAServerWithoutSpareProcessorsSaysThatItIsOverloaded(t *testing.T) {
	for busy, want := range map[float64]uint8{0.5: quorum.Overloaded - 1, 1: quorum.Overloaded} {
		meter := loadMeter{cores: 8, processorTime: func() time.Duration { return 0 }, busyShare: func() float64 { return busy }}
		var load uint8
		for now := time.Duration(0); now < 3*time.Second; now += 5 * time.Millisecond {
			load = meter.withOverload(meter.observe(now, 10, time.Second, load))
		}
		if load != want {
			t.Errorf("with a long queue and processors that are %.1f busy, the load is %d", busy, load)
		}
	}
}

// R17. An outage has lengthened the linger, and repair then takes all that it is given.
func TestTheLingerComesDownWhileOtherWorkFillsTheProcessors(t *testing.T) {
	const cores, commitEvery, byLiveWrites = 8, 5 * time.Millisecond, 0.6
	var now time.Duration
	busy := 1.0
	meter := loadMeter{cores: cores, processorTime: func() time.Duration { return 3 * now }, busyShare: func() float64 { return busy }}
	var load uint8
	for ; now < 20*time.Second; now += commitEvery {
		load = meter.observe(now, 900, 2*time.Millisecond, load)
		if now == time.Second && load < 50 {
			t.Fatalf("the outage has made the load only %d", load)
		}
		if now >= time.Second {
			busy = max(byLiveWrites, busy+meter.coresForOtherWork(now)/cores)
		}
	}
	if load != 0 || busy < 0.7 {
		t.Errorf("the load is %d, and %.2f of the processors are used", load, busy)
	}
}
