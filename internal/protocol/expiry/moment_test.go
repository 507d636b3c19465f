package expiry_test

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
)

// If one token did not count, the asker could join that server's answer to those of another instant.
func TestEveryByteOfEveryTokenCountsInAMoment(t *testing.T) {
	var plain expiry.Moment
	seen := map[expiry.MomentID]bool{plain.ID(): true}
	for server := range plain {
		for i := range plain[server] {
			changed := plain
			changed[server][i]++
			if seen[changed.ID()] {
				t.Errorf("byte %d of the token of server %d makes no moment of its own", i, server)
			}
			seen[changed.ID()] = true
		}
	}
}
