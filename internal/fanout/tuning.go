package fanout

import "time"

// Tuning. None of it is part of the protocol.

// windows bounds the bytes of each lane that a server has not answered. That is also
// the most that a later lane can put in the way of an earlier one.
//
// A server paces backfill by answering late, and refuses it once a second's worth is waiting.
// The windows of forty relays together have to stay below that, at its slowest pace.
var windows = [laneCount]int{quiet: 8 << 20, loud: 3 << 20, backfill: 512 << 10}

// How things are sent.
const (
	// loudAfter is how many bytes one server may owe a stream an answer for, before the
	// stream goes behind the others. A usual host has a hundredth of that.
	loudAfter = 64 << 10

	// On a full link, loud streams get one byte for so many of the quiet ones'.
	quietPerLoud = 3
	// A fleet's loudest host brings two fifths as much as a thousand others, and would fall ever further behind them in a long overload.
	quietPerLoudInABacklog = 2

	// roundSize is about the most that is written to a server before the lanes are
	// looked at again.
	roundSize = 128 << 10

	// What a part counts for, besides a share's data.
	shareOverhead = 210
	questionSize  = 128

	// Beyond those of leastResending streams, a server is sent what it has been keeping in resentAhead.
	leastResending = 3
	resentAhead    = 250 * time.Millisecond

	// A resending no longer counts against the window once later things have been answered for so many ticks.
	// An honest server keeps back at most half of mostKeptBack for the large queues of one connection.
	ticksUntilKeptBack = 3
	mostKeptBack       = 8 << 20

	// parcelSize bounds a column of several items. It is thus also the most that a loud stream
	// gets in one turn, unless a single share is larger.
	parcelSize = loudAfter

	// toldInTurn is how many Owners one goroutine tells after an event.
	toldInTurn = 32

	// nearTheEnd is how many tracks one that joins a line may pass without being sorted apart.
	nearTheEnd = 8

	// warmAhead is how many shares ahead their memory is loaded.
	warmAhead = 2

	// slotsPerTrack is enough for the open epoch, the one before, and one that is resent.
	slotsPerTrack = 3
)

// How long things are waited for.
const (
	// A stream rests after a refusal. The rest doubles until a receipt comes.
	shortestRest    = 50 * time.Millisecond
	longestRest     = time.Second
	wakeRestedEvery = 25 * time.Millisecond

	// A server that has been too slow for a live share is resent nothing for this long.
	noResendingAfterSkip = 250 * time.Millisecond

	// staysLoadedFor is half of the time for which a server keeps a closed epoch that is not in use.
	staysLoadedFor = 5 * time.Second

	// After this long, and at the next tick, a request does without a server's answer.
	questionPatience  = time.Second
	resendingPatience = 20 * time.Second
)

// What a server pays for the work that it causes in vain (R26).
const (
	// An honest server signs once for many offers, and each round pays for two signature checks.
	checksPerRound = 2
	maxChecks      = 256
	// But it signs for parcels and checkpoints apart, and by its own beat. So further checks wait only beyond this rate.
	// A rest after each would have an honest server's answers fall behind just when the relay has few rounds.
	unpaidChecksPerSecond = 1000
	unpaidChecksAtOnce    = 100

	// staleFileRest follows each cluster file that it cannot have had a reason to show.
	staleFileRest = time.Second

	largestAck      = 256 << 10        // three bytes for each offer of a whole commit, and its proof
	largeFrameLasts = 30 * time.Second // a server's claim that it needs a larger frame

)

// How a dead connection is told from a quiet one.
const (
	tickEvery = time.Second

	idleTicksBeforePing = 15 // on a connection with nothing open
	ticksForAnEcho      = 3
	mostExtraTicks      = 30 // for the echo of a server that has been slow before

	// A server has to be heard in more ticks than these before it loses any of those extra ones.
	ticksOfAFreshConnection = 10

	// A link's queue may grow to so many times what the last save took before the next save shows it.
	queuePerSave       = 8
	mostTicksForAQueue = 8
)

// How the links are timed.
const (
	gaugeEvery        = 20 * time.Millisecond
	longestEchoStands = time.Second
	forgetOneIn       = 2000 // a link's least time grows by this part of the time that passes

	// See neededQueue.
	usualSyncs         = 40 * time.Millisecond // of a save, with the beats that they wait for
	overtakenAtTimes   = 2
	hostsOfLateSaves   = 8
	mostOffersSearched = 256

	// See queueInSaves. A host waits four times the longest for a hedge, which doubles its usual wait.
	usualSave           = 80 * time.Millisecond
	queuesInASave       = 3 // as an offer, as echoes, and as the word that it is stored
	longestQueueInSaves = 30 * time.Millisecond
)

// How far a relay runs ahead of the servers. journal/horizon.md has the measurements.
const (
	horizonAhead        = 300 * time.Millisecond
	longestCountedPause = 4 * time.Millisecond // so the horizon is at least a hundred requests ahead
	lookAtHorizonEvery  = 10 * time.Millisecond
	usualWaitInLine     = 10 * time.Millisecond // for the next write
)

// How much servers that are short of time may have begun. journal/finishing-what-is-begun.md has the measurements.
const (
	shortOfTimeFrom   = 50 * time.Millisecond // of a ping, beyond the distance
	shortOfTimeLasts  = 2 * time.Second
	begunAhead        = 800 * time.Millisecond // well within the 3 s for which a server counts echoes
	savesCountFor     = 2 * time.Second        // saves come in bursts, and the room must not follow the top of each
	roundTripsOfASave = 3
	leastBegun        = 64
	passedOverAtTimes = 2
	usualOfSaves      = 32
	hopelessAfter     = 3 * time.Second
)

// When a stream sits out at a slow server.
const (
	holesApart     = 2 * time.Second
	shortestSitOut = time.Second
	longestSitOut  = 8 * time.Second
	// longestHeldBack is well within the time for which a server keeps its peers' echoes.
	longestHeldBack = time.Second
)

// When a server is dialled again.
const (
	redialSoon = 50 * time.Millisecond // on average, while the server is needed
	redialLate = 2 * time.Second       // at most, while the other servers are enough

	redialInAFleet = 5 * time.Second // on average, unless the server has turned calls away

	// savesStalledAfter is how long offers go without a save before the servers that are
	// connected count as too few.
	savesStalledAfter = 150 * time.Millisecond
)

// When a carrier calls a server through another.
const (
	// The sites are looked at once saves have stalled for so long, and for so many times what the last one took.
	lookAtSitesAfter   = 500 * time.Millisecond
	savesInAStall      = 4
	silentSitePatience = 400 * time.Millisecond // beyond what the slowest handshake took

	detourAfter = 3 * time.Second // without a save

	// Between two rounds in which no helper got through.
	shortestDetourPause = 5 * time.Second
	longestDetourPause  = 20 * time.Second

	reviewDetourEvery = 4 * time.Second
	directWayPatience = 2 * time.Second

	// How long an offer may wait for the far server before the next helper is tried.
	firstDetourPatience   = 5 * time.Second
	longestDetourPatience = 80 * time.Second
)
