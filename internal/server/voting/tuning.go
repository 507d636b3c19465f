package voting

import "time"

// Tuning. None of it is part of the protocol.

// Groups of votes.
const (
	// After each group, so many filed votes are looked at for each of its own, and some more.
	prunedForVote  = 2
	prunedAtLeast  = 256
	prunedWhenIdle = 64 << 10
)

// The file of votes.
const (
	// roomSetAside is what each of the two files has from the start. They keep all that they grow by,
	// until there has been no vote for idleAfter.
	roomSetAside = 256 << 10
	idleAfter    = time.Second
	// A file's turn may end after so many frames or bytes. A start has to look up all the votes of one turn.
	framesInTurn = 256
	bytesInTurn  = 64 << 20
	// maxFiledVote is the most that one vote takes, and keptFrame the buffer that is kept for any group.
	maxFiledVote = 420
	keptFrame    = 16 << 20

	checkFileEvery  = time.Second
	retryWriteAfter = 100 * time.Millisecond
)

// Links.
const (
	nonceEvery = time.Second
	// A link is tried again after leastRedialRest if its peer shows that it is up, and otherwise redialAfter later.
	leastRedialRest = 50 * time.Millisecond
	redialAfter     = 500 * time.Millisecond
	linkPatience    = 5 * time.Second // for a handshake, a frame or an answer
	// leastLeap is the least by which the wall clock must outrun the other for that to count.
	leastLeap = time.Second
	// longestLeap ends every echo and every wait. A count has room for only 18 years, so more is not counted.
	longestLeap = time.Minute

	// An utterance of fewer than worthOwnPacket echoes waits for at most longestHold to share a packet.
	worthOwnPacket = 1024
	longestHold    = time.Millisecond

	// maxQueuedUtterances is about two seconds of groups and commits.
	maxQueuedUtterances = 1024
	// A peer's echoes are read at no more than those of 500,000 direct batches a second, which is a fleet at its
	// shortest linger. Each frame counts for some.
	maxEchoesPerSecond = 1 << 20
	echoesForFrame     = 256
	// maxEchoesOfPeer is the room for a peer's early echoes, which lasts for half a second at that rate.
	// Each takes echoMemory, with a tenth of a tally and its seats.
	maxEchoesOfPeer = 1 << 19
	echoMemory      = 104
	// So many small frames of a peer may wait for the count, which is over half a second of them. Larger ones take more room.
	framesOfPeer     = 256
	leastRoomOfFrame = 8 << 10
	keptHeardFrame   = 2 * leastRoomOfFrame
	heardEchoMemory  = 24
	// So many of their echoes weigh as much as one offer. However small the frames are, carriers wait once the count is about 0.1 s behind.
	echoesForOffer     = 2
	leastWeightOfFrame = 128
)

// Questions.
const (
	lookForLateEvery   = 25 * time.Millisecond
	questionsAtOnce    = 2 // to one peer
	maxQueuedQuestions = 16
)

// A peer that is to vouch for a record has usually just been offered it, and needs one sync.
const (
	askVoucherEvery       = 10 * time.Millisecond
	askAbsentVoucherEvery = time.Second
)
