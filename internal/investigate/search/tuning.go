package search

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/recording"
)

const (
	// A running host begins its next epoch after usualEpoch, even if it has nothing to log. It may be late until longestEpoch.
	usualEpoch   = time.Minute
	longestEpoch = time.Duration(recording.LongestEpoch) * time.Microsecond
	// betweenCensuses is the pause before the servers are asked again about such a host.
	betweenCensuses     = 500 * time.Millisecond
	mostBetweenCensuses = 2 * time.Second // while idle hosts are awaited
	// longestSilence is how old the last seal of a running host can seem: an epoch, a save and some error of its clock.
	longestSilence = 90 * time.Second
	// beforeLastSeal is how far before that seal a window has to end, for the seal to prove its edge.
	beforeLastSeal = time.Second
	// leastBacklog is for how long after a stop a host's entries may be late ones, or longer if the stop was longer.
	// Senders take up to minutes to call again.
	leastBacklog = 10 * time.Minute
)

// Bounds on memory.
const (
	// MaxContext is the most entries that can be asked for on each side of a hit.
	MaxContext = 100
	// contextRoom is for the entries that all hosts keep in case a hit follows.
	contextRoom = 128 << 20
	// All hosts share sharedSpotsOfAKind, and each may list between the least and the most. The rest are summed up in one more.
	sharedSpotsOfAKind = 80_000
	leastSpotsOfAKind  = 2
	maxSpotsOfAKind    = 20
	maxBacklogs        = 100
	// mergedAtOnce files of hits are open together, each with one entry in memory.
	mergedAtOnce = 128
	fileBuffer   = 16 << 10
	// sortedAtOnce bytes of hits are put in the order of their events in memory. Each counts for hitOverhead more.
	sortedAtOnce = 64 << 20
	hitOverhead  = 512
	// patternsReported are named in a report. Its digest stands for them all.
	patternsReported = 100
)

// The index.
const (
	// indexersLag is how long after its end an hour is indexed. By then a running host has begun an epoch beyond it, and sealed that epoch's receipts.
	indexersLag = 5 * time.Minute
	// edgeOfAnHour is how far a batch, an epoch or a note can reach across the edge of an hour.
	edgeOfAnHour = 2 * time.Minute
	betweenTries = time.Minute
	// longestSave is how long an indexer with an end waits for a ticket to be saved.
	longestSave = time.Minute

	// roomForKeys, of eight bytes each, is shared by the hosts that are being indexed.
	roomForKeys      = 1 << 27
	keysBookedAtOnce = 1 << 12
	// A file is written once it has pairsInAFile, at about four bytes each.
	pairsInAFile = 1 << 25
	filesAtOnce  = 256
	// maxRoutes is for the sources of one host's hour, and for its inputs.
	maxRoutes = 1000
	// Once a host's skips have findingsInSkips, its further hours with findings are read.
	findingsInSkips = 500
)

// Bounds on the page. Standard output and the JSON report have all the rest.
const (
	patternsOnPage = 5
	rowsOnPage     = 100
	spotsOnPage    = 200
	linesOnPage    = 500
	lineOnPage     = 2000 // bytes
	barColumns     = 200
)

// What an estimate assumes. The rate is for batches of about five entries, and larger ones go up to three times as fast.
const (
	usualEntry           = 300 // bytes
	provenInACoresSecond = 150_000

	// An idle host costs these too.
	bytesOfAnEpoch = 16 << 10
	workForAnEpoch = time.Millisecond
	workForAHost   = 2 * time.Millisecond
	// epochsAtASkip are read to prove its edges, and that nothing was backdated into it.
	epochsAtASkip = 9
)

// mostCounts bounds the values by which hits are counted. A stolen host can seal any number of sources and hours.
const mostCounts = 1 << 18
