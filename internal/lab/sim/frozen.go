package sim

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// frozenHostFault is a host that stands still in the middle of a save, for longer than a disk takes to replace (R41).
//
// A bubble has one monotonic clock, which cannot be stopped for one program. So the host is cut off, and
// only its wall clock stands still. That is the same in a marked epoch, where it counts receipts of any age.
const frozenHostFault = "frozen-host"

// freezeHost has the last emitter count one receipt, and replaces the signer's disk. The host then hears from six others.
func (w *world) freezeHost() {
	f := &fault{world: w, kind: frozenHostFault}
	c := w.carriers[len(w.plan.hostsByEmitter)-1]
	suits := func(n *node) bool { return n.lie == "" && f.canAffordToLose(n) }
	f.withNode(suits, func(n *node) {
		others := slices.DeleteFunc(shuffled(w.agreementDice, w.nodes), func(other *node) bool { return other == n })
		hearSix := w.holdReceipts(others[:disperse.Quorum-1])
		defer w.holdReceipts(others[disperse.Quorum-1:])()

		hasOnlyItsReceipt := func(it *item) bool { return it.checkedByHost == disperse.Set(0).With(n.index) }
		if w.await(quorum.FreshFor/2, func() bool { return slices.ContainsFunc(c.spooledItems, hasOnlyItsReceipt) }) {
			w.saw("a host froze with one receipt") // a relay keeps it until it has seven
		}
		f.announce("%s freezes, and its signer %s starts with an empty disk", c.name, n.name)
		thaw := c.freeze()
		defer w.cutOffFromHosts([]*node{n})()
		n.kill()
		n.noteLoss()
		n.replaceDisk(faultfs.New())
		n.start()
		w.await(2*quorum.Probation, n.saysItIsWhole)

		w.tell("%s runs on, and hears from six other servers", c.name)
		thaw()
		hearSix()
		w.sleep(quorum.FreshFor)
	})
}

// holdReceipts keeps what some servers send from all emitters and relays. Offers still reach them.
func (w *world) holdReceipts(nodes []*node) (heal func()) {
	var routes []route
	for _, n := range nodes {
		for _, c := range w.carriers {
			routes = append(routes, route{n.computer, c.computer})
		}
		for _, r := range w.relays {
			routes = append(routes, route{n.computer, r.computer})
		}
	}
	return w.network.block(routes)
}

// freeze keeps c from writing, sending and hearing anything. Its wall clock goes on from where it was.
func (c *carrier) freeze() (thaw func()) {
	var routes []route
	for _, other := range c.world.computers {
		routes = append(routes, route{c.computer, other}, route{other, c.computer})
	}
	heal := c.world.network.block(routes)
	began := time.Now()
	c.isFrozen = true
	return func() {
		c.clockError.Add(-int64(time.Since(began)))
		for _, wr := range c.writers {
			wr.stream.clockJumped = true
		}
		c.isFrozen = false
		heal()
	}
}
