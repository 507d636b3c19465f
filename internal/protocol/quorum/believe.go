package quorum

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// Believed reports whether a claim that proves nothing by itself may be acted on,
// given the servers that make it: that a host is revoked, say.
//
// It takes four, because they include an honest one. It takes no more, because four
// that refuse a host already leave it too few to save anything.
func Believed(claimants disperse.Set) bool {
	return claimants.Len() > disperse.Liars
}

// BelievedUntil is Believed for a claim that lapses. Given the time until which each
// server makes it, it returns the last moment at which four still do.
func BelievedUntil(claims [disperse.Servers]time.Time) time.Time {
	slices.SortFunc(claims[:], time.Time.Compare)
	return claims[fourthHighest]
}

// Overloaded is the load that a server signs only if its processors, or those of the seventh server, cannot keep up.
const Overloaded = 255

// BelievedLoad returns the median of the loads that are signed in the seven receipts of a
// save. By it a host decides how long a batch waits for more entries.
//
// Whatever three liars say, and whichever seven a relay chooses, the result is neither
// above the busiest honest server nor below the idlest.
func BelievedLoad(receipts []Receipt) uint8 {
	var loads [disperse.Quorum]uint8
	for i := range loads {
		loads[i] = receipts[i].checked.commit.Load
	}
	slices.Sort(loads[:])
	return loads[disperse.Liars]
}

// fourthHighest is an index into ten values that are sorted upward.
const fourthHighest = disperse.Servers - 1 - disperse.Liars
