package backlog

import "time"

// Tuning. None of it is part of the protocol.

const (
	collectEvery = 100 * time.Millisecond

	// A block ends with the share that takes it beyond blockSize. With a checkpoint and seven
	// of the longest receipts for each, mostInBlock shares still fit into a portion.
	blockSize   = 256 << 10
	mostInBlock = 384

	// Each file has its hosts' checkpoints again, which are a thirtieth of the largest. The limit is
	// divided among at least leastFiles, so that dropping one leaves most of the backlog.
	largestFile = 64 << 20
	leastFiles  = 8
	// A file takes more for one part in partWritten of the retention, which bounds the number of open files.
	partWritten  = 16
	partLeftFree = 10

	warnEvery = 10 * time.Minute
)

// The connection.
const (
	// It is kept for idleFor after the last portion, since a slow server misses more every moment.
	idleFor = 5 * time.Second
	// A server may put live writes first for pullPatience, before each piece and before its answer.
	pullPatience = 5 * time.Minute
	// The rest after a failure doubles.
	firstRest   = 200 * time.Millisecond
	longestRest = 30 * time.Second
	// repeatedPerSecond is about what a server is sent anyway.
	repeatedPerSecond = 8 << 20
	// A file of which the server has left something out rests for leastRetry. Those that fail again are sent at retriedPerSecond.
	leastRetry       = 5 * time.Second
	retriedPerSecond = 2 << 20

	// While live offers queue for over easyQueue, each portion is followed by a pause.
	easyQueue        = 25 * time.Millisecond
	longestGivingWay = 400 * time.Millisecond
)
