package catchup

import "time"

// None of these values is part of the protocol. They decide how soon and how often
// something is tried, and never what counts as held.
const (
	// PageEpochs is how many epochs of a stream one visit looks at.
	PageEpochs = 64
	// maxPageWidth bounds how far a page is widened over epochs that do not exist.
	maxPageWidth = 1 << 28

	// maxClaimStretches bounds what is kept of one peer's stretches of one stream.
	maxClaimStretches = 16
	// maxClaimDoubts bounds the ranges of epochs that they put in doubt.
	maxClaimDoubts = 4

	// Visits is how many visits may be under way at once. It takes thousands to fill
	// questions of hundreds of parts. The streams that have failed get retryVisits more.
	Visits      = 2048
	retryVisits = 256
	// While streams are waiting, visits begin in waves of one part in so many of those.
	wavesInLane = 4

	// A pass is stuck once a page has failed so many tries, or after so many pages in
	// a row that brought nothing.
	triesAtAPage = 3
	maxIdlePages = 256

	// A failed try is followed by a rest of firstRest. After a failed pass the rest
	// doubles each time, up to longestRest.
	firstRest   = 250 * time.Millisecond
	longestRest = time.Minute
	// Epochs that are new meanwhile are tried after restBeforeNewEpochs.
	restBeforeNewEpochs = 4 * time.Second
	// ownFaultRest follows a visit that this server's own disk has spoiled. It does
	// not grow, so that the server goes on at once when the disk has room again.
	ownFaultRest = time.Second

	// A server with farBehind work left (see workOf) has hosts resend nothing.
	farBehind = 25_000

	// A visit takes about as long as repairing entriesInAVisit entries more. The time to go
	// is judged by the last part of the time so far, within bounds.
	entriesInAVisit  = 120
	partOfTimeJudged = 4
	shortestJudged   = 1500 * time.Millisecond
	longestJudged    = time.Minute
	longestForecast  = 1000 * 24 * time.Hour

	// believeAfreshEvery is the longest that a cleared doubt stays cleared.
	believeAfreshEvery = 10 * time.Minute

	// lateLists is how long the lists of the last three peers are waited for, once
	// six have been read. A peer that answers, and is only slow with its list, gets slowLists.
	lateLists = 5 * time.Second
	slowLists = 30 * time.Second
)
