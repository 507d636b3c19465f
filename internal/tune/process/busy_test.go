package process

import "testing"

func TestTheBusyShareCountsOthersWorkAndStolenTimeOnOwnProcessorsOnly(t *testing.T) {
	t.Parallel()
	const stat = `cpu  9999 0 0 0 0 0 0 0 0 0
cpu0 100 0 0 0 0 0 0 0 0 0
cpu1 20 5 15 20 5 0 15 20 20 0
cpu2 50 0 0 25 0 0 0 25 0 0
intr 1 2 3 4 5 6 7 8 9 10
`
	now := parseTicks(stat, func(processor int) bool { return processor > 0 })
	if share := now.busyShareSince(ticks{}); share != 0.75 {
		t.Errorf("the share is %v, want 0.75", share)
	}
	if share := now.busyShareSince(now); share != 0 {
		t.Errorf("counters that stand still give %v", share)
	}
}
