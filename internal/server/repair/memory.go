package repair

import (
	"golang.org/x/sync/semaphore"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A memory bounds what some visits hold of their peers' answers.
//
// A visit reserves room before it asks, and gives each peer that much. An answer that
// outgrows the room is cut short, and asked for again with more only if the others do not
// suffice. So nothing waits for memory while it holds up a question that other streams
// share, and a liar who sends without end fills no more than its own room.
//
// A visit takes from these in the order in which they stand, so no two can wait for each other.
type memory struct {
	spans  *semaphore.Weighted // of outlines, from all peers together
	epochs *semaphore.Weighted // that are being fetched
	bytes  *semaphore.Weighted // of shares, from each peer

	// window is the limit of each visit's window. With the oldest fetch beyond it, that is half of bytes,
	// unless that is less than leastWindow.
	window int
}

// newMemory returns one part in so many of what a server may use for repair.
func newMemory(c Config, oneIn int) *memory {
	bytes := max(c.scaled(allBytes/oneIn), largestAnswer)
	return &memory{
		spans:  semaphore.NewWeighted(int64(max(c.scaled(allSpans/oneIn), disperse.Servers*mostSpans))),
		epochs: semaphore.NewWeighted(int64(c.scaled(allEpochs / oneIn))),
		bytes:  semaphore.NewWeighted(int64(bytes)),
		window: max(bytes/2-largestAnswer, leastWindow),
	}
}
