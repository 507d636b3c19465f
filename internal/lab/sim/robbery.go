package sim

import (
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// robberyFault is a thief who reads the memory of a running host, and attacks what it has saved.
// He needs several things to go wrong in the right order, which chance would seldom bring
// about. So he arranges them himself, while the plan's other faults strike as usual.
const robberyFault = "robbery"

const (
	// robbedBatches is how many batches a host adds to its open epoch before it is robbed.
	// A bound on what a server looks at shows only in an epoch that has room for many decoys.
	robbedBatches = 24
	// robbersPatience is how long he waits for anything, before he goes on without it.
	robbersPatience = 4 * time.Second
	// offeringTime is how long he gives the servers to answer.
	offeringTime = 500 * time.Millisecond
	mostNewDisks = 3
)

// A robber is a thief who has a host's memory as well as its disk.
type robber struct {
	*thief
	dice  *dice
	epoch *chain.Epoch // the one that was open
	// opening and past are that epoch's checkpoint and the batches that the host had spooled, in order.
	opening *item
	past    []*item

	branches []branch // all that he offers, each on a connection of its own
}

// stageRobbery plays the whole of a robbery, from the taking of servers to the last new disk.
func (w *world) stageRobbery() {
	f, d := &fault{world: w, kind: robberyFault}, newDice(w.options.Seed, robberyDice)
	w.sleep(d.between(0, w.plan.length/4))
	f.recruitAccomplices(pick(d, 0, 1, 2, disperse.Liars, disperse.Liars))

	victim := w.carriers[0]
	isFree := func() bool { return !victim.claimed && victim.process != nil && victim.emitter != nil }
	if !w.await(robbersPatience, isFree) {
		return
	}
	victim.claimed = true
	laggards, heal := w.cutOffLaggards(d)
	victim.keepsEpochsOpen = true
	r := w.rob(victim, d)
	if r == nil {
		heal()
		victim.claimed, victim.keepsEpochsOpen = false, false
		return
	}

	trick, hostRunsOn := pick(d, tricks...), d.oneIn(2)
	f.announce("%s reads the memory of %s after %v, and %s (the host runs on: %v)",
		r.process.computer.name, r.stream.name, r.past[len(r.past)-1], trick.name, hostRunsOn)
	if !hostRunsOn {
		victim.noteCrash()
		victim.kill()
	}
	r.add(trick.forge(r))
	r.offerAll(w.nodes)
	if hostRunsOn {
		r.stripNextBatch(laggards[0])
	}
	victim.keepsEpochsOpen = false
	heal()
	// Of four servers that hold his records, one may have to be a new disk.
	r.offerToNewDisk()
	w.sleep(d.between(0, robbersPatience)) // for repair to spread them

	r.takeSavedNumbers()
	w.rebuildAll(amidFaults, w.judgeAmidFaults)
	if !hostRunsOn {
		victim.start()
	}
	victim.claimed = false
	for range d.below(mostNewDisks) {
		r.offerToNewDisk()
	}
}

// recruitAccomplices takes servers over until so many lie, as far as the three faults allow.
func (f *fault) recruitAccomplices(wanted int) {
	if slices.Contains(f.options.Without, liarFault) {
		return
	}
	canBeTaken := func(n *node) bool { return n.lie == "" && f.canAffordToLose(n) }
	for range wanted - f.ring.Members().Len() {
		f.withNode(canBeTaken, func(n *node) {
			f.tell("%s is taken over (%s)", n.name, accompliceLie)
			n.kill()
			n.setLie(accompliceLie)
			n.start()
		})
	}
}

// cutOffLaggards keeps some honest servers from all computers that there are so far, which the
// robber's is not. They miss what the host saves next, and with the liars they make four if they can.
func (w *world) cutOffLaggards(d *dice) (laggards []*node, heal func()) {
	honest := slices.DeleteFunc(shuffled(d, w.nodes), func(n *node) bool { return n.lie != "" })
	laggards = honest[:min(disperse.Needed-w.ring.Members().Len(), disperse.Servers-disperse.Quorum)]
	var routes []route
	for _, n := range laggards {
		w.tell("%s is cut off from all but a robber", n.name)
		for _, other := range w.computers {
			routes = append(routes, route{n.computer, other}, route{other, n.computer})
		}
	}
	return laggards, w.network.block(routes)
}

// rob has one of c's hosts save many batches in one epoch, and then takes its disk and its memory.
// It returns nil if the other faults have left the host with no batch in an open epoch.
func (w *world) rob(c *carrier, d *dice) *robber {
	place := d.below(len(c.writers))
	wr := c.writers[place]
	wr.batchesToFlush = robbedBatches
	w.await(robbersPatience, func() bool { return wr.batchesToFlush == 0 })
	lastSeq := wr.nextSeq - 1
	w.await(robbersPatience, func() bool { return wr.saved >= lastSeq })
	wr.batchesToFlush = 0

	e := c.emitter
	if e == nil || c.process == nil {
		return nil
	}
	r := &robber{thief: w.newThief(c, wr.stream), dice: d}
	spooled := slices.Clone(w.record.items)
	var stolen *memory
	w.unlocked(func() { stolen = readMemory(e.Hosts()[place]) })
	if stolen != nil {
		r.keys, r.epoch, r.opening = &stolen.tree, &stolen.epoch, w.record.byHash[stolen.epoch.Checkpoint.Hash()]
		r.past = slices.DeleteFunc(spooled, func(it *item) bool { return it.opening != r.opening || it.isCheckpoint() })
	}
	if len(r.past) == 0 {
		return nil
	}
	w.robber = r
	return r
}

// add has the liars serve a branch, and makes it part of what the robber offers from now on.
func (r *robber) add(b branch) {
	r.branches = append(r.branches, b)
	r.world.shareLoot(r.stream, r.branches)
}

// offerAll offers every branch to some servers at once, and waits for their answers.
func (r *robber) offerAll(nodes []*node) {
	w, until := r.world, time.Now().Add(offeringTime)
	for _, n := range nodes {
		for _, b := range r.branches {
			w.spawn(&w.running, func() { r.offer(w.thieving, n, b, until) })
		}
	}
	w.sleep(offeringTime)
}

// offerToNewDisk replaces a disk, if the three faults allow it, and races repair to the new one.
func (r *robber) offerToNewDisk() {
	f := &fault{world: r.world}
	canBeWiped := func(n *node) bool { return n.lie == "" && f.canAffordToLose(n) }
	f.withNode(canBeWiped, func(n *node) {
		f.tell("%s comes back with an empty disk, for which a robber is waiting", n.name)
		f.saw("a robber made offers to a new disk")
		n.kill()
		n.noteLoss()
		n.replaceDisk(faultfs.New())
		n.start()
		for giveUp := time.Now().Add(robbersPatience); !n.isOpen() && time.Now().Before(giveUp); {
			f.sleep(time.Millisecond)
		}
		r.offerAll([]*node{n})
	})
}

// stripNextBatch is for a host that runs on, so that the robber has the ticket keys of its next batch.
// He gives one server a copy with no signature. That server must then refuse the true one (R9).
//
// He goes no further, since nothing promises that a batch which is saved after the theft outlasts
// him and many new disks. The threat model says so.
func (r *robber) stripNextBatch(n *node) {
	w := r.world
	next := -1
	isNext := func(it *item) bool {
		return it.opening == r.opening && it.header.Index > r.lastIndex() && !r.hasForged(it)
	}
	isSpooled := func() bool {
		next = slices.IndexFunc(w.record.items, isNext)
		return next >= 0
	}
	if !w.await(robbersPatience/2, isSpooled) {
		return
	}
	original := w.record.items[next]
	w.tell("a robber gives %s a copy of %v without its signature, and then the true one", n.name, original)
	w.saw("a robber stripped a later batch")
	unsigned := copyOf(original)
	clear(unsigned.Signature[:])
	r.giveTickets(unsigned)
	signed := copyOf(original)
	r.giveTickets(signed)
	offers := branch{{item: r.opening}, {batch: unsigned}, {item: original, batch: signed}}
	r.offer(w.thieving, n, offers, time.Now().Add(offeringTime))
}

// takeSavedNumbers opens the next epoch at a number that is saved. If seven servers signed for
// that checkpoint, its entries would be valid in place of the host's (R21). So he seals whatever
// receipts he gets. Sometimes he then does the same in the epoch after, which no holder need refuse.
func (r *robber) takeSavedNumbers() {
	target := r.lastSaved()
	if r.dice.oneIn(3) {
		target = pick(r.dice, r.past[:target.header.Index]...)
	}
	tip := chain.Tip{Checkpoint: r.opening.hash, Batch: target.header.Prev, NextSeq: target.header.FirstSeq}
	if r.dice.oneIn(3) {
		tip.Batch = r.past[len(r.past)-1].hash // so that the chain looks unbroken
	}
	for ahead := range pick[uint32](r.dice, 1, 1, 2) {
		r.world.tell("a robber opens epoch %d of %s at entry %d", r.keys.Next()+ahead, r.stream.name, tip.NextSeq)
		epoch, keys := r.prepare(ahead)
		checkpoint := r.beginAfter(epoch, keys, tip)
		r.add(branch{checkpoint})
		r.offerAll(r.world.nodes)

		var notes chain.Notes
		if receipts := r.receipts[checkpoint.hash]; len(receipts) > 0 {
			notes.Witnessed = []chain.Witnessed{{Epoch: epoch.Checkpoint.Epoch, Checkpoint: checkpoint.hash, Receipts: receipts}}
		}
		first := r.sealWith(epoch, notes, chain.More)
		last := r.sealWith(epoch, chain.Notes{}, pick(r.dice, chain.More, chain.Turn, chain.Stop))
		r.branches = r.branches[:len(r.branches)-1]
		r.add(branch{checkpoint, first, last})
		r.offerAll(r.world.nodes)
		tip.Checkpoint, tip.Batch = checkpoint.hash, last.hash
	}
}

func (r *robber) lastIndex() uint32 { return r.past[len(r.past)-1].header.Index }

// lastSaved returns the last batch of the open epoch with entries that were saved before the theft,
// or the first batch if there is none.
func (r *robber) lastSaved() *item {
	for _, it := range slices.Backward(r.past) {
		if it.header.Count > 0 && it.header.FirstSeq <= r.savedSeq {
			return it
		}
	}
	return r.past[0]
}

func (r *robber) hasForged(it *item) bool {
	return slices.ContainsFunc(slices.Concat(r.branches...), func(f forgery) bool { return f.item == it })
}
