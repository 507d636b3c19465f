package sim

import (
	"context"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

const (
	// switchFault is a cluster that begins without agreement, and is switched to it amid the faults.
	// Its servers, relays and hosts learn of that at different moments (R37).
	switchFault = "switch"

	// earlyMarksFault is a thief who marks two rivals before the switch, in the hope that both are stored at once.
	earlyMarksFault = "early-marks"

	// unmarkedRivalsFault is a host that saves beside a thief's rivals before the switch, and lives through it.
	unmarkedRivalsFault = "unmarked-rivals"

	// withoutAgreement is no fault, but can be left out like one. No cluster then ever has agreement.
	withoutAgreement = "agreement"
)

func (p *plan) hasAgreement() bool { return p.beginsWithAgreement || p.switchesToAgreement }

// strikeAgainstAgreement adds to the faults that a plan has drawn, and takes the place of none:
// two thieves in every schedule, a clone in one of two, and liars in two of three.
func (w *world) strikeAgainstAgreement(length time.Duration) {
	d := w.agreementDice
	strike := func(kind string, how func(*fault)) {
		if slices.Contains(w.options.Without, kind) {
			return
		}
		after := d.between(0, length)
		f := &fault{world: w, kind: kind, lasts: d.between(0, w.plan.longestFault).Round(time.Millisecond)}
		w.spawn(&w.faulting, func() {
			w.sleep(after)
			how(f)
		})
	}
	for range maxThieves {
		strike(thiefFault, (*fault).robHost)
	}
	if d.oneIn(2) {
		strike(cloneFault, (*fault).cloneHost)
	}
	for range pick(d, 0, 2, disperse.Liars) {
		strike(liarFault, (*fault).takeOver)
	}
}

// switchToAgreement is the last step of an upgrade.
func (w *world) switchToAgreement() {
	w.sleep(w.agreementDice.between(0, w.plan.length/2))
	if w.plan.hasUnmarkedRivals {
		w.offerUnmarkedRivals()
	}
	if w.plan.hasEarlyMarks {
		w.offerEarlyMarks()
	}
	next := w.cluster.Successor()
	next.SwitchToAgreement()
	check(next.Sign(w.authority))
	w.result.Faults[switchFault]++
	w.tell("%s: version %d of the cluster file has agreement", switchFault, next.Version)
	w.putInForce(next)
}

func (w *world) offerUnmarkedRivals() {
	victim := w.carriers[0]
	plot := pick(w.agreementDice, slices.DeleteFunc(slices.Clone(schemes), func(s scheme) bool { return !s.meetsTheHost })...)
	t := w.newThief(victim, victim.writers[0].stream)
	t.flipsMarks = false
	f := &fault{world: w, kind: unmarkedRivalsFault}
	f.announce("before the switch, a thief has the keys of %s, and %s", t.stream.name, plot.name)
	t.work(w.thieving, plot)
	w.sleep(writingTime)
}

func (w *world) offerEarlyMarks() {
	t := w.newLastThief()
	t.flipsMarks = true
	first, later := t.forkEpoch()
	f := &fault{world: w, kind: earlyMarksFault}
	f.announce("%v and its rival %v are marked before the switch", first[0].item, later[0].item)
	for _, n := range w.nodes {
		offered := pick(w.agreementDice, first, later)
		w.spawn(&w.running, func() { t.offer(context.Background(), n, offered, time.Now().Add(plantingTime)) })
	}
	w.sleep(plantingTime)
}

// isUnderAgreement reports whether all that c's hosts save from now on is marked, and no honest server stores a rival of it.
func (c *carrier) isUnderAgreement() bool {
	w := c.world
	if !w.plan.switchesToAgreement {
		return w.plan.beginsWithAgreement
	}
	mayLackSwitch := func(n *node) bool { return n.lie == "" && !(n.isOpen() && n.server.Cluster().Agreement) }
	lacksMarkedSave := func(wr *writer) bool {
		return !slices.ContainsFunc(w.record.saved, func(it *item) bool { return it.stream == wr.stream && it.checkpoint.Marked })
	}
	mayGetOldFile := w.isRestoring || c.nextClusterFile != nil
	return !mayGetOldFile && !slices.ContainsFunc(w.nodes, mayLackSwitch) && !slices.ContainsFunc(c.writers, lacksMarkedSave)
}

// isBeforeSwitch reports whether a rival of what c's hosts save next would be one from before agreement.
// Only a schedule with unmarkedRivalsFault has such rivals, so there it holds nobody back.
func (c *carrier) isBeforeSwitch() bool {
	return c.world.plan.switchesToAgreement && !c.world.plan.hasUnmarkedRivals && !c.isUnderAgreement()
}

// awaitSwitch holds back a thief or a clone who would sign such a rival. It reports false if he has to give up.
func (c *carrier) awaitSwitch() bool {
	return c.world.await(c.world.plan.length, func() bool { return !c.isBeforeSwitch() }) && !c.isDestroyed
}

// haveLiarsServe has all liars sign for a thief's branch, and serve it in place of the truth.
// A robber has them tell a story of his own.
func (t *thief) haveLiarsServe(b branch) {
	w := t.world
	hasFlaw := slices.ContainsFunc(b, func(f forgery) bool { return f.flaw != "" })
	if w.plan.hasAgreement() && !w.plan.hasRobbery && len(b) > 0 && !hasFlaw {
		w.saw("liars served a thief's branch")
		w.shareLoot(t.stream, []branch{b})
	}
}
