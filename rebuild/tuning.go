package rebuild

import "time"

// DefaultPatience is the Patience of an Investigator that sets none.
const DefaultPatience = 10 * time.Second

const (
	progressEvery = 100 * time.Millisecond

	// refreshPatience bounds the handshakes of Refresh.
	refreshPatience = 2 * time.Second
	// spareConnections and that of Refresh are as many as a server is asked fetches at first.
	spareConnections = 3

	// keptBuffer is how large a buffer the writer of evidence keeps between records in any case.
	keptBuffer = 4 << 20
	// readAhead bounds the bytes of evidence that are being proven at one time.
	readAhead = 96 << 20
)

// Making an exhibit.
const (
	// readThrough is how many entries between two chosen ones are read, to spare a further rebuild. It is a few epochs of a usual host.
	readThrough = 10_000
	// wordQuestionsAtOnce bounds the connections to each server.
	wordQuestionsAtOnce = 4
)
