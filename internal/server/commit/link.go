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
	easyAt time.Duration // when there last was no queue
}

// observe notes the queue at one commit, and returns the load from 0 to 255.
func (m *linkMeter) observe(now, queue time.Duration) uint8 {
	passed := now - m.lastAt
	m.lastAt = now
	if queue <= easyQueue {
		m.easyAt = now
	}
	if now-m.easyAt >= queueCountsAfter {
		excess := float64(queue-easyQueue) / float64(easyQueue)
		m.load += excess * float64(min(passed, beat.Long)) / float64(linkLoadClimbsIn)
	} else {
		room := min(max((m.flow.spare(now)-leastSpare)/(ampleSpare-leastSpare), 0), 1)
		m.load -= max(room*float64(passed)/float64(linkLoadSinksIn), float64(passed)/float64(fullLinksLoadSinksIn))
	}
	m.load = min(max(m.load, 0), 1)
	return uint8(math.MaxUint8 * m.load)
}

// A linkFlow compares the rate at which offers come with their rate when they last came out of a standing queue,
// which is all that the link carries. It is safe for concurrent use.
type linkFlow struct {
	mu     sync.Mutex
	lastAt time.Duration // uptime
	rate   float64       // in bytes a second
	width  float64       // likewise, or zero if it is unknown

	easyAt      time.Duration // when a frame last came without a queue
	queuedBytes int           // since then
}

func fading(passed time.Duration) float64 { return math.Exp(-passed.Seconds() / flowWindow.Seconds()) }

func (f *linkFlow) note(bytes int, queued, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	passed := max(now-f.lastAt, 0)
	f.lastAt += passed
	f.rate = f.rate*fading(passed) + float64(bytes)/flowWindow.Seconds()
	if queued <= easyQueue || passed >= queueCountsAfter { // a full link has no such pause
		f.easyAt = now
		f.queuedBytes = 0
		if f.rate > f.width*(1+leastSpare) {
			f.width = 0 // that queue had another cause
		}
		return
	}
	f.queuedBytes += bytes
	if stood := now - f.easyAt; stood >= queueStandsAfter {
		f.width = float64(f.queuedBytes) / stood.Seconds()
	}
}

// spare returns the part of the link that offers leave free, or all if its width is unknown.
func (f *linkFlow) spare(now time.Duration) float64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.width == 0 {
		return 1
	}
	return 1 - f.rate*fading(now-f.lastAt)/f.width
}
