package export

// A block is full at either of these.
const (
	blockBytes   = 256 << 10
	blockEntries = 2048
)

// smallBlock is how far a block grows bit by bit. A quiet host needs no more.
const smallBlock = 16 << 10

// These bound the blocks that wait to be written: of one writer, and of all that share a Room.
const (
	maxBlocksAhead = 16
	blocksInRoom   = 32
)

// A block is large if its last entry has brought it above largeBlock. A Room has few buffers for those.
const (
	largeBlock        = blockBytes + 64<<10
	largeBlocksInRoom = 3
)

// mixedStretch is how many bytes go through appendForms after one that is not ASCII.
const mixedStretch = 64
