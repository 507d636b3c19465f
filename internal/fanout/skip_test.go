package fanout

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// Server 9 takes only two thirds of the batches. The others save each after one step.
func TestASlowServerMissesAFewLongStretchesAndIsSentWhatNeedsIt(t *testing.T) {
	t.Parallel()
	const step, steps, hostCount, takes = 100 * time.Millisecond, 200, 12, 8
	r := newRig(t)
	random := rand.New(rand.NewPCG(1, 2))
	var hosts []*rigHost
	for n := range hostCount {
		hosts = append(hosts, r.newHost(fmt.Sprint("web-", n)))
		hosts[n].offerCheckpoint()
	}
	r.acknowledge(9, r.write(9)...)
	r.serve(7)
	const shareSize = shareOverhead + 64
	r.d.links[9].connection.unanswered[quiet] = windows[quiet] - takes*shareSize

	lastIndex := map[chain.Hash]uint32{}
	sent, holes := 0, 0
	for range steps {
		for _, n := range random.Perm(hostCount) {
			hosts[n].offerBatch(1)
		}
		shares := r.write(9)
		for _, m := range shares {
			sent++
			if m.batch.Index > lastIndex[m.batch.Checkpoint]+1 {
				holes++
			}
			lastIndex[m.batch.Checkpoint] = m.batch.Index
		}
		r.pass(step)
		r.serve(7)
		r.acknowledge(9, shares...)
	}
	if sent < steps*takes*3/4 || holes > 7*hostCount {
		t.Errorf("it was sent %d of the %d batches that it could take, with %d holes", sent, steps*takes, holes)
	}

	r.d.links[9].connection.unanswered[quiet] = 0
	for _, h := range hosts {
		h.offerBatch(1)
	}
	atOnce := len(r.write(9))
	r.pass(2 * step)
	if later := len(r.write(9)); later == 0 || atOnce+later != hostCount {
		t.Errorf("of the batches that others do not save, it is sent %d at once and %d later", atOnce, later)
	}
}
