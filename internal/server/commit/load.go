package commit

import "time"

// A loadMeter turns commits into the Load of an Ack. A server's work goes by the
// batch far more than by the byte, so emitters relieve it by lingering longer.
// Only the committer's goroutine uses it.
type loadMeter struct {
	cores int // at the start: a quiet process may give some up

	lastCommit    time.Duration // uptime
	recentRecords float64       // in about the last loadWindow
	usualWait     float64       // for a commit, in nanoseconds
	usualByCores  float64       // the load that the processors stand for, before it is bounded

	busyShare     func() float64 // or nil
	processorTime func() time.Duration
	sampledAt     time.Duration // uptime
	sampledTime   time.Duration // what processorTime returned then
	coresInUse    float64
}

// observe notes one commit, and returns the load from 0 to 255. That is the worst of three
// measures: how long offers wait, the processors in use, and the rate of records. The first two
// show an overload only once it has begun, and a fleet then takes seconds to work that off.
func (m *loadMeter) observe(now time.Duration, records int, wait time.Duration) uint8 {
	weight := min(1, float64(now-m.lastCommit)/float64(loadWindow))
	m.lastCommit = now
	m.recentRecords = m.recentRecords*(1-weight) + float64(records)
	// The wait moves slowly, since one slow fsync is not load.
	m.usualWait += (float64(wait) - m.usualWait) * min(weight/4, 0.1)

	ratePerCore := m.recentRecords / loadWindow.Seconds() / float64(m.cores)
	byWait := (m.usualWait - float64(easyWait)) / float64(hardWait-easyWait)
	byCores := -m.spareCores(now) / ((exhaustedShare - strainedShare) * float64(m.cores))
	if m.busyShare != nil {
		byCores = max(byCores, (m.busyShare()-strainedMachine)/(exhaustedMachine-strainedMachine))
	}
	// So do the processors. A collection fills them for a moment, and a longer linger would only add to its delay.
	m.usualByCores += (max(byCores, -1) - m.usualByCores) * weight * float64(loadWindow) / float64(coresWindow)
	byCores = min(m.usualByCores, reliefFromLinger(ratePerCore))
	byRate := (ratePerCore - easyRate) / (hardRate - easyRate)
	return uint8(255 * min(1, max(0, byWait, byCores, byRate)))
}

// reliefFromLinger bounds the load that busy processors may stand for, while so many
// records arrive in a second for each core. From 1 on it is no bound.
//
// Larger batches save only the work that goes by the batch. An attacker can keep the
// processors busy with handshakes and questions, and the collector with their garbage.
// Honest hosts would then wait twice as long, and that would relieve nothing.
func reliefFromLinger(ratePerCore float64) float64 {
	part := ratePerCore / worthRelieving
	return part * part
}

// spareCores returns how many more cores the process could use. It may be negative.
func (m *loadMeter) spareCores(now time.Duration) float64 {
	if now-m.sampledAt >= loadWindow {
		used := m.processorTime()
		m.coresInUse = float64(used-m.sampledTime) / float64(now-m.sampledAt)
		m.sampledAt = now
		m.sampledTime = used
	}
	return strainedShare*float64(m.cores) - m.coresInUse
}

// coresForOtherWork is spareCores for repair and rebuilds (R17). Under a heavy load they also leave room
// for whatever else runs on the machine, since live writes wait for a processor whoever has it.
func (m *loadMeter) coresForOtherWork(now time.Duration) float64 {
	spare := m.spareCores(now)
	if m.busyShare == nil || !m.isHeavy() {
		return spare
	}
	return min(spare, (strainedMachine-m.busyShare())*float64(m.cores))
}

func (m *loadMeter) isHeavy() bool { return m.recentRecords/loadWindow.Seconds() >= heavyLoad }
