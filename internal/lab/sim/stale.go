package sim

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// staleReceiptFault is a receipt that outlives its disk. It takes a partition, a wipe and another
// partition in just the right order, which meet too seldom by themselves to guard R36.
const staleReceiptFault = "stale-receipt"

// outliveDisk has one server alone sign for a batch, and replaces its disk. Once that server
// calls itself whole, the hosts can reach six others.
func (w *world) outliveDisk() {
	f := &fault{world: w, kind: staleReceiptFault}
	suits := func(n *node) bool { return n.lie == "" && f.canAffordToLose(n) }
	f.withNode(suits, func(n *node) {
		others := slices.DeleteFunc(shuffled(w.dice, w.nodes), func(other *node) bool { return other == n })
		reachSix := w.keepFromSigning(others[:disperse.Quorum-1], n)
		reachRest := w.cutOffFromHosts(others[disperse.Quorum-1:])
		defer reachRest()

		began := time.Now()
		isSignedByItAlone := func(it *item) bool {
			return it.written.After(began) && w.signersOf(it) == disperse.Set(0).With(n.index)
		}
		hasSigned := w.await(quorum.FreshFor/2, func() bool { return slices.ContainsFunc(w.record.items, isSignedByItAlone) })
		// With agreement it should only have stored what was written meanwhile (R41).
		isNew := func(it *item) bool { return it.written.After(began) }
		mayHaveStored := w.cluster.Agreement && slices.ContainsFunc(w.record.items, isNew)
		if !hasSigned && !mayHaveStored {
			reachSix()
			return
		}
		f.announce("%s alone could store something, and starts with an empty disk", n.name)
		defer w.cutOffFromHosts([]*node{n})()
		n.kill()
		n.noteLoss()
		n.replaceDisk(faultfs.New())
		n.start()
		w.await(2*quorum.Probation, func() bool { return !n.isFaulty() })

		w.tell("the hosts can reach six other servers")
		reachSix()
		w.sleep(quorum.FreshFor / 2)
	})
}

// keepFromSigning keeps six servers from signing for what the hosts send. With agreement
// they must still vote for it, or the seventh could not sign either.
func (w *world) keepFromSigning(six []*node, seventh *node) (heal func()) {
	if w.cluster.Agreement {
		return w.cutOffFromPeers(six, seventh)
	}
	return w.cutOffFromHosts(six)
}

// cutOffFromHosts parts some servers from all emitters and relays.
func (w *world) cutOffFromHosts(nodes []*node) (heal func()) {
	var routes []route
	for _, n := range nodes {
		for _, c := range w.carriers {
			routes = append(routes, route{c.computer, n.computer}, route{n.computer, c.computer})
		}
		for _, r := range w.relays {
			routes = append(routes, route{r.computer, n.computer}, route{n.computer, r.computer})
		}
	}
	return w.network.block(routes)
}
