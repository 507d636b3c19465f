package ledger

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// None of these values is part of the protocol.

// What a thief can make an offer cost.
const (
	// A batch may begin a new span only in an epoch that has fewer than this, which
	// bounds what each later batch costs here, and what the epoch costs repair and a
	// rebuild. Backfill stops earlier, and leaves the rest to live writes.
	maxSpans           = 64
	maxSpansOfBackfill = 48

	// maxFragmentsCharged is as many fragments as one of the store's indexes can have.
	maxFragmentsCharged = 256 * maxSpans

	// maxAttempts bounds how often one offer looks at its stream again, after it has let
	// go of the lock to wait for a commit, or for room in one.
	maxAttempts = 5
)

// Offers that wait for agreement.
const (
	// A life's offers may take so many bytes, and one part in waitingPartOfLife of the room that is free.
	maxWaitingOfLife  = 8 << 20
	waitingPartOfLife = 8
	// A life that holds less than this, which is a checkpoint and a usual batch, never has to give way.
	leastOccupant = 8 << 10
	// crowdedPatience is how long after its stream last moved an offer still waits for room. It outlasts
	// a pause of a server that is needed, and ends well before the offers ahead of it do.
	crowdedPatience = 5 * time.Second
	// maxAnswersOfOffer is how many requests may wait for one record. A host has two relays and itself.
	maxAnswersOfOffer = 8

	// maxVotesBeyondLimit allows one for each epoch that a host may have unsaved, and as many again.
	maxVotesBeyondLimit = 2 * chain.MaxUnsavedEpochs
	maxUnvoted          = 256
	// maxUnsecured bounds a life's stored records whose receipts wait for the peers.
	maxUnsecured = 1024
	ballotMemory = 448

	// maxIdleDesks is more than the goroutines that are usually at work together. Each has a box.
	maxIdleDesks = 16

	// A box has room for about one message of a relay. All boxes may take one part in boxesPartOfRoom of the waiting room.
	bytesInBox      = 64 << 10
	boxesPartOfRoom = 2
	usualFrame      = 768

	// streamsLoadedAtOnce is how many streams a start looks up side by side, for their votes.
	streamsLoadedAtOnce = 16

	// smallVoteGroup is the number of votes from which a sync is not put off for more.
	smallVoteGroup = 4
	// MaxBacklog is how many offers have to wait for this server's own work to make the carriers wait.
	// With room for under two beats of the fleet, slow servers stopped reading while cores were idle.
	MaxBacklog = 64 << 10
	// Offers whose votes wait for the disk may take one part in so many of the waiting room.
	unsyncedPartOfRoom = 3
	// So many decisions share one look at the clock and the disk, and so many items wait for memory side by side.
	storedAtOnce = 512
	warmedAtOnce = 16
	// From so many, which take half a millisecond, it is worth waking other cores.
	storedSideBySide = 512
	// With so much room left in the backlog of logs, no burst of offers can overshoot it.
	ampleBacklog = 256 << 20
)

// What stays in memory.
const (
	// An epoch stays loaded for this long after it was last used. An open one
	// stays for longer than an idle host takes to turn it.
	keepClosedEpoch = 10 * time.Second
	keepOpenEpoch   = 90 * time.Second

	// Fingerprints stay for as long as an offer waits, since copies and the peers' questions come within that time.
	// A whole fleet adds 20 MB of them in a second.
	keepFingerprints = agree.OfferWaits
	newestPagesKept  = 2
	keptPageMemory   = 16

	// When an epoch is unloaded, the outlines of so many epochs stay, unless they have more spans.
	maxRecentOutlines = 3
	maxRecentSpans    = 4

	// headersReadAhead is how many more headers a peer's question has read, since it will ask about those next.
	headersReadAhead = 255

	// Room for so many bytes of hosts' names is allocated at a time.
	namesAtOnce = 16 << 10

	// A sweep visits 10,000 streams in a second.
	sweptAtOnce = 1000
	sweepRest   = 100 * time.Millisecond

	// leastWorthFreeing is the memory below which a stream has nothing worth letting go of.
	leastWorthFreeing = 4 << 10
)

// slowedFor is how long a life counts as slowed after it was refused.
const slowedFor = time.Minute
