package fetch

import "time"

// None of these values is part of the protocol.

// Packing parts into questions.
const (
	partsInQuestion  = 512
	questionSize     = 8 << 20 // bytes that are expected of one answer
	defaultLargePart = 128 << 10

	// Less than both of these is worth a question only if no other is open.
	sparseParts = 128
	sparseSize  = 1 << 20

	// A busy caller's part is held for at most longestHold times the linger. The caller is asked
	// looksInLinger times in each linger whether it is still busy.
	longestHold   = 50
	looksInLinger = 4
	// Any other caller may be timing the servers, and its parts are held for only a part of the patience.
	holdsInPatience = 4

	// So many questions of a lane may be open to one server: at first and on a fast link, and on
	// the slowest. A lane of large parts may grow further.
	leastOpenQuestions = 2
	openQuestions      = 4
	defaultLargeAtOnce = 16

	// An answer that takes under one part in quickRatio of the patience makes room for quickGrowth more.
	// The next ones may then take five times as long, which is still well within it.
	quickRatio  = 16
	quickGrowth = 4
)

// When an answer is too slow.
const (
	defaultPatience = 10 * time.Second

	// An answer that brings ampleRate bytes a second is fast enough, however fast the others are.
	// A slower one may be paceSlack times as slow as those of four servers.
	ampleRate = 64 << 10
	paceSlack = 8
	// No link is as slow as this. Four liars or more could otherwise trickle for ever.
	hopelessRate = 64
	// However slow a link is, it brings whole packets. Fewer new bytes than this do not count yet.
	leastProgress = 512
	// A pace counts for so many times the patience.
	paceMemory = 10
	// Only the first bytes of an answer earn time. They are as many as the largest honest answer
	// has, so that a liar who trickles junk gains no more than a slow link may need.
	paidBytes = 12 << 20

	// An answer of at least this size shows a pace even if it is over before the first look.
	measurableAnswer = 64 << 10

	looksInPatience = 16
	longestLookGap  = 500 * time.Millisecond

	// The pauses between the questions to a silent server.
	firstProbePause   = 100 * time.Millisecond
	longestProbePause = 5 * time.Second
	maxCutsInProbe    = 16
)

// Answers that nobody waits for.
const (
	// maxLateAnswers of each server may go on for lateAnswerGrace.
	maxLateAnswers  = 32
	lateAnswerGrace = 200 * time.Millisecond
	// So much of one part is passed over, where each frame counts as frameCost bytes more.
	maxUnwantedBytes = 2 << 20
	frameCost        = 16
)

// Hedging. Until one server has delivered, they all get blindHedge.
const (
	blindHedge = 2 * time.Second
	leastHedge = 100 * time.Millisecond
)

// Whom to ask first.
const (
	suspectFor    = 30 * time.Second
	costMemory    = 5 * time.Second
	costOfFailure = 2 * time.Second

	// Between two trials lies the time of so many fetches, and at least leastTrialGap.
	costsInTrialGap = 2
	leastTrialGap   = 500 * time.Millisecond
)

// What speaks against asking a server first. Each outweighs all that come after it.
const (
	demeritSilent  = 4
	demeritSuspect = 2
	demeritLacking = 1
)
