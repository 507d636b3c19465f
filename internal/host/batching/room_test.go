package batching

import (
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/host/outbound"
)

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
		r.refund(step.host, step.host.checkpointItem(&outbound.Checkpoint{Epoch: step.epoch}))
		if r.opening.Load() != step.opening {
			t.Fatalf("%d hosts count as opening after epoch %d is saved, want %d", r.opening.Load(), step.epoch, step.opening)
		}
	}
}

// Three servers that are silent for hours must not make a quiet host remember every
// batch that they lack, although its spool has room for all of them.
func TestBatchesThatServersLackAreForgottenOldestFirst(t *testing.T) {
	const perFile = backfillItems / 2
	var files []*spoolFile
	for number := range uint64(5) {
		files = append(files, &spoolFile{number: number, size: perFile << 10, awaitingBackfill: perFile})
	}
	spare := spareFiles(files, DefaultBuffer, 1, false)
	if !slices.Equal(spare, files[:3]) {
		t.Errorf("%d files would be removed, want the oldest three", len(spare))
	}
}
