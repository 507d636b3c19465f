// Package beat says when a server takes its next group of votes, of records or of receipts.
//
// The wall clock divides time into beats, and each kind of group is taken at most once in a beat. So a
// busy server takes all three at the same moment, and so do its peers, if their clocks agree. A record
// then waits for one beat's end at each step, and not for the latest of seven. The peers' messages also
// come together, which saves wake-ups. A clock that is wrong only loses those gains.
package beat

import "time"

const (
	// Short is the usual beat. Each costs two syncs, a signature, and a packet to every peer and carrier.
	Short = 5 * time.Millisecond
	// Long is for a group that is mostly that cost, and that nobody has asked to hurry.
	Long = 2 * Short
)

// Wait returns how long it is until the next group is due, if the last was taken so long before now.
func Wait(now time.Time, sinceLast, length time.Duration) time.Duration {
	intoBeat := time.Duration(now.Nanosecond()) % length
	if sinceLast > intoBeat {
		return 0
	}
	return length - intoBeat
}
