package process

import (
	"slices"
	"testing"
	"testing/fstest"
)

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

func TestAQuotaThatRunsOutCountsAsBusyProcessors(t *testing.T) {
	t.Parallel()
	for membership, folder := range map[string]string{
		"0::/pod/server\n":                           "sys/fs/cgroup/pod",
		"4:memory:/other\n1:cpu,cpuacct:/pod/server": "sys/fs/cgroup/cpu/pod",
	} {
		root := fstest.MapFS{
			"proc/self/cgroup":   {Data: []byte(membership)},
			folder + "/cpu.stat": {Data: []byte("usage_usec 9\nnr_periods 40\nnr_throttled 30\nthrottled_usec 7\n")},
		}
		var shares []float64
		for _, periods := range readPeriods(root, controlGroups(root, "cpu")) {
			shares = append(shares, periods.busyShareSince(ticks{}))
		}
		if !slices.Equal(shares, []float64{0, 0.75, 0}) {
			t.Errorf("in %q, the groups from its own to the top have the shares %v", membership, shares)
		}
	}
}
