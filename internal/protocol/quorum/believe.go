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

// BelievedLoad returns the load of the fourth busiest server, by which a host decides
// how long a batch waits for more entries.
//
// That server gives the seventh receipt, so it sets the pace. Whatever three liars
// say, the result is neither above the busiest honest server nor below the idlest.
func BelievedLoad(loads [disperse.Servers]uint8) uint8 {
	slices.Sort(loads[:])
	return loads[fourthHighest]
}

// fourthHighest is an index into ten values that are sorted upward.
const fourthHighest = disperse.Servers - 1 - disperse.Liars
