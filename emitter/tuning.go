package emitter

import "time"

// How a host keeps to its allowance (R27).
const (
	// A host that the servers put off is behind once it has behindAfter of its
	// allowance unsaved, and may then have savedUpWhileBehind in hand. Together
	// they stay under the five seconds that the rule allows.
	behindAfter        = 2500 * time.Millisecond
	savedUpWhileBehind = 2 * time.Second

	// With slowedBacklog of its allowance unsaved, a slowed host takes only a trickle
	// from each input. The least values are for allowances so small that a single
	// checkpoint, or a single line, would pass them.
	slowedBacklog      = 4 * time.Second
	leastSlowedBacklog = 32 << 10
	trickleShare       = 32 // of the rate
	leastTrickle       = 2 << 10

	// largestReserve is as much of a burst as is ever kept from loud inputs. It has
	// room for the largest entry.
	largestReserve = 2 << 20

	slowedRetry = 50 * time.Millisecond // for an entry that waits for its allowance
	claimLasts  = 2 * time.Second       // a server's word that a host is over it
	slowedLasts = 15 * time.Second      // in Stats, so that a scrape does not miss it
)

// crowdingShare is how many times the buffer's free room one input may have in it.
// A flood stops at four fifths.
const crowdingShare = 4

// troubleEvery is how often a trouble that lasts is sealed. A batch every ten
// seconds fits into the least allowance.
const troubleEvery = 10 * time.Second

// What a server can have an emitter do in vain (R26).
const (
	wasteRate        = 512 << 10 // bytes of refused offers a second
	wasteRatePerHost = 16 << 10  // twice the shares of a usual host
	refusalCost      = 1 << 10   // for each, besides its bytes
	wasteCredit      = 2 * time.Second
	longestWasteRest = 2 * time.Second // which pays for one retry of retrySize

	largestAck      = 256 << 10 // three bytes for each offer of a whole commit, and its proof
	largeFrameLasts = 30 * time.Second
	// staleFileRest is what a server waits for each cluster file that it cannot have
	// had a reason to show.
	staleFileRest = time.Second
)

// What is kept in memory, so that servers that are slow or silent cannot make it grow.
const (
	// Shares of unsaved batches, at most. The rest are read back from the spool.
	largestCache        = 16 << 20
	largestCachePerHost = 256 << 10
	// Saved batches that some server lacks, at about 600 bytes each. The oldest
	// beyond that are left to repair. This is ten minutes of one busy host.
	backfillItems        = 8192
	backfillItemsPerHost = 512
)

// An emitter that has not run for frozenAfter seals that as a stop (R25). A machine
// that is merely overloaded stalls for less.
const (
	frozenAfter = 10 * time.Second
	awakeEvery  = time.Second
)
