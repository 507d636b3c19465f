package sim

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// newDiskClockFault is a server that boots with a new disk and a wrong clock, which is
// then put right. A wipe and a jump of the clock meet too seldom to guard R33.
const newDiskClockFault = "new-disk-clock"

// refillingTime is enough for a server to refill an empty disk.
const refillingTime = 16 * time.Second

// replaceDiskUnderWrongClock is for plans without an outage, in which nothing grows old.
func (w *world) replaceDiskUnderWrongClock() {
	f := &fault{world: w, kind: newDiskClockFault}
	suits := func(n *node) bool { return n.lie == "" && f.canAffordToLose(n) }
	f.withNode(suits, func(n *node) {
		f.announce("%s starts with an empty disk, and a clock that is wrong by %v", n.name, w.plan.newDiskClockError)
		n.kill()
		n.noteLoss()
		n.replaceDisk(faultfs.New())
		n.clockError.Store(int64(w.plan.newDiskClockError))
		n.start()
		w.sleep(refillingTime)

		w.tell("%s has its clock set right", n.name)
		n.kill()
		n.clockError.Store(0)
		n.start()
		w.sleep(refillingTime)
		w.checkReachedNothing(n)
	})
}

// checkReachedNothing asks n as the operator would. One server's word deletes nothing,
// but the same mistake on six more would.
//
// A server with a wrong clock has only the host's to go by, so nothing is asked of it
// where that was wrong too.
func (w *world) checkReachedNothing(n *node) {
	question := &wire.AskReach{Date: expiry.LatestDate(w.cluster, time.Now())}
	var reaches []wire.Reach
	err := w.ask(w.credentials, n, question, func(frame wire.Frame) error {
		var reach wire.Reach
		err := frame.Decode(&reach)
		reaches = append(reaches, reach)
		return err
	})
	if err != nil {
		return
	}
	w.saw("a server whose clock had been wrong was asked what may be cut")
	for _, reach := range reaches {
		isSuspect := func(s *stream) bool { return s.id == reach.Stream && s.clockJumped }
		if reach.PassingOver > 0 && !slices.ContainsFunc(w.streams, isSuspect) {
			w.violated("R33", "%s would cut %v at epoch %d, although all of it is young", n.name, reach.Stream, reach.PassingOver)
		}
	}
}
