package tail

import "time"

// None of these values decides what is delivered. They say only when, and at what cost.

// How often to look. Each look costs a signature for every life that has written, so many lives get fewer looks.
const (
	periodForEachLife = time.Millisecond
	shortestPeriod    = 100 * time.Millisecond
	longestPeriod     = 3 * time.Second
	longestListPeriod = 20 * time.Second

	// Statements fill the time between lists that are longer than shortList, and so many times longer than is needed.
	shortList     = 200
	longListRatio = 2

	pauseAfterFailure = time.Second
	// claimsLastFor is how overdue a server's next claims may be, before it no longer counts as answering.
	claimsLastFor   = 10 * time.Second
	refreshEvery    = 30 * time.Second
	firstClaimsWait = 2 * time.Second
	censusPause     = 2 * time.Second
	censusEvery     = 10 * time.Minute
)

func periodFor(lives int, longest time.Duration) time.Duration {
	return min(max(time.Duration(lives)*periodForEachLife, shortestPeriod), longest)
}

// Rebuilds.
const (
	rebuildsAtOnce = 1024
	leastAmong     = 4

	// A life gets a rebuild if it is more than epochsExtended behind, or if extensions have brought nothing for stuckAfter.
	epochsExtended = 2
	stuckAfter     = 300 * time.Millisecond

	// The pauses between rebuilds that bring nothing. A dead host may leave a hole for good.
	firstPause           = 500 * time.Millisecond
	longestPause         = 5 * time.Minute
	longestPauseWithNews = 5 * time.Second // while servers are missing, or the host writes on
)

// Extensions. Liars can make them hold groupsAtOnce times three of the largest answers.
const (
	groupsAtOnce = 8
	leastGroup   = 64
	largestGroup = 512

	usualShare    = 512  // bytes
	usualEpoch    = 1000 // batches
	usualAnswer   = 2 << 20
	largestAnswer = 12 << 20
	largestPart   = 6 << 20 // a server's share of the largest epoch, with its headers
	leastFrame    = 256

	// batchesAhead are asked for beyond the end that servers have claimed.
	batchesAhead = 64
	// A server that has lacked more than one piece in so many is asked last.
	lackingRatio = 4

	leastWait = 100 * time.Millisecond
	blindWait = time.Second // until the first reply
)

// Delivery.
const (
	chunkBytes    = 64 << 10
	chunkEntries  = 1 << 16 // so that the cursor moves even if nothing matches
	deliveryBytes = 1 << 20
	shortestLine  = 1 << 10 // that a receiver's refusals can cut one down to
	saveEvery     = time.Second

	postPatience     = time.Minute
	lastPostPatience = 10 * time.Second // once the tail is to stop
	firstPostPause   = 100 * time.Millisecond
	longestPostPause = 10 * time.Second
	triesOfALongLine = 7 // before it is shortened, which takes six seconds
	longestReply     = 64 << 10
)
