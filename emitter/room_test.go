package emitter

import "testing"

// One host in a long outage must go on sealing its silence, however many of its
// checkpoints are waiting.
func TestOpeningCountsHostsAndNotCheckpoints(t *testing.T) {
	var r room
	a, b := &Host{firstEpoch: 2}, &Host{firstEpoch: 2}
	for _, h := range []*Host{a, a, b} {
		r.chargeCheckpoint(h)
	}
	for _, step := range []struct {
		host    *Host
		epoch   uint32
		opening int32
	}{{a, 1, 2} /* of an earlier run */, {a, 2, 2}, {b, 2, 1}, {a, 3, 0}} {
		if r.refund(checkpointItem(step.host, &head{epoch: step.epoch})); r.opening.Load() != step.opening {
			t.Fatalf("%d hosts count as opening after epoch %d is saved, want %d", r.opening.Load(), step.epoch, step.opening)
		}
	}
}
