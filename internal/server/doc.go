// Package server is one of the ten: it takes shares and signs receipts for them,
// and answers the questions of investigators and peers.
//
// An offer goes from intake (checks), through the ledger (first writer wins), to
// the committer (one fsync and one signature for many). Package repair fills the
// holes, through the same ledger and committer.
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
	// Bytes that may wait for a commit: from one caller, from all, and of backfill.
	maxQueuedByCaller = 4 << 20
	maxQueued         = 64 << 20
	maxQueuedBackfill = 2 << 20
	// sharesAtOnce is how many shares of one connection are checked together.
	sharesAtOnce = 16
	// keptTally is the most offers for which an empty tally keeps room.
	keptTally = 1 << 10
	// recordCost is what a record counts for beyond its data.
	recordCost = 512
	// checkpointCost is what a new checkpoint counts for against its host's rate.
	checkpointCost  = 32 << 10
	defaultHostRate = 256 << 20

	// Repair adds at most maxQueuedRepair bytes to one commit, in chunks.
	maxQueuedRepair = 2 << 20
	repairChunk     = 256 << 10
	// peerReadRate bounds, in bytes a second, what one peer can make us read.
	peerReadRate = 200 << 20
	// maxFetchesByCaller keeps a peer from filling the disk's queue, in which commits
	// would wait. Rates cannot, since a read is paid for when it is done.
	maxFetchesByCaller = 4

	maxHandshakes          = 4096
	maxConnsByCaller       = 512
	maxConnsByInvestigator = 4096            // one grant may be at work on many machines
	maxUnsent              = 8 << 20         // answers that an emitter has not read
	startingPatience       = 5 * time.Second // offers wait this long for a starting server
	newsPatience           = 3 * time.Second // key shares wait until this long after the start for a revocation
	idleTimeout            = 5 * time.Minute
	stalledWriteTimeout    = time.Minute
)
