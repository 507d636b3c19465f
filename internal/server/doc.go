// Package server is one of the ten: it takes shares and signs receipts for them,
// and answers the questions of investigators and peers.
//
// An offer goes from intake (checks), through the ledger (first writer wins), to
// the committer (one fsync and one signature for many). Package repair fills the
// holes, through the same ledger and committer.
//
// Every caller pays first (R26): package budget keeps the accounts, and costs.go
// has the prices.
package server

import "time"

// Tuning. None of it is part of the protocol.
const (
	// commitEvery spaces group commits, unless an offer is urgent. Each costs an
	// fsync and a signature here, and a signature check on every emitter.
	commitEvery = 4 * time.Millisecond
	// A group of less than smallGroup bytes is mostly that cost, so those are
	// spaced further. A server with so little to do has the time.
	smallGroup = 512 << 10
	smallEvery = 12 * time.Millisecond
	// Bytes that may wait for a commit: from one caller, and of backfill.
	maxQueuedByCaller = 4 << 20
	maxQueuedBackfill = 2 << 20
	// sharesAtOnce is how many shares of one connection are checked together.
	sharesAtOnce = 16
	// keptTally is the most offers for which an empty tally keeps room.
	keptTally = 1 << 10
	// recordCost is what a record counts for beyond its data.
	recordCost = 512
	// framesAtOnce is the most frames of one connection that are paid for together.
	framesAtOnce = 256

	// A batch may begin a new span only in an epoch that has fewer than this, which
	// bounds what each later batch costs here, and what the epoch costs repair and a
	// rebuild. Backfill stops earlier, and leaves the rest to live writes.
	maxSpans           = 64
	maxSpansOfBackfill = 48

	// A life counts as slowed for this long after it was refused.
	slowedFor = time.Minute
	// leastShed is the memory below which a stream has nothing worth letting go of.
	leastShed = 4 << 10

	// For a Config that names no limits.
	defaultOpenFiles = 1 << 16
	defaultMemory    = 8 << 30

	// An epoch stays in memory for this long after it was last used. An open one
	// stays for longer than an idle host takes to turn it.
	keepClosedEpoch = 10 * time.Second
	keepOpenEpoch   = 90 * time.Second

	// Repair adds at most maxQueuedRepair bytes to one commit, in chunks.
	maxQueuedRepair = 2 << 20
	repairChunk     = 256 << 10

	maxUnsent           = 8 << 20         // answers that an emitter has not read
	startingPatience    = 5 * time.Second // offers wait this long for a starting server
	idleTimeout         = 5 * time.Minute
	flushEvery          = time.Second // in an answer that is slow to make
	stalledWriteTimeout = time.Minute
)

// After a start or a pause, key shares wait for the peers' cluster files (R28).
const (
	newsHeartbeat    = 250 * time.Millisecond
	longestHeartbeat = time.Second            // any longer, and the process was paused
	newsPatience     = 3 * time.Second        // for one round of asking
	newsStragglers   = 200 * time.Millisecond // for the last three peers, once six have answered
	newsRetry        = 50 * time.Millisecond
	maxNewsRounds    = 3 // that one key share waits for
)
