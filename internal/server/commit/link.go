package commit

import (
	"math"
	"time"

	"github.com/shardwitness/shardwitness/internal/server/beat"
)

// A linkMeter turns the queue in front of the server into a Load. Larger batches take fewer bytes
// for the same entries. Only the committer's goroutine uses it.
//
// A save waits in that queue three times: as an offer, as echoes, and as the peers' word that they have stored
// it. So the load must stay up without a queue to hold it there. It climbs for as long as there is one, and then sinks slowly.
type linkMeter struct {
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
		m.load -= float64(passed) / float64(linkLoadSinksIn)
	}
	m.load = min(max(m.load, 0), 1)
	return uint8(math.MaxUint8 * m.load)
}
