package spool

const (
	// reserveStep bounds one write of zeros, which the log's syncs may have to wait for.
	reserveStep = 4 << 20

	// Zeros are written prewriteStep ahead of groups of up to smallGroup bytes. For larger
	// ones, writing every byte twice would cost more than it saves.
	smallGroup   = 16 << 10
	prewriteStep = 128 << 10

	// leastGrowth is the size of a block. A disk that cannot give that is full.
	leastGrowth = 4 << 10

	// The state file is rewritten once it has stateGrowth times its last rewritten size, and
	// some more. longState bounds that more, or the file could fill a small disk.
	stateGrowth = 4
	longState   = 64 << 10

	// A buffer for groups is kept if it is small, or was at least this well used. A burst
	// should not leave a quiet emitter holding a large one.
	smallGroupBuffer = 256 << 10
	groupBufferSlack = 16
)

// passedEpochs is how many epochs' saved records a start always takes up again. Each costs every
// server a question, and the log of a quiet host has thousands.
const passedEpochs = 16

// mostPassed bounds the memory for those of older epochs. A running host remembers no more.
const mostPassed = 8192
