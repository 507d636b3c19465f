package outbound

import "time"

// windows bounds the bytes of each lane that a server has not answered. That is also
// the most that a later lane can put in the way of an earlier one.
var windows = [laneCount]int{live: 8 << 20, bulk: 3 << 20, backfill: 512 << 10}

// How offers are sent.
const (
	// BulkAfter is how many unsaved bytes a host may have before its offers go behind
	// those of other hosts.
	BulkAfter = 1 << 20

	// RoundSize is about the most that is written to a server before the lanes are
	// looked at again.
	RoundSize = 128 << 10

	offerOverhead = 350 // bytes of a share's offer, without the share

	// A server that has answered nothing for stalledAfter gets only stalledWindow.
	stalledAfter  = 200 * time.Millisecond
	stalledWindow = 256 << 10

	// A queue is cleared of settled items when it has doubled and grown by queueSlack.
	queueSlack = 1024

	// Offers that were refused are made again retrySize bytes at a time.
	retryAfter = 100 * time.Millisecond
	retrySize  = 1 << 20

	backfillRest = 3    // times as long as a round of backfill took to write
	backfillScan = 4096 // items that one round looks at

	// maxKeepingReceipts bounds a host's unsaved batches that keep their receipts. They
	// are wanted only for the receipts file, which any recent batch will do for.
	maxKeepingReceipts = 16
)

// What a server can have an emitter do in vain (R26).
const (
	// An honest server signs once for many offers. Each round of offers pays for two
	// signature checks, and a server that needs more waits for each.
	checksPerRound = 2
	maxChecks      = 256

	wasteRate        = 512 << 10 // bytes of refused offers a second
	wasteRatePerHost = 16 << 10  // twice the shares of a usual host
	refusalCost      = 1 << 10   // for each, besides its bytes
	wasteCredit      = 2 * time.Second
	longestWasteRest = 2 * time.Second // which pays for one retry of retrySize

	complainEvery = time.Minute // about one server's refusals, in the log
)

// How long a server's bare word stands.
const (
	overAllowanceLasts = 2 * time.Second
	largeFrameLasts    = 30 * time.Second
)

// How a dead connection is told from a quiet one.
const (
	// TickEvery is how often the Outbox is to be given a Tick.
	TickEvery = time.Second

	idleTicksBeforePing = 15 // on a connection with no open offers
	ticksForAnEcho      = 3
	mostExtraTicks      = 30 // for the echo of a server that has been slow before

	// savesStalledAfter is how long an emitter goes without a save before the servers
	// that it is connected to count as too few.
	savesStalledAfter = 150 * time.Millisecond
)
