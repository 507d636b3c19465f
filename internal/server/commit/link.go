package commit

import (
	"math"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/server/beat"
)

// A linkMeter turns the queue in front of the server into a Load. Larger batches take fewer bytes
// for the same entries.
//
// A save waits in that queue three times: as an offer, as echoes, and as the peers' word that they have stored
// it. So the load must stay up without a queue to hold it there. It climbs for as long as there is one, and then sinks
// as fast as the link has room to spare.
type linkMeter struct {
	flow linkFlow

	// Only the committer's goroutine uses these.
	load   float64       // from 0 to 1
	lastAt time.Duration // uptime
}

// observe notes the queue at one commit, and returns the load from 0 to 255.
func (m *linkMeter) observe(now, queue time.Duration) uint8 {
	passed := now - m.lastAt
	m.lastAt = now
	if queue > easyQueue {
		excess := float64(queue-easyQueue) / float64(easyQueue)
		m.load += excess * float64(min(passed, beat.Long)) / float64(linkLoadClimbsIn)
	} else {
		room := min(max((m.flow.spare(now)-leastSpare)/(ampleSpare-leastSpare), 0), 1)
		m.load -= max(room*float64(passed)/float64(linkLoadSinksIn), float64(passed)/float64(fullLinksLoadSinksIn))
	}
	m.load = min(max(m.load, 0), 1)
	return uint8(math.MaxUint8 * m.load)
}

// A linkFlow compares the rate at which offers come with their rate when they last came out of a queue,
// which is all that the link carries. It is safe for concurrent use.
type linkFlow struct {
	mu        sync.Mutex
	lastAt    time.Duration // uptime
	wasQueued bool          // the frame then

	// Each of these sums fades as its own time passes.
	recentBytes, queuedBytes, queuedSeconds float64
}

func fading(passed time.Duration) float64 { return math.Exp(-passed.Seconds() / flowWindow.Seconds()) }

func (f *linkFlow) note(bytes int, queued, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	passed := max(now-f.lastAt, 0)
	kept := fading(passed)
	f.lastAt += passed
	f.recentBytes = f.recentBytes*kept + float64(bytes)
	isQueued := queued > easyQueue
	if isQueued && f.wasQueued {
		f.queuedBytes = f.queuedBytes*kept + float64(bytes)
		f.queuedSeconds = f.queuedSeconds*kept + passed.Seconds()
	}
	f.wasQueued = isQueued
}

// spare returns the part of the link that offers leave free. Of one that has never had a queue, that is all.
func (f *linkFlow) spare(now time.Duration) float64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.queuedBytes == 0 {
		return 1
	}
	rate := f.recentBytes * fading(now-f.lastAt) / flowWindow.Seconds()
	return 1 - rate*f.queuedSeconds/f.queuedBytes
}
