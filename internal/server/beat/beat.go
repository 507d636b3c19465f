// Package beat says when a server takes its next group of votes, of records or of receipts.
//
// The wall clock divides time into beats, and each kind of group is taken at most once in a beat. So a
// busy server takes all three at the same moment, and so do its peers, if their clocks agree. A record
// then waits for one beat's end at each step, and not for the latest of seven. The peers' messages also
// come together, which saves wake-ups. A clock that is wrong only loses those gains.
//
// A fleet's server goes by the clock only for reading (rounds.go). Each later step follows the one before it (pace.go).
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

const (
	// From this share of the machine's processors, work waits longer for one than for a beat.
	fullMachine = 0.85
	// From this share, a fleet's server is short of processors. The linger grows only from 0.86 on, since that costs far more time.
	halfMachine = 0.5
	// A server with fewer than fewRecords in a group has many beats without any. One with manyRecords serves a fleet.
	fewRecords  = 8
	manyRecords = 512
)

// ForFleet returns the beat for all of a server's steps, reading and signing too, going by the records in a beat and by how
// busy the machine is, from 0 to 1. A fleet has dozens of relays, which each get a packet in each beat. So
// Long saves a tenth of a server's time, for 6 ms of a save's (journal/intake-cost.md).
func ForFleet(records int, busyShare float64) time.Duration {
	if records >= manyRecords && busyShare >= halfMachine {
		return Long
	}
	return Short
}

// IsTooDear reports whether even urgent groups should wait for a Long beat.
func IsTooDear(records int, busyShare float64) bool {
	return busyShare >= fullMachine && records >= fewRecords || ForFleet(records, busyShare) == Long
}
