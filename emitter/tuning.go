package emitter

import "time"

// How a host keeps to its allowance (R27).
const (
	// A host that the servers put off is behind once it has behindAfter of its
	// allowance unsaved, and may then have savedUpWhileBehind in hand. Together
	// they stay under the five seconds that the rule allows.
	behindAfter        = 2500 * time.Millisecond
	savedUpWhileBehind = 2 * time.Second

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
