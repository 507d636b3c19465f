package sim

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
)

// newDiskClockFault is a server that boots with a new disk and a wrong clock, and whose
// operator then follows the runbook. A wipe and a jump of the clock meet too seldom to
// guard R14, and neither has anyone confirm the time afterwards.
const newDiskClockFault = "new-disk-clock"

// closingTime is enough for a server to refill, and then to close what it finds due.
const closingTime = 16 * time.Second

// replaceDiskUnderWrongClock is for plans without an outage, in which nothing grows old.
func (w *world) replaceDiskUnderWrongClock() {
	f := &fault{world: w, kind: newDiskClockFault}
	suits := func(n *node) bool { return n.lie == "" && f.canAffordToLose(n) }
	f.withNode(suits, func(n *node) {
		f.announce("%s starts with an empty disk, and a clock that is wrong by %v", n.name, w.plan.newDiskClockError)
		for _, s := range w.streams {
			s.clockJumped = true
		}
		n.kill()
		n.noteLoss()
		n.replaceDisk(faultfs.New())
		n.clockError.Store(int64(w.plan.newDiskClockError))
		n.start()
		w.sleep(closingTime)

		w.tell("%s has its clock set right", n.name)
		n.kill()
		n.clockError.Store(0)
		n.start()
		w.sleep(closingTime)
	})
}
