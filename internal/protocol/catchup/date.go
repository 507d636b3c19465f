package catchup

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// DateOfRepair returns the time of receipt for an epoch that repair has brought in, given
// the dates of all peers that have answered for it (R33).
//
// Three liars cannot make the fourth earliest date older than an honest server's, so they
// cannot make a young epoch look old. They can make it later only where fewer than four
// honest peers have answered, and then never later than the repair.
func DateOfRepair(dates []int64, now int64) int64 {
	if len(dates) <= disperse.Liars {
		return now
	}
	inOrder := slices.Sorted(slices.Values(dates))
	return min(inOrder[disperse.Liars], now)
}
