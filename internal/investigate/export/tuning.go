package export

// A block is full at either of these.
const (
	blockBytes   = 256 << 10
	blockEntries = 2048
)

// smallBlock is how far a block grows bit by bit. A quiet host needs no more.
const smallBlock = 16 << 10

// maxBlocksAhead bounds the blocks that wait to be written, among all writers.
const maxBlocksAhead = 16

// mixedStretch is how many bytes go through appendForms after one that is not ASCII.
const mixedStretch = 64
