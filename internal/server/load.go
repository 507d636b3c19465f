package server

import "time"

const (
	// busyRate is the records a second, for each core, at which a server asks for
	// the largest batches. Nearly half of its processors are then in use.
	busyRate = 45_000
	// connectionCost is what reading from and answering one connection counts for,
	// in records. It is most of the work where each host has its own.
	connectionCost = 8
	// Between these waits for a commit, it asks for them whatever the rate.
	easyWait, hardWait = 15 * time.Millisecond, 45 * time.Millisecond
	// Above this share of the processors, offers wait for one although commits are
	// still quick. The kernel and the network need much of the rest.
	strainedShare  = 0.5
	exhaustedShare = 0.7
	loadMemory     = 50 * time.Millisecond
)

// A loadMeter turns commits into the Load of an Ack. A server's work goes by the
// batch far more than by the byte, so emitters relieve it by lingering longer.
type loadMeter struct {
	cores   int // at the start: a quiet process may give some up
	last    time.Duration
	records float64 // in about the last loadMemory
	wait    float64

	processorTime func() time.Duration
	sampled, used time.Duration // the process's CPU time, and when it was read
	inUse         float64       // cores
}

func (m *loadMeter) observe(now time.Duration, records int, wait time.Duration) uint8 {
	weight := min(1, float64(now-m.last)/float64(loadMemory))
	m.last, m.records = now, m.records*(1-weight)+float64(records)
	m.wait += (float64(wait) - m.wait) * min(weight/4, 0.1) // one slow fsync is not load
	byRate := m.records / loadMemory.Seconds() / float64(busyRate*m.cores)
	byWait := (m.wait - float64(easyWait)) / float64(hardWait-easyWait)
	byCores := -m.spare(now) / ((exhaustedShare - strainedShare) * float64(m.cores))
	// Squared, so that a server with room to spare costs nobody any time.
	return uint8(255 * min(1, max(byRate*byRate, byWait, byCores)))
}

// spare returns how many more cores the process could use. It may be negative.
func (m *loadMeter) spare(now time.Duration) float64 {
	if now-m.sampled >= loadMemory {
		used := m.processorTime()
		m.inUse = float64(used-m.used) / float64(now-m.sampled)
		m.sampled, m.used = now, used
	}
	return strainedShare*float64(m.cores) - m.inUse
}
