//go:build slow

package callers

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/budget"
)

// R27. No one machine takes what a hundred thieves are allowed by default, so their limit is the logs that
// may wait to be rewritten. They bring at least twice that, and on a fast disk a few gigabytes.
func TestLargeBatchesAtTheDefaultAllowanceGetNoHonestHostRefused(t *testing.T) {
	r := newRig(t, 0)
	victim := r.newBystander()
	backlog := budget.Divide(budget.Limits{Memory: *memoryLimit}).Backlog
	stored := func() int64 { return int64(r.metric("share_bytes_total")) }
	r.withstands(victim, largeBatches(r, victim), func() bool { return stored() > 2*backlog })
	t.Logf("%d MiB were stored, and %.0f hosts held back", stored()>>20, r.metric("hosts_held_back"))
}
