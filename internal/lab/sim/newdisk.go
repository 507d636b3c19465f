package sim

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/wire"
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

		w.tell("%s has its clock set right, and is told the date", n.name)
		n.kill()
		n.clockError.Store(0)
		n.clockIs = time.Now()
		n.start()
		w.sleep(closingTime)
		w.checkClosedNothing(n)
	})
}

// checkClosedNothing asks n as a peer would. One server's closing deletes nothing yet,
// but it lasts, and the same mistake on six more would.
func (w *world) checkClosedNothing(n *node) {
	peerKeys := w.nodes[(n.index+1)%len(w.nodes)].keys.Keys
	asPeer := wire.AsServer(peerKeys[len(peerKeys)-1].Sign)
	err := w.ask(asPeer, n, &wire.AskStretches{}, func(frame wire.Frame) error {
		var list wire.Stretches
		if err := frame.Decode(&list); err != nil {
			return err
		}
		for _, listed := range list.Streams {
			if listed.Closed > 0 {
				w.violated("R14", "%s has closed %v below epoch %d, although all of it is young", n.name, listed.Stream, listed.Closed)
			}
		}
		return nil
	})
	if err == nil {
		w.saw("a server whose clock had been wrong had closed nothing")
	}
}
