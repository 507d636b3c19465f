package agree

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// These three divide the time for which a peer's word may count (R36), and must not add up to more.
const (
	// EchoedWithin is the most that may pass between finding a record unrivalled, and choosing the nonce for its echo.
	EchoedWithin = quorum.PeerFreshFor / 5
	admittedFor  = quorum.PeerFreshFor / 2
	talliedFor   = quorum.PeerFreshFor - EchoedWithin - admittedFor
)

// storedCountsFor is how long after its nonce a peer's word counts that it has stored a record (R41).
const storedCountsFor = quorum.PeerFreshFor - EchoedWithin

// The rest is tuning, and not part of the protocol.

// Questions.
const (
	// lateAfter is how long a vote waits to be secured before the peers are asked.
	lateAfter = 250 * time.Millisecond
	// If others are being secured, it also waits so many times as long as so many of the last took. See takeIfLate.
	lateAtTimesUsual  = 5
	usualOf           = 256
	probesAtOnce      = 32
	probeNewestEvery  = 100 * time.Millisecond
	probesForAnswered = 4

	askAgainAfter = 400 * time.Millisecond
	// questionsPerSecond counts ballots. A second's worth may be asked at once.
	questionsPerSecond = 5000
)

// promptWithin is how soon after a server's vote a peer that keeps up has stored the record.
const promptWithin = 125 * time.Millisecond

// Rolls.
const (
	// namesKeptFor is how far a peer may lag behind before its runs cannot be checked, if there is room.
	namesKeptFor = 2 * time.Second
	// A run that is further ahead than this is of another start of its relay.
	furthestAhead      = 1 << 20
	linesForWaitingRun = 8
	digestsKept        = 12
)

// Rings.
const (
	smallestRing = 64
	recentEchoes = 16 << 10
	// roomForgivenIn is how often a peer may fill its whole room with echoes that are never used.
	roomForgivenIn  = 10 * time.Second
	bucketsPerPlace = 2
	// longestBucket bounds the work that a peer causes with many echoes of one locator.
	longestBucket = 16
	// echoesForClass is how much of a peer's room there is for each class of locators.
	echoesForClass = 2
	// warmAtOnce is how many searches wait for memory side by side.
	warmAtOnce = 16
)
