package lost

import "time"

// None of these values is part of the protocol.
const (
	// Between two passes lies restForStream for each stream, and at least shortestRest.
	restForStream = 250 * time.Microsecond
	shortestRest  = 250 * time.Millisecond

	// What is awaited is first listed after awaitedRest. The rest between two such passes is longer by
	// awaitedRestFactor times as long as the first of them took.
	awaitedRest       = 10 * time.Second
	awaitedRestFactor = 4

	// The rest between two searches for what repair fails to fetch is unfetchedRest,
	// and unfetchedRestFactor times as long as the first of them took.
	unfetchedRest       = 2 * time.Second
	unfetchedRestFactor = 10

	// maxHoles bounds what a stolen host can make a server remember of one stream. The last stands for all further ones.
	maxHoles = 64
	// maxEpochsRead bounds the work that it can cause in one pass.
	maxEpochsRead = 4096

	// In one pass, each peer is asked about at most tailsInAPass ends, and gets tailsPatience for all of them.
	tailsInAPass  = 256
	tailsPatience = 2 * time.Second
)
