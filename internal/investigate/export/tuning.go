package export

// A block is full at either of these.
const (
	blockBytes   = 256 << 10
	blockEntries = 2048
)

// maxBlocksAhead bounds the blocks that wait to be written, among all writers.
const maxBlocksAhead = 16

// mixedStretch is how many bytes go through appendForms after one that is not ASCII.
const mixedStretch = 64
