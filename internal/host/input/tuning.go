package input

import "time"

// When an input counts as held back (R25).
const (
	// lookEvery is how often each input is looked at.
	lookEvery = time.Second
	// heldBackAfter is how long an input may be held back without a note. It is the
	// same as for a freeze: a machine that is merely overloaded stalls for less.
	heldBackAfter = 10 * time.Second
	// stuckLooks is for how many looks a stop waits for an input that does nothing. It is
	// longer than heldBackAfter, so that the time is sealed.
	stuckLooks = 15
	// flowingBytes is what an input has to hand over between two looks for its
	// waiting to be the ordinary backpressure of a fast pipe.
	flowingBytes = 256 << 10
)

// How inputs stop.
const (
	// signalLag is how long after the death of a pipe's writer the emitter may hear of the signal that
	// both were sent. If it takes longer, half a line is sealed with a note instead of being refused.
	signalLag = 100 * time.Millisecond
	// usualStop is how long the inputs take to stop if no client is slow, and the servers are up.
	usualStop = 3 * grace
	// catchUpTime is how long files and journals get to be read as far as they went at the signal.
	catchUpTime = StopTime / 2
)

// longestWaitForOthers is how long a follower's start waits for the others to reserve their files.
const longestWaitForOthers = time.Second

// How files are found.
const (
	// patternInterval is how often a pattern is matched.
	patternInterval = 100 * time.Millisecond
	// mostMembers is how many logs all patterns together may match.
	mostMembers = 1024
	// mostGoneMembers is how many logs that were removed or moved away they keep open besides.
	mostGoneMembers = 1024
	// mostReadingsOfAFolder bounds the search in one that keeps changing.
	mostReadingsOfAFolder = 5
	// A member whose log has not changed for dormantAfter looks less often, for every filesAtFullPace that are open.
	dormantAfter    = 5 * time.Second
	filesAtFullPace = 128
	// mostReportedWrites is how many of the kernel's reports are read at once. It is what a queue holds by default.
	mostReportedWrites = 16384
	// mostSearchedNames bounds a start's search for a log's moved files, and each step of a pattern.
	mostSearchedNames = 20_000
)

// How fast followed files are read a second time, in bytes (see recheck.go).
const (
	// recheckRate is for a second, and for all logs together. A large log that keeps growing is read
	// again without end, perhaps from its disk.
	recheckRate      = 1 << 20
	leastRecheckRate = 16 << 10 // of one log
	// hurriedRecheck is read at each look, of a file that has been removed.
	hurriedRecheck = 8 << 20
	// lastRecheck is read at once before a file is closed for good.
	lastRecheck = 64 << 20
)

// maxConnections bounds the connections of one listener. More wait their turn.
const maxConnections = 256

// How large a request over HTTP may be.
const (
	// maxBody holds for a body as sent, and again once unpacked. It is above the 20 MiB that
	// OpenTelemetry's Collector takes, and below a doubling of the buffer.
	maxBody = 30 << 20
	// mostCounted is how much of a refused body is looked through for lines.
	mostCounted = 256 << 20
	// maxBodies is how many one listener holds at once, as they were sent.
	maxBodies = 8
)

// How long a request over HTTP waits, and is remembered.
const (
	// stallTime is how long a client waits for its turn, or for an emitter that cannot save.
	// It is half of what OpenTelemetry's exporters wait.
	stallTime = 5 * time.Second
	// roomRetry is how often a refusal that moves a request's position asks for room.
	roomRetry = 20 * time.Millisecond
	// longestWaitForASave is shorter than the minute after which proxies give up.
	longestWaitForASave = 10 * stallTime
	// shortestTimeout is the least that a client waits if it wants an answer at all. One that leaves before usualTimeout
	// may also have been slow to hang up. Both matter only for a request that has neither a key nor a date.
	shortestTimeout = 80 * time.Millisecond
	usualTimeout    = 500 * time.Millisecond
	// longestRoundTrip is how long a distant client's kernel gets to show whether the client is there. That is checked every replyInterval.
	longestRoundTrip = time.Second
	replyInterval    = 2 * time.Millisecond
	// keepDigestFor is when the digest of an unconfirmed request without a key is wiped, after
	// its save. Shippers try again sooner.
	keepDigestFor = 2 * time.Minute
	// mostUnsavedRequests bounds the copies from a client without keys that changes its request at each try.
	mostUnsavedRequests = 64
	// mostUnkeyed counts those that are saved or under way too.
	mostUnkeyed = 2048
	// mostKeys holds for confirmed requests, and again for unconfirmed ones. Each has a
	// position, of which the spool keeps 32,768.
	mostKeys = 4096
)

// How much of unfinished messages and requests one listener holds (see bufferClaim).
const (
	smallMessage     = 64 << 10
	maxLargeMessages = 24
	smallBody        = 1 << 20
	maxLargeBodies   = 2
)

// How many files a follower keeps open, and for how long.
const (
	// maxOpenFiles is most of a year of daily rotations.
	maxOpenFiles = 256
	// maxOpenFilesOfAll is shared among the followers. Each may have as many copies open
	// again, and all of those need a position, of which the spool keeps 32,768.
	maxOpenFilesOfAll = 1536
	// maxOpenFilesWithMembers is how many all followers may have, before a pattern's members get only minOpenFiles.
	maxOpenFilesWithMembers = 6144
	// minOpenFiles is what a follower gets however many others there are.
	minOpenFiles = 3
	// keepRemovedFor is how long a file without a name has to stand still. Its blocks
	// are not freed until then.
	keepRemovedFor = 10 * time.Minute
	// keptForAStart is how long a start has to take the removed files that the last run has left with systemd.
	keptForAStart = time.Minute
)
