package catchup

import "time"

// None of these values is part of the protocol. They decide how soon and how often
// something is tried, and never what counts as held.
const (
	// PageEpochs is how many epochs of a stream one turn of an exam looks at.
	PageEpochs = 64
	// maxPageWidth bounds how far a page is widened over epochs that do not exist.
	maxPageWidth = 1 << 28

	// maxClaimStretches bounds what is kept of one peer's stretches of one stream.
	maxClaimStretches = 16

	// Turns is how many turns may be under way at once. Of these, the streams that
	// have been set aside get at most setAsideTurns, so that stolen hosts cannot
	// take them all.
	Turns         = 64
	setAsideTurns = 4

	// A stream is set aside after so many turns in a row that failed, or that found
	// nothing to fetch. It is still tried, but less often.
	maxFailedTurns    = 3
	maxFruitlessTurns = 256

	// A failed turn is followed by a rest of firstRest, which doubles with each
	// further one, up to longestRest.
	firstRest   = 250 * time.Millisecond
	longestRest = time.Minute
	// ownFaultRest follows a turn that this server's own disk has spoiled. It does
	// not grow, so that the server goes on at once when the disk has room again.
	ownFaultRest = time.Second

	// maxFalseAlarmRanges bounds what is remembered of one stream's false alarms.
	maxFalseAlarmRanges = 512

	// lateLists is how long the lists of the last three peers are waited for, once
	// six have been read. A peer that answers, and is only slow with its list, gets slowLists.
	lateLists = 5 * time.Second
	slowLists = 30 * time.Second
)
