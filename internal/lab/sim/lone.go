package sim

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// loneRecordFault is a thief's record that only one server has stored, so that nothing but six votes
// keeps its rival out. Those six then lose their power, and some their disks. The ordinary faults
// nearly always let an agreed record spread, and so do not guard the votes (R9, R16).
const loneRecordFault = "lone-record"

// rivalSchemes sign two rivals, far ahead of the host.
var rivalSchemes = []func(*thief) (first, later branch){(*thief).forkEpoch, (*thief).forkBatch, (*thief).overrun, (*thief).overrunFromAfar}

// leaveLoneRecord comes after the other faults.
func (w *world) leaveLoneRecord() {
	d := w.agreementDice
	honest := slices.DeleteFunc(shuffled(d, w.nodes), func(n *node) bool { return n.lie != "" })
	keeper, voters := honest[0], honest[1:disperse.Quorum]
	t := w.newLastThief()
	first, later := pick(d, rivalSchemes...)(t)

	heal := w.cutOffFromPeers(voters, keeper)
	for _, n := range honest[:disperse.Quorum] {
		w.spawn(&w.running, func() { t.offer(context.Background(), n, first, time.Now().Add(quorum.FreshFor)) })
	}
	last := first[len(first)-1].item
	// The keeper gives no receipt for what it alone has stored (R41).
	if !w.await(robbersPatience, func() bool { return keeper.hasSynced(last) }) {
		heal()
		return
	}
	f := &fault{world: w, kind: loneRecordFault}
	f.announce("only %s has stored %v, and its six voters lose their power", keeper.name, last)
	for _, n := range voters {
		n.cutPower(faultfs.LoseAll)
		n.start()
	}
	heal()

	pressing, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	for _, n := range w.nodes {
		w.spawn(&w.running, func() { t.press(pressing, n, later) })
	}
	if d.oneIn(2) {
		f.replaceDisksInTurn(voters[:disperse.Needed])
	}
	w.sleep(robbersPatience)
}

// newLastThief returns one who works beyond all that the other thieves have signed.
func (w *world) newLastThief() *thief {
	victim := w.carriers[0]
	t := w.newThief(victim, victim.writers[0].stream)
	t.keys.EraseThrough(t.keys.Next() + 2*farEpochs)
	t.farSeq = 4 * farSeq
	return t
}

// splitVotesFault is a thief who offers one rival to three honest servers and another to the other four, while three
// liars vouch for both. The first is then one vote short, and one word short of four.
const splitVotesFault = "split-votes"

// splitVotes comes after the other faults.
func (w *world) splitVotes() {
	f := &fault{world: w, kind: splitVotesFault}
	f.recruitAccomplices(disperse.Liars)
	w.sleep(settlingTime)
	t := w.newLastThief()
	first, later := pick(w.parcelDice, (*thief).forkEpoch, (*thief).forkBatch, (*thief).forkBatch)(t)
	w.shareLoot(t.stream, []branch{first})
	f.announce("%v and its rival %v are offered to different servers", first.firstNotIn(later), later.firstNotIn(first))
	honest := slices.DeleteFunc(shuffled(w.agreementDice, w.nodes), func(n *node) bool { return n.lie != "" })
	for i, n := range honest {
		offered := later
		if i < disperse.Needed-1 {
			offered = first
		}
		w.spawn(&w.running, func() {
			t.offer(context.Background(), n, offered, time.Now().Add(robbersPatience))
			// Each has voted by now, and has to refuse the other rival, be that in one parcel with its own (R46).
			t.offer(context.Background(), n, slices.Concat(first, later), time.Now().Add(robbersPatience))
		})
	}
	w.sleep(2 * robbersPatience)
}

// firstNotIn returns the record at which b parts from another branch.
func (b branch) firstNotIn(other branch) *item {
	return b[slices.IndexFunc(b, func(f forgery) bool { return !slices.Contains(other, f) })].item
}

// cutOffFromPeers parts some servers from all others but one. Only that one hears all their echoes.
func (w *world) cutOffFromPeers(nodes []*node, except *node) (heal func()) {
	var routes []route
	for _, n := range nodes {
		for _, peer := range w.nodes {
			if peer != except && peer != n {
				routes = append(routes, route{n.computer, peer.computer}, route{peer.computer, n.computer})
			}
		}
	}
	return w.network.block(routes)
}

// press offers a branch to a server again and again, until ctx ends.
func (t *thief) press(ctx context.Context, n *node, b branch) {
	const every = 2 * time.Second
	for ctx.Err() == nil {
		next := time.Now().Add(every)
		t.offer(ctx, n, b, next)
		t.world.sleep(time.Until(next))
	}
}

// replaceDisksInTurn goes by the runbook: as many at once as the liars leave room for, and the next only when those are whole.
func (f *fault) replaceDisksInTurn(nodes []*node) {
	atOnce := disperse.Liars - f.ring.Members().Len()
	if atOnce == 0 {
		return
	}
	for some := range slices.Chunk(nodes, atOnce) {
		for _, n := range some {
			if !f.canAffordToLose(n) {
				return
			}
			f.tell("%s, which has voted, comes back with an empty disk", n.name)
			n.kill()
			n.noteLoss()
			n.replaceDisk(faultfs.New())
			n.start()
		}
		areWhole := func() bool { return !slices.ContainsFunc(some, func(n *node) bool { return !n.saysItIsWhole() }) }
		if !f.await(2*quorum.Probation, areWhole) {
			return
		}
	}
	f.saw("four voters for a lone record got new disks")
}
