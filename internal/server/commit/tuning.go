package commit

import "time"

// Tuning. None of it is part of the protocol.

// Groups.
const (
	// A group of less than smallGroup bytes waits for a long beat, unless an offer is urgent.
	smallGroup = 4 << 10
	// One of largeGroup bytes never does, unless it is a fleet's.
	largeGroup = 1 << 20

	// These many bytes may wait for a commit: from one caller, and of backfill.
	// The first is twice the room that floods share, so they cannot fill their carrier's.
	maxQueuedByCaller = 8 << 20
	maxQueuedBackfill = 2 << 20
	// A caller that has brought this much would soon have to wait for its group.
	urgentFromCaller = maxQueuedByCaller / 4
	// recordOverhead is what a record counts for beyond its data.
	recordOverhead = 512

	// repairShards is how many runs can be encoded side by side.
	repairShards = 4

	// fullDiskRetry is the pause between two attempts to write to a full disk.
	fullDiskRetry = 100 * time.Millisecond
)

// Answers.
const (
	// signEvery spaces the signatures for secured records. Most of a beat's are secured at one moment,
	// which depends on the peers' distance. So these do not wait for the next beat.
	signEvery = 2 * time.Millisecond
	// maxReusedAnswers is the most answers for which an emptied list keeps room.
	maxReusedAnswers = 1 << 10
	// flushAtOnce is how many emitters one goroutine writes to after a commit.
	flushAtOnce = 32
	// wordsGatherFor is how long a word waits for others to share its signature.
	wordsGatherFor = 50 * time.Millisecond
	// soon is the longest that a word waits for other answers to go with. It is just over smallGroupEvery.
	soon = 15 * time.Millisecond
	// maxUnsent is how many bytes of answers an emitter may leave unread.
	maxUnsent = 8 << 20
)

// The queue in front of the server.
const (
	// Repair stands back while offers queue for leastBacklog: see backlog.
	leastBacklog   = 75 * time.Millisecond
	backlogLasts   = time.Second
	believedAtOnce = 50 * time.Second
	// Of that, so much may go on being needed while there is no queue.
	neededAtOnce = 40 * time.Second

	transitEvery = 10 * time.Millisecond // between two medians
	timingLasts  = time.Second
)

// The load that is reported to emitters.
const (
	// recordsPerConnection is what reading from and answering one connection counts
	// for. It is most of the work where each host has its own.
	recordsPerConnection = 8

	// Between these two waits, in transit and for a commit, a server asks for ever larger batches.
	easyWait = 15 * time.Millisecond
	hardWait = 45 * time.Millisecond

	// While the queue in front of the server is twice easyQueue, the load climbs all the way in
	// linkLoadClimbsIn. A longer queue is that much quicker.
	easyQueue        = 10 * time.Millisecond
	linkLoadClimbsIn = 125 * time.Millisecond
	// It sinks all the way in the first time if an ample part of the link is spare, and in the second if hardly any is.
	linkLoadSinksIn      = 1500 * time.Millisecond
	fullLinksLoadSinksIn = 20 * time.Second
	ampleSpare           = 0.14
	leastSpare           = 0.06
	// A queue that is gone sooner than the first time was a hiccup. One that stands for the second shows the link's width.
	queueCountsAfter = 25 * time.Millisecond
	queueStandsAfter = 80 * time.Millisecond
	// A queue that grows by leastLeap between two commits is a stall's, while it shrinks by this part of the time that passes.
	leastLeap        = 25 * time.Millisecond
	stallDrainsOneIn = 8
	// flowWindow is about how far back the link's rates look.
	flowWindow = 250 * time.Millisecond

	// Above this share of the processors, offers wait for one although commits are still quick. It counts
	// all that runs on them. On some virtual machines the network and the host take nearly half.
	// Real machines queue from 0.88 on, and each 0.01 less costs a fleet about 9 ms of linger (journal/three-out.md).
	strainedMachine = 0.86
	// Repair, replays and rebuilds fill the processors only up to this share. If they went on to the
	// one above, the load would never sink again, and the hosts would linger for as long as that work lasted.
	calmMachine = 0.75

	// The whole range of the load takes about two fifths off a strained server's share, and most of that in
	// its first half. With thrice the loadForShare the linger would overshoot there: see journal/linger-by-processors.md.
	loadForShare = 2.5
	// With room to spare, the load sinks all the way in this time.
	loadSinksIn = 12 * time.Second
	// A server with room counts its load as so far below zero. A collection fills the processors
	// for a moment, and a longer linger would only add to its delay.
	loadInHand = 0.15
	// A peer's load counts for so long. It is sent with each frame of echoes, and so at least once a second.
	peersLoadLasts = 1500 * time.Millisecond

	// From so many records a second for each core, batches count in full as the cause of
	// busy processors.
	worthRelieving = 18_000

	// Below so many records a second, a busy neighbour on the machine does not make repair crawl.
	heavyLoad = 8000

	// loadWindow is about how far back the measure of load looks.
	loadWindow = 50 * time.Millisecond
	// coresWindow is the same for the processors.
	coresWindow = 800 * time.Millisecond
)
