package gather

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// backed reports whether a claim has an honest server behind it.
func backed(claimants disperse.Set) bool { return claimants.Len() > disperse.Liars }

// whomToDoubt returns the servers whose word alone no longer sends a rebuild anywhere:
// those that were caught, and then the worst of those that wasted their allowance,
// up to three in all.
//
// A doubted server is still asked for every share that is missing. So doubt loses no
// entry, whoever is doubted and for whatever reason: an entry takes shares from four
// servers, one of the four is not doubted, and that one's word leads us to the entry.
// This is what lets a rebuild hold wasted time against a server without knowing
// whose fault it was. A thief can make honest servers slow, wrong and long-winded.
//
// Only the caught can be more than three. To be caught, a server has to be unable to
// show a checkpoint that it claims to hold, and no thief can do that to an honest one.
func whomToDoubt(wasted [disperse.Servers]time.Duration, allowance time.Duration, caught disperse.Set) disperse.Set {
	worstFirst := slices.SortedStableFunc(disperse.Everyone.All(), func(a, b int) int {
		return cmp.Compare(wasted[b], wasted[a])
	})
	doubted := caught
	for _, server := range worstFirst {
		if doubted.Len() >= disperse.Liars || wasted[server] < allowance {
			break
		}
		doubted = doubted.With(server)
	}
	return doubted
}
