package scale

import (
	"flag"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/workload"
)

var workloadFile = flag.String("workload", "", "TestWorkload plays this file")

func TestWorkload(t *testing.T) {
	if *workloadFile == "" {
		t.Skip("it only prints the figures of a -workload")
	}
	play(t, must(workload.Load(*workloadFile)), func(*testing.T, []second) {})
}
