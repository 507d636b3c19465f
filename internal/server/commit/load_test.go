package commit

import (
	"testing"
	"time"
)

// loadWithAllCoresBusy returns what an eight-core server reports after a second of quick commits.
func loadWithAllCoresBusy(recordsPerSecond int) (load uint8) {
	const cores, commitsPerSecond = 8, 250
	var now time.Duration
	meter := loadMeter{cores: cores, processorTime: func() time.Duration { return cores * now }}
	for range commitsPerSecond {
		now += time.Second / commitsPerSecond
		load = meter.observe(now, recordsPerSecond/commitsPerSecond, 2*time.Millisecond)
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
