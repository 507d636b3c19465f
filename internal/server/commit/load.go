package commit

import (
	"math"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// A loadMeter turns commits into the Load of an Ack. A server's work goes by the
// batch far more than by the byte, so emitters relieve it by lingering longer.
// Only the committer's goroutine uses it.
type loadMeter struct {
	cores int // at the start: a quiet process may give some up

	lastCommit    time.Duration // uptime
	recentRecords float64       // in about the last loadWindow
	usualWait     float64       // for a commit, in nanoseconds
	needed        float64       // see followProcessors

	busyShare     func() float64 // or nil
	processorTime func() time.Duration
	sampledAt     time.Duration // uptime
	sampledTime   time.Duration // what processorTime returned then
	coresInUse    float64
}

// observe notes one commit, at which the hosts are going by the load inForce. It returns the load that this server asks
// for, from 0 to 255. The processors set that before any queue forms. Offers that wait all the same raise it at once.
func (m *loadMeter) observe(now time.Duration, records int, wait time.Duration, inForce uint8) uint8 {
	passed := now - m.lastCommit
	weight := float64(min(passed, loadWindow)) / float64(loadWindow)
	m.lastCommit = now
	m.recentRecords = m.recentRecords*(1-weight) + float64(records)
	// The wait moves slowly, since one slow fsync is not load.
	m.usualWait += (float64(wait) - m.usualWait) * min(weight/4, 0.1)
	// A starved server commits seldom. The time in which it did not for want of offers says nothing.
	m.followProcessors(m.takenShare(now), float64(inForce)/math.MaxUint8, min(passed, max(wait, loadWindow), coresWindow))

	ratePerCore := m.recentRecords / loadWindow.Seconds() / float64(m.cores)
	byProcessors := min(m.needed, reliefFromLinger(ratePerCore))
	byWait := (m.usualWait - float64(easyWait)) / float64(hardWait-easyWait)
	return uint8(math.MaxUint8 * min(1, max(0, byWait, byProcessors)))
}

// followProcessors estimates the load, from 0 to 1, under which strainedMachine of the processors would be taken.
//
// It corrects the load that is in force, and not this server's own last word. So the server that decides has asked
// for about what the hosts were doing already, and the linger makes no leap when another becomes the weakest.
//
// It sinks slowly. Queues may form although processors are idle, and would otherwise form again every second.
func (m *loadMeter) followProcessors(takenShare, inForce float64, passed time.Duration) {
	correction := loadForShare * (takenShare - strainedMachine)
	if inForce > 0 {
		correction = max(correction, -float64(coresWindow)/float64(loadSinksIn))
	}
	estimate := inForce + correction
	m.needed += (estimate - m.needed) * float64(passed) / float64(coresWindow)
	m.needed = max(m.needed, -loadInHand)
}

// withOverload keeps the highest load for a server whose processors are too few even for the longest linger.
// Hosts are patient with their relays then (R45). So the queue alone, which hostile relays can feign, must not reach it.
func (m *loadMeter) withOverload(load uint8) uint8 {
	if m.needed >= 1 && load > quorum.Overloaded/2 {
		return quorum.Overloaded
	}
	return min(load, quorum.Overloaded-1)
}

// takenShare returns the part of its processors that the server could not have had, if it had wanted more.
// That is its own work, the kernel's, its neighbours', and what a virtual machine's host withholds.
// A container's quota can be used up on an idle machine, so the process's own share counts too.
func (m *loadMeter) takenShare(now time.Duration) float64 {
	share := m.usedCores(now) / float64(m.cores)
	if m.busyShare != nil {
		share = max(share, m.busyShare())
	}
	return min(share, 1)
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

func (m *loadMeter) usedCores(now time.Duration) float64 {
	if now-m.sampledAt >= loadWindow {
		used := m.processorTime()
		m.coresInUse = float64(used-m.sampledTime) / float64(now-m.sampledAt)
		m.sampledAt = now
		m.sampledTime = used
	}
	return m.coresInUse
}

// coresForOtherWork returns how many more cores repair and rebuilds could use (R17). It may be negative. Under a heavy load they also leave room
// for whatever else runs on the machine, since live writes wait for a processor whoever has it.
func (m *loadMeter) coresForOtherWork(now time.Duration) float64 {
	if m.isHeavy() {
		return (calmMachine - m.takenShare(now)) * float64(m.cores)
	}
	return calmMachine*float64(m.cores) - m.usedCores(now)
}

func (m *loadMeter) isHeavy() bool { return m.recentRecords/loadWindow.Seconds() >= heavyLoad }
